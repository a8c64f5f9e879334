package beaconservice

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/wakeup"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// Store is the part of *store.Rounds that the beacon uses.
type Store interface {
	Get(epoch, round uint64) ([]byte, error)
	ListRanges(epoch uint64) []roundfile.Range
	Write(epoch uint64, records ...roundfile.Record) error
	Delete(epoch uint64) error
}

// archive holds verified group signatures: in memory until they are synced, and then on disk.
type archive struct {
	store Store
	// syncSignal asks Service.Run for a sync.
	syncSignal wakeup.Signal

	// The caller of syncRounds or discardUnsynced holds writeMutex until it has reported the result. It guards writeError.
	writeMutex sync.Mutex
	writeError error

	mutex    sync.Mutex
	unsynced map[beacon.Key]beacon.Signature
}

func newArchive(rounds Store) *archive {
	return &archive{store: rounds, syncSignal: wakeup.NewSignal(), unsynced: map[beacon.Key]beacon.Signature{}}
}

// putRound makes round readable, and asks for its sync.
func (a *archive) putRound(round beacon.Round) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unsynced[round.Key] = round.Signature
	a.syncSignal.Send()
}

// syncRounds writes all unsynced rounds, with one write per epoch, and returns their keys. After a failed write, every call returns that error.
func (a *archive) syncRounds() ([]beacon.Key, error) {
	batch := a.beginSync()
	if a.writeError != nil || len(batch) == 0 {
		return nil, a.writeError
	}
	recordsByEpoch := map[uint64][]roundfile.Record{}
	for key, signature := range batch {
		recordsByEpoch[key.Epoch] = append(recordsByEpoch[key.Epoch], roundfile.Record{Round: key.Round, Value: signature[:]})
	}
	for epoch, records := range recordsByEpoch {
		if err := a.store.Write(epoch, records...); err != nil {
			a.writeError = fmt.Errorf("store %d beacon rounds of epoch %d: %w", len(records), epoch, err)
			a.syncSignal.Send()
			return nil, a.writeError
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for key := range batch {
		delete(a.unsynced, key)
	}
	return slices.Collect(maps.Keys(batch)), nil
}

func (a *archive) beginSync() map[beacon.Key]beacon.Signature {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return maps.Clone(a.unsynced)
}

// readRoundSet reads the unsynced rounds first, so that a concurrent sync hides none. It does not wait for the disk.
func (a *archive) readRoundSet(epoch uint64) *beacon.RoundSet {
	rounds := &beacon.RoundSet{}
	a.mutex.Lock()
	for key := range a.unsynced {
		if key.Epoch == epoch {
			rounds.Add(key.Round)
		}
	}
	a.mutex.Unlock()
	for _, stored := range a.store.ListRanges(epoch) {
		rounds.AddRange(stored.First, stored.Last)
	}
	return rounds
}

// getSignature reads the disk through guard, which may be nil.
func (a *archive) getSignature(key beacon.Key, guard *store.StallGuard) (signature beacon.Signature, found bool, err error) {
	a.mutex.Lock()
	signature, found = a.unsynced[key]
	a.mutex.Unlock()
	if found {
		return signature, true, nil
	}
	value, err := store.CallGuarded(guard, func() ([]byte, error) { return a.store.Get(key.Epoch, key.Round) })
	if err != nil || value == nil {
		return signature, false, err
	}
	return beacon.Signature(value), true, nil
}

// discardUnsynced removes the unsynced rounds of an epoch, and returns their keys.
func (a *archive) discardUnsynced(epoch uint64) (discarded []beacon.Key) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for key := range a.unsynced {
		if key.Epoch == epoch {
			discarded = append(discarded, key)
			delete(a.unsynced, key)
		}
	}
	return discarded
}

// deleteRounds needs no writeMutex, so the rounds of other epochs do not wait for it.
func (a *archive) deleteRounds(epoch uint64) error {
	if err := a.store.Delete(epoch); err != nil {
		return fmt.Errorf("delete beacon rounds of epoch %d: %w", epoch, err)
	}
	return nil
}

// readSignature is getSignature, but treats a damaged round as absent, and has it fetched again.
func (s *Service) readSignature(key beacon.Key, guard *store.StallGuard) (signature beacon.Signature, found bool, err error) {
	signature, found, err = s.archive.getSignature(key, guard)
	if !errors.Is(err, roundfile.ErrDamaged) {
		return signature, found, err
	}
	s.config.Logger.Error("fetching a damaged beacon round again; check the disk", "epoch", key.Epoch, "round", key.Round, "error", err)
	s.stepMachine(func(now timing.Instant) beacon.Output { return s.machine.HandleDamaged(now, key) })
	return signature, false, nil
}
