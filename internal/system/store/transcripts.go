package store

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tuvara-chain/tuvara/internal/system/diskio"
	"github.com/tuvara-chain/tuvara/internal/system/transcriptfile"
)

const (
	// TranscriptBucket is for the records that go to an epoch's transcript file, and that [Store.ReadTranscript] returns. A
	// key starts with the big-endian epoch. Only [Store.DeleteTranscript] deletes them.
	TranscriptBucket = Bucket("transcripts")
	// transcriptFileBucket maps a big-endian epoch to its file's ID, followed by lossMarker if that has lost records. It
	// reveals a deleted file, and ties the files to this database.
	transcriptFileBucket = Bucket("transcript_files")
	lossMarker           = 1
	epochKeySize         = 8
)

// TranscriptRecord has the key without the epoch.
type TranscriptRecord = transcriptfile.Record

// Selection says what to read of a record.
type Selection = transcriptfile.Selection

// The selections.
const (
	SelectNothing = transcriptfile.SelectNothing
	SelectKey     = transcriptfile.SelectKey
	SelectRecord  = transcriptfile.SelectRecord
)

// SelectRecords selects the whole records of some keys.
func SelectRecords(isSelected func(key string) bool) func(string) Selection {
	return func(key string) Selection {
		if isSelected(key) {
			return SelectRecord
		}
		return SelectNothing
	}
}

// Transcript is the selected content of one epoch's file.
type Transcript struct {
	Records []TranscriptRecord
	// HasLoss means that synced records are missing, or once were. Damage to a value shows only once a read selects it.
	HasLoss bool
}

// transcripts holds the files that transcriptFileBucket lists. No file is read before its first use.
type transcripts struct {
	store  *Store
	paths  diskio.EpochFiles
	logger *slog.Logger

	// writeMutex is held during each change, and guards writeError.
	writeMutex sync.Mutex
	// writeError is that of the first failed append, or ErrClosed.
	writeError error

	mutex sync.Mutex
	files map[uint64]*transcriptFile
}

type transcriptFile struct {
	*transcriptfile.File
	hasLoss atomic.Bool
}

func (s *Store) getTranscriptPaths() diskio.EpochFiles {
	return diskio.EpochFiles{Directory: filepath.Join(s.GetDirectory(), TranscriptDirectoryName), Suffix: ".transcript"}
}

// openTranscripts deletes the files that the database does not list, which a crash during a creation or deletion leaves.
func (s *Store) openTranscripts(logger *slog.Logger) error {
	t := &transcripts{store: s, paths: s.getTranscriptPaths(), logger: logger, files: map[uint64]*transcriptFile{}}
	err := s.Scan(transcriptFileBucket, nil, func(key, value []byte) error {
		epoch, file := binary.BigEndian.Uint64(key), &transcriptFile{}
		file.File = transcriptfile.Open(t.describeFile(epoch, transcriptfile.ID(value), file))
		file.hasLoss.Store(len(value) > len(transcriptfile.ID{}))
		t.files[epoch] = file
		return nil
	})
	epochs, listError := t.paths.ListEpochs()
	if err := cmp.Or(err, listError); err != nil {
		return err
	}
	for _, epoch := range epochs {
		if t.files[epoch] == nil {
			err = errors.Join(err, os.Remove(t.paths.GetPath(epoch)))
		}
	}
	s.transcripts = t
	// The process that compacted a file may have been killed before this sync.
	return cmp.Or(err, diskio.SyncPath(t.paths.Directory))
}

func (t *transcripts) describeFile(epoch uint64, id transcriptfile.ID, file *transcriptFile) transcriptfile.Config {
	path := t.paths.GetPath(epoch)
	return transcriptfile.Config{Path: path, ID: id, OnLoss: func() error {
		t.logger.Warn("a transcript file is damaged or missing, so this node fetches its messages again and casts no further vote in that ceremony; check the disk",
			"path", path, "epoch", epoch)
		if err := t.store.submitRecords(encodeFileRecord(epoch, append(id[:], lossMarker))); err != nil {
			return err
		}
		file.hasLoss.Store(true)
		return nil
	}}
}

func encodeFileRecord(epoch uint64, value []byte) Record {
	return Record{Bucket: transcriptFileBucket, Key: encodeNumber(epoch), Value: value}
}

func generateFileID() (id transcriptfile.ID) {
	_, _ = rand.Read(id[:]) // Never fails.
	return id
}

func (t *transcripts) findFile(epoch uint64) *transcriptFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.files[epoch]
}

// ReadTranscript returns the newest record of each selected key. A value that fills a page is read only if it is selected.
func (s *Store) ReadTranscript(epoch uint64, selectKey func(key string) Selection) (Transcript, error) {
	s.mutex.Lock()
	isClosed := s.closed
	s.mutex.Unlock()
	if isClosed {
		return Transcript{}, ErrClosed
	}
	file := s.transcripts.findFile(epoch)
	if file == nil {
		return Transcript{}, nil
	}
	records, err := file.Read(selectKey)
	return Transcript{Records: records, HasLoss: file.hasLoss.Load()}, err
}

// transcriptWrite is the records of one Write, by destination.
type transcriptWrite struct {
	appended map[uint64][]TranscriptRecord
	others   []Record
}

func splitWrite(records []Record) (transcriptWrite, error) {
	write := transcriptWrite{appended: map[uint64][]TranscriptRecord{}}
	for _, record := range records {
		if err := convertRecord(record).validate(); err != nil {
			return write, err
		}
		switch {
		case record.Bucket != TranscriptBucket:
			write.others = append(write.others, record)
		case len(record.Key) > epochKeySize && record.Value != nil:
			epoch := binary.BigEndian.Uint64(record.Key)
			write.appended[epoch] = append(write.appended[epoch], TranscriptRecord{Key: string(record.Key[epochKeySize:]), Value: record.Value})
		default:
			return write, fmt.Errorf("key %x in bucket %q is a deletion, or has no suffix after its epoch", record.Key, record.Bucket)
		}
	}
	return write, nil
}

func (t *transcripts) writeRecords(records []Record) error {
	write, err := splitWrite(records)
	if err != nil {
		return err
	}
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	for _, epoch := range slices.Sorted(maps.Keys(write.appended)) {
		if t.writeError == nil {
			t.writeError = t.appendRecords(epoch, write.appended[epoch])
		}
	}
	if t.writeError != nil {
		return t.writeError
	}
	if len(write.others) == 0 {
		return nil
	}
	return t.store.submitRecords(write.others...)
}

// appendRecords fails if [Store.CheckFile] does, because the next start would delete the file with a deleted database.
func (t *transcripts) appendRecords(epoch uint64, records []TranscriptRecord) (err error) {
	finish := t.store.meter.StartWrite()
	defer func() { finish(err == nil) }()
	if err := t.store.CheckFile(); err != nil {
		return fmt.Errorf("write %s: %w", t.store.path, err)
	}
	file := t.findFile(epoch)
	if file == nil {
		if file, err = t.createFile(epoch); err != nil {
			return err
		}
	}
	return file.Append(records)
}

func (t *transcripts) createFile(epoch uint64) (_ *transcriptFile, err error) {
	id, file := generateFileID(), &transcriptFile{}
	if file.File, err = transcriptfile.Create(t.describeFile(epoch, id, file)); err != nil {
		return nil, err
	}
	if err := t.store.submitRecords(encodeFileRecord(epoch, id[:])); err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.files[epoch] = file
	return file, nil
}

// DeleteTranscript deletes an epoch's transcript, in one commit of the database with records.
func (s *Store) DeleteTranscript(epoch uint64, records ...Record) error {
	t := s.transcripts
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	file := t.findFile(epoch)
	if file == nil {
		return s.submitRecords(records...)
	}
	return file.Remove(func() error {
		if err := s.submitRecords(append(slices.Clip(records), encodeFileRecord(epoch, nil))...); err != nil {
			return err
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.files, epoch)
		return nil
	})
}

func (t *transcripts) close() {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	t.writeError = ErrClosed
}
