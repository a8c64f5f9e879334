package beaconservice

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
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
	store Store
	// syncSignal asks Service.Run for a sync. Signals coalesce in its one-element buffer.
	syncSignal chan struct{}

	// The caller of syncRounds or deleteRounds holds writeMutex until it has reported the result. It guards writeError.
	writeMutex sync.Mutex
	writeError error

	mutex    sync.Mutex
	unsynced map[beacon.Key]beacon.Signature
}

func newArchive(database Store) *archive {
	return &archive{store: database, syncSignal: make(chan struct{}, 1), unsynced: map[beacon.Key]beacon.Signature{}}
}

// putRound makes round readable, and asks for its sync.
func (a *archive) putRound(round beacon.Round) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unsynced[round.Key] = round.Signature
	a.requestSync()
}

func (a *archive) requestSync() {
	select {
	case a.syncSignal <- struct{}{}:
	default:
	}
}

// syncRounds writes all unsynced rounds in one commit, and returns their keys. After a failed write, every call returns that error.
func (a *archive) syncRounds() ([]beacon.Key, error) {
	batch := a.beginSync()
	if a.writeError != nil || len(batch) == 0 {
		return nil, a.writeError
	}
	var records []store.Record
	for key, signature := range batch {
		records = append(records, store.Record{Bucket: roundBucket, Key: encodeKey(key), Value: signature[:]})
	}
	err := a.store.Write(records...)
	if err != nil {
		a.writeError = fmt.Errorf("commit %d beacon rounds: %w", len(records), err)
		a.requestSync()
		return nil, a.writeError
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

// getSignature reads the disk through guard, which may be nil.
func (a *archive) getSignature(key beacon.Key, guard *store.StallGuard) (signature beacon.Signature, found bool, err error) {
	a.mutex.Lock()
	signature, found = a.unsynced[key]
	a.mutex.Unlock()
	if found {
		return signature, true, nil
	}
	value, err := store.CallGuarded(guard, func() ([]byte, error) { return a.store.Get(roundBucket, encodeKey(key)) })
	if err != nil || value == nil {
		return signature, false, err
	}
	if len(value) != len(signature) {
		return signature, false, fmt.Errorf("%w: round %d of epoch %d has %d bytes, expected %d",
			store.ErrCorrupt, key.Round, key.Epoch, len(value), len(signature))
	}
	return beacon.Signature(value), true, nil
}

// deleteRounds returns the keys of the deleted rounds that were unsynced.
func (a *archive) deleteRounds(epoch uint64) (discarded []beacon.Key, err error) {
	a.mutex.Lock()
	for key := range a.unsynced {
		if key.Epoch == epoch {
			discarded = append(discarded, key)
			delete(a.unsynced, key)
		}
	}
	a.mutex.Unlock()
	if err := a.store.DeletePrefix(roundBucket, encodeEpochPrefix(epoch)); err != nil {
		return discarded, fmt.Errorf("delete beacon rounds of epoch %d: %w", epoch, err)
	}
	return discarded, nil
}
