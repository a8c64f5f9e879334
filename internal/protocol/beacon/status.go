package beacon

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// Status describes an epoch's beacon on one node.
type Status struct {
	Epoch        uint64
	IsChainPaced bool
	// Period is 0 in a chain-paced epoch.
	Period time.Duration
	// DueRound is the highest round that is due and not after LastRound: the release mark in a chain-paced epoch.
	DueRound uint64
	// LastRound is 0 for a cancelled epoch, and math.MaxUint64 for a chain-paced one or one without a successor.
	LastRound uint64
	// NewestRound is the highest due round that the node serves.
	NewestRound uint64
	// NewestDueAt is zero if NewestRound is 0, and in a chain-paced epoch.
	NewestDueAt time.Time
	// MissingCount counts the rounds up to DueRound that the node lacks.
	MissingCount uint64
	// MissingFor counts only rounds whose requests are unanswered. It is the longest of three times: since one of the
	// newest became due, since a client asked for one, and since the last new round or the first request after it.
	MissingFor time.Duration
	Threshold  int
	IsSigner   bool
	// UnsignedRound is the lowest current round for which this member has asked all others in vain, or 0. NonSigners are the
	// connected members, and this one, whose partial signatures of it are missing.
	UnsignedRound uint64
	NonSigners    []chain.ValidatorID
	// ExcludedCount counts the peers that sent an invalid signature.
	ExcludedCount int

	start time.Time
	// verifiedRound is NewestRound, or a later one that waits for a disk.
	verifiedRound uint64
}

// IsStalled reports whether the newest verified round of a clock-paced epoch is too old at wall.
func (s Status) IsStalled(wall time.Time) bool {
	return s.IsTooOld(max(s.verifiedRound, s.NewestRound), wall)
}

// IsTooOld reports whether a clock-paced round, or the epoch's start if round is 0, is more than two periods before wall.
func (s Status) IsTooOld(round uint64, wall time.Time) bool {
	return !s.IsChainPaced && wall.Sub(Schedule{Start: s.start, Period: s.Period}.GetDueTime(max(round, 1))) > 2*s.Period
}

// GetStatus returns the status of an epoch, unless the Machine lacks it or it is pruned.
func (m *Machine) GetStatus(now timing.Instant, epoch uint64) (Status, bool) {
	m.rounds.advanceTickers(now)
	e := m.rounds.findEpoch(epoch)
	if e == nil || e.isPruned() {
		return Status{}, false
	}
	return m.computeStatus(e, now), true
}

// ListStatuses returns the status of each epoch, by start time.
func (m *Machine) ListStatuses(now timing.Instant) []Status {
	m.rounds.advanceTickers(now)
	statuses := make([]Status, len(m.rounds.epochs))
	for index, e := range m.rounds.epochs {
		statuses[index] = m.computeStatus(e, now)
	}
	return statuses
}

func (m *Machine) computeStatus(e *epochState, now timing.Instant) Status {
	status := Status{
		Epoch:         e.Number,
		IsChainPaced:  e.IsChainPaced(),
		DueRound:      min(e.marks.due, e.getLastRound()),
		LastRound:     e.getLastRound(),
		NewestRound:   m.rounds.unsynced.findNewestServed(e),
		Threshold:     int(e.committee.GetThreshold()),
		IsSigner:      e.canSign(1),
		ExcludedCount: len(e.excluded),
		start:         e.Start,
		verifiedRound: e.findNewestRound(),
	}
	status.MissingCount = e.Rounds.CountMissing(status.DueRound)
	if e.ticker != nil {
		status.Period = e.BeaconPeriod
		if status.NewestRound > 0 {
			status.NewestDueAt = e.getDueTime(status.NewestRound)
		}
	}
	if e.missingSince.IsArmed() {
		status.MissingFor = now.Monotonic - e.missingSince.GetTime()
	}
	for _, round := range e.listMissingCurrent(status.DueRound) {
		if p := e.pending[round]; e.hasTimers(round) && e.isUnanswered(round) {
			status.MissingFor = max(status.MissingFor, now.Monotonic-p.timers.dueSince)
		}
	}
	status.UnsignedRound, status.NonSigners = m.peers.findNonSigners(e)
	for _, f := range m.fetches.fetches {
		if f.key.Epoch == e.Number && f.purpose == purposeClient && e.isUnanswered(f.key.Round) {
			status.MissingFor = max(status.MissingFor, now.Monotonic-(f.expiresAt-FetchTimeout))
		}
	}
	return status
}

func (t *peerTable) findNonSigners(e *epochState) (round uint64, nonSigners []chain.ValidatorID) {
	index := slices.IndexFunc(e.current, func(p *pendingRound) bool { return p.proxy.isRequested && e.isUnanswered(p.Round) })
	if index < 0 {
		return 0, nil
	}
	p := e.current[index]
	for member := range t.selectConnected(e).All() {
		if !p.hasPartial(member) {
			nonSigners = append(nonSigners, e.Announcement.Members[member-1].ID)
		}
	}
	return p.Round, nonSigners
}

// CountPartials returns the number of shares whose signatures are held for an incomplete round.
func (m *Machine) CountPartials(key Key) int {
	if e := m.rounds.findEpoch(key.Epoch); e != nil && e.pending[key.Round] != nil {
		return int(e.pending[key.Round].partialWeight)
	}
	return 0
}
