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
	faultLimit         int
	deadline           time.Time
	getOffset          func(member int) (time.Duration, bool)
	getConfirmedOffset func(member int) (time.Duration, bool)

	// readings holds the last known clock of each member, also after it has disconnected.
	readings map[int]timing.Instant
	// connectedOffsets holds the connected members' clocks minus this member's. Late heartbeats can make them too low, but not confirmedOffsets.
	connectedOffsets, confirmedOffsets []time.Duration
	correction                         time.Duration
	readAt                             time.Duration
	// hasConnectionChange means that a connection opened or closed after readAt.
	hasConnectionChange bool
}

func newMemberClocks(faultLimit int, config Config) *memberClocks {
	m := &memberClocks{
		faultLimit: faultLimit, getOffset: config.GetClockOffset, getConfirmedOffset: config.GetConfirmedClockOffset,
		deadline: config.Announcement.CeremonyDeadline, readings: map[int]timing.Instant{},
	}
	if m.getOffset == nil {
		m.getOffset = func(int) (time.Duration, bool) { return 0, true }
	}
	if m.getConfirmedOffset == nil {
		m.getConfirmedOffset = func(member int) (time.Duration, bool) { return m.getOffset(member) }
	}
	return m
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
	m.confirmedOffsets = m.confirmedOffsets[:0]
	for _, member := range connected {
		lowerBound, isKnown := m.getOffset(member)
		if isKnown {
			m.connectedOffsets = append(m.connectedOffsets, lowerBound)
		}
		offset, isConfirmed := m.getConfirmedOffset(member)
		if !isConfirmed {
			// No delay makes a clock look later than it is.
			offset = lowerBound
			isConfirmed = isKnown && !clock.Wall.Add(lowerBound).Before(m.deadline)
		}
		if isConfirmed {
			m.confirmedOffsets = append(m.confirmedOffsets, offset)
			m.readings[member] = timing.Instant{Wall: clock.Wall.Add(offset), Monotonic: clock.Monotonic}
		}
	}
	m.correction = m.computeCorrection(clock)
}

func (m *memberClocks) computeCorrection(clock *clockState) time.Duration {
	// Peers also look behind when this machine was suspended and its monotonic clock stopped.
	// So only current readings turn the clock back, and only after the connections have had time to renew them.
	lowestConnected, highest, _ := timing.ComputeOffsetRange(m.confirmedOffsets, m.faultLimit)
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
