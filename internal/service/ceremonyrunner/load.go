package ceremonyrunner

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// Bucket holds the records of all ceremonies that are not in their transcripts, under the keys of BuildKey.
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
	records, hasLoss, err := r.readRecords(announcement.Epoch, isArchived)
	if err != nil {
		return nil, err
	}
	getTenure := r.config.GetTenure
	if hasLoss {
		// The lost records may be own votes, so this directory is like one that was created after the announcement.
		getTenure = func(time.Time) standby.Tenure { return standby.TenureLater }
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
		Burn:           r.config.Verifier.Burn(),
		StartedAt:      runner.startedAt,
		GetClockOffset: func(member int) (time.Duration, bool) { return r.config.GetClockOffset(runner.getMemberID(member)) },
		IsBacklogged:   runner.isBacklogged,
		GetRoundTrip:   func(member int) time.Duration { return r.config.GetRoundTrip(runner.getMemberID(member)) },
		ReportsMissingAnnouncement: func(member int) bool {
			return r.reportsMissingAnnouncement(runner.getMemberID(member))
		},
		IsArchived: isArchived,
		GetTenure:  getTenure,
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

// readRecords does not open the transcript of an archived ceremony that has a certificate.
func (r *Runtime) readRecords(epoch uint64, isArchived bool) (records []ceremony.Record, hasLoss bool, _ error) {
	records, err := r.readResults(epoch)
	if err != nil || (isArchived && slices.ContainsFunc(records, ceremony.Record.IsCertificate)) {
		return records, false, err
	}
	selectKey := store.SelectRecords(func(key string) bool { return !isArchived || isProgressKey(key) })
	var transcript store.Transcript
	omitsBodies := !isArchived && ceremony.CanOmitBodies(records)
	if omitsBodies {
		transcript, err = r.config.Store.ReadTranscript(epoch, selectWithoutBodies)
	}
	// Only a read of the bodies shows which of them are damaged.
	if err == nil && (!omitsBodies || transcript.HasLoss) {
		transcript, err = r.config.Store.ReadTranscript(epoch, selectKey)
	}
	if err == nil && len(transcript.Records) == 0 {
		// Pruning may have moved the summary to the database meanwhile.
		records, err = r.readResults(epoch)
	}
	return append(records, convertRecords(transcript)...), transcript.HasLoss, err
}

func isProgressKey(key string) bool { return key == ceremony.ProgressKey }

func selectWithoutBodies(key string) store.Selection {
	if isDealingKey(key) {
		return store.SelectKey
	}
	return store.SelectRecord
}

func (r *Runtime) readResults(epoch uint64) (records []ceremony.Record, err error) {
	err = r.config.Store.Scan(Bucket, BuildKey(epoch, ""), func(key, value []byte) error {
		records = append(records, ceremony.Record{Key: string(key[EpochKeySize:]), Value: value})
		return nil
	})
	return records, err
}

// ListPruningRecords returns the records that the database must take over when an epoch's transcript is deleted.
func ListPruningRecords(source Store, epoch uint64) (kept []store.Record, _ error) {
	transcript, err := source.ReadTranscript(epoch, store.SelectRecords(isProgressKey))
	for _, record := range transcript.Records {
		kept = append(kept, store.Record{Bucket: Bucket, Key: BuildKey(epoch, record.Key), Value: record.Value})
	}
	return kept, err
}
