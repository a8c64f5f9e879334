package sim

import (
	"container/heap"
	"math"
	"time"
)

// Cores are those of one machine. Concurrent jobs share them equally, and each uses at most one.
type Cores struct {
	scheduler *Scheduler
	count     float64
	// served is the CPU time, in nanoseconds, that a job would have received by updatedAt if it had been present all the time.
	served    float64
	updatedAt time.Duration
	jobs      jobQueue
	nextOrder uint64
	event     *Event
	// isSuspended means that the hypervisor runs another machine.
	isSuspended bool
}

type job struct {
	// finishAt is the value of Cores.served at which the job is complete.
	finishAt float64
	order    uint64
	finish   func()
}

// NewCores returns idle cores. A count below 1 is the part of a core that other work leaves.
func NewCores(scheduler *Scheduler, count float64) *Cores {
	return &Cores{scheduler: scheduler, count: count}
}

// Compute calls finish from a later event, when the job has received cpuTime.
func (c *Cores) Compute(cpuTime time.Duration, finish func()) {
	c.advance()
	heap.Push(&c.jobs, job{c.served + float64(cpuTime), c.nextOrder, finish})
	c.nextOrder++
	c.scheduleNextFinish()
}

// StealInBursts suspends the cores for stolenFraction of the time from now on, in bursts of minBurst to maxBurst. It calls resume
// after each burst.
func (c *Cores) StealInBursts(stolenFraction float64, minBurst, maxBurst time.Duration, resume func()) {
	runTime := time.Duration(float64(c.scheduler.DrawDuration(minBurst, maxBurst)) * (1 - stolenFraction) / stolenFraction)
	c.scheduler.After(runTime, func() {
		c.setSuspended(true)
		c.scheduler.After(c.scheduler.DrawDuration(minBurst, maxBurst), func() {
			c.setSuspended(false)
			c.StealInBursts(stolenFraction, minBurst, maxBurst, resume)
			resume()
		})
	})
}

// IsSuspended reports whether a burst of StealInBursts is in progress.
func (c *Cores) IsSuspended() bool { return c.isSuspended }

func (c *Cores) setSuspended(isSuspended bool) {
	c.advance()
	c.isSuspended = isSuspended
	c.scheduleNextFinish()
}

func (c *Cores) getJobRate() float64 { return min(1, c.count/float64(len(c.jobs))) }

func (c *Cores) advance() {
	now := c.scheduler.Elapsed()
	if len(c.jobs) > 0 && !c.isSuspended {
		// The outer conversion prevents a fused multiply-add, which would give a seed another schedule on another architecture.
		c.served += float64(c.getJobRate() * float64(now-c.updatedAt))
	}
	c.updatedAt = now
}

func (c *Cores) scheduleNextFinish() {
	c.event.Cancel()
	if len(c.jobs) > 0 && !c.isSuspended {
		c.event = c.scheduler.After(time.Duration(math.Ceil((c.jobs[0].finishAt-c.served)/c.getJobRate())), c.finishFirstJob)
	}
}

func (c *Cores) finishFirstJob() {
	c.advance()
	finished := heap.Pop(&c.jobs).(job)
	c.scheduleNextFinish()
	finished.finish()
}

// jobQueue implements heap.Interface.
type jobQueue []job

func (q jobQueue) Len() int      { return len(q) }
func (q jobQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q jobQueue) Less(i, j int) bool {
	return q[i].finishAt < q[j].finishAt || q[i].finishAt == q[j].finishAt && q[i].order < q[j].order
}
func (q *jobQueue) Push(added any) { *q = append(*q, added.(job)) }
func (q *jobQueue) Pop() any {
	last := len(*q) - 1
	removed := (*q)[last]
	*q = (*q)[:last]
	return removed
}
