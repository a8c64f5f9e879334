package main

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestHeapGrowthFollowsTheScannedSize(t *testing.T) {
	for _, test := range []struct {
		liveMiB, scannedMiB uint64
		expectedPercent     int
	}{{0, 0, 100}, {20, 5, 100}, {128, 20, 25}, {128, 64, 50}, {128, 140, 100}} {
		if percent := computeGCPercent(test.liveMiB<<20, test.scannedMiB<<20); percent != test.expectedPercent {
			t.Errorf("%+v: the percentage is %d", test, percent)
		}
	}
}

func TestEachCollectionUpdatesTheTarget(t *testing.T) {
	t.Setenv("GOGC", "")
	limitHeapGrowth()
	collectGarbage := func() (percent uint64) {
		runtime.GC()
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	poller := require.Poller{Interval: time.Millisecond, Timeout: time.Minute}
	dealings := make([]byte, 4*minHeapGrowth)
	poller.WaitUntil(t, "the target is lower", func() bool { return collectGarbage() <= defaultGCPercent/4 })
	runtime.KeepAlive(dealings)
	poller.WaitUntil(t, "the target is the default", func() bool { return collectGarbage() == defaultGCPercent })
}
