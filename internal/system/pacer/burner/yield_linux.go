package burner

import (
	"syscall"
	"time"
	"unsafe"
)

const (
	// yieldQuantum is the CPU time between two checks for a preemption.
	yieldQuantum = 250 * time.Microsecond
	// minPreemption is shorter than a time slice of the scheduler, and longer than the handling of a packet.
	minPreemption = 600 * time.Microsecond
	// The core is contended after contendedCount preemptions that are at most maxPreemptionGap of CPU time apart.
	contendedCount   = 2
	maxPreemptionGap = 15 * time.Millisecond
	// A pause lasts until a core is free, or for maxPause. The burn that follows then costs the co-tenant a time slice.
	maxPause = 250 * time.Millisecond
	// probeSleep is long enough for the thread to leave the core.
	probeSleep = 80 * time.Microsecond
	// maxFreeCoreDelay is the longest time in the run queue of a thread that wakes on an idle core.
	maxFreeCoreDelay = 50 * time.Microsecond
	// freeProbeCount consecutive probes show a free core. A single one may wake just as a time slice ends.
	freeProbeCount = 4
	// Pauses may exceed half of the time by maxPauseExcess. Beyond that the competitor is no burst, and may be another
	// burn, so the core is shared without pauses for sharingPeriod.
	maxPauseExcess = time.Second
	sharingPeriod  = 30 * time.Second
)

// yielder burns only while no other process needs the core. Idle priority achieves that within one scheduling group,
// but between groups the kernel alternates, so a chain node in another cgroup or session would lose half of the core.
// That alternation shows as frequent preemptions.
type yielder struct {
	switchCount              int
	preemptionCount          int
	sincePreemption          time.Duration
	pauseExcess              time.Duration
	lastPauseEnd, sharingEnd time.Time
}

func (y *yielder) burnCPU(duration time.Duration) (burned time.Duration) {
	previousCPU, previousWall, nodeCPU := readThreadClock(), time.Now(), ReadProcessCPU(syscall.Getppid())
	for burned < duration && !isInputClosed.Load() {
		BurnCPU(min(yieldQuantum, duration-burned))
		cpu, wall := readThreadClock(), time.Now()
		burned += cpu - previousCPU
		elapsed := wall.Sub(previousWall)
		if elapsed-(cpu-previousCPU) >= minPreemption { // The node's own work is no reason to pause.
			previousNodeCPU := nodeCPU
			nodeCPU = ReadProcessCPU(syscall.Getppid())
			elapsed -= nodeCPU - previousNodeCPU
		}
		isContended := y.recordQuantum(cpu-previousCPU, elapsed, readSwitchCount())
		if isContended && burned < duration && wall.After(y.sharingEnd) {
			waitForFreeCore(probeCore)
			y.recordPause(wall, time.Now())
			cpu, wall = readThreadClock(), time.Now()
		}
		previousCPU, previousWall = cpu, wall
	}
	return burned
}

// readSwitchCount returns the calling thread's involuntary context switches.
func readSwitchCount() int {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_THREAD, &usage) // It fails only for invalid arguments.
	return int(usage.Nivcsw)
}

// recordQuantum reports whether the quantum shows that the core is contended. Time that was lost while switchCount
// stayed the same went to the hypervisor, and not to another process.
func (y *yielder) recordQuantum(cpu, wall time.Duration, switchCount int) bool {
	hasSwitched := switchCount != y.switchCount
	y.switchCount = switchCount
	y.sincePreemption += cpu
	if y.sincePreemption > maxPreemptionGap {
		y.preemptionCount = 0
	}
	if !hasSwitched || wall-cpu < minPreemption {
		return false
	}
	y.preemptionCount++
	y.sincePreemption = 0
	return y.preemptionCount >= contendedCount
}

func (y *yielder) recordPause(start, end time.Time) {
	y.pauseExcess = max(0, y.pauseExcess-start.Sub(y.lastPauseEnd)/2) + end.Sub(start)/2
	y.lastPauseEnd = end
	if y.pauseExcess > maxPauseExcess {
		y.sharingEnd = end.Add(sharingPeriod)
	}
}

// waitForFreeCore returns when the thread repeatedly wakes from a short sleep and runs at once. An idle-priority thread that
// wakes preempts nobody, in any cgroup, so on a busy core it waits in the run queue. A pause is spent there, and not asleep:
// one that was needless, or that outlasts its cause, leaves the core idle only for the last probes.
func waitForFreeCore(probe func() (delay time.Duration)) {
	start := time.Now()
	for freeCount := 0; freeCount < freeProbeCount && time.Since(start) < maxPause; {
		freeCount++
		if probe() > maxFreeCoreDelay {
			freeCount = 0
		}
	}
}

// probeCore sleeps for probeSleep, and returns how long the thread then waited for a core.
func probeCore() time.Duration {
	previous := readRunQueueDelay()
	interval := syscall.NsecToTimespec(int64(probeSleep))
	_, _, _ = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&interval)), 0, 0) // A signal only shortens the pause.
	return readRunQueueDelay() - previous
}
