package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"go.etcd.io/bbolt"

	"github.com/tuvara-chain/tuvara/internal/system/diskio"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
	"github.com/tuvara-chain/tuvara/internal/system/transcriptfile"
)

const (
	// olderRoundBucket is where formats 1 and 2 keep the beacon rounds, by big-endian epoch and round.
	olderRoundBucket  = Bucket("beacon_rounds")
	olderRoundKeySize = 16
	// olderCeremonyBucket is where they keep the transcripts, under the keys that have olderTranscriptTag after the epoch.
	olderCeremonyBucket = Bucket("ceremonies")
	olderTranscriptTag  = 't'
	// The upgrade holds at most this many records, or a little more than this many bytes, in memory.
	upgradeBatchCount = 1 << 15
	upgradeBatchSize  = 8 << 20
)

// hasEarlierFormat reads only the pages that lead to the metadata. It is false if they are damaged.
func hasEarlierFormat(file *os.File, metas metaPair) bool {
	newest := metas.getNewest()
	loader := pageLoader{file: file, pageLimit: newest.getField(metaPageLimitOffset), visited: map[uint64]bool{}}
	partial := &snapshot{file: file, buckets: map[Bucket]*page{}}
	_, loadError := loader.loadTree(newest.getField(metaRootOffset), func(entry element, valueOffset int64) error {
		if Bucket(entry.key) != metadataBucket {
			return nil
		}
		root, err := loader.loadBucket(entry, valueOffset)
		partial.buckets[metadataBucket] = &root
		return err
	})
	if loadError != nil {
		return false
	}
	metadata, err := partial.readMetadata()
	return err == nil && isEarlierFormat(metadata[formatVersionKey])
}

func isEarlierFormat(version string) bool { return version == "1" || version == "2" }

// upgradeDatabase copies the rounds and transcripts of s.file to their own files, and its other records to a database that then replaces it.
//
// The earlier file stays unchanged until that rename, and an interrupted upgrade starts again. Deleting the
// rounds in place would leave their pages in the file, where each start reads them and each commit lists them as free.
func (s *Store) upgradeDatabase(ctx context.Context, logger *slog.Logger, metadata identity) error {
	metas, err := readMetas(s.file)
	if err != nil {
		return err
	}
	older, err := loadSnapshot(s.file, metas, nil)
	if err != nil {
		return err
	}
	path, err := filepath.EvalSymlinks(s.path)
	if err != nil {
		return err
	}
	return s.replaceDatabase(path, metadata, func(database *bbolt.DB) error {
		files, err := s.openRoundFiles(metadata[databaseIDKey], nil, logger)
		if err != nil {
			return err
		}
		for bucket := range older.buckets {
			switch bucket {
			case metadataBucket:
			case olderRoundBucket:
				err = older.visitBatches(ctx, bucket, func(records []Record) error { return exportRounds(files, records) })
			case olderCeremonyBucket:
				exporter := transcriptExporter{paths: s.getTranscriptPaths(), database: database, files: map[uint64]*transcriptfile.File{}}
				err = older.visitBatches(ctx, bucket, exporter.exportRecords)
			default:
				err = older.visitBatches(ctx, bucket, func(records []Record) error { return addRecords(database, records) })
			}
			if err != nil {
				return err
			}
		}
		// The epochs of a first release's database are indexed later, and checked against its newest round.
		newest, err := older.readRecords(olderRoundBucket, interval{}, Descending, 1)
		if err != nil {
			return err
		}
		return addRecords(database, append(newest, encodeHighestRounds(files.ListHighestRounds())...))
	})
}

// visitBatches passes copies of all records of bucket to visit, in ascending order.
func (s *snapshot) visitBatches(ctx context.Context, bucket Bucket, visit func([]Record) error) error {
	var records []Record
	size := 0
	err := s.buckets[bucket].visitElements(s.file, interval{}, Ascending, func(entry element) error {
		value, err := decodeValue(bucket, entry.key, entry.value)
		if err != nil {
			return err
		}
		records = append(records, Record{Bucket: bucket, Key: bytes.Clone(entry.key), Value: bytes.Clone(value)})
		size += len(entry.key) + len(value)
		if len(records) < upgradeBatchCount && size < upgradeBatchSize {
			return nil
		}
		if err := visit(records); err != nil {
			return err
		}
		records, size = records[:0], 0
		return context.Cause(ctx)
	})
	if err != nil {
		return err
	}
	return visit(records)
}

func exportRounds(files *roundfile.Directory, records []Record) error {
	recordsByEpoch := map[uint64][]roundfile.Record{}
	for _, record := range records {
		if len(record.Key) != olderRoundKeySize {
			return fmt.Errorf("%w: the key %x of a round has %d bytes, expected %d", ErrCorrupt, record.Key, len(record.Key), olderRoundKeySize)
		}
		epoch, round := binary.BigEndian.Uint64(record.Key), binary.BigEndian.Uint64(record.Key[8:])
		recordsByEpoch[epoch] = append(recordsByEpoch[epoch], roundfile.Record{Round: round, Value: record.Value})
	}
	for epoch, rounds := range recordsByEpoch {
		if err := files.Write(epoch, rounds...); err != nil {
			return err
		}
	}
	return nil
}

// transcriptExporter moves the transcripts to their files, and copies the ceremonies' other records.
type transcriptExporter struct {
	paths    diskio.EpochFiles
	database *bbolt.DB
	files    map[uint64]*transcriptfile.File
}

func (e transcriptExporter) exportRecords(records []Record) error {
	for index, record := range records {
		if len(record.Key) > epochKeySize && record.Key[epochKeySize] == olderTranscriptTag {
			records[index].Bucket = TranscriptBucket
		}
	}
	write, err := splitWrite(records)
	if err != nil {
		return err
	}
	for epoch, appended := range write.appended {
		if e.files[epoch] == nil {
			id, reportLoss := generateFileID(), func() error { return errors.New("the disk has lost records that were just written") }
			e.files[epoch], err = transcriptfile.Create(transcriptfile.Config{Path: e.paths.GetPath(epoch), ID: id, OnLoss: reportLoss})
			if err != nil {
				return err
			}
			write.others = append(write.others, encodeFileRecord(epoch, id[:]))
		}
		if err := e.files[epoch].Append(appended); err != nil {
			return err
		}
	}
	return addRecords(e.database, write.others)
}
