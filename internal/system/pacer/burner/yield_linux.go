package burner

import (
	"runtime"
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
	// A pause lasts until the machine has a free core. That never shows in a process that is pinned to part of a busy
	// machine, so the first pause ends after firstPause, and later ones after maxPause. The burn that follows costs a
	// co-tenant that still runs about one time slice.
	firstPause      = 20 * time.Millisecond
	maxPause        = 90 * time.Millisecond
	minPollInterval = 300 * time.Microsecond
	// Pauses may exceed half of the time by maxPauseExcess. Beyond that the competitor is no burst, and may be another
	// burn, so the core is shared without pauses for sharingPeriod.
	maxPauseExcess = time.Second
	sharingPeriod  = 30 * time.Second
)

// yielder burns only while no other process needs the core. Idle priority achieves that within one scheduling group,
// but between groups the kernel alternates, so a chain node in another cgroup or session would lose half of the core.
// That alternation shows as frequent preemptions.
type yielder struct {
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
		if y.recordQuantum(cpu-previousCPU, elapsed) && burned < duration && wall.After(y.sharingEnd) {
			limit := maxPause
			if y.preemptionCount == contendedCount {
				limit = firstPause
			}
			waitForFreeCore(limit)
			y.recordPause(wall, time.Now())
			cpu, wall = readThreadClock(), time.Now()
		}
		previousCPU, previousWall = cpu, wall
	}
	return burned
}

// recordQuantum reports whether the quantum shows that the core is contended.
func (y *yielder) recordQuantum(cpu, wall time.Duration) bool {
	if y.sincePreemption += cpu; y.sincePreemption > maxPreemptionGap {
		y.preemptionCount = 0
	}
	if wall-cpu < minPreemption {
		return false
	}
	y.preemptionCount, y.sincePreemption = y.preemptionCount+1, 0
	return y.preemptionCount >= contendedCount
}

func (y *yielder) recordPause(start, end time.Time) {
	y.pauseExcess = max(0, y.pauseExcess-start.Sub(y.lastPauseEnd)/2) + end.Sub(start)/2
	if y.lastPauseEnd = end; y.pauseExcess > maxPauseExcess {
		y.sharingEnd = end.Add(sharingPeriod)
	}
}

// waitForFreeCore returns at once if nothing else is runnable, as after a hypervisor's steal time.
func waitForFreeCore(limit time.Duration) {
	for paused := time.Duration(0); paused < limit && readRunnableCount() > runtime.NumCPU(); {
		step := min(minPollInterval+paused/8, limit-paused)
		paused += step
		interval := syscall.NsecToTimespec(int64(step))
		_, _, _ = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&interval)), 0, 0) // A signal only shortens the pause.
	}
}

// readRunnableCount returns the machine's runnable threads, this one included, or 0 if /proc/loadavg is unreadable.
func readRunnableCount() (count int) {
	var buffer [64]byte
	file, _ := syscall.Open("/proc/loadavg", syscall.O_RDONLY, 0)
	_, _ = syscall.Read(file, buffer[:])
	_ = syscall.Close(file)
	for _, character := range buffer { // The count is the number before the slash.
		switch character {
		case '/':
			return count
		case ' ':
			count = 0
		default:
			count = 10*count + int(character-'0')
		}
	}
	return 0
}
