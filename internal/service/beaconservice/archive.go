package beaconservice

import (
	"encoding/binary"
	"fmt"
	"maps"
	"sync"

	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/service/commitqueue"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// roundBucket maps the big-endian epoch and round to the group signature.
const roundBucket store.Bucket = "beacon_rounds"

// Store is the part of *store.Store that the beacon uses.
type Store interface {
	Get(bucket store.Bucket, key []byte) ([]byte, error)
	Scan(bucket store.Bucket, prefix []byte, visit func(key, value []byte) error) error
	Write(records ...store.Record) error
	DeletePrefix(bucket store.Bucket, prefix []byte) error
}

func encodeEpochPrefix(epoch uint64) []byte { return binary.BigEndian.AppendUint64(nil, epoch) }

func encodeKey(key beacon.Key) []byte {
	return binary.BigEndian.AppendUint64(encodeEpochPrefix(key.Epoch), key.Round)
}

func readRoundSet(database Store, epoch uint64) (*beacon.RoundSet, error) {
	rounds, prefix := &beacon.RoundSet{}, encodeEpochPrefix(epoch)
	return rounds, database.Scan(roundBucket, prefix, func(key, _ []byte) error {
		rounds.Add(binary.BigEndian.Uint64(key[len(prefix):]))
		return nil
	})
}

// archive holds verified group signatures: in memory until they are synced, and then on disk.
type archive struct {
	store Store
	queue *commitqueue.Queue

	mutex    sync.Mutex
	unsynced map[beacon.Key]beacon.Signature
}

func newArchive(source clock.Clock, database Store) *archive {
	return &archive{store: database, queue: commitqueue.New(source, database.Write), unsynced: map[beacon.Key]beacon.Signature{}}
}

func (a *archive) putRound(round beacon.Round) {
	a.mutex.Lock()
	// An epoch that a clock step dropped and reloaded can output a round again.
	_, isQueued := a.unsynced[round.Key]
	a.unsynced[round.Key] = round.Signature
	a.mutex.Unlock()
	if isQueued {
		return
	}
	key := encodeKey(round.Key)
	a.queue.Submit([]store.Record{{Bucket: roundBucket, Key: key, Value: round.Signature[:]}}, true, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		// The write may have followed deleteRounds.
		if _, isRetained := a.unsynced[round.Key]; !isRetained {
			a.queue.Submit([]store.Record{{Bucket: roundBucket, Key: key}}, false, nil)
		}
		delete(a.unsynced, round.Key)
	})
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
	a.mutex.Lock()
	maps.DeleteFunc(a.unsynced, func(key beacon.Key, _ beacon.Signature) bool { return key.Epoch == epoch })
	a.mutex.Unlock()
	if err := a.store.DeletePrefix(roundBucket, encodeEpochPrefix(epoch)); err != nil {
		return fmt.Errorf("delete beacon rounds of epoch %d: %w", epoch, err)
	}
	return nil
}
