package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"unsafe"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

// prefetchSize is the length of one sequential read that fills the page cache.
const prefetchSize = 1 << 20

// verifyFile checks the tree structure, every record's checksum and the checksum total. It stops after the metadata if
// that names another format, which this release cannot judge.
func verifyFile(path string) checkReport {
	var report checkReport
	var err error
	report.Metadata, err = verifyReferences(path)
	if version, found := report.Metadata[formatVersionKey]; err == nil && (!found || isSupportedFormat(version)) {
		err = verifyDatabase(path)
	}
	isSystemError := errors.As(err, new(syscall.Errno))
	if isSystemError || errors.Is(err, bolterrors.ErrTimeout) {
		report.Failure = fmt.Sprintf("read %s: %v", FileName, err)
	} else if err != nil {
		report.Damage = strings.TrimPrefix(err.Error(), ErrCorrupt.Error()+": ")
	}
	return report
}

// verifyReferences reads the file and checks its references and sizes before bbolt uses them, and returns the metadata.
// In bbolt, an I/O error is a memory fault, and a damaged size can exhaust the memory: neither would prove damage.
func verifyReferences(path string) (map[string]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	diskio.DisableReadahead(file)
	metas, err := readMetas(file)
	if err != nil {
		return nil, err
	}
	if err := prefetchFile(file, metas.getUsedSize()); err != nil {
		return nil, err
	}
	current, err := loadSnapshot(file, metas, nil)
	if err != nil {
		return nil, err
	}
	return current.readMetadata()
}

// verifyDatabase closes the file, unless its page tree is damaged: bbolt's check of that tree cannot be stopped, and
// reports errors without end if the tree has a cycle. Its goroutine then blocks at the second error, and needs the memory
// map until then.
func verifyDatabase(path string) error {
	// With the map size of Open, a reference past the end of the file faults here if it would fault there.
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: fileLockTimeout, InitialMmapSize: initialMapSize})
	if err != nil {
		return err
	}
	transaction, err := database.Begin(false)
	if err != nil {
		return errors.Join(err, database.Close())
	}
	var treeError error
	defer func() {
		if treeError == nil {
			_ = errors.Join(transaction.Rollback(), database.Close()) // Nothing was written.
		}
	}()
	treeError = <-transaction.Check()
	if treeError != nil {
		return treeError
	}
	if err := verifyPageExtents(transaction); err != nil {
		return err
	}
	return verifyChecksums(transaction)
}

func verifyChecksums(transaction *bbolt.Tx) error {
	var total, expectedTotal uint64
	err := transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
		if bucket == nil {
			return fmt.Errorf("root entry %.64q is not a bucket", name)
		}
		if Bucket(name) == metadataBucket {
			expectedTotal = bucket.Sequence()
		}
		return bucket.ForEach(func(key, stored []byte) error {
			total += readChecksum(stored)
			if !hasValidChecksum(Bucket(name), key, stored) || !bytes.HasPrefix(bucket.Get(key), stored[:checksumSize]) || endsInFreePage(transaction, stored) {
				return fmt.Errorf("key %.64x in bucket %.64q has a checksum mismatch or is outside the page tree", key, name)
			}
			return nil
		})
	})
	if err == nil && total != expectedTotal {
		return fmt.Errorf("checksum total is %d, expected %d, so a record is missing or stale", total, expectedTotal)
	}
	return err
}

// verifyPageExtents finds a page that extends into a free page or past the end of the file, which bbolt's check accepts.
func verifyPageExtents(transaction *bbolt.Tx) error {
	extentEnd := 0
	for id := 0; ; id++ {
		page, err := transaction.Page(id)
		switch {
		case err != nil:
			return err
		case id < extentEnd:
			if page == nil || page.Type == "free" {
				return fmt.Errorf("overflow page %d is free or past the end of the file", id)
			}
		case page == nil:
			return nil
		case page.Type == "leaf" || page.Type == "branch" || page.Type == "freelist":
			extentEnd = id + 1 + page.OverflowCount
		}
	}
}

// endsInFreePage finds a value whose page declares too small a length. bbolt's check accepts that, and a later commit
// would overwrite the end of the value.
func endsInFreePage(transaction *bbolt.Tx, stored []byte) bool {
	offset := uintptr(unsafe.Pointer(&stored[len(stored)-1])) - transaction.DB().Info().Data
	page, _ := transaction.Page(int(offset / pageSize)) // It is nil for a value that bbolt has copied from the memory map.
	return page != nil && page.Type == "free"
}

// prefetchFile reads the first size bytes sequentially. That detects truncation,
// and takes far fewer disk operations than a tree walk on a cold page cache.
func prefetchFile(file *os.File, size int64) error {
	buffer := make([]byte, min(size, prefetchSize))
	for offset := int64(0); offset < size; offset += prefetchSize {
		if err := fillBuffer(file, offset, buffer[:min(size-offset, prefetchSize)]); err != nil {
			return err
		}
	}
	return nil
}
