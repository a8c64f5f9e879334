package history

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// checkAddressOrder checks the first half of G7: no version in a node's table ever decreases.
func (c *checker) checkAddressOrder() {
	visitConsecutive(c.faults, c.tables, func(instance string, earlier, later *versionTable) {
		for owner, version := range *earlier {
			c.assertVersionOrder(instance, owner, version, (*later)[owner])
		}
	})
	visitConsecutive(c.faults, c.ownRecords, func(instance string, earlier, later *api.AddressRecord) {
		c.assertVersionOrder(instance, earlier.ID, earlier.Version, later.Version)
	})
}

func (c *checker) assertVersionOrder(instance string, owner chain.ValidatorID, earlier, later uint64) {
	c.assert(NewestAddress, later >= earlier, "%s replaced version %d of the record of %s with version %d", instance, earlier, owner, later)
}

// visitConsecutive visits each pair of consecutive replies that one instance gave from the same disk.
func visitConsecutive[T any](faults faultTable, replies series[T], visit func(instance string, earlier, later *T)) {
	previous := map[string]observation[T]{}
	for reply := range replies.visitReplies {
		if earlier, ok := previous[reply.instance]; ok && isOnSameDisk(faults, earlier, reply) {
			visit(reply.instance, earlier.value, reply.value)
		}
		previous[reply.instance] = reply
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
			published[own.node] = max(published[own.node], own.value.Version)
			if own.end.Before(windowStart) && c.areFaultFree(own.node, table.node, windowStart, table.end) {
				overdue[own.node] = max(overdue[own.node], own.value.Version)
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

func (c *checker) areFaultFree(first, second chain.ValidatorID, start, end time.Time) bool {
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
		if epoch.announcement.ShareIndex(peers.node) == 0 || !epoch.isAnnouncedBefore(peers.node, windowStart) ||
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
			return epoch.announcement.ShareIndex(peer) > 0 && epoch.announcement.ShareIndex(peers.node) > 0
		})
		c.assert(CompleteMesh, sharesCommittee, "%s still holds a mesh connection to %s after the start of epoch %d", peers.instance, peer, active.announcement.Epoch)
	}
}

func (e *epochRecord) isAnnouncedBefore(node chain.ValidatorID, at time.Time) bool {
	announcedAt, isAnnounced := e.announcedAt[node]
	return isAnnounced && announcedAt.Before(at)
}
