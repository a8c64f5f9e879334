package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// clockReadInterval is how often the other members' clocks are read.
const clockReadInterval = 250 * time.Millisecond

// memberClocks corrects this member's wall clock when more than f other members, and most of those known, contradict it.
// So neither a wrong clock of its own nor f malicious members decide whether the deadline has passed.
type memberClocks struct {
	faultLimit int
	getOffset  func(member int) (time.Duration, bool)

	// readings holds the last known clock of each member, also after it has disconnected.
	readings map[int]timing.Instant
	// connectedOffsets holds the connected members' clocks minus this member's.
	connectedOffsets []time.Duration
	correction       time.Duration
	readAt           time.Duration
	// hasConnectionChange means that a connection opened or closed after readAt.
	hasConnectionChange bool
}

func newMemberClocks(faultLimit int, getOffset func(member int) (time.Duration, bool)) *memberClocks {
	if getOffset == nil {
		getOffset = func(int) (time.Duration, bool) { return 0, true }
	}
	return &memberClocks{faultLimit: faultLimit, getOffset: getOffset, readings: map[int]timing.Instant{}}
}

// isOutdated also holds after a step or pause, and after each change of a connection until a verdict is possible.
func (m *memberClocks) isOutdated(clock *clockState) bool {
	return clock.Monotonic >= m.readAt+clockReadInterval || clock.stableSince == clock.Monotonic ||
		(m.hasConnectionChange && len(m.connectedOffsets) <= m.faultLimit)
}

// readClocks takes time linear in the committee size.
func (m *memberClocks) readClocks(clock *clockState, connected []int) {
	m.readAt = clock.Monotonic
	m.hasConnectionChange = false
	m.connectedOffsets = m.connectedOffsets[:0]
	for _, member := range connected {
		if offset, isKnown := m.getOffset(member); isKnown {
			m.connectedOffsets = append(m.connectedOffsets, offset)
			m.readings[member] = timing.Instant{Wall: clock.Wall.Add(offset), Monotonic: clock.Monotonic}
		}
	}
	m.correction = m.computeCorrection(clock)
}

func (m *memberClocks) computeCorrection(clock *clockState) time.Duration {
	// Peers also look behind when their heartbeats are late, or when this machine was suspended and its monotonic clock
	// stopped. So only current readings turn the clock back, and only after the connections have had time to renew them.
	lowestConnected, highest, _ := timing.ComputeOffsetRange(m.connectedOffsets, m.faultLimit)
	if highest < -pauseTolerance && !clock.hasJustStepped() {
		return highest
	}
	offsets := make([]time.Duration, 0, len(m.readings))
	for _, reading := range m.readings {
		offsets = append(offsets, reading.ConvertToWall(clock.Monotonic).Sub(clock.Wall))
	}
	lowest, _, _ := timing.ComputeOffsetRange(offsets, m.faultLimit)
	// A majority of at most f clocks cannot turn this one back, but may still stop a confirmation after the deadline.
	return max(lowest, lowestConnected, clock.ComputeMedianWall(offsets).Sub(clock.Wall), 0)
}

// computeMedian returns now with the median wall clock of this member and the connected ones.
func (m *memberClocks) computeMedian(now timing.Instant) timing.Instant {
	return timing.Instant{Wall: now.ComputeMedianWall(m.connectedOffsets), Monotonic: now.Monotonic}
}
