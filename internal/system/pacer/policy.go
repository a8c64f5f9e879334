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
	burn         time.Duration
	workers      int
	runningCount atomic.Int64

	mutex sync.Mutex
	// speed is one worker's CPU time per wall time in the last complete window.
	speed                 float64
	windowCPU, windowWall time.Duration
	// escalatedUntil is when idle priority is tried again.
	escalatedUntil time.Time
}

func newPolicy(config Config) *policy {
	return &policy{burn: config.Burn, workers: config.Workers, speed: config.CPULimit}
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
	slack := max(goal.finishBy.Sub(now), 0) - p.computeWork(goal.jobCount)
	return min(max(slack/windowsPerSlack, minWindow), maxWindow)
}

// recordProgress adds one worker's sample to the measurement window. When the
// window is complete it escalates if goal is starved or projected to be missed,
// and reports whether that is a change from idle priority.
func (p *policy) recordProgress(now time.Time, goal goal, cpu, wall time.Duration) (escalated bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.windowCPU += cpu
	p.windowWall += wall
	if p.windowWall < p.computeWindow(now, goal)*time.Duration(max(p.runningCount.Load(), 1)) {
		return false
	}
	p.speed = max(float64(p.windowCPU)/float64(p.windowWall), minSpeed)
	// At minSpeed a small backlog appears to finish in time, although a starved child may not run for many seconds.
	isStarved := p.speed == minSpeed
	p.windowCPU, p.windowWall = 0, 0
	if goal.finishBy.IsZero() || (!isStarved && p.scaleBySpeed(p.computeWork(goal.jobCount)) <= goal.finishBy.Sub(now)) {
		return false
	}
	escalated = !now.Before(p.escalatedUntil)
	p.escalatedUntil = now.Add(escalationPeriod)
	return escalated
}

// isRestartFaster reports whether the policy has escalated, and a slice of length would finish sooner from the beginning
// at normal priority than from burned at the measured speed.
func (p *policy) isRestartFaster(now time.Time, burned, length time.Duration) bool {
	return p.isEscalated(now) && float64(length)/escalatedSpeed < float64(length-burned)/p.getSpeed()
}

func (p *policy) projectDuration(jobCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.scaleBySpeed(p.computeWork(jobCount))
}

func (p *policy) getSpeed() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.speed
}

// computeWork returns the CPU time of the worker that gets the most of jobCount jobs.
func (p *policy) computeWork(jobCount int) time.Duration {
	return p.burn * time.Duration((max(jobCount, 0)+p.workers-1)/p.workers)
}

func (p *policy) scaleBySpeed(work time.Duration) time.Duration {
	return time.Duration(min(float64(work)/p.speed, float64(maxProjection)))
}
