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
	m.confirmedWall = confirmedWall
	hasVerifiedRound := slices.ContainsFunc(m.GetSnapshot().Epochs, func(epoch handover.Epoch) bool { return epoch.HasVerifiedRound })
	if confirmedWall.IsZero() && !hasVerifiedRound {
		return false, nil
	}
	candidates, err := m.readPruningCandidates(confirmedWall)
	if err != nil {
		return false, err
	}
	if previous := m.uncertifiedEpochs.Swap(&candidates.uncertified); !slices.Equal(*previous, candidates.uncertified) {
		m.config.OnPlanChange()
	}
	for _, number := range candidates.transcripts {
		if err := m.useEntry(number, nil, m.pruneTranscript); err != nil {
			return false, fmt.Errorf("prune the transcript of epoch %d: %w", number, err)
		}
	}
	nextChangeAt := m.GetSnapshot().ComputePlan(confirmedWall).NextChangeAt
	return nextChangeAt.IsZero() || nextChangeAt.After(now.Wall), m.pruneRounds(candidates.rounds)
}

func (r Record) holdsRounds() bool { return r.HasKey() && (!r.AreRoundsPruned || r.AreRoundsResumed) }

// pruningCandidates lists the epochs whose transcripts and rounds have expired, and the retained ones without a certificate.
type pruningCandidates struct {
	transcripts, uncertified []uint64
	rounds                   []Record
}

// readPruningCandidates takes each epoch's role at now and its markers from one pass over the index.
func (m *Manager) readPruningCandidates(now time.Time) (candidates pruningCandidates, err error) {
	var record Record
	readEpochs := func(yield func(handover.Epoch) bool) {
		err = m.catalog.visitDescending(nil, indexPageSize, func(stored Record) bool {
			record = stored
			// An entry knows its outcome before the index does.
			if found := m.window.findEntry(record.Number); found != nil {
				record = *found.record.Load()
			}
			return yield(record.Epoch)
		})
	}
	for planned := range handover.AssignRoles(readEpochs, now, m.config.RetainEpochs) {
		if !planned.KeepsTranscript && !record.IsTranscriptPruned {
			candidates.transcripts = append(candidates.transcripts, record.Number)
		}
		if !planned.KeepsRounds && record.holdsRounds() {
			candidates.rounds = append(candidates.rounds, record)
		}
		if planned.KeepsRounds && planned.HasStarted && planned.Outcome == "" {
			candidates.uncertified = append(candidates.uncertified, record.Number)
		}
	}
	return candidates, err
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
			markers = append(markers, record.encodeMarker(tagRoundsPruned), record.encodeMarkerDeletion(tagRoundsResumed))
		}
		if err := m.writeRecords(markers...); err != nil {
			return err
		}
		for _, record := range batch {
			m.window.setRoundsPruned(record.Number)
		}
		m.config.OnPlanChange()
	}
	return nil
}

// resumeEpochs updates the markers of the epochs that have returned to retention: by a cancellation, by a success
// certificate after a failure certificate, or by a higher RetainEpochs.
func (m *Manager) resumeEpochs(now time.Time) error {
	for _, planned := range m.GetSnapshot().ComputePlan(now).Epochs {
		// A pruned clock-paced epoch has yet to start only on a wrong clock.
		if !planned.KeepsRounds || (!planned.HasStarted && !planned.IsChainPaced()) {
			continue
		}
		if err := m.useEntry(planned.Number, nil, func(resumed *entry) error { return m.resumeEpoch(resumed, planned) }); err != nil {
			return fmt.Errorf("resume epoch %d: %w", planned.Number, err)
		}
	}
	return nil
}

// resumeEpoch lets only a member that lacks its share fetch the transcript again. That member may have forgotten its
// votes, but with the success certificate it signs neither a vote nor an abort.
func (m *Manager) resumeEpoch(resumed *entry, planned handover.PlannedEpoch) error {
	record := resumed.record.Load()
	resumesRounds := record.HasKey() && !record.holdsRounds()
	resumesTranscript := record.IsTranscriptPruned && planned.KeepsTranscript && !record.IsCancelled && resumed.result.Load().NeedsShare
	var records []store.Record
	if resumesRounds {
		records = append(records, record.encodeMarker(tagRoundsResumed))
	}
	if resumesTranscript {
		records = append(records, record.encodeMarkerDeletion(tagTranscriptPruned))
	}
	if len(records) == 0 {
		return nil
	}
	if err := m.writeRecords(records...); err != nil {
		return err
	}
	m.window.updateRecord(resumed, func(record *Record) {
		record.AreRoundsResumed = record.AreRoundsResumed || resumesRounds
		record.IsTranscriptPruned = record.IsTranscriptPruned && !resumesTranscript
	})
	m.notifyChange()
	return nil
}
