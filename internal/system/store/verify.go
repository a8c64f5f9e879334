package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// prefetchSize is the length of one sequential read that fills the page cache.
const prefetchSize = 1 << 20

// verifier walks a database file with bounds-checked reads. bbolt's own check is
// unsuitable: it follows page references through the memory map in a separate
// goroutine, where a damaged reference or a cycle ends the process.
type verifier struct {
	pages    pageReader
	metadata map[string]string
	// recordError is the first checksum mismatch. The walk continues past it to find the format version.
	recordError                  error
	expectedTotal, checksumTotal uint64
}

// verifyFile checks the tree structure, every record's checksum and the checksum
// total. It returns the metadata records that it found, also with an error.
func verifyFile(path string) (metadata map[string]string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rootPage, usedSize, err := readRoot(file)
	if err != nil {
		return nil, err
	}
	if err := prefetchFile(file, usedSize); err != nil {
		return nil, err
	}
	walk := verifier{pages: pageReader{file: file, visited: make([]bool, usedSize/pageSize)}, metadata: map[string]string{}}
	err = walk.pages.walkTree(rootPage, walk.verifyBucket)
	if err = cmp.Or(err, walk.recordError); err == nil && walk.checksumTotal != walk.expectedTotal {
		err = fmt.Errorf("%w: checksum total is %d, expected %d, so a record is missing or stale", ErrCorrupt, walk.checksumTotal, walk.expectedTotal)
	}
	return walk.metadata, err
}

// readRoot lets bbolt choose between its two checksummed meta pages. A read-only
// open touches no other page.
func readRoot(file *os.File) (rootPage uint64, usedSize int64, err error) {
	if err := prefetchFile(file, metaPageCount*pageSize); err != nil {
		return 0, 0, err
	}
	database, err := bbolt.Open(file.Name(), 0, &bbolt.Options{ReadOnly: true, Timeout: fileLockTimeout})
	if errors.As(err, new(syscall.Errno)) || errors.Is(err, bolterrors.ErrTimeout) {
		return 0, 0, fmt.Errorf("lock and map %s: %w", FileName, err)
	} else if err != nil {
		return 0, 0, fmt.Errorf("%w: meta pages: %w", ErrCorrupt, err)
	}
	err = database.View(func(transaction *bbolt.Tx) error {
		rootPage, usedSize = uint64(transaction.Cursor().Bucket().Root()), transaction.Size()
		return nil
	})
	return rootPage, usedSize, errors.Join(err, database.Close())
}

// prefetchFile reads the first size bytes sequentially. That detects truncation,
// and takes far fewer disk operations than a tree walk on a cold page cache.
func prefetchFile(file *os.File, size int64) error {
	buffer := make([]byte, min(size, prefetchSize))
	for offset := int64(0); offset < size; offset += prefetchSize {
		count, err := file.ReadAt(buffer[:min(size-offset, prefetchSize)], offset)
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: file is truncated to %d bytes, expected at least %d", ErrCorrupt, offset+int64(count), size)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (v *verifier) verifyBucket(entry pageEntry) error {
	bucket := Bucket(entry.key)
	sequence, err := v.pages.walkBucket(entry, func(record pageEntry) error {
		if record.flags != 0 {
			return fmt.Errorf("%w: key %.64x in bucket %.64q has flags %#x, expected 0", ErrCorrupt, record.key, bucket, record.flags)
		}
		value, err := decodeValue(bucket, record.key, record.value)
		if err == nil && bucket == metadataBucket {
			v.metadata[string(record.key)] = string(value)
		}
		v.recordError = cmp.Or(v.recordError, err)
		v.checksumTotal += readChecksum(record.value)
		return nil
	})
	if bucket == metadataBucket {
		v.expectedTotal = sequence
	}
	return err
}
