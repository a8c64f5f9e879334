package store

import (
	"fmt"
	"syscall"

	"go.etcd.io/bbolt"
)

// unmapInterval is the number of records after which ScanKeys releases the pages that it has read.
const unmapInterval = 8192

// ScanKeys is Scan for a range of any size, in constant memory. It verifies each record and passes only its key to visit,
// which must not keep the key or call the Store.
func (s *Store) ScanKeys(bucket Bucket, prefix []byte, visit func(key []byte)) error {
	keys := keyRange{bucket: bucket, key: prefix, isPrefix: true}
	err := s.runTransaction(false, func(transaction *bbolt.Tx) error {
		defer unmapPages(transaction)
		recordCount := 0
		for key, stored := range keys.iterateEntries(transaction) {
			if _, err := decodeValue(bucket, key, stored); err != nil {
				return err
			}
			visit(key)
			recordCount++
			if recordCount%unmapInterval == 0 {
				unmapPages(transaction)
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("read %s: %w", s.path, err)
	}
	return s.waitUntilSynced(keys)
}

// unmapPages removes the file's pages from this process's resident set. The mapping is shared and read-only, so a later
// access reads the same bytes from the page cache. The open transaction keeps bbolt from moving the mapping.
func unmapPages(transaction *bbolt.Tx) {
	// After a failure the pages only stay resident.
	_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, transaction.DB().Info().Data, uintptr(transaction.Size()), syscall.MADV_DONTNEED)
}
