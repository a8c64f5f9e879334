package lifecycle

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// retention decides when data is deleted. That cannot be undone, so it goes by the time that the peers' clocks confirm. Until they
// confirm one, only verified rounds start epochs.
//
// A scan of the index only nominates epochs. The decision is taken in memory, where no record is outdated. The epochs in memory
// are a subset of the stored ones, and an omitted epoch can only lengthen the retention of the others.
type retention struct {
	clock timing.ConfirmedClock
	// confirmedWall is the clock's last result, or zero.
	confirmedWall time.Time

	scan scanState
	// The last scan holds for the confirmed times from scannedAt until before rescanAt, which is zero without a limit.
	scannedAt, rescanAt time.Time
	// backlog holds the nominated epochs that have yet to be read.
	backlog []uint64
	// uncertified holds the started, retained epochs that had no certificate in the last scan.
	uncertified []uint64
}

func (r *retention) updateClock(now timing.Instant, readings Readings) {
	r.confirmedWall = time.Time{}
	// Offsets from before a step are relative to another clock.
	if !hasClockStepped(readings.At, now) {
		r.confirmedWall = r.clock.Update(readings.At, readings.ClockOffsets, readings.FaultLimit)
	}
	// An earlier time, as after the loss of all peers, makes the Machine evict nominated epochs without pruning them.
	if r.confirmedWall.Before(r.scannedAt) || hasReached(r.confirmedWall, r.rescanAt) {
		r.scan.markStale()
	}
}

// getPruningWall is never after the own clock, so no epoch is both expired and retained.
func (m *Machine) getPruningWall() time.Time {
	if m.retention.confirmedWall.After(m.now.Wall) {
		return m.now.Wall
	}
	return m.retention.confirmedWall
}

// expiry says which of an epoch's stored data has left retention.
type expiry struct {
	hasExpiredTranscript, hasExpiredRounds bool
}

func computeExpiry(record Record, role handover.PlannedEpoch) expiry {
	return expiry{
		hasExpiredTranscript: !role.KeepsTranscript && !record.IsTranscriptPruned,
		hasExpiredRounds:     !role.KeepsRounds && record.HoldsRounds(),
	}
}

func (e expiry) hasExpiredData() bool { return e.hasExpiredTranscript || e.hasExpiredRounds }

func (m *Machine) markExpiredData() {
	descending := slices.Clone(m.GetSnapshot().Epochs)
	slices.Reverse(descending)
	for role := range handover.AssignRoles(slices.Values(descending), m.getPruningWall(), m.config.RetainCount) {
		e := m.window.findEntry(role.Number)
		e.expiry = computeExpiry(e.record, role)
	}
}

// selectRetentionChange returns the change that deletes expired data, or that returns an epoch to retention, or zero. An epoch
// returns by a cancellation, by a success certificate after a failure certificate, or by a higher RetainCount.
func (e *entry) selectRetentionChange() Change {
	// A pruned clock-paced epoch has yet to start only on a wrong clock.
	isRetained := e.role.KeepsRounds && (e.role.HasStarted || e.role.IsChainPaced())
	switch {
	case e.expiry.hasExpiredTranscript && !e.runner.canSign():
		return ChangePruneTranscript
	case e.expiry.hasExpiredRounds:
		return ChangePruneRounds
	case !isRetained:
		return 0
	case e.record.HasKey() && !e.record.HoldsRounds():
		return ChangeResumeRounds
	case e.record.IsTranscriptPruned && e.role.KeepsTranscript && !e.record.IsCancelled && e.result.NeedsShare:
		// This member may have forgotten its votes, but with the success certificate it signs neither a vote nor an abort.
		return ChangeResumeTranscript
	default:
		return 0
	}
}

// loadNominatedEpoch reads one epoch of the backlog at a time, so that memory does not grow with the backlog.
func (m *Machine) loadNominatedEpoch() {
	if slices.ContainsFunc(m.window.entries, func(e *entry) bool { return e.expiry.hasExpiredData() }) {
		return
	}
	for len(m.retention.backlog) > 0 && !m.window.isReading() {
		m.loadEpoch(m.retention.backlog[0])
		m.retention.backlog = m.retention.backlog[1:]
	}
}

// ListUncertifiedEpochs returns the started, retained epochs that had no certificate in the last scan. The plan omits the older ones.
// The caller must not modify the result.
func (m *Machine) ListUncertifiedEpochs() []uint64 { return m.retention.uncertified }
