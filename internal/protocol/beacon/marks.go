package beacon

import "github.com/tuvara-chain/tuvara/internal/timing"

// marks say how far an epoch's rounds have been released to this node. The chain node raises them, or else a ticker.
type marks struct {
	// released is the release mark: a member signs up to it.
	released uint64
	// The node requests the rounds up to due, which is not below released while no clock steps back.
	due uint64
	// The node verifies and serves the rounds up to accepted. Only a ticker limits it.
	accepted uint64
	// nextDueAt is when due rises without an event, or an earlier time. Only a ticker arms it.
	nextDueAt timing.Deadline
}

func (m *marks) releaseRound(round uint64) {
	m.released = max(m.released, round)
	m.due = m.released
}

// setTime begins an event.
func (m *Machine) setTime(now timing.Instant) {
	m.now = now
	m.rounds.advanceTickers(now)
}

func (t *roundTable) advanceTickers(now timing.Instant) {
	for _, e := range t.epochs {
		if e.ticker != nil {
			e.ticker.advanceDueRound(&e.marks, now)
		}
	}
}

// recordVerifiedRound treats a round without a schedule as its own release, because it proves an honest member's. The first
// one also proves the epoch's start.
func (t *roundTable) recordVerifiedRound(e *epochState, round uint64) {
	if e.ticker == nil && round > 0 {
		if e.highestRound == 0 {
			t.outbox.StartedEpochs = append(t.outbox.StartedEpochs, e.Number)
		}
		e.marks.releaseRound(round)
	}
	e.highestRound = max(e.highestRound, round)
}
