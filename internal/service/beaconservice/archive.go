package beaconservice

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// roundBucket maps the big-endian epoch and round to the group signature.
const roundBucket store.Bucket = "beacon_rounds"

type roundKey struct{ epoch, round uint64 }

func encodeEpochPrefix(epoch uint64) []byte { return binary.BigEndian.AppendUint64(nil, epoch) }

func (k roundKey) encode() []byte {
	return binary.BigEndian.AppendUint64(encodeEpochPrefix(k.epoch), k.round)
}

// archive holds verified group signatures. It writes them in the background, so fsync adds nothing to a round's latency.
type archive struct {
	store       *store.Store
	writeQueue  chan roundKey
	deleteQueue chan []uint64
	// nextEpochToDelete is used only by runWriter.
	nextEpochToDelete uint64

	mutex    sync.Mutex
	unsynced map[roundKey]beacon.Signature
}

func newArchive(database *store.Store) *archive {
	return &archive{
		store:       database,
		writeQueue:  make(chan roundKey, writeQueueSize),
		deleteQueue: make(chan []uint64, 1),
		unsynced:    map[roundKey]beacon.Signature{},
	}
}

// putSignature makes a round readable at once. It blocks while the write queue is full.
func (a *archive) putSignature(ctx context.Context, key roundKey, signature beacon.Signature) {
	a.mutex.Lock()
	a.unsynced[key] = signature
	a.mutex.Unlock()
	select {
	case a.writeQueue <- key:
	case <-ctx.Done():
	}
}

func (a *archive) getSignature(key roundKey) (signature beacon.Signature, found bool, err error) {
	a.mutex.Lock()
	signature, found = a.unsynced[key]
	a.mutex.Unlock()
	if found {
		return signature, true, nil
	}
	value, err := a.store.Get(roundBucket, key.encode())
	if err != nil || value == nil {
		return signature, false, err
	}
	if len(value) != len(signature) {
		return signature, false, fmt.Errorf("%w: round %d of epoch %d has %d bytes, expected %d",
			store.ErrCorrupt, key.round, key.epoch, len(value), len(signature))
	}
	return beacon.Signature(value), true, nil
}

// findNewestRound returns the epoch's highest archived round up to maxRound, or 0.
func (a *archive) findNewestRound(epoch, maxRound uint64) (uint64, error) {
	var newest uint64
	a.mutex.Lock()
	for key := range a.unsynced {
		if key.epoch == epoch && key.round <= maxRound {
			newest = max(newest, key.round)
		}
	}
	a.mutex.Unlock()
	prefix := encodeEpochPrefix(epoch)
	err := a.store.Scan(roundBucket, prefix, func(key, _ []byte) error {
		if round := binary.BigEndian.Uint64(key[len(prefix):]); round <= maxRound {
			newest = max(newest, round)
		}
		return nil
	})
	return newest, err
}

// expireEpochs schedules the deletion of the given epochs, which are in ascending order, in place of an earlier list.
// It does not block, and has one calling goroutine.
func (a *archive) expireEpochs(epochs []uint64) {
	select {
	case <-a.deleteQueue:
	default:
	}
	a.deleteQueue <- epochs
}

func (a *archive) deleteEpochs(epochs []uint64) error {
	start, _ := slices.BinarySearch(epochs, a.nextEpochToDelete)
	for _, epoch := range epochs[start:] {
		if err := a.store.DeletePrefix(roundBucket, encodeEpochPrefix(epoch)); err != nil {
			return fmt.Errorf("delete beacon rounds of epoch %d: %w", epoch, err)
		}
		a.nextEpochToDelete = epoch + 1
	}
	return nil
}

// runWriter syncs queued rounds and deletions until ctx ends or a write fails.
func (a *archive) runWriter(ctx context.Context) error {
	var err error
	for err == nil {
		select {
		case <-ctx.Done():
			return a.writeRounds()
		case key := <-a.writeQueue:
			err = a.writeRounds(key)
		case epochs := <-a.deleteQueue:
			err = a.deleteEpochs(epochs)
		}
	}
	return err
}

// writeRounds syncs keys and the rest of the write queue in one commit.
func (a *archive) writeRounds(keys ...roundKey) error {
	for range len(a.writeQueue) {
		keys = append(keys, <-a.writeQueue)
	}
	records := make([]store.Record, len(keys))
	a.mutex.Lock()
	for position, key := range keys {
		signature := a.unsynced[key]
		records[position] = store.Record{Bucket: roundBucket, Key: key.encode(), Value: signature[:]}
	}
	a.mutex.Unlock()
	if err := a.store.Write(records...); err != nil {
		return fmt.Errorf("store %d beacon rounds: %w", len(records), err)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, key := range keys {
		delete(a.unsynced, key)
	}
	return nil
}
