package burner

import (
	"runtime"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyRepeatedPreemptionIsContention(t *testing.T) {
	for _, test := range []struct {
		name                string
		runTime, preemption time.Duration
		switchCount         int
		expected            bool
	}{
		{"alternating time slices", 3 * time.Millisecond, 3 * time.Millisecond, 1, true},
		{"steal time", 3 * time.Millisecond, 3 * time.Millisecond, 0, false},
		{"a packet every millisecond", time.Millisecond, 100 * time.Microsecond, 1, false},
		{"a job of higher priority", 800 * time.Millisecond, 200 * time.Millisecond, 1, false},
	} {
		var detector yielder
		var isContended bool
		for index := range 10 {
			detector.recordQuantum(test.runTime, test.runTime, index*test.switchCount)
			isContended = detector.recordQuantum(yieldQuantum, yieldQuantum+test.preemption, (index+1)*test.switchCount)
		}
		if isContended != test.expected {
			t.Errorf("%s: contended is %v", test.name, isContended)
		}
	}
}

func TestPauseEndsAfterConsecutiveProbesWithoutDelay(t *testing.T) {
	const slice = 3 * time.Millisecond
	for name, delays := range map[string][]time.Duration{
		"a free core":           {0, 0, 0, 0},
		"a job of three slices": {slice, 0, slice, 0, 0, 0, slice, 0, 0, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var probeCount int
			waitForFreeCore(func() time.Duration {
				probeCount++
				return delays[probeCount-1]
			})
			if probeCount != len(delays) {
				t.Errorf("%s: the pause took %d probes, expected %d", name, probeCount, len(delays))
			}
		})
	}
}

func TestRunQueueDelayGrowsBesideBusyThreads(t *testing.T) {
	if syscall.Access("/proc/thread-self/schedstat", syscall.F_OK) != nil {
		t.Skip("the kernel lacks CONFIG_SCHED_INFO")
	}
	var firstCore, allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for core := 0; firstCore.Count() == 0; core++ {
		if allowed.IsSet(core) {
			firstCore.Set(core)
		}
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	delays := make(chan time.Duration)
	var pinned sync.WaitGroup
	pinned.Add(2)
	for range 2 {
		go func() {
			runtime.LockOSThread() // The pinned thread ends with the goroutine.
			if err := unix.SchedSetaffinity(0, &firstCore); err != nil {
				t.Error(err)
			}
			initial := readRunQueueDelay()
			pinned.Done()
			pinned.Wait()
			BurnCPU(50 * time.Millisecond)
			delays <- readRunQueueDelay() - initial
		}()
	}
	if delay := <-delays + <-delays; delay <= maxFreeCoreDelay {
		t.Errorf("two busy threads on one core waited for %s, expected more than %s", delay, maxFreeCoreDelay)
	}
}

func TestOnlyLastingContentionEndsThePauses(t *testing.T) {
	for pause, expected := range map[time.Duration]bool{200 * time.Millisecond: false, 500 * time.Millisecond: false, 800 * time.Millisecond: true} {
		var detector yielder
		for second := range int64(60) {
			detector.recordPause(time.Unix(second, 0), time.Unix(second, 0).Add(pause))
		}
		if isSharing := !detector.sharingEnd.IsZero(); isSharing != expected {
			t.Errorf("with a pause of %s in each second, sharing is %v", pause, isSharing)
		}
	}
}

func TestIdleTimeCoversOnlyUsableCores(t *testing.T) {
	const stat = "cpu  9 9 9 900 90 9\ncpu0 1 2 3 100 10 4\ncpu1 1 2 3 200 20 4\ncpu65 1 2 3 300 30 4\ncpu128 1 2 3 300 30 4\nintr 1 2 3 4 5 6\n"
	if idle := sumCoreTimes([]byte(stat), []uint64{0b01, 0b10}, statIdle, statIOWait); idle != 4400*time.Millisecond {
		t.Errorf("the idle time of cores 0 and 65 is %s, expected 4.4s", idle)
	}
	if idle := ReadIdleTime(); idle <= 0 {
		t.Errorf("this machine's idle time is %s, expected a positive value", idle)
	}
}

func TestStealTimeIsTheEighthField(t *testing.T) {
	if steal := sumCoreTimes([]byte("cpu  9\ncpu0 1 2 3 4 5 6 7 80 9 10\n"), []uint64{1}, statSteal); steal != 800*time.Millisecond {
		t.Errorf("the steal time is %s, expected 800ms", steal)
	}
}
