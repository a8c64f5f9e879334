package store

import (
	"errors"
	"fmt"
	"hash/fnv"
	"log/slog"
	"os"
	"strconv"

	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

// bbolt ends a commit by writing one of the file's two meta pages. If that page is invalid at a start, it uses the
// other one, which is right after an interrupted write and undoes a confirmed commit after damage. No start can tell
// these apart. So the store confirms a commit only after it has also synced a copy in place of the other meta page:
// either page alone then leads to every confirmed commit, and only one is written at a time.
//
// The copy has the preceding transaction ID, so bbolt prefers the original and overwrites the copy in its next commit.

const metaPageCount = 2

// The fields of a meta page, after the page header.
const (
	metaRootOffset          = 32
	metaFreeListOffset      = 48
	metaPageLimitOffset     = 56
	metaTransactionIDOffset = 64
	metaChecksumOffset      = 72
	metaSize                = 80
)

// meta is the used part of a meta page.
type meta [metaSize]byte

func (m meta) getField(offset int) uint64 { return byteOrder.Uint64(m[offset:]) }

func (m meta) getPageID() uint64 { return m.getField(0) }

func (m meta) getTransactionID() uint64 { return m.getField(metaTransactionIDOffset) }

// buildVariant returns a valid meta that leads to the same pages as m.
func (m meta) buildVariant(pageID, transactionID uint64) meta {
	clear(m[:pageHeaderSize])
	byteOrder.PutUint64(m[:], pageID)
	byteOrder.PutUint16(m[pageKindOffset:], metaPageKind)
	byteOrder.PutUint64(m[metaTransactionIDOffset:], transactionID)
	checksum := fnv.New64a()
	checksum.Write(m[pageHeaderSize:metaChecksumOffset])
	byteOrder.PutUint64(m[metaChecksumOffset:], checksum.Sum64())
	return m
}

// metaPair is indexed by page ID.
type metaPair [metaPageCount]meta

// readMetas fails unless at least one meta is valid.
func readMetas(file *os.File) (metaPair, error) {
	content, err := readExtent(file, 0, metaPageCount*pageSize)
	if err != nil {
		return metaPair{}, err
	}
	metas := metaPair{meta(content), meta(content[pageSize:])}
	if !metas.isValid(0) && !metas.isValid(1) {
		return metaPair{}, fmt.Errorf("%w: both meta pages are invalid", ErrCorrupt)
	}
	return metas, nil
}

func (p metaPair) isValid(pageID uint64) bool {
	return p[pageID] == p[pageID].buildVariant(pageID, p[pageID].getTransactionID())
}

// getNewest returns the meta that bbolt uses.
func (p metaPair) getNewest() meta {
	if !p.isValid(0) || (p.isValid(1) && p[1].getTransactionID() > p[0].getTransactionID()) {
		return p[1]
	}
	return p[0]
}

// getCopyPageID returns the page that does not hold the newest meta.
func (p metaPair) getCopyPageID() uint64 { return 1 - p.getNewest().getPageID() }

// getUsedSize returns the used part of the file, in bytes.
func (p metaPair) getUsedSize() int64 {
	return int64(p.getNewest().getField(metaPageLimitOffset)) * pageSize
}

// copyNewestMeta overwrites the other meta page, calls syncFile, and returns the file's new metas.
func copyNewestMeta(file *os.File, metas metaPair, syncFile func() error) (metaPair, error) {
	return replaceOtherMeta(file, metas, metas.getNewest().getTransactionID()-1, syncFile)
}

func replaceOtherMeta(file *os.File, metas metaPair, transactionID uint64, syncFile func() error) (metaPair, error) {
	pageID := metas.getCopyPageID()
	metas[pageID] = metas.getNewest().buildVariant(pageID, transactionID)
	// The kernel need not read a page before a write that covers all of it.
	content := make([]byte, pageSize)
	copy(content, metas[pageID][:])
	if _, err := file.WriteAt(content, int64(pageID)*pageSize); err != nil {
		return metaPair{}, err
	}
	return metas, syncFile()
}

// syncWithDevice makes the file's cached content equal to that on the device, without changing a byte of either
// meta page. After a failed write Linux keeps the page in its cache and marks it clean, so fsync alone does not do that.
//
// The meta pages are written again, because bbolt had synced their trees before it wrote them, and may have reused the
// pages of older trees since. All other pages are read again.
func syncWithDevice(file *os.File, metas metaPair) error {
	for pageID, content := range metas {
		if _, err := file.WriteAt(content[:], int64(pageID)*pageSize); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return diskio.DropCachedPages(file)
}

// repairMeta replaces the one invalid meta page, which bbolt's check may reject, and then calls check. If that fails,
// it restores the page.
func repairMeta(logger *slog.Logger, file *os.File, metas metaPair, check func() error) error {
	transactionID, err := findLostTransactionID(file, metas)
	if err != nil {
		return err
	}
	offset := int64(metas.getCopyPageID()) * pageSize
	invalidPage, err := readExtent(file, offset, pageSize)
	if err != nil {
		return err
	}
	if _, err := replaceOtherMeta(file, metas, transactionID, file.Sync); err != nil {
		return err
	}
	if err := check(); err != nil {
		_, restoreError := file.WriteAt(invalidPage, offset)
		return errors.Join(err, restoreError)
	}
	logger.Warn("repaired a meta page of the database from its copy; unless the machine lost power, check the disk",
		"path", file.Name(), "page_id", metas.getCopyPageID())
	return nil
}

// findLostTransactionID returns the ID for the invalid meta page: that of the copy if the valid page is an original,
// and the reverse. It fails if the valid page is from a release that writes no copy, because the invalid one may
// then be the only reference to a confirmed commit.
func findLostTransactionID(file *os.File, metas metaPair) (uint64, error) {
	current, err := loadSnapshot(file, metas, nil)
	if err != nil {
		return 0, err
	}
	metadata, err := current.readMetadata()
	if err != nil {
		return 0, err
	}
	validID := metas.getNewest().getTransactionID()
	switch metadata[transactionIDKey] {
	case strconv.FormatUint(validID, 10):
		return validID - 1, nil
	case strconv.FormatUint(validID+1, 10):
		return validID + 1, nil
	}
	return 0, fmt.Errorf("%w: meta page %d is invalid and has no copy", ErrCorrupt, metas.getCopyPageID())
}
