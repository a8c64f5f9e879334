package blackbox

import (
	"fmt"
	"net/http"
	"slices"
)

// checkAddresses compares each table with all earlier tables and acknowledged address changes on the same disk.
func (c *checker) checkAddresses() {
	published, repliesByDisk := map[string]bool{}, map[diskID][]reply{}
	for _, e := range c.entries[kindStart] {
		published[fmt.Sprint(c.keys[e.Node].ID, []string{e.Path})] = true
	}
	for _, e := range c.entries[kindCall] {
		isChange := e.Path == "/v1/node/addresses"
		if isChange && e.Status/100 != 4 { // Without a reply, or with 503 from a stopping node, the outcome is unknown.
			published[fmt.Sprint(c.keys[e.Node].ID, decodeJSON[addressRecord](e.Request).Addresses)] = true
		}
		if e.Status == http.StatusOK && (isChange || e.Path == "/v1/addresses") {
			repliesByDisk[e.getDiskID()] = append(repliesByDisk[e.getDiskID()], reply{Entry: e})
		}
	}
	for _, replies := range repliesByDisk {
		c.checkDiskAddresses(replies, published)
	}
}

func (c *checker) checkDiskAddresses(replies []reply, published map[string]bool) {
	slices.SortStableFunc(replies, func(a, b reply) int { return a.End.Compare(b.End) })
	tables := make([]addressTable, len(replies))
	for index, r := range replies {
		if r.Method == http.MethodPut {
			tables[index].Records = []addressRecord{decodeJSON[addressRecord](r.Body)}
			continue
		}
		tables[index] = decodeJSON[addressTable](r.Body)
		current := tables[index].indexByID()
		var regressed, unpublished string
		for earlierIndex, earlier := range replies[:index] {
			for _, record := range tables[earlierIndex].Records {
				if current[record.ID].Version < record.Version && isBefore(earlier.Entry, r) {
					regressed = fmt.Sprint(record, " became ", current[record.ID])
				}
			}
		}
		for id, record := range current {
			if !published[fmt.Sprint(id, record.Addresses)] {
				unpublished = fmt.Sprint(record, " was never published")
			}
		}
		c.assert(addressOrder, regressed == "", r.Entry, regressed)
		c.assert(addressAuthentic, unpublished == "", r.Entry, unpublished)
	}
}

// checkAddressVersions expects a version to grow by at most one per start and per request. Only a validator that supersedes
// a record, after a lost disk or beside a second instance, takes the version from its clock.
func (c *checker) checkAddressVersions() {
	changes := slices.Clone(c.entries[kindStart])
	for _, e := range c.entries[kindCall] {
		if e.Path == "/v1/node/addresses" {
			changes = append(changes, e)
		}
	}
	slices.SortStableFunc(changes, func(a, b *Entry) int { return a.End.Compare(b.End) })
	maxVersions := map[int]uint64{}
	for _, e := range changes {
		maxVersion, known := maxVersions[e.Node]
		switch {
		case e.Disk > 0 || c.hasSecondInstance(e.Node):
		case e.Kind == kindCall && e.Status == http.StatusOK:
			maxVersions[e.Node] = decodeJSON[addressRecord](e.Body).Version
			if known {
				c.assert(addressVersion, maxVersions[e.Node] <= maxVersion+1, e, fmt.Sprint("expected at most version ", maxVersion+1))
			}
		case known:
			maxVersions[e.Node]++
		}
	}
}

func (c *checker) checkGossipLimit() {
	const maxGossipConnectionCount = 32
	forEachSuccess(c, "GET /v1/peers", func(r reply, list peerList) {
		connectionCount := 0
		for _, peer := range list.Peers {
			if peer.Kind == "gossip" {
				connectionCount++
			}
		}
		c.assert(gossipLimit, connectionCount <= maxGossipConnectionCount, r.Entry, fmt.Sprint(connectionCount, " gossip connections"))
	})
}
