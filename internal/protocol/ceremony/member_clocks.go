package ceremony

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// clockReadInterval is how often the other members' clocks are read.
	clockReadInterval = 250 * time.Millisecond
	// readingDelayTolerance is the longest time from query to arrival after which a reading is not requested again.
	readingDelayTolerance = time.Second
)

// memberClocks corrects this member's wall clock when more than f other members, and most of those known, contradict it.
// So neither a wrong clock of its own nor f malicious members decide whether the deadline has passed.
//
// With few links that is not enough for a confirmation: f false clocks and one right one look exactly like f right ones
// and one that supports a slow own clock. The member then also needs the clocks that a clockRelay obtains.
type memberClocks struct {
	faultLimit, memberCount int
	deadline                time.Time
	getOffset               func(member int) (time.Duration, bool)
	getConfirmedOffset      func(member int) (time.Duration, bool)

	// readings holds the last known clock of each member, also after it has disconnected.
	readings map[int]clockReading
	// connectedOffsets holds the connected members' clocks minus this member's. Late heartbeats can make them too low.
	connectedOffsets []time.Duration
	// relayedOffsets holds those of the other members with a recent reading, and knownOffsets those of all readings.
	relayedOffsets, knownOffsets []time.Duration
	correction                   time.Duration
	// needsRelayedReadings means that some clocks differ, and that the unconnected members could change the verdict.
	needsRelayedReadings bool
	readAt               time.Duration
	// delayedReadingAt is the last arrival among the readings that exceed readingDelayTolerance, or 0 without one.
	delayedReadingAt time.Duration
	// hasProvenDifference means that a clock differs by more than pauseTolerance, whenever its reading was taken.
	hasProvenDifference bool
	// newPeerAt is when a connected member's clock last became known.
	newPeerAt time.Duration
	// fullQueryAt is when a query first went to all peers since then, and readingsDueAt when its readings must have arrived.
	fullQueryAt, readingsDueAt time.Duration
	// hasConnectionChange means that a connection opened or closed after readAt.
	hasConnectionChange bool
}

type clockReading struct {
	timing.Instant
	isRelayed bool
	// delay is the time from query to arrival. The clock looks later than it is by up to that much.
	delay time.Duration
}

func newMemberClocks(committee *committee, config Config) *memberClocks {
	m := &memberClocks{
		faultLimit: committee.faultLimit, memberCount: committee.memberCount, deadline: committee.announcement.CeremonyDeadline,
		getOffset: config.GetClockOffset, getConfirmedOffset: config.GetConfirmedClockOffset, readings: map[int]clockReading{},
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
	confirmedOffsets := m.readConnectedClocks(clock, connected)
	m.knownOffsets = m.knownOffsets[:0]
	m.relayedOffsets = m.relayedOffsets[:0]
	m.delayedReadingAt, m.hasProvenDifference = 0, false
	for _, reading := range m.readings {
		offset := reading.ConvertToWall(clock.Monotonic).Sub(clock.Wall)
		m.knownOffsets = append(m.knownOffsets, offset)
		m.hasProvenDifference = m.hasProvenDifference || offset < -pauseTolerance || offset-reading.delay > pauseTolerance
		if reading.delay > readingDelayTolerance {
			m.delayedReadingAt = max(m.delayedReadingAt, reading.Monotonic+reading.delay)
		}
		if reading.isRelayed && reading.Monotonic >= max(clock.stableSince, clock.Monotonic-maxRelayedReadingAge) {
			m.relayedOffsets = append(m.relayedOffsets, offset)
		}
	}
	m.correction = m.computeCorrection(clock, slices.Concat(confirmedOffsets, m.relayedOffsets))
	supporterCount := countClocks(confirmedOffsets, func(offset time.Duration) bool { return (offset - m.correction).Abs() <= pauseTolerance })
	hasDifferentClock := slices.ContainsFunc(m.knownOffsets, func(offset time.Duration) bool { return offset.Abs() > pauseTolerance })
	m.needsRelayedReadings = hasDifferentClock && supporterCount <= m.memberCount/2 && len(connected) < m.memberCount-1
}

// readConnectedClocks returns the offsets that no late heartbeat has falsified.
func (m *memberClocks) readConnectedClocks(clock *clockState, connected []int) []time.Duration {
	m.connectedOffsets = m.connectedOffsets[:0]
	confirmedOffsets := make([]time.Duration, 0, len(connected))
	for _, member := range connected {
		lowerBound, isKnown := m.getOffset(member)
		if !isKnown {
			continue
		}
		m.connectedOffsets = append(m.connectedOffsets, lowerBound)
		offset, isConfirmed := m.getConfirmedOffset(member)
		if !isConfirmed {
			// No delay makes a clock look later than it is.
			offset = lowerBound
		}
		if !isConfirmed && clock.Wall.Add(offset).Before(m.deadline) {
			continue
		}
		if _, wasKnown := m.readings[member]; !wasKnown {
			m.newPeerAt = clock.Monotonic
		}
		confirmedOffsets = append(confirmedOffsets, offset)
		m.readings[member] = clockReading{Instant: timing.Instant{Wall: clock.Wall.Add(offset), Monotonic: clock.Monotonic}}
	}
	return confirmedOffsets
}

// countClocks returns how many of offsets, and of the own clock's offset of 0, satisfy a condition.
func countClocks(offsets []time.Duration, condition func(offset time.Duration) bool) (count int) {
	for _, offset := range append([]time.Duration{0}, offsets...) {
		if condition(offset) {
			count++
		}
	}
	return count
}

func (m *memberClocks) computeCorrection(clock *clockState, currentOffsets []time.Duration) time.Duration {
	// Peers also look behind when this machine was suspended and its monotonic clock stopped. So only current readings turn
	// the clock back, and only after the connections have had time to renew them.
	lowestCurrent, highest, _ := timing.ComputeOffsetRange(currentOffsets, m.faultLimit)
	if highest < -pauseTolerance && !clock.hasJustStepped() {
		return highest
	}
	lowest, _, _ := timing.ComputeOffsetRange(m.knownOffsets, m.faultLimit)
	return max(lowest, lowestCurrent, 0)
}

// permitsConfirmation applies while the corrected clock is before the deadline. If any clock is past it, most must not be.
// f false clocks and a wrong one can be most of the known ones, so then the others must have had time to arrive.
func (m *memberClocks) permitsConfirmation(clock *clockState) bool {
	timelyCount := countClocks(m.knownOffsets, func(offset time.Duration) bool { return clock.Wall.Add(offset).Before(m.deadline) })
	lateCount := 1 + len(m.knownOffsets) - timelyCount
	if lateCount > timelyCount && m.correction >= 0 {
		return false
	}
	return lateCount == 0 || timelyCount > m.faultLimit+1 || !m.needsRelayedReadings ||
		(m.hasQueriedAllPeers(clock) && clock.Monotonic >= m.readingsDueAt)
}

// isBeforeDeadline reports whether wall, a time on this member's clock, precedes the deadline on all known clocks, or on more
// than f and most of the other members'. Unlike in isLagBelow, those outvote the own clock and the connected ones.
func (m *memberClocks) isBeforeDeadline(wall time.Time) bool {
	offset := slices.Max(slices.Concat([]time.Duration{0}, m.knownOffsets))
	if _, highest, isKnown := timing.ComputeOffsetRange(m.knownOffsets, m.faultLimit); isKnown {
		offset = highest
	}
	return wall.Add(offset).Before(m.deadline)
}

// isLagBelow reports whether this member's clock is less than limit behind the others. If any clock contradicts that, more
// than f must support it, because f false clocks and the own one can be most of the known ones.
func (m *memberClocks) isLagBelow(limit time.Duration) bool {
	if max(0, computeUpperMedian(m.connectedOffsets), computeUpperMedian(m.knownOffsets)) >= limit {
		return false
	}
	contradicts := func(offset time.Duration) bool { return offset >= limit }
	contradictingCount := countClocks(m.knownOffsets, contradicts)
	return len(m.knownOffsets)-contradictingCount > m.faultLimit || (contradictingCount == 0 && !slices.ContainsFunc(m.connectedOffsets, contradicts))
}

func (m *memberClocks) hasQueriedAllPeers(clock *clockState) bool {
	return m.fullQueryAt > max(clock.stableSince, m.newPeerAt)
}

// computeRepeatTime returns the earliest time of a query that only replaces delayed readings. The proxies that delayed them
// are idle by then. It returns 0 if the query has another purpose.
func (m *memberClocks) computeRepeatTime(clock *clockState) time.Duration {
	if m.delayedReadingAt == 0 || (m.needsRelayedReadings && (m.hasProvenDifference || !m.hasQueriedAllPeers(clock))) {
		return 0
	}
	return m.delayedReadingAt + maxClockQueryInterval
}

// recordFullQuery takes a query to all peers, whose readings arrive within timeout.
func (m *memberClocks) recordFullQuery(clock *clockState, timeout time.Duration) {
	if !m.hasQueriedAllPeers(clock) {
		m.fullQueryAt = clock.Monotonic
		m.readingsDueAt = clock.Monotonic + timeout
	}
}

// computeMedian returns now with the median wall clock of this member and the connected ones.
func (m *memberClocks) computeMedian(now timing.Instant) timing.Instant {
	return timing.Instant{Wall: now.ComputeMedianWall(m.connectedOffsets), Monotonic: now.Monotonic}
}

// isMedianBeforeDeadline uses the median both without and with the relayed readings, so that those can only prevent an abort.
func (m *memberClocks) isMedianBeforeDeadline(now timing.Instant) bool {
	return m.computeMedian(now).Wall.Before(m.deadline) ||
		now.ComputeMedianWall(slices.Concat(m.connectedOffsets, m.relayedOffsets)).Before(m.deadline)
}
