package pacer

import (
	"sync"
	"sync/atomic"
	"time"
)

// goal is a Backlog on the monotonic clock. A zero finishBy never escalates.
type goal struct {
	jobCount int
	finishBy time.Time
}

// policy measures the burn speed, projects finish times and chooses the priority.
// It has no clock or I/O of its own.
type policy struct {
	burn     time.Duration
	workers  int
	cpuLimit float64
	// cores is the CPU time per wall time that the affinity mask and the quotas allow.
	cores        float64
	runningCount atomic.Int64
	// readStealTime is burner.ReadStealTime.
	readStealTime func() (steal, busy time.Duration)

	mutex sync.Mutex
	// speed is one worker's CPU time per wall time in the last complete window.
	speed float64
	// projectedSpeed is a moving average of speed, in which a window that escalates counts with the speed to come.
	projectedSpeed        float64
	windowCPU, windowWall time.Duration
	// previousGain is the speedup that escalation promised after the previous window, or 0 if the goal was on time.
	previousGain float64
	// escalatedUntil is when idle priority is tried again.
	escalatedUntil time.Time
	// previousSteal and previousBusy were read at the end of the previous window.
	previousSteal, previousBusy time.Duration
}

func newPolicy(config Config, cores float64, readStealTime func() (steal, busy time.Duration)) *policy {
	speed := min(config.CPULimit, cores/float64(config.Workers))
	return &policy{
		burn: config.Burn, workers: config.Workers, cpuLimit: config.CPULimit, cores: cores, readStealTime: readStealTime,
		speed: speed, projectedSpeed: speed,
	}
}

func (p *policy) isEscalated(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Before(p.escalatedUntil)
}

// computeWindow returns the wall time over which the speed is measured.
func (p *policy) computeWindow(now time.Time, goal goal) time.Duration {
	if goal.finishBy.IsZero() {
		return maxWindow
	}
	work := p.computeWork(goal.jobCount)
	slack := max(goal.finishBy.Sub(now), 0) - work
	return min(max(max(work, slack)/windowsPerBacklog, minWindow), maxWindow)
}

// recordProgress adds one worker's sample to the measurement window. When the
// window is complete it escalates if goal is starved or projected to be missed, and if
// that gains time. It reports whether that is a change from idle priority.
func (p *policy) recordProgress(now time.Time, goal goal, cpu, wall time.Duration) (escalated bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.windowCPU += cpu
	p.windowWall += wall
	if p.windowWall < p.computeWindow(now, goal)*time.Duration(max(p.runningCount.Load(), 1)) {
		return false
	}
	p.speed = max(float64(p.windowCPU)/float64(p.windowWall), minSpeed)
	p.windowCPU = 0
	p.windowWall = 0
	var gain float64
	possibleSpeed := p.estimateEscalatedSpeed(p.measureCoreSpeed())
	if p.isLate(now, goal) {
		gain = possibleSpeed / p.speed
	}
	if gain >= immediateEscalationGain || min(gain, p.previousGain) >= minEscalationGain {
		escalated = !now.Before(p.escalatedUntil)
		p.escalatedUntil = now.Add(escalationPeriod)
	}
	p.previousGain = gain
	expectedSpeed := p.speed
	if escalated {
		expectedSpeed = possibleSpeed
	}
	p.projectedSpeed += (expectedSpeed - p.projectedSpeed) / projectionWindowCount
	return escalated
}

func (p *policy) isLate(now time.Time, goal goal) bool {
	if goal.finishBy.IsZero() {
		return false
	}
	// At minSpeed a small backlog appears to finish in time, although a starved child may not run for many seconds.
	return p.speed == minSpeed || scaleBySpeed(p.computeWork(goal.jobCount), p.speed) > goal.finishBy.Sub(now)
}

// measureCoreSpeed returns the CPU time per wall time that the hypervisor has given a busy core since the previous call.
func (p *policy) measureCoreSpeed() float64 {
	totalSteal, totalBusy := p.readStealTime()
	steal, busy := totalSteal-p.previousSteal, totalBusy-p.previousBusy
	p.previousSteal, p.previousBusy = totalSteal, totalBusy
	if steal <= 0 || busy <= 0 {
		return 1
	}
	return float64(busy) / float64(busy+steal)
}

// estimateEscalatedSpeed returns the most that normal priority can achieve. It assumes that the CPU time which the burns
// did not get went to threads that never sleep, and that all threads would share the cores equally. A competitor that does
// sleep would only be delayed, and take the same time later. No priority recovers what coreSpeed lacks of 1.
func (p *policy) estimateEscalatedSpeed(coreSpeed float64) float64 {
	burnCount := float64(max(p.runningCount.Load(), 1))
	competitorCount := max(p.cores-burnCount*p.speed/coreSpeed, 0)
	return coreSpeed * min(p.cores/(burnCount+competitorCount), p.cpuLimit)
}

// isRestartFaster reports whether the policy has escalated, and a step of length would finish sooner from the beginning
// at normal priority than from burned at the measured speed.
func (p *policy) isRestartFaster(now time.Time, burned, length time.Duration) bool {
	return p.isEscalated(now) && float64(length)/escalatedSpeed < float64(length-burned)/p.getSpeed()
}

func (p *policy) projectDuration(jobCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return scaleBySpeed(p.computeWork(jobCount), p.projectedSpeed)
}

func (p *policy) getSpeed() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.speed
}

// ComputeFloor returns the least wall time of jobCount jobs. A job can move between workers, but never uses two at once.
func ComputeFloor(jobCount, workerCount int, burn time.Duration) time.Duration {
	if jobCount <= 0 {
		return 0
	}
	return max(burn, burn*time.Duration(jobCount)/time.Duration(workerCount))
}

func (p *policy) computeWork(jobCount int) time.Duration {
	return ComputeFloor(jobCount, p.workers, p.burn)
}

func scaleBySpeed(work time.Duration, speed float64) time.Duration {
	return time.Duration(min(float64(work)/speed, float64(maxProjection)))
}
