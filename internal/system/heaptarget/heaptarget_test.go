package heaptarget

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestHeadroomFollowsTheScannedSize(t *testing.T) {
	for _, test := range []struct {
		liveMiB, scannedMiB, reservedMiB uint64
		expectedPercent                  int
	}{{0, 0, 0, 100}, {4, 2, 0, 100}, {4, 2, 2, 150}, {100, 10, 0, 10}, {120, 60, 0, 25}, {120, 400, 0, 100}, {32, 20, 70, 250}} {
		if percent := computeGCPercent(test.liveMiB<<20, test.scannedMiB<<20, test.reservedMiB<<20); percent != test.expectedPercent {
			t.Errorf("%+v: the percentage is %d", test, percent)
		}
	}
}

func TestCollectionsAndReservationsUpdateTheTarget(t *testing.T) {
	t.Setenv("GOGC", "")
	Enable()
	readPercent := func() uint64 {
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	collectGarbage := func() (percent uint64) {
		runtime.GC()
		return readPercent()
	}
	poller := require.Poller{Interval: time.Millisecond, Timeout: time.Minute}
	dealings := make([]byte, 4*minHeadroom)
	poller.WaitUntil(t, "the target is lower", func() bool { return collectGarbage() <= defaultGCPercent/4 })

	var reservation Reservation
	reservation.SetSize(2 * len(dealings))
	if percent := readPercent(); percent < 2*defaultGCPercent {
		t.Errorf("the percentage is %d after a reservation of twice the heap, expected at least 200", percent)
	}
	reservation.SetSize(0)
	runtime.KeepAlive(dealings)
	poller.WaitUntil(t, "the target is the default", func() bool { return collectGarbage() == defaultGCPercent })
}
