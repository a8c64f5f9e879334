package beaconservice

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"sync"

	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// roundBucket maps the big-endian epoch and round to the group signature.
const roundBucket store.Bucket = "beacon_rounds"

// Store is the part of *store.Store that the beacon uses.
type Store interface {
	Get(bucket store.Bucket, key []byte) ([]byte, error)
	ScanKeys(bucket store.Bucket, prefix []byte, visit func(key []byte)) error
	Write(records ...store.Record) error
	DeletePrefix(bucket store.Bucket, prefix []byte) error
}

func encodeEpochPrefix(epoch uint64) []byte { return binary.BigEndian.AppendUint64(nil, epoch) }

func encodeKey(key beacon.Key) []byte {
	return binary.BigEndian.AppendUint64(encodeEpochPrefix(key.Epoch), key.Round)
}

// archive holds verified group signatures: in memory until they are synced, and then on disk.
type archive struct {
	clock clock.Clock
	store Store
	// syncSignal asks runSyncLoop for a sync. Signals coalesce in its one-element buffer.
	syncSignal chan struct{}

	// writeMutex orders writes and deletions, and guards writeError. It is held during disk access.
	writeMutex sync.Mutex
	writeError error

	mutex    sync.Mutex
	unsynced map[beacon.Key]beacon.Signature
	// syncTimer is nil unless a round has arrived since the last sync began.
	syncTimer clock.Timer
}

func newArchive(source clock.Clock, database Store) *archive {
	return &archive{clock: source, store: database, syncSignal: make(chan struct{}, 1), unsynced: map[beacon.Key]beacon.Signature{}}
}

// putRound makes round readable. Its sync begins within beacon.SyncDelay.
func (a *archive) putRound(round beacon.Round) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unsynced[round.Key] = round.Signature
	if a.syncTimer == nil {
		a.syncTimer = a.clock.AfterFunc(beacon.SyncDelay, a.requestSync)
	}
}

func (a *archive) requestSync() {
	select {
	case a.syncSignal <- struct{}{}:
	default:
	}
}

// runSyncLoop returns nil when ctx ends, or the error of the first failed write.
func (a *archive) runSyncLoop(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-a.syncSignal:
		}
		err := a.syncRounds()
		if err != nil {
			return err
		}
	}
}

// syncRounds writes all unsynced rounds in one commit. After a failed write, every call returns that error.
func (a *archive) syncRounds() error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	batch := a.beginSync()
	if a.writeError != nil || len(batch) == 0 {
		return a.writeError
	}
	var records []store.Record
	for key, signature := range batch {
		records = append(records, store.Record{Bucket: roundBucket, Key: encodeKey(key), Value: signature[:]})
	}
	err := a.store.Write(records...)
	if err != nil {
		a.writeError = fmt.Errorf("commit %d beacon rounds: %w", len(records), err)
		a.requestSync()
		return a.writeError
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for key := range batch {
		delete(a.unsynced, key)
	}
	return nil
}

func (a *archive) beginSync() map[beacon.Key]beacon.Signature {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.syncTimer != nil {
		a.syncTimer.Stop()
		a.syncTimer = nil
	}
	return maps.Clone(a.unsynced)
}

// readRoundSet reads the unsynced rounds first, so that a concurrent sync hides none.
func (a *archive) readRoundSet(epoch uint64) (*beacon.RoundSet, error) {
	rounds := &beacon.RoundSet{}
	a.mutex.Lock()
	for key := range a.unsynced {
		if key.Epoch == epoch {
			rounds.Add(key.Round)
		}
	}
	a.mutex.Unlock()
	prefix := encodeEpochPrefix(epoch)
	return rounds, a.store.ScanKeys(roundBucket, prefix, func(key []byte) { rounds.Add(binary.BigEndian.Uint64(key[len(prefix):])) })
}

func (a *archive) getSignature(key beacon.Key) (signature beacon.Signature, found bool, err error) {
	a.mutex.Lock()
	signature, found = a.unsynced[key]
	a.mutex.Unlock()
	if found {
		return signature, true, nil
	}
	value, err := a.store.Get(roundBucket, encodeKey(key))
	if err != nil || value == nil {
		return signature, false, err
	}
	if len(value) != len(signature) {
		return signature, false, fmt.Errorf("%w: round %d of epoch %d has %d bytes, expected %d",
			store.ErrCorrupt, key.Round, key.Epoch, len(value), len(signature))
	}
	return beacon.Signature(value), true, nil
}

func (a *archive) deleteRounds(epoch uint64) error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	a.mutex.Lock()
	maps.DeleteFunc(a.unsynced, func(key beacon.Key, _ beacon.Signature) bool { return key.Epoch == epoch })
	a.mutex.Unlock()
	if err := a.store.DeletePrefix(roundBucket, encodeEpochPrefix(epoch)); err != nil {
		return fmt.Errorf("delete beacon rounds of epoch %d: %w", epoch, err)
	}
	return nil
}
