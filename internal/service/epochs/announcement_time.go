package epochs

import (
	"math"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// maxRequiredClockCount is a majority of the gossip links that a node dials, so that a non-member can reach it.
const maxRequiredClockCount = 5

// isBeforeStart reports whether epoch_start is in the future on this node's clock and on those of most peers, which must
// number f+1 or maxRequiredClockCount. A committee of one needs no peer.
func (m *Manager) isBeforeStart(announcement *chain.Announcement) bool {
	now := m.readClock()
	if !now.Wall.Before(announcement.EpochStart) {
		return false
	}
	faultLimit := min(announcement.FaultLimit(), maxRequiredClockCount-1)
	// The highest fault limit excludes inbound gossip peers, beside which ListClockOffsets returns only lower bounds.
	_, highest, isKnown := timing.ComputeOffsetRange(m.config.ListClockOffsets(math.MaxInt32-1), faultLimit)
	return (isKnown || len(announcement.Members) == 1) && now.Wall.Add(highest).Before(announcement.EpochStart) && !hasClockStepped(now, m.readClock())
}

// confirmAnnouncementTimes clears MayBeAnnouncedLate of the epochs that have yet to start. The deletion needs no sync,
// because a marker that a crash restores only makes the node ask for the predecessor's end.
func (m *Manager) confirmAnnouncementTimes() {
	for _, entry := range m.window.listEntries() {
		if record := entry.record.Load(); record.MayBeAnnouncedLate && m.isBeforeStart(entry.announcement) {
			m.window.updateRecord(entry, func(record *Record) { record.MayBeAnnouncedLate = false })
			m.queue.Submit([]store.Record{record.encodeMarkerDeletion(tagMayBeLate)}, false, m.storageSignal.send)
		}
	}
}
