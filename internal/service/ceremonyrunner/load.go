package ceremonyrunner

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// Bucket holds the records of all ceremonies, under the keys of BuildKey.
const Bucket store.Bucket = "ceremonies"

// EpochKeySize is the length of the epoch number at the start of a key.
const EpochKeySize = 8

// BuildKey returns the big-endian epoch number followed by suffix.
func BuildKey(epoch uint64, suffix string) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, EpochKeySize+len(suffix)), epoch), suffix...)
}

// Load restores the ceremony of a normalized announcement from the store. With isArchived it reads no transcript, and
// the ceremony never signs, verifies or sends. Before starting an epoch again, the caller stops its previous runner and
// syncs the queue.
func (r *Runtime) Load(announcement *chain.Announcement, isArchived bool) (*Runner, error) {
	prefix := ""
	if isArchived {
		prefix = ceremony.ResultPrefix
	}
	var records []ceremony.Record
	err := r.config.Store.Scan(Bucket, BuildKey(announcement.Epoch, prefix), func(key, value []byte) error {
		records = append(records, ceremony.Record{Key: string(key[EpochKeySize:]), Value: value})
		return nil
	})
	if err != nil {
		return nil, err
	}
	runner := &Runner{
		runtime: r, announcement: announcement,
		positions:   make(map[chain.ValidatorID]int, len(announcement.Members)),
		unsentBytes: make([]atomic.Int64, len(announcement.Members)+1),
	}
	for index, member := range announcement.Members {
		runner.positions[member.ID] = index + 1
	}
	r.mutex.Lock()
	runner.startedAt = r.startedAt
	r.mutex.Unlock()
	runner.machine, err = r.config.NewCeremony(ceremony.Config{
		ChainID:         r.config.Network.ChainID,
		Announcement:    announcement,
		Key:             r.config.Key,
		DealingWindow:   r.config.Network.DealingWindow,
		ComplaintWindow: r.config.Network.ComplaintWindow,
		// Only the last jobs wait for a worker that this ceremony holds, so the others are chosen with the newest information.
		JobLimit:       r.config.Verifier.Workers(),
		StartedAt:      runner.startedAt,
		GetClockOffset: func(member int) (time.Duration, bool) { return r.config.GetClockOffset(runner.getMemberID(member)) },
		IsBacklogged:   runner.isBacklogged,
		ReportsMissingAnnouncement: func(member int) bool {
			return r.reportsMissingAnnouncement(runner.getMemberID(member))
		},
		IsArchived: isArchived,
		GetTenure:  r.config.GetTenure,
	}, records)
	if err != nil {
		return nil, err
	}
	if isArchived {
		// The state depends on the time. An archived ceremony has no output that could be lost here.
		runner.machine.HandleTimer(runner.readClock())
	}
	runner.submitted = runner.captureResult()
	runner.resultCount = runner.submitted.Status.VerifiedCount
	runner.durable.Store(runner.submitted)
	return runner, nil
}
