package epochs

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// pruningRetryInterval is the delay after pruning had to wait for the peers' clocks.
const pruningRetryInterval = 2 * time.Second

// pruneEpochs deletes what the plan does not keep at the time that the peers' clocks confirm. Until they confirm one,
// only verified rounds start epochs. isComplete is false while this node's own clock gives a later plan.
func (m *Manager) pruneEpochs(now timing.Instant) (isComplete bool, err error) {
	// Gossip peers need not be members, so the fault limit is that of all validators.
	faultLimit := (m.config.CountValidators() - 1) / 3
	offsets := m.config.ListClockOffsets(faultLimit)
	if hasClockStepped(now, m.readClock()) {
		return false, nil
	}
	confirmedWall := m.pruningClock.Update(now, offsets, faultLimit)
	hasVerifiedRound := slices.ContainsFunc(m.GetSnapshot().Epochs, func(epoch handover.Epoch) bool { return epoch.HasVerifiedRound })
	if confirmedWall.IsZero() && !hasVerifiedRound {
		return false, nil
	}
	plan, candidates, err := m.readPruningCandidates(confirmedWall)
	if err != nil {
		return false, err
	}
	active, hasActive := plan.FindActive()
	var expired []Record
	for _, record := range candidates {
		planned, _ := plan.FindEpoch(record.Number)
		// A node that is catching up receives the active epoch's certificate after the announcements of the failed ones.
		mayBecomeActive := record.Outcome == "" && !record.IsCancelled && (!hasActive || record.Compare(active.Epoch) > 0)
		if !planned.KeepsTranscript && !record.IsTranscriptPruned && !mayBecomeActive {
			if err := m.useEntry(record.Number, nil, m.pruneTranscript); err != nil {
				return false, fmt.Errorf("prune the transcript of epoch %d: %w", record.Number, err)
			}
		}
		if !planned.KeepsRounds && record.holdsRounds() {
			expired = append(expired, record)
		}
	}
	return plan.NextChangeAt.IsZero() || plan.NextChangeAt.After(now.Wall), m.pruneRounds(expired)
}

func (r Record) holdsRounds() bool { return r.HasKey() && !r.AreRoundsPruned }

// readPruningCandidates returns the plan at now and the epochs that have something to prune. Both come from one pass over
// the index, so an epoch that is announced meanwhile cannot be a candidate that the plan lacks.
func (m *Manager) readPruningCandidates(now time.Time) (plan handover.Plan, candidates []Record, err error) {
	plan = handover.ComputePlanDescending(func(yield func(handover.Epoch) bool) {
		isPlanning := true
		err = m.catalog.visitDescending(nil, indexPageSize, func(record Record) bool {
			// An entry knows its outcome before the index does.
			if found := m.window.findEntry(record.Number); found != nil {
				record = *found.record.Load()
			}
			if !record.IsTranscriptPruned || record.holdsRounds() {
				candidates = append(candidates, record)
			}
			isPlanning = isPlanning && yield(record.Epoch)
			return true
		})
	}, now, m.config.RetainEpochs)
	return plan, candidates, err
}

// pruneTranscript archives the ceremony, and then deletes its transcript atomically with the marker.
func (m *Manager) pruneTranscript(pruned *entry) error {
	m.window.updateRecord(pruned, func(record *Record) { record.IsTranscriptPruned = true })
	runner := m.unloadRunner(pruned)
	if err := runner.waitUntilUnloaded(m.lifetime); err != nil {
		return err
	}
	record := pruned.record.Load()
	records := []store.Record{record.encodeMarker(tagTranscriptPruned)}
	err := m.config.Store.Scan(ceremonyrunner.Bucket, ceremonyrunner.BuildKey(record.Number, ceremony.TranscriptPrefix), func(key, _ []byte) error {
		records = append(records, store.Record{Bucket: ceremonyrunner.Bucket, Key: key})
		return nil
	})
	if err != nil {
		return err
	}
	return m.writeRecords(records...)
}

// pruneRounds writes each marker after the deletion, which is repeated after a crash.
func (m *Manager) pruneRounds(expired []Record) error {
	for batch := range slices.Chunk(expired, indexPageSize) {
		var markers []store.Record
		for _, record := range batch {
			if err := m.config.DeleteRounds(record.Number); err != nil {
				return err
			}
			markers = append(markers, record.encodeMarker(tagRoundsPruned))
		}
		if err := m.writeRecords(markers...); err != nil {
			return err
		}
		for _, record := range batch {
			m.window.setRoundsPruned(record.Number, true)
		}
		m.config.OnPlanChange()
	}
	return nil
}

// resumeActiveRounds lets an epoch hold rounds again that cancellations have made active after its pruning.
func (m *Manager) resumeActiveRounds(now time.Time) error {
	active, hasActive := m.GetSnapshot().ComputePlan(now).FindActive()
	if !hasActive {
		return nil
	}
	record, err := m.GetRecord(active.Number)
	if err != nil || !record.AreRoundsPruned {
		return err
	}
	deletion := record.encodeMarker(tagRoundsPruned)
	deletion.Value = nil
	if err := m.writeRecords(deletion); err != nil {
		return err
	}
	m.window.setRoundsPruned(record.Number, false)
	m.config.OnPlanChange()
	return nil
}
