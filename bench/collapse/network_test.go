package main

import (
	"slices"
	"testing"
	"time"
)

// runScaled runs 128 members for a minute. Their budgets shrink with the committee, so a query still costs a whole allowance.
// Their cores are slow enough that the queries begin before the mesh is complete, as at 1,000.
func runScaled(hasClockQueries bool, seed uint64) *network {
	config := newMeasuredConfig()
	config.hasClockQueries, config.seed = hasClockQueries, seed
	config.memberCount, config.budgetFactor, config.costFactor = 128, 0.128, 32
	network := newNetwork(config)
	network.runUntil(time.Minute)
	return network
}

func TestClockQueriesStallLinksAndCatchUp(t *testing.T) {
	r := runScaled(true, 0).buildReport()
	if r.certificateCount > 0 || r.catchingUpCount == 0 {
		t.Errorf("%d members have a certificate and %d are catching up, expected none and some", r.certificateCount, r.catchingUpCount)
	}
	if r.throttledCount < 128/3 || r.sentFrameCount < 2*r.readFrameCount {
		t.Errorf("the median member throttles %d peers, has sent %d frames and read %d, expected a third of the peers, and most frames unread",
			r.throttledCount, r.sentFrameCount, r.readFrameCount)
	}
}

func TestAllMembersGetKeyWithoutClockQueries(t *testing.T) {
	r := runScaled(false, 0).buildReport()
	if r.keyCount != 128 || r.throttledCount > 0 || r.timeoutCount > 0 {
		t.Errorf("the run gave %d keys, %d throttled peers and %d timeouts, expected 128, 0 and 0", r.keyCount, r.throttledCount, r.timeoutCount)
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	first, second, other := runScaled(false, 1), runScaled(false, 1), runScaled(false, 2)
	if first.buildReport() != second.buildReport() || !slices.Equal(first.listKeyTimes(), second.listKeyTimes()) {
		t.Errorf("seed 1 gave %+v and %+v, expected equal runs", first.buildReport(), second.buildReport())
	}
	if first.buildReport() == other.buildReport() {
		t.Errorf("seeds 1 and 2 both gave %+v, expected different runs", first.buildReport())
	}
}
