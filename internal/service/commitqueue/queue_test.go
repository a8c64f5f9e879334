package commitqueue

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tuvara-chain/tuvara/internal/system/store"
)

var oneRecord = []store.Record{{}}

func TestEffectWaitsForEarlierSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		commitSizes := make(chan int)
		queue := New(func(records ...store.Record) error {
			commitSizes <- len(records)
			return nil
		})
		var effectCount atomic.Int32
		queue.Submit(oneRecord, false, nil)
		queue.Submit(oneRecord, true, func() { effectCount.Add(1) })
		go func() { _ = queue.Run(t.Context()) }()
		synctest.Wait()
		queue.Submit(oneRecord, false, func() { effectCount.Add(1) })
		synctest.Wait()
		if count := effectCount.Load(); count != 0 {
			t.Errorf("%d effects ran during the commit, expected none", count)
		}
		if size := <-commitSizes; size != 2 {
			t.Errorf("first commit has %d records, expected the lazy and the synced one", size)
		}
		synctest.Wait()
		if count := effectCount.Load(); count != 2 {
			t.Errorf("%d effects ran after the commit, expected 2", count)
		}
		if size := <-commitSizes; size != 1 {
			t.Errorf("lazy commit has %d records, expected 1", size)
		}
	})
}

func TestFailedWriteStopsQueueWithoutEffects(t *testing.T) {
	errDiskFull := errors.New("disk full")
	queue := New(func(...store.Record) error { return errDiskFull })
	queue.Submit(oneRecord, true, func() { t.Error("the effect ran although its record was not written") })
	if err := queue.Run(t.Context()); !errors.Is(err, errDiskFull) {
		t.Fatalf("error is %v, expected %v", err, errDiskFull)
	}
}
