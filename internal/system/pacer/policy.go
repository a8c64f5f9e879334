package pacer

import (
	"sync"
	"time"
)

// policy measures the burn speed, projects finish times and chooses the priority.
// It has no clock or I/O of its own.
type policy struct {
	burn    time.Duration
	workers int

	mutex sync.Mutex
	// backlogs counts the running and waiting jobs by their Backlog.
	backlogs map[Backlog]int
	jobCount int
	// speed is one worker's CPU time per wall time in the last complete window.
	speed                 float64
	windowCPU, windowWall time.Duration
	// escalatedUntil is when idle priority is tried again.
	escalatedUntil time.Time
}

func newPolicy(config Config) *policy {
	return &policy{burn: config.Burn, workers: config.Workers, backlogs: map[Backlog]int{}, speed: config.CPULimit}
}

// addJob registers a running or waiting job until removeJob is called.
func (p *policy) addJob(backlog Backlog) (removeJob func()) {
	addCount := func(delta int) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.jobCount += delta
		if p.backlogs[backlog] += delta; p.backlogs[backlog] == 0 {
			delete(p.backlogs, backlog)
		}
	}
	addCount(1)
	return func() { addCount(-1) }
}

func (p *policy) isEscalated(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Before(p.escalatedUntil)
}

// recordProgress adds one worker's sample to the measurement window. When the
// window is complete it escalates if backlog is starved or projected to finish
// late, and reports whether that is a change from idle priority.
func (p *policy) recordProgress(now time.Time, backlog Backlog, cpu, wall time.Duration) (escalated bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.windowCPU += cpu
	p.windowWall += wall
	work, timeLeft := p.computeWork(p.countCompetingJobs(backlog)), backlog.FinishBy.Sub(now)
	window := maxWindow
	if !backlog.FinishBy.IsZero() {
		timeLeft = max(timeLeft, 0)
		window = min(max((timeLeft-work)/windowsPerSlack, minWindow), maxWindow)
	}
	if p.windowWall < window*time.Duration(max(min(p.jobCount, p.workers), 1)) {
		return false
	}
	p.speed = max(float64(p.windowCPU)/float64(p.windowWall), minSpeed)
	// At minSpeed a small backlog appears to finish in time, although a starved child may not run for many seconds.
	isStarved := p.speed == minSpeed
	p.windowCPU, p.windowWall = 0, 0
	if backlog.FinishBy.IsZero() || (!isStarved && p.scaleBySpeed(work) <= timeLeft) {
		return false
	}
	escalated = !now.Before(p.escalatedUntil)
	p.escalatedUntil = now.Add(escalationPeriod)
	return escalated
}

// countCompetingJobs returns how many jobs run until backlog is finished.
// Overlapping ceremonies, told apart by FinishBy, alternate in the FIFO queue.
func (p *policy) countCompetingJobs(backlog Backlog) int {
	jobCounts := map[time.Time]int{}
	for other := range p.backlogs {
		jobCounts[other.FinishBy] = max(jobCounts[other.FinishBy], other.JobCount)
	}
	jobCounts[backlog.FinishBy] = backlog.JobCount
	total := 0
	for _, jobCount := range jobCounts {
		total += min(jobCount, backlog.JobCount)
	}
	return total
}

func (p *policy) projectDuration(jobCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.scaleBySpeed(p.computeWork(jobCount))
}

func (p *policy) getJobCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.jobCount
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
