package blackbox

import (
	"fmt"
	"net/http"
	"slices"
)

// checkAddresses expects each record to hold addresses with which its owner started, or that it was asked to publish.
func (c *checker) checkAddresses() {
	published := map[string]bool{}
	for _, e := range c.entries[kindStart] {
		published[fmt.Sprint(c.keys[e.Node].ID, []string{e.Path})] = true
	}
	for _, e := range c.entries[kindCall] {
		if e.Path == "/v1/node/addresses" && e.Status/100 != 4 { // Without a reply, or with 503 from a stopping node, the outcome is unknown.
			published[fmt.Sprint(c.keys[e.Node].ID, decodeJSON[addressRecord](e.Request).Addresses)] = true
		}
	}
	forEachSuccess(c, "GET /v1/addresses", func(r reply, table addressTable) {
		unpublished := slices.DeleteFunc(table.Records, func(record addressRecord) bool { return published[fmt.Sprint(record.ID, record.Addresses)] })
		c.assert(addressAuthentic, len(unpublished) == 0, r.Entry, fmt.Sprint(unpublished, " were never published"))
	})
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
