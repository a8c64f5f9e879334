package epochs

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// The keys of the first two buckets are big-endian epoch numbers.
const (
	announcementBucket store.Bucket = "announcements"
	// positionBucket maps an epoch to its position: epoch_start in Unix nanoseconds and the number, both big-endian.
	positionBucket store.Bucket = "epoch_positions"
	// indexBucket maps a position and a tag to the epoch's descriptor or to an empty marker. Each fact has its own key, so
	// concurrent changes of one epoch need no lock.
	indexBucket store.Bucket = "epoch_index"
)

// indexTag is the last byte of a key in indexBucket. tagDescriptor is the lowest.
type indexTag byte

const (
	tagDescriptor       indexTag = 'a'
	tagCancelled        indexTag = 'c'
	tagFailure          indexTag = 'f'
	tagRoundsResumed    indexTag = 'q'
	tagRoundsPruned     indexTag = 'r'
	tagSuccess          indexTag = 's'
	tagTranscriptPruned indexTag = 't'
	tagVerifiedRound    indexTag = 'v'
	// Only the fourth release writes these two, and 'd', 'l', 'u' and 'w', which nothing reads.
	tagPeriodConfirmed   indexTag = 'k'
	tagProvisionalPeriod indexTag = 'p'

	tagCount      = 14
	positionSize  = 16
	indexPageSize = 256
)

var tagByOutcome = map[chain.Outcome]indexTag{chain.OutcomeSuccess: tagSuccess, chain.OutcomeFailure: tagFailure}

// Store is the node's database.
type Store interface {
	ceremonyrunner.Store
	Get(bucket store.Bucket, key []byte) ([]byte, error)
	ReadPage(bucket store.Bucket, after []byte, limit int, order store.Order) ([]store.Record, error)
	Write(...store.Record) error
}

// Record is the fixed-size description of a stored epoch.
type Record struct {
	handover.Epoch
	CeremonyID                          chain.Hash
	IsTranscriptPruned, AreRoundsPruned bool
	// AreRoundsResumed means that the epoch has returned to retention since its rounds were pruned, so it may hold new ones.
	AreRoundsResumed bool
}

// descriptor is the stored form of a Record's immutable fields, in nanoseconds.
type descriptor struct {
	CeremonyStart, CeremonyDeadline, BeaconPeriod int64
	CeremonyID                                    chain.Hash
}

func encodeNumber(number uint64) []byte { return ceremonyrunner.BuildKey(number, "") }

func (r Record) encodePosition() []byte {
	return slices.Concat(encodeNumber(uint64(r.Start.UnixNano())), encodeNumber(r.Number))
}

func (r Record) encodeMarker(tag indexTag) store.Record {
	return store.Record{Bucket: indexBucket, Key: append(r.encodePosition(), byte(tag)), Value: []byte{}}
}

func (r Record) encodeMarkerDeletion(tag indexTag) store.Record {
	deletion := r.encodeMarker(tag)
	deletion.Value = nil
	return deletion
}

// encodeDescriptor returns the records that add the epoch to the index.
func (r Record) encodeDescriptor() []store.Record {
	stored := r.encodeMarker(tagDescriptor)
	// Encoding fails only for a type without a fixed size.
	stored.Value, _ = binary.Append(nil, binary.BigEndian,
		descriptor{r.CeremonyStart.UnixNano(), r.CeremonyDeadline.UnixNano(), int64(r.BeaconPeriod), r.CeremonyID})
	return []store.Record{stored, {Bucket: positionBucket, Key: encodeNumber(r.Number), Value: r.encodePosition()}}
}

// applyMarker ignores the tags of other releases.
func (r *Record) applyMarker(tag indexTag) {
	switch tag {
	case tagCancelled:
		r.IsCancelled = true
	case tagFailure:
		r.Outcome = cmp.Or(r.Outcome, chain.OutcomeFailure)
	case tagSuccess:
		r.Outcome = chain.OutcomeSuccess
	case tagRoundsPruned:
		r.AreRoundsPruned = true
	case tagRoundsResumed:
		r.AreRoundsResumed = true
	case tagTranscriptPruned:
		r.IsTranscriptPruned = true
	case tagVerifiedRound:
		// The marker of the certificate is not synced, so a crash can lose it and keep this one.
		r.Outcome = chain.OutcomeSuccess
		r.HasVerifiedRound = true
	}
}

// catalog reads the stored announcements and their index, which is in the order of [handover.Epoch.Compare].
type catalog struct {
	store    Store
	schedule *chain.Schedule
}

func (c catalog) buildRecord(epoch handover.Epoch, ceremonyID chain.Hash) Record {
	if c.schedule != nil && epoch.Number > 1 {
		epoch.AnnouncedAt = epoch.Start.Add(-c.schedule.EpochLength)
	}
	return Record{Epoch: epoch, CeremonyID: ceremonyID}
}

func (c catalog) decodeRecord(stored store.Record, markers []indexTag) (Record, error) {
	var fields descriptor
	if _, err := binary.Decode(stored.Value, binary.BigEndian, &fields); err != nil {
		return Record{}, fmt.Errorf("%w: epoch descriptor %x: %w", store.ErrCorrupt, stored.Key, err)
	}
	record := c.buildRecord(handover.Epoch{
		Number:           binary.BigEndian.Uint64(stored.Key[8:]),
		CeremonyStart:    time.Unix(0, fields.CeremonyStart).UTC(),
		CeremonyDeadline: time.Unix(0, fields.CeremonyDeadline).UTC(),
		Start:            time.Unix(0, int64(binary.BigEndian.Uint64(stored.Key))).UTC(),
		BeaconPeriod:     time.Duration(fields.BeaconPeriod),
	}, fields.CeremonyID)
	for _, tag := range markers {
		record.applyMarker(tag)
	}
	return record, nil
}

// visitDescending calls visit for each epoch whose keys are below upperKey, until it returns false. A nil upperKey
// selects all epochs.
func (c catalog) visitDescending(upperKey []byte, pageSize int, visit func(Record) bool) error {
	var markers []indexTag
	for {
		page, err := c.store.ReadPage(indexBucket, upperKey, pageSize, store.Descending)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, stored := range page {
			upperKey = stored.Key
			if len(upperKey) != positionSize+1 {
				return fmt.Errorf("%w: epoch index key %x has %d bytes, expected %d", store.ErrCorrupt, upperKey, len(upperKey), positionSize+1)
			}
			if tag := indexTag(upperKey[positionSize]); tag != tagDescriptor {
				markers = append(markers, tag)
				continue
			}
			record, err := c.decodeRecord(stored, markers)
			if err != nil || !visit(record) {
				return err
			}
			markers = markers[:0]
		}
	}
}

// readValue returns [api.ErrNotFound] if bucket has no value for the epoch.
func (c catalog) readValue(bucket store.Bucket, number uint64) ([]byte, error) {
	value, err := c.store.Get(bucket, encodeNumber(number))
	if err == nil && value == nil {
		err = api.Errorf(api.ErrNotFound, "epoch %d is not announced", number)
	}
	return value, err
}

func (c catalog) readRecord(number uint64) (found Record, err error) {
	position, err := c.readValue(positionBucket, number)
	if err != nil {
		return Record{}, err
	}
	err = c.visitDescending(append(position, math.MaxUint8), tagCount, func(record Record) bool {
		found = record
		return false
	})
	return found, err
}

func (c catalog) readAnnouncement(number uint64) (*chain.Announcement, error) {
	data, err := c.readValue(announcementBucket, number)
	if err != nil {
		return nil, err
	}
	return chain.ParseAnnouncement(data)
}

// readCertificate returns nil for an epoch without a certificate. It loads no ceremony, because any peer can cause it.
func (c catalog) readCertificate(number uint64) (*chain.Certificate, error) {
	if _, err := c.readRecord(number); err != nil {
		return nil, err
	}
	for _, outcome := range []chain.Outcome{chain.OutcomeSuccess, chain.OutcomeFailure} {
		data, err := c.store.Get(ceremonyrunner.Bucket, ceremonyrunner.BuildKey(number, ceremony.BuildCertificateKey(outcome)))
		if err != nil {
			return nil, err
		}
		if data != nil {
			certificate := &chain.Certificate{}
			return certificate, certificate.UnmarshalBinary(data)
		}
	}
	return nil, nil
}

// readPlan computes the plan at now from the disk.
func (c catalog) readPlan(now time.Time, retainCount int) (plan handover.Plan, err error) {
	plan = handover.ComputePlanDescending(func(yield func(handover.Epoch) bool) {
		isStartedByRound := false
		err = c.visitDescending(nil, indexPageSize, func(record Record) bool {
			isStartedByRound = isStartedByRound || record.HasVerifiedRound
			// A pruned epoch has yet to start only on a wrong clock, which would otherwise give every stored epoch a role.
			if record.IsTranscriptPruned && !isStartedByRound && record.Start.After(now) {
				return true
			}
			return yield(record.Epoch)
		})
	}, now, retainCount)
	return plan, err
}
