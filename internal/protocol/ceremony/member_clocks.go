package ceremony

import (
	"slices"
	"time"
)

// clockReadInterval is how long one reading of the connected members' clocks is used.
const clockReadInterval = 250 * time.Millisecond

// memberClocks holds the median of this member's clock and those of its connected members. A reading takes time linear in
// the committee size and a sort, so it happens only on demand, and at most once per clockReadInterval.
type memberClocks struct {
	peers     *peerTable
	getOffset func(member int) (time.Duration, bool)

	median clockMedian
	// validUntil is the monotonic time at which median expires, and stableSince the clockState's value at its reading.
	validUntil, stableSince time.Duration
}

// clockMedian holds offsets from the own clock. They differ only for an even number of clocks. The caller takes the one
// that refuses its step, so that half of the clocks permit nothing.
type clockMedian struct {
	earlier, later time.Duration
	// peerCount is the number of other members' clocks.
	peerCount int
}

func newMemberClocks(peers *peerTable, getOffset func(member int) (time.Duration, bool)) *memberClocks {
	if getOffset == nil {
		getOffset = func(int) (time.Duration, bool) { return 0, true }
	}
	return &memberClocks{peers: peers, getOffset: getOffset}
}

func (m *memberClocks) getMedian() clockMedian {
	if clock := m.peers.clock; clock.Monotonic >= m.validUntil || clock.stableSince != m.stableSince {
		m.readClocks()
	}
	return m.median
}

func (m *memberClocks) readClocks() {
	offsets := []time.Duration{0}
	for _, member := range m.peers.listConnected() {
		if offset, isKnown := m.getOffset(member); isKnown {
			offsets = append(offsets, offset)
		}
	}
	slices.Sort(offsets)
	m.median = clockMedian{earlier: offsets[(len(offsets)-1)/2], later: offsets[len(offsets)/2], peerCount: len(offsets) - 1}
	m.validUntil = m.peers.clock.Monotonic + clockReadInterval
	m.stableSince = m.peers.clock.stableSince
}
