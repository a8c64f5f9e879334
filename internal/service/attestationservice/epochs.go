package attestationservice

import (
	"errors"
	"sync"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/attestation"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/protocol/threshold"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// areMessagesPruned follows the epoch's rounds, or its transcript if it has no key and therefore no rounds.
func areMessagesPruned(record epochs.Record) bool {
	if record.HasKey() {
		return !record.HoldsRounds()
	}
	return record.IsTranscriptPruned
}

// epochLoader derives the machine's epochs from the plan. It reads each epoch's keys once.
type epochLoader struct {
	config Config
	// mutex orders the refreshes.
	mutex  sync.Mutex
	loaded map[uint64]attestation.Epoch
}

// lookUpEpoch treats an epoch that cannot be read as unknown.
func (l *epochLoader) lookUpEpoch(number uint64) (identity attestation.Identity, announced handover.Epoch) {
	record, err := l.config.Epochs.GetRecord(number)
	if err != nil {
		return identity, announced
	}
	identity.CeremonyID = record.CeremonyID
	if record.HasKey() {
		if certificate, err := l.config.Epochs.GetCertificate(number); err == nil {
			identity.GroupKey = certificate.GroupKey
		}
	}
	return identity, record.Epoch
}

// refresh leaves out an epoch that cannot be read, until the next change.
func (l *epochLoader) refresh(setEpochs func([]attestation.Epoch)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	snapshot := l.config.Epochs.GetSnapshot()
	var list []attestation.Epoch
	loaded := map[uint64]attestation.Epoch{}
	for _, planned := range snapshot.ComputePlan(l.config.Clock.Now().Wall).Epochs {
		if !planned.HasKey() {
			continue
		}
		epoch, err := l.loadEpoch(planned)
		if err != nil {
			l.config.Logger.Error("cannot load an epoch for its handover and messages", "epoch", planned.Number, "error", err)
			continue
		}
		epoch.IsStandby = snapshot.IsStandby
		list = append(list, epoch)
		loaded[epoch.Number] = epoch
	}
	l.loaded = loaded
	setEpochs(list)
}

func (l *epochLoader) loadEpoch(planned handover.PlannedEpoch) (epoch attestation.Epoch, err error) {
	record, err := l.config.Epochs.GetRecord(planned.Number)
	if err != nil {
		return epoch, err
	}
	epoch, isLoaded := l.loaded[planned.Number]
	if !isLoaded {
		certificate, certificateError := l.config.Epochs.GetCertificate(planned.Number)
		epoch.Announcement, err = l.config.Epochs.GetAnnouncement(planned.Number)
		if err := errors.Join(certificateError, err); err != nil {
			return epoch, err
		}
		epoch.Identity = attestation.Identity{CeremonyID: record.CeremonyID, GroupKey: certificate.GroupKey}
		epoch.Keys = threshold.NewBLSKeys(epoch.Announcement, certificate, l.config.Self, nil)
	}
	epoch.PlannedEpoch = planned
	epoch.IsAdopted = record.IsIncluded || l.config.HasSchedule
	epoch.KeepsMessages = planned.KeepsRounds && !areMessagesPruned(record)
	if !epoch.IsSigner && epoch.Announcement.Position(l.config.Self) != 0 {
		key, err := l.config.Epochs.GetSigningKey(planned.Number)
		if err == nil {
			epoch.IsSigner = true
			epoch.Keys = threshold.NewBLSKeys(key.Announcement, key.Certificate, l.config.Self, key.Shares)
		} else if !errors.Is(err, api.ErrConflict) {
			return epoch, err
		}
	}
	return epoch, nil
}

// NotifyEpochChange must be called after each change of the epochs' snapshot, roles or shares. It takes no lock.
func (s *Service) NotifyEpochChange() { offer(s.epochWakeups, struct{}{}) }

func (s *Service) refreshEpochs() {
	s.loader.refresh(func(list []attestation.Epoch) {
		s.handleEvent(func(now timing.Instant) attestation.Output { return s.machine.SetEpochs(now, list) })
	})
}

// applyEpochChange also deletes the messages of pruned epochs. A start repeats that, so it needs no marker of its own.
func (s *Service) applyEpochChange(struct{}) {
	s.refreshEpochs()
	s.mutex.Lock()
	numbers := s.machine.ListMessageEpochs()
	s.mutex.Unlock()
	for _, number := range numbers {
		if record, err := s.config.Epochs.GetRecord(number); err == nil && areMessagesPruned(record) {
			s.deleteMessages(number)
		}
	}
}

// deleteMessages runs in the queue, so that it follows the epoch's earlier records.
func (s *Service) deleteMessages(epoch uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.DiscardMessages(epoch)
	s.queue.Submit(nil, true, func() {
		// After a failed commit the node's next write fails too, and stops it.
		if err := s.config.Store.DeletePrefix(bucket, attestation.EncodePrefix(attestation.KindMessage, epoch)); err != nil {
			s.config.Logger.Error("cannot prune the messages of an epoch", "epoch", epoch, "error", err)
		}
	})
}
