package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var lossyConditions = Conditions{MaxDelay: time.Second, LossRate: 0.2, DuplicateRate: 0.2}

func TestEventsRunInTimeThenScheduleOrder(t *testing.T) {
	scheduler := NewScheduler(1)
	var order []int
	for index, delay := range []time.Duration{2, 1, 2, -1, 4} {
		scheduler.After(delay, func() { order = append(order, index) })
	}
	scheduler.After(1, func() { t.Error("a canceled event ran") }).Cancel()
	scheduler.RunFor(3)
	if expected := []int{3, 1, 0, 2}; !slices.Equal(order, expected) || scheduler.Elapsed() != 3 {
		t.Fatalf("order %v after %v, expected %v after 3ns", order, scheduler.Elapsed(), expected)
	}
}

func TestClockStepDoesNotMoveScheduledEvents(t *testing.T) {
	scheduler := NewScheduler(1)
	clock := NewClock(scheduler, time.Hour)
	hasRun := false
	clock.At(clock.Now().Add(time.Second), func() { hasRun = true })
	clock.Step(-time.Minute)
	scheduler.RunUntil(StartTime.Add(time.Hour), func() bool { return hasRun })
	if local := clock.Now().Sub(StartTime); scheduler.Elapsed() != time.Second || local != 59*time.Minute+time.Second {
		t.Fatalf("event ran at true time %v, local time %v", scheduler.Elapsed(), local)
	}
}

func sendDatagrams(seed uint64, count int) (received []int, fingerprint uint64) {
	scheduler := NewScheduler(seed)
	network := NewNetwork(scheduler, lossyConditions)
	for index := range count {
		network.Send(0, 1, func() { received = append(received, index) })
	}
	scheduler.RunFor(time.Second)
	return received, scheduler.Fingerprint()
}

func TestDatagramsAreLostDuplicatedAndReordered(t *testing.T) {
	received, _ := sendDatagrams(1, 100)
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(received))))
	if slices.IsSorted(received) || distinctCount == 100 || distinctCount == len(received) {
		t.Fatalf("received %v, expected reordering, loss and duplication", received)
	}
}

func TestFingerprintDependsOnlyOnSeed(t *testing.T) {
	_, first := sendDatagrams(1, 100)
	_, replay := sendDatagrams(1, 100)
	_, other := sendDatagrams(2, 100)
	if first != replay || first == other {
		t.Fatalf("fingerprints: seed 1 %x and %x, seed 2 %x", first, replay, other)
	}
}

func TestStreamKeepsOrderAndReportsBlockedFrames(t *testing.T) {
	scheduler := NewScheduler(1)
	network := NewNetwork(scheduler, lossyConditions)
	arrivals := map[bool][]int{}
	network.BlockLink(0, 1)
	for index := range 100 {
		network.SendOrdered(0, 1, func(isDelivered bool) { arrivals[isDelivered] = append(arrivals[isDelivered], index) })
		network.UnblockLink(0, 1)
	}
	scheduler.RunFor(time.Second)
	if len(arrivals[true]) != 99 || !slices.IsSorted(arrivals[true]) || !slices.Equal(arrivals[false], []int{0}) {
		t.Fatalf("arrivals %v, expected frame 0 dropped and the others in order", arrivals)
	}
}

func TestPartitionsCanBeOneWayAndNonTransitive(t *testing.T) {
	network := NewNetwork(NewScheduler(1), Conditions{})
	network.Partition([]int{0}, []int{1})
	network.BlockLink(2, 3)
	links := map[link]bool{{0, 1}: false, {1, 0}: false, {0, 2}: true, {2, 1}: true, {2, 3}: false, {3, 2}: true}
	for _, isHealed := range []bool{false, true} {
		for link, isOpen := range links {
			if actual := network.CanReach(link.from, link.to); actual != (isOpen || isHealed) {
				t.Errorf("CanReach%v = %v with isHealed %v", link, actual, isHealed)
			}
		}
		network.Heal()
	}
}

func TestCrashKeepsSyncedRecordsAndWholeBatches(t *testing.T) {
	lengths := map[int]bool{}
	for seed := range uint64(50) {
		disk := NewDisk[int](NewScheduler(seed))
		disk.Write(1)
		disk.Sync()
		disk.Write(2, 3)
		disk.Write(4, 5)
		expected := []int{1, 2, 3, 4, 5}[:5-2*disk.Crash()]
		disk.Sync()
		if !slices.Equal(disk.Snapshot(), expected) {
			t.Fatalf("seed %d: records %v, expected %v", seed, disk.Snapshot(), expected)
		}
		lengths[len(expected)] = true
	}
	if len(lengths) != 3 {
		t.Fatalf("record counts after a crash: %v, expected 1, 3 and 5", lengths)
	}
}

func TestRestoreDoesNotChangeLaterSnapshots(t *testing.T) {
	disk := NewDisk[int](NewScheduler(1))
	writeRecord := func(record int) []int {
		disk.Write(record)
		disk.Sync()
		return disk.Snapshot()
	}
	writeRecord(1)
	writeRecord(2)
	older, newer := writeRecord(3), writeRecord(4)
	disk.Restore(older)
	if diverged := writeRecord(5); !slices.Equal(newer, []int{1, 2, 3, 4}) || !slices.Equal(diverged, []int{1, 2, 3, 5}) {
		t.Fatalf("snapshots %v and %v, expected [1 2 3 4] and [1 2 3 5]", newer, diverged)
	}
}

func TestRunnerReportsErrorsAndPanicsWithTheirSeeds(t *testing.T) {
	total, failures := runRange(SeedRange{First: 10, Count: 30}, func(seed uint64, counters Counters) error {
		counters["run"]++
		switch seed {
		case 10:
			return errors.New("violation")
		case 39:
			panic("index out of range")
		}
		return nil
	})
	if len(failures) != 2 || failures[0].seed != 10 || failures[1].seed != 39 ||
		!strings.Contains(failures[1].err.Error(), "index out of range") {
		t.Errorf("failures %v, expected seeds 10 and 39", failures)
	}
	if total.RequireCoverage(30, "run") != nil || total.RequireCoverage(31, "run") == nil {
		t.Errorf("counters:\n%vexpected 30 runs", total)
	}
}

func TestSeedRangeSyntax(t *testing.T) {
	for text, expected := range map[string]string{"7": "7-7", "0-99": "0-99", "": "", "3-2": "", "1-": "", "-1": "", "x": ""} {
		var seeds SeedRange
		if err := seeds.Set(text); seeds.String() != expected || (err == nil) != (expected != "") {
			t.Errorf("Set(%q) gave %q and error %v, expected %q", text, seeds.String(), err, expected)
		}
	}
}
