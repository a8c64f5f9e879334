package beaconservice

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
)

// Epochs is the part of *epochs.Manager that the beacon reads.
type Epochs interface {
	GetSnapshot() *epochs.Snapshot
	GetRecord(epoch uint64) (epochs.Record, error)
	GetAnnouncement(epoch uint64) (*chain.Announcement, error)
	GetCertificate(epoch uint64) (*chain.Certificate, error)
	GetSigningKey(epoch uint64) (epochs.SigningKey, error)
}

// epochLoader derives the machine's epochs from the handover plan. It reads each epoch's keys and rounds once.
type epochLoader struct {
	config  Config
	archive *archive
	isStale atomic.Bool

	// mutex makes every event wait for a refresh that is in progress.
	mutex  sync.Mutex
	loaded map[uint64]beacon.Epoch
	// snapshot is that of the last refresh.
	snapshot atomic.Pointer[epochs.Snapshot]
}

func newEpochLoader(config Config, rounds *archive) *epochLoader {
	loader := &epochLoader{config: config, archive: rounds}
	loader.isStale.Store(true)
	return loader
}

// refresh calls setEpochs if the epochs are stale. An epoch that cannot be read is left out, and gives an error.
func (l *epochLoader) refresh(setEpochs func([]beacon.Epoch)) (loadError error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wasStale := l.isStale.Swap(false)
	if !wasStale {
		return nil
	}
	snapshot := l.config.Epochs.GetSnapshot()
	l.snapshot.Store(snapshot)
	var list []beacon.Epoch
	loaded := map[uint64]beacon.Epoch{}
	for _, planned := range snapshot.ComputePlan(l.config.Clock.Now().Wall).Epochs {
		if !planned.HasKey() || !planned.KeepsRounds {
			continue
		}
		epoch, err := l.loadEpoch(planned, snapshot.IsStandby)
		if err == nil {
			list = append(list, epoch)
			loaded[epoch.Number] = epoch
		} else if !errors.Is(err, api.ErrPruned) {
			loadError = errors.Join(loadError, fmt.Errorf("load the beacon of epoch %d: %w", planned.Number, err))
		}
	}
	l.loaded = loaded
	setEpochs(list)
	return loadError
}

// checkSnapshot marks the epochs as stale if their snapshot has changed since the last refresh.
func (l *epochLoader) checkSnapshot() {
	if l.snapshot.Load() != l.config.Epochs.GetSnapshot() {
		l.isStale.Store(true)
	}
}

// invalidateEpoch makes the next refresh read the epoch's rounds again, if they are still kept.
func (l *epochLoader) invalidateEpoch(number uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.loaded, number)
	l.isStale.Store(true)
}

func (l *epochLoader) loadEpoch(planned handover.PlannedEpoch, isStandby bool) (epoch beacon.Epoch, err error) {
	record, err := l.config.Epochs.GetRecord(planned.Number)
	if err != nil {
		return epoch, err
	}
	// An epoch that cancellations have made current again does not wait for its marker.
	if record.AreRoundsPruned && !record.AreRoundsResumed && !planned.HasMesh {
		return epoch, api.ErrPruned
	}
	epoch, isLoaded := l.loaded[planned.Number]
	if !isLoaded {
		epoch, err = l.readEpoch(planned)
		if err != nil {
			return epoch, err
		}
	}
	epoch.PlannedEpoch = planned
	epoch.IsStandby = isStandby
	epoch.WasPruned = record.AreRoundsPruned
	if isStandby {
		epoch.IsSigner = false
	} else if !epoch.IsSigner && epoch.Announcement.Position(l.config.Self) != 0 {
		key, err := l.config.Epochs.GetSigningKey(planned.Number)
		if err == nil {
			epoch.IsSigner = true
			epoch.Keys = l.config.NewKeys(key.Announcement, key.Certificate, l.config.Self, key.Shares)
		} else if !errors.Is(err, api.ErrConflict) {
			return epoch, err
		}
	}
	return epoch, nil
}

func (l *epochLoader) readEpoch(planned handover.PlannedEpoch) (epoch beacon.Epoch, err error) {
	certificate, err := l.config.Epochs.GetCertificate(planned.Number)
	if err != nil {
		return epoch, err
	}
	epoch.Announcement, err = l.config.Epochs.GetAnnouncement(planned.Number)
	if err != nil {
		return epoch, err
	}
	epoch.Keys = l.config.NewKeys(epoch.Announcement, certificate, l.config.Self, nil)
	epoch.Rounds = l.archive.readRoundSet(planned.Number)
	return epoch, nil
}
