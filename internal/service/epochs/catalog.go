package epochs

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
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
	tagIncluded         indexTag = 'i'
	tagRoundsResumed    indexTag = 'q'
	tagRoundsPruned     indexTag = 'r'
	tagSuccess          indexTag = 's'
	tagTranscriptPruned indexTag = 't'
	tagVerifiedRound    indexTag = 'v'
	// Only the fourth release writes these two, and 'd', 'l', 'u' and 'w', which nothing reads.
	tagPeriodConfirmed   indexTag = 'k'
	tagProvisionalPeriod indexTag = 'p'

	tagCount      = 15
	positionSize  = 16
	indexPageSize = 256
)

// tagByChange holds the marker that each change adds.
var tagByChange = map[lifecycle.Change]indexTag{
	lifecycle.ChangeSuccess: tagSuccess, lifecycle.ChangeFailure: tagFailure,
	lifecycle.ChangeCancellation: tagCancelled, lifecycle.ChangeStart: tagVerifiedRound,
	lifecycle.ChangePruneTranscript: tagTranscriptPruned, lifecycle.ChangePruneRounds: tagRoundsPruned,
	lifecycle.ChangeResumeRounds: tagRoundsResumed, lifecycle.ChangeInclusion: tagIncluded,
}

// Store is the node's database.
type Store interface {
	ceremonyrunner.Store
	Get(bucket store.Bucket, key []byte) ([]byte, error)
	ReadPage(bucket store.Bucket, after []byte, limit int, order store.Order) ([]store.Record, error)
	Write(...store.Record) error
	DeleteTranscript(epoch uint64, records ...store.Record) error
}

// descriptor is the stored form of a Record's immutable fields, in nanoseconds.
type descriptor struct {
	CeremonyStart, CeremonyDeadline, BeaconPeriod int64
	CeremonyID                                    chain.Hash
}

func encodeNumber(number uint64) []byte { return ceremonyrunner.BuildKey(number, "") }

func encodePosition(r Record) []byte {
	return slices.Concat(encodeNumber(uint64(r.Start.UnixNano())), encodeNumber(r.Number))
}

func encodeMarker(r Record, tag indexTag) store.Record {
	return store.Record{Bucket: indexBucket, Key: append(encodePosition(r), byte(tag)), Value: []byte{}}
}

func encodeMarkerDeletion(r Record, tag indexTag) store.Record {
	deletion := encodeMarker(r, tag)
	deletion.Value = nil
	return deletion
}

// encodeDescriptor returns the records that add the epoch to the index.
func encodeDescriptor(r Record) []store.Record {
	stored := encodeMarker(r, tagDescriptor)
	// Encoding fails only for a type without a fixed size.
	stored.Value, _ = binary.Append(nil, binary.BigEndian,
		descriptor{r.CeremonyStart.UnixNano(), r.CeremonyDeadline.UnixNano(), int64(r.BeaconPeriod), r.CeremonyID})
	return []store.Record{stored, {Bucket: positionBucket, Key: encodeNumber(r.Number), Value: encodePosition(r)}}
}

// catalog holds the stored announcements and their index, which is in the order of [handover.Epoch.Compare].
type catalog struct {
	store   Store
	network *chain.Network
}

func (c catalog) buildRecord(announcement *chain.Announcement) Record {
	epoch := handover.NewEpoch(announcement, c.network.BeaconPeriod)
	return lifecycle.NewRecord(epoch, announcement.CeremonyID(c.network.ChainID), c.network.Schedule)
}

func (c catalog) writeAnnouncement(announcement *chain.Announcement) error {
	value, err := json.Marshal(announcement)
	if err != nil {
		return err
	}
	encoded := store.Record{Bucket: announcementBucket, Key: encodeNumber(announcement.Epoch), Value: value}
	return c.store.Write(append(encodeDescriptor(c.buildRecord(announcement)), encoded)...)
}

// writeChange runs a [lifecycle.TaskCommit].
func (c catalog) writeChange(task lifecycle.Task) error {
	records := []store.Record{encodeMarker(task.Record, tagByChange[task.Change])}
	switch task.Change {
	case lifecycle.ChangeAnnouncement:
		return c.writeAnnouncement(task.Announcement)
	case lifecycle.ChangeResumeTranscript:
		return c.store.Write(encodeMarkerDeletion(task.Record, tagTranscriptPruned))
	case lifecycle.ChangePruneRounds:
		records = append(records, encodeMarkerDeletion(task.Record, tagRoundsResumed))
	case lifecycle.ChangePruneTranscript:
		kept, err := ceremonyrunner.ListPruningRecords(c.store, task.Epoch)
		if err != nil {
			return err
		}
		return c.store.DeleteTranscript(task.Epoch, append(records, kept...)...)
	}
	return c.store.Write(records...)
}

// listDeletions returns the records that delete every key with prefix.
func (c catalog) listDeletions(bucket store.Bucket, prefix []byte) (deletions []store.Record, err error) {
	err = c.store.Scan(bucket, prefix, func(key, _ []byte) error {
		deletions = append(deletions, store.Record{Bucket: bucket, Key: key})
		return nil
	})
	return deletions, err
}

// decodeRecord ignores the markers of other releases.
func (c catalog) decodeRecord(stored store.Record, markers []indexTag) (Record, error) {
	var fields descriptor
	if _, err := binary.Decode(stored.Value, binary.BigEndian, &fields); err != nil {
		return Record{}, fmt.Errorf("%w: epoch descriptor %x: %w", store.ErrCorrupt, stored.Key, err)
	}
	record := lifecycle.NewRecord(handover.Epoch{
		Number:           binary.BigEndian.Uint64(stored.Key[8:]),
		CeremonyStart:    time.Unix(0, fields.CeremonyStart).UTC(),
		CeremonyDeadline: time.Unix(0, fields.CeremonyDeadline).UTC(),
		Start:            time.Unix(0, int64(binary.BigEndian.Uint64(stored.Key))).UTC(),
		BeaconPeriod:     time.Duration(fields.BeaconPeriod),
	}, fields.CeremonyID, c.network.Schedule)
	for change, tag := range tagByChange {
		if slices.Contains(markers, tag) {
			record = record.Apply(change)
		}
	}
	// ChangePruneRounds deletes this marker, so it is the later of the two.
	record.AreRoundsResumed = slices.Contains(markers, tagRoundsResumed)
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

func newUnknownEpochError(number uint64) error {
	return api.Errorf(api.ErrNotFound, "epoch %d is not announced", number)
}

// readValue returns [api.ErrNotFound] if bucket has no value for the epoch.
func (c catalog) readValue(bucket store.Bucket, number uint64) ([]byte, error) {
	value, err := c.store.Get(bucket, encodeNumber(number))
	if err == nil && value == nil {
		err = newUnknownEpochError(number)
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
