package commitqueue

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/clock/clocktest"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

var oneRecord = []store.Record{{}}

func TestEffectWaitsForEarlierSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		commitSizes := make(chan int)
		queue := New(clocktest.New(), func(records ...store.Record) error {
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
	queue := New(clocktest.New(), func(...store.Record) error { return errDiskFull })
	queue.Submit(oneRecord, true, func() { t.Error("the effect ran although its record was not written") })
	if err := queue.Run(t.Context()); !errors.Is(err, errDiskFull) {
		t.Fatalf("error is %v, expected %v", err, errDiskFull)
	}
	queue.Submit(nil, false, func() { t.Error("a later effect ran although an earlier record was not written") })
	if err := queue.Flush(true); !errors.Is(err, errDiskFull) || queue.IsSynced() {
		t.Fatalf("after the failure, Flush returns %v and IsSynced %v; expected %v and false", err, queue.IsSynced(), errDiskFull)
	}
}

func TestLazyRecordsShareOneCommitAtEarliestDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		commitSizes, system := make(chan int), clocktest.New()
		queue := New(system, func(records ...store.Record) error {
			commitSizes <- len(records)
			return nil
		})
		go func() { _ = queue.Run(t.Context()) }()
		for _, maxDelay := range []time.Duration{time.Minute, time.Second, time.Hour} {
			queue.SubmitLazy(oneRecord, maxDelay)
		}
		if size, elapsed := <-commitSizes, system.Now().Monotonic; size != 3 || elapsed != time.Second {
			t.Errorf("commit has %d records after %v, expected 3 after 1s", size, elapsed)
		}
	})
}

func TestIsSyncedWaitsOnlyForRequestedSyncs(t *testing.T) {
	for _, mustSync := range []bool{false, true} {
		var queue *Queue
		queue = New(clocktest.New(), func(...store.Record) error {
			if queue.IsSynced() == mustSync {
				t.Errorf("IsSynced is %v during a commit with mustSync %v", queue.IsSynced(), mustSync)
			}
			return nil
		})
		queue.Submit(oneRecord, mustSync, nil)
		if queue.IsSynced() == mustSync {
			t.Errorf("IsSynced is %v before a commit with mustSync %v", queue.IsSynced(), mustSync)
		}
		if err := queue.Flush(true); err != nil || !queue.IsSynced() {
			t.Errorf("Flush returns %v and then IsSynced %v, expected nil and true", err, queue.IsSynced())
		}
	}
}

func TestLargeFlushIsCutBetweenSubmissions(t *testing.T) {
	var writeLengths []int
	queue := New(clocktest.New(), func(records ...store.Record) error {
		writeLengths = append(writeLengths, len(records))
		return nil
	})
	var lengthsAtEffect []int
	queue.Submit(oneRecord, true, func() { lengthsAtEffect = writeLengths })
	for _, length := range []int{3, 1, 1, 1} {
		queue.Submit(slices.Repeat([]store.Record{{Value: make([]byte, maxWriteSize/2)}}, length), false, nil)
	}
	if err, expected := queue.Flush(false), []int{4, 2, 1}; err != nil || !slices.Equal(lengthsAtEffect, expected) {
		t.Errorf("the effect followed writes of %v records with error %v, expected %v", lengthsAtEffect, err, expected)
	}
}

func TestLatencyFollowsSlowDiskButNotOneStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var commitTime time.Duration
		queue := New(clocktest.New(), func(...store.Record) error {
			<-time.After(commitTime)
			return nil
		})
		for index, step := range []struct{ commitSeconds, expectedSeconds int }{{600, 5}, {0, 0}, {3, 3}, {20, 11}, {20, 20}} {
			commitTime = time.Duration(step.commitSeconds) * time.Second
			queue.Submit(oneRecord, true, nil)
			if err := queue.Flush(false); err != nil || queue.GetLatency() != time.Duration(step.expectedSeconds)*time.Second {
				t.Errorf("latency after commit %d is %v with error %v, expected %ds", index, queue.GetLatency(), err, step.expectedSeconds)
			}
		}
	})
}
