package roundfile

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"

	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

// load reads the heads, the last checkpoint and the pages after it. Where those are damaged it reads all pages.
// The file once held minHighestRound.
func (f *epochFile) load(minHighestRound uint64, logger *slog.Logger) error {
	damage, err := f.recoverContent(minHighestRound)
	if err != nil {
		return fmt.Errorf("load %s: %w", f.path, err)
	}
	if damage != (damageReport{}) {
		logger.Warn("repaired a round file, whose lost rounds are fetched again; unless the machine lost power, check the disk",
			"path", f.path, "damaged_page_count", damage.pageCount, "lost_highest_round", damage.lostHighestRound)
	}
	return nil
}

type damageReport struct {
	pageCount        int
	lostHighestRound uint64
}

func (f *epochFile) recoverContent(minHighestRound uint64) (damage damageReport, _ error) {
	file, err := f.openFile(os.O_RDWR | os.O_CREATE)
	if err != nil {
		return damage, err
	}
	defer file.Close()
	if f.size, err = diskio.RecoverFile(file); err != nil {
		return damage, err
	}
	newest, heads, err := f.readHeads(file)
	if err != nil {
		return damage, err
	}
	loaded := *f.synced.Load()
	if newest.Sequence > 0 {
		loaded.head = newest
	} else {
		loaded.PageCount = max(headPageCount, uint64(f.size)/pageSize)
	}
	if err := f.readIndex(file, &loaded, &damage); err != nil {
		return damage, err
	}
	loaded.HighestRound = max(loaded.HighestRound, minHighestRound)
	damage.lostHighestRound = loaded.markLostHighestRound()
	for pageIndex, stored := range heads {
		if stored.kind != headPage {
			damage.pageCount++
		}
		if stored.headFields == newest.headFields {
			f.spareHeadIndex = headPageCount - 1 - uint64(pageIndex)
		}
	}
	if damage == (damageReport{}) && heads[0].Sequence == heads[1].Sequence {
		f.synced.Store(&loaded)
		return damage, nil
	}
	// A new checkpoint keeps later starts from reading and reporting the same damaged pages.
	loaded, err = f.appendCheckpoint(file, loaded)
	if err != nil {
		return damage, err
	}
	if err := diskio.SyncData(file); err != nil {
		return damage, err
	}
	return damage, f.commitSnapshot(file, loaded)
}

// readHeads returns a newest head with the sequence 0 if both are damaged.
func (f *epochFile) readHeads(file *os.File) (newest head, heads [headPageCount]page, err error) {
	for pageIndex := range heads {
		stored, err := f.readPage(file, uint64(pageIndex))
		if err != nil {
			return newest, heads, err
		}
		heads[pageIndex] = stored
		if cmp.Or(cmp.Compare(stored.Sequence, newest.Sequence), cmp.Compare(stored.PageCount, newest.PageCount)) > 0 {
			newest = stored.head
		}
	}
	return newest, heads, nil
}

func (f *epochFile) readIndex(file *os.File, loaded *snapshot, damage *damageReport) error {
	for pageIndex := loaded.CheckpointStart; pageIndex < loaded.CheckpointEnd; pageIndex++ {
		stored, err := f.readPage(file, pageIndex)
		if err != nil {
			return err
		}
		if stored.kind != checkpointPage {
			loaded.index = nil
			loaded.CheckpointStart, loaded.CheckpointEnd = headPageCount, headPageCount
			break
		}
		loaded.index = append(loaded.index, stored.runs...)
	}
	var added []run
	for pageIndex := loaded.CheckpointEnd; pageIndex < loaded.PageCount; pageIndex++ {
		stored, err := f.readPage(file, pageIndex)
		if err != nil {
			return err
		}
		if stored.kind == damagedPage {
			damage.pageCount++
		}
		added = append(added, locateRecords(stored.records, pageIndex*uint64(f.format.getPageCapacity()))...)
	}
	loaded.index = loaded.index.merge(sortByRound(added, func(r run) uint64 { return r.FirstRound }))
	if len(loaded.index) > 0 {
		loaded.HighestRound = max(loaded.HighestRound, loaded.index[len(loaded.index)-1].LastRound)
	}
	return nil
}

// markLostHighestRound lists the highest round if no record has it, and then returns it.
func (s *snapshot) markLostHighestRound() uint64 {
	_, isInHead := s.findRecord(s.HighestRound)
	_, isInIndex := s.index.findSlot(s.HighestRound)
	if isInHead || isInIndex || s.HighestRound == 0 {
		return 0
	}
	s.index = s.index.merge([]run{{FirstRound: s.HighestRound, LastRound: s.HighestRound, FirstSlot: lostSlot}})
	return s.HighestRound
}
