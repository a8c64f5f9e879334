package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/committee"
)

// clockReadInterval is how long one reading of the connected members' clocks is used.
const clockReadInterval = 250 * time.Millisecond

// memberClocks holds the median of this member's clock and those of its connected members. A reading takes time linear in
// the committee size and a sort, so it happens only on demand, and lasts for clockReadInterval.
type memberClocks struct {
	peers     *peerTable
	getOffset func(member int) (time.Duration, bool)

	median clockMedian
	// validUntil is the monotonic time at which median expires, and stableSince the clockState's value at its reading.
	validUntil, stableSince time.Duration
}

// clockMedian holds offsets from the own clock. They differ only if the clocks split into equal halves. The caller takes the one
// that refuses its step, so that half of the clocks permit nothing.
type clockMedian struct {
	earlier, later time.Duration
	// weight is that of all these clocks' members.
	weight committee.Weight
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

// discardReading precedes a confirmation or an abort, which cannot be taken back, and so must not rest on outdated clocks.
func (m *memberClocks) discardReading() { m.validUntil = 0 }

func (m *memberClocks) readClocks() {
	members := m.peers.committee
	m.median = clockMedian{weight: members.GetWeight(m.peers.self)}
	// The median is a check on the own clock. At its full weight, a heavy member's wrong clock and f lies would be a majority.
	offsets := []committee.Sample[time.Duration]{{Value: 0, Weight: 1}}
	for member := range m.peers.connected.All() {
		if offset, isKnown := m.getOffset(member); isKnown {
			offsets = append(offsets, committee.Sample[time.Duration]{Value: offset, Weight: members.GetWeight(member)})
			m.median.weight += members.GetWeight(member)
		}
	}
	m.median.earlier, _ = committee.FindLowerMedian(offsets)
	sampleWeight := m.median.weight - members.GetWeight(m.peers.self) + 1
	m.median.later, _ = committee.FindHighestReached(offsets, (sampleWeight+1)/2)
	m.validUntil = m.peers.clock.Monotonic + clockReadInterval
	m.stableSince = m.peers.clock.stableSince
}
