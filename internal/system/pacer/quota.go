package pacer

import (
	"sync"
	"time"
)

const (
	// quotaStep is the CPU time between two readings of a quota. It bounds how far a worker overshoots the quota when
	// a co-tenant wakes, and each step costs a pipe round trip.
	quotaStep = 10 * time.Millisecond
	// maxQuotaCredit is the unused CPU time that a group can save. A paused burn resumes only with that much, so it
	// stays paused while a co-tenant uses the whole quota.
	maxQuotaCredit = 10 * time.Millisecond
	// maxQuotaDebt keeps the time of an escalation, in which nothing pauses, from being repaid afterwards.
	maxQuotaDebt = 100 * time.Millisecond
)

// quotaGate gives the burn only that part of a control group's CPU quota which the group's other processes leave.
// Idle priority cannot do that: on a free core the burn would use up the quota, and the kernel would then stop every
// process of the group until the next period.
type quotaGate struct {
	cores     float64
	readUsage func() time.Duration

	mutex     sync.Mutex
	sampledAt time.Time
	usage     time.Duration
	// credit is the quota minus the group's usage, accumulated.
	credit   time.Duration
	isPaused bool
}

// computePause returns how long the burn must wait before it asks again, or 0 if it may run one step.
func (g *quotaGate) computePause(now time.Time) time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if elapsed := now.Sub(g.sampledAt); elapsed >= quotaStep/2 {
		usage := g.readUsage()
		credit := float64(g.credit-(usage-g.usage)) + g.cores*float64(elapsed)
		limit := float64(maxQuotaCredit) * max(1, g.cores)
		g.isPaused = credit < 0 || (g.isPaused && credit < limit)
		g.sampledAt = now
		g.usage = usage
		g.credit = time.Duration(max(min(credit, limit), -float64(maxQuotaDebt)))
	}
	if !g.isPaused {
		return 0
	}
	return max(quotaStep/2, time.Duration(float64(maxQuotaCredit-g.credit)/g.cores))
}

// quotaGates has a gate for each quota that is smaller than the machine.
type quotaGates []*quotaGate

func (gates quotaGates) computePause(now time.Time) (pause time.Duration) {
	for _, gate := range gates {
		pause = max(pause, gate.computePause(now))
	}
	return pause
}
