package beacon

import (
	"slices"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// unsyncedRounds holds the verified rounds that this node's disk lacks. Peers get them, and clients do not.
type unsyncedRounds map[Key]Round

func (u unsyncedRounds) contains(key Key) bool {
	_, found := u[key]
	return found
}

// findNewestServed returns the highest due round that clients may see, or 0.
func (u unsyncedRounds) findNewestServed(e *epochState) uint64 {
	round := e.findNewestRound()
	for u.contains(Key{e.Number, round}) {
		round = e.Rounds.FindNewest(round - 1)
	}
	return round
}

// HandleSynced reports that rounds of Output.VerifiedRounds are on this node's disk.
func (m *Machine) HandleSynced(keys []Key) Output {
	for _, key := range slices.SortedFunc(slices.Values(keys), Key.Compare) {
		if round, found := m.rounds.unsynced[key]; found {
			delete(m.rounds.unsynced, key)
			m.outbox.DurableRounds = append(m.outbox.DurableRounds, round)
		}
	}
	return m.outbox.takeOutput()
}

// HandleDiscarded reports that rounds of Output.VerifiedRounds were pruned before their sync.
func (m *Machine) HandleDiscarded(keys []Key) {
	for _, key := range keys {
		delete(m.rounds.unsynced, key)
	}
}

// HandleDamaged reports that the stored copy of a round is unreadable. The Machine then fetches it like any missing round.
func (m *Machine) HandleDamaged(now timing.Instant, key Key) Output {
	if e := m.rounds.findEpoch(key.Epoch); e != nil && !m.rounds.unsynced.contains(key) {
		e.Rounds.Remove(key.Round)
		e.resetBackoff()
	}
	return m.HandleTimer(now)
}

// IsWithheld reports whether a round is verified, but not yet on this node's disk. No client may see such a round.
func (m *Machine) IsWithheld(key Key) bool { return m.rounds.unsynced.contains(key) }

// IsAbsent reports whether the Machine has the round's epoch, and lacks the round.
func (m *Machine) IsAbsent(key Key) bool {
	e := m.rounds.findEpoch(key.Epoch)
	return e != nil && !e.Rounds.Contains(key.Round)
}

// IsCatchingUp reports whether rounds may be due of which this process has not learned yet. Releases stay in memory, and the
// disk may be an old one. It ends with the chain node's first release, or when the first gossip peer has had catchUpDuration
// to send its highest rounds.
func (m *Machine) IsCatchingUp(now timing.Instant) bool {
	return len(m.rounds.releases) == 0 && !m.caughtUpAt.IsDue(now.Monotonic)
}
