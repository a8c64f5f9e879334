package history

import (
	"slices"
	"time"
)

// checkAddressOrder checks the first half of G7: no version that a node has shown or acknowledged ever decreases.
func (c *checker) checkAddressOrder() {
	for instance, tables := range c.tables {
		c.checkVersionOrder(tables, tables)
		c.checkVersionOrder(c.ownRecords[instance], tables)
	}
	for _, ownRecords := range c.ownRecords {
		c.checkVersionOrder(ownRecords, ownRecords)
	}
}

// checkVersionOrder compares each of replies with the highest versions in those of sources that precede it on its disk.
func (c *checker) checkVersionOrder(sources, replies []observation[versionTable]) {
	highest := versionTable{}
	var lastSource observation[versionTable]
	for _, reply := range slices.SortedFunc(slices.Values(replies), func(a, b observation[versionTable]) int { return a.start.Compare(b.start) }) {
		for ; len(sources) > 0 && sources[0].end.Before(reply.start); sources = sources[1:] {
			if sources[0].value == nil {
				continue
			}
			if c.faults.hasFault(reply.node, lastSource.start, sources[0].end, FaultDiskLost) {
				clear(highest)
			}
			lastSource = sources[0]
			for owner, version := range *lastSource.value {
				highest[owner] = max(highest[owner], version)
			}
		}
		if reply.value == nil || !isOnSameDisk(c.faults, lastSource, reply) {
			continue
		}
		for owner, earlier := range highest {
			later := (*reply.value)[owner]
			c.assert(NewestAddress, later >= earlier, "%s replaced version %d of the record of %s with version %d", reply.instance, earlier, owner, later)
		}
	}
}

// checkAddressDelivery checks the second half of G7: a table holds every record that its owner had
// published before both nodes were free of faults for GossipTimeLimit.
func (c *checker) checkAddressDelivery() {
	for table := range c.tables.visitReplies {
		windowStart := table.start.Add(-GossipTimeLimit)
		published, overdue := versionTable{}, versionTable{}
		for own := range c.ownRecords.visitReplies {
			if own.end.After(table.start) || c.faults.hasFault(own.node, own.start, table.end, FaultDiskLost, FaultDuplicate) {
				continue
			}
			published[own.node] = max(published[own.node], (*own.value)[own.node])
			if own.end.Before(windowStart) && c.areFaultFree(own.node, table.node, windowStart, table.end) {
				overdue[own.node] = max(overdue[own.node], (*own.value)[own.node])
			}
		}
		for owner, newest := range published {
			if held := (*table.value)[owner]; held >= newest || overdue[owner] > 0 {
				c.assert(NewestAddress, held >= overdue[owner], "%s holds version %d of the record of %s, although version %d was available for %s",
					table.instance, held, owner, overdue[owner], GossipTimeLimit)
			}
		}
	}
}

func (c *checker) areFaultFree(first, second validatorID, start, end time.Time) bool {
	return !c.faults.hasFault(first, start, end) && !c.faults.hasFault(second, start, end)
}

// checkMesh checks G8 on every list of peers.
func (c *checker) checkMesh() {
	for peers := range c.meshPeers.visitReplies {
		for peer, count := range *peers.value {
			c.assert(CompleteMesh, count == 1, "%s holds %d mesh connections to %s", peers.instance, count, peer)
		}
		c.checkMembersConnected(peers)
		c.checkDepartedClosed(peers)
	}
}

func (c *checker) checkMembersConnected(peers observation[connectionCounts]) {
	windowStart := peers.start.Add(-MeshTimeLimit)
	windowEnd := peers.end.Add(clockTolerance)
	for _, epoch := range c.epochs {
		if epoch.announcement.GetShareIndex(peers.node) == 0 || !epoch.isAnnouncedBefore(peers.node, windowStart) ||
			!c.requiresMesh(epoch, peers.node, windowStart, windowEnd) {
			continue
		}
		for _, member := range epoch.announcement.Members {
			if member.ID != peers.node && epoch.isAnnouncedBefore(member.ID, windowStart) && c.areFaultFree(member.ID, peers.node, windowStart, peers.end) &&
				c.requiresMesh(epoch, member.ID, windowStart, windowEnd) {
				c.assert(CompleteMesh, (*peers.value)[member.ID] > 0, "%s has no mesh connection to %s after %s in epoch %d",
					peers.instance, member.ID, MeshTimeLimit, epoch.announcement.Epoch)
			}
		}
	}
}

func (c *checker) checkDepartedClosed(peers observation[connectionCounts]) {
	windowStart := peers.start.Add(-ReactionTimeLimit)
	active, later := c.findEligibleEpoch(peers.node, windowStart, peers.end)
	if active == nil || c.faults.hasFault(peers.node, windowStart, peers.end) {
		return
	}
	connected := slices.Concat(later, []*epochRecord{active})
	for _, epoch := range c.epochs {
		// Departed members connect to sign released rounds that are missing.
		if epoch.announcement.IsChainPaced() && epoch.hasUnreadRelease(peers.end) {
			connected = append(connected, epoch)
		}
	}
	for peer := range *peers.value {
		sharesCommittee := slices.ContainsFunc(connected, func(epoch *epochRecord) bool {
			return epoch.announcement.GetShareIndex(peer) > 0 && epoch.announcement.GetShareIndex(peers.node) > 0
		})
		c.assert(CompleteMesh, sharesCommittee, "%s still holds a mesh connection to %s after the start of epoch %d", peers.instance, peer, active.announcement.Epoch)
	}
}

func (e *epochRecord) isAnnouncedBefore(node validatorID, at time.Time) bool {
	announcedAt, isAnnounced := e.announcedAt[node]
	return isAnnounced && announcedAt.Before(at)
}
