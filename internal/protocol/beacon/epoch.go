package beacon

import (
	"math"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
)

// Epoch is an epoch with a key.
type Epoch struct {
	handover.PlannedEpoch
	Announcement *chain.Announcement
	Keys         Keys
	// ShareIndex is 0 unless this node holds a share and is not in standby.
	ShareIndex int
	// Rounds holds the stored rounds. The Machine takes ownership of it. Another set resets the epoch's state.
	Rounds *RoundSet
}

type epochState struct {
	Epoch
	schedule Schedule
	// lastRound is the last round that members sign. Later ones exist if the end was once later.
	lastRound uint64
	pending   map[uint64]*pendingRound
	// excluded holds the peers that sent an invalid signature. Their signatures are ignored.
	excluded map[chain.ValidatorID]bool

	signing  signingState
	current  currentRequest
	backfill backfillState
	// unansweredCount counts the requests to all members since the last new round. The last was sent at unansweredAt.
	unansweredCount int
	unansweredAt    time.Duration
}

func newEpochState(epoch Epoch) *epochState {
	return &epochState{
		Epoch: epoch, schedule: Schedule{Start: epoch.Start, Period: epoch.BeaconPeriod},
		pending: map[uint64]*pendingRound{}, excluded: map[chain.ValidatorID]bool{},
	}
}

func (e *epochState) update(epoch Epoch) {
	lastRound := uint64(math.MaxUint64)
	switch {
	case epoch.IsCancelled:
		lastRound = 0
	case !epoch.End.IsZero():
		lastRound = e.schedule.GetCurrentRound(epoch.End.Add(-time.Nanosecond))
	}
	if lastRound != e.lastRound || epoch.ShareIndex != e.ShareIndex {
		e.resetBackoff()
	}
	e.Epoch, e.lastRound = epoch, lastRound
}

// resetBackoff is called on evidence that missed rounds have become available.
func (e *epochState) resetBackoff() {
	e.unansweredCount = 0
	if e.backfill.attemptCount > firstProbeAttempt {
		e.backfill.window = nil
	}
}

// canProduce reports whether this node signs and aggregates round once it is due.
func (e *epochState) canProduce(round uint64) bool { return e.ShareIndex != 0 && round <= e.lastRound }

// isCurrent reports whether round is the current one on this node's clock or the median clock, or the next one, which
// is current on a peer's clock that is ahead.
func (e *epochState) isCurrent(round uint64, wall time.Time) bool {
	current := e.schedule.GetCurrentRound(wall)
	return round == current || round == current+1 || round == e.signing.round
}

// findNewestRound ignores held rounds that are not due, which exist after the clock has stepped back.
func (e *epochState) findNewestRound(wall time.Time) uint64 {
	return e.Rounds.FindNewest(e.schedule.GetCurrentRound(wall))
}

// Status describes an epoch's beacon on one node.
type Status struct {
	Epoch  uint64
	Period time.Duration
	// DueRound is the highest round that is due and not after LastRound.
	DueRound uint64
	// LastRound is 0 for a cancelled epoch, and math.MaxUint64 for one without a successor.
	LastRound uint64
	// NewestRound is the highest due round that the node holds. NewestDueAt is zero if NewestRound is 0.
	NewestRound uint64
	NewestDueAt time.Time
	// MissingCount counts the rounds up to DueRound that the node lacks.
	MissingCount uint64
	Threshold    int
	IsSigner     bool
	// ExcludedCount counts the peers that sent an invalid signature.
	ExcludedCount int

	start time.Time
}

// IsStalled reports whether the newest round, or else the epoch's start, is more than two periods before wall.
func (s Status) IsStalled(wall time.Time) bool {
	return wall.Sub(Schedule{Start: s.start, Period: s.Period}.GetDueTime(max(s.NewestRound, 1))) > 2*s.Period
}

// GetStatus returns the status of an epoch, unless the Machine lacks it.
func (m *Machine) GetStatus(wall time.Time, epoch uint64) (Status, bool) {
	e := m.findEpoch(epoch)
	if e == nil {
		return Status{}, false
	}
	status := Status{
		Epoch: epoch, Period: e.BeaconPeriod, DueRound: min(e.schedule.GetCurrentRound(wall), e.lastRound),
		LastRound: e.lastRound, NewestRound: e.findNewestRound(wall),
		Threshold: e.Announcement.Threshold, IsSigner: e.canProduce(1),
		ExcludedCount: len(e.excluded), start: e.Start,
	}
	status.MissingCount = e.Rounds.CountMissing(status.DueRound)
	if status.NewestRound > 0 {
		status.NewestDueAt = e.schedule.GetDueTime(status.NewestRound)
	}
	return status, true
}

// CountPartials returns the number of partial signatures held for an incomplete round.
func (m *Machine) CountPartials(key Key) int {
	if e := m.findEpoch(key.Epoch); e != nil && e.pending[key.Round] != nil {
		return len(e.pending[key.Round].partials)
	}
	return 0
}
