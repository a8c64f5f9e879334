package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

const (
	// FileSuffix ends the name of every record file.
	FileSuffix = ".record.jsonl.gz"

	syncInterval = time.Second
	// timeResolution keeps digits that are only noise out of the file.
	timeResolution = 100 * time.Microsecond
)

// Writer appends entries to a new file. Add waits neither for the compressor nor for the disk, which would delay the
// caller's next timestamp. It is safe for concurrent use.
type Writer struct {
	mutex   sync.Mutex
	pending []Entry

	stop    chan struct{}
	stopped chan error
}

// Create starts a file in directory with header as its first entry.
func Create(directory string, at time.Duration, header *Header) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s-%d%s", header.Host, header.Plan.Start.Add(at).UnixMilli(), FileSuffix)
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	w := &Writer{pending: []Entry{{At: at, Header: header}}, stop: make(chan struct{}), stopped: make(chan error, 1)}
	go func() { w.stopped <- errors.Join(diskio.SyncPath(directory), w.writeUntilStopped(file), file.Close()) }()
	return w, nil
}

// Add queues entry.
func (w *Writer) Add(entry Entry) {
	entry.At = entry.At.Round(timeResolution)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending = append(w.pending, entry)
}

// Close writes the queued entries, and returns the first error of any write.
func (w *Writer) Close() error {
	close(w.stop)
	return <-w.stopped
}

func (w *Writer) writeUntilStopped(file *os.File) error {
	compressor, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	for ticks := time.Tick(syncInterval); err == nil; {
		err = errors.Join(w.encodePending(compressor), compressor.Flush(), file.Sync())
		select {
		case <-ticks:
		case <-w.stop:
			return errors.Join(err, w.encodePending(compressor), compressor.Close(), file.Sync())
		}
	}
	return err
}

func (w *Writer) encodePending(output io.Writer) error {
	w.mutex.Lock()
	entries := w.pending
	w.pending = nil
	w.mutex.Unlock()
	encoder := json.NewEncoder(output)
	for index := range entries {
		if err := encoder.Encode(&entries[index]); err != nil {
			return err
		}
	}
	return nil
}

// ReadFile calls visit with each complete entry of a file, in order. The first one has a Header.
func ReadFile(path string, visit func(Entry) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	err = decodeEntries(file, visit)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return fmt.Errorf("record %q: %w", path, err)
}

// decodeEntries always returns an error, which is io.EOF after a complete file.
func decodeEntries(input io.Reader, visit func(Entry) error) error {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(decompressor)
	for isFirst := true; ; isFirst = false {
		var entry Entry
		if err := decoder.Decode(&entry); err != nil {
			return err
		}
		if isFirst != (entry.Header != nil) {
			return errors.New("the first entry, and no other, must be a header of `tuvara testnet run`")
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
}
