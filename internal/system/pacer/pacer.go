// Package pacer runs the verification of dealings in a bounded pool, and gives
// each job its burn: CPU time on a thread's CPU clock, which is never skipped or
// shortened.
//
// On Linux the burn runs in child processes at idle priority, so the node and a
// chain node on the same cores go first. The burn also pauses for a chain node in another
// cgroup, or under the same CPU quota. When the measured speed projects a late
// finish, normal-priority children replace them, which needs no privilege. Children
// hold no secrets, die with the node, and are reaped, so the operating system
// accounts their CPU time to it. A Pacer without jobs has no goroutine or process.
package pacer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/internal/system/cgroup"
	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
)

// Limits of Config.
const (
	MaxBurn     = time.Hour
	MaxWorkers  = 1024
	MinCPULimit = 0.01
)

const (
	// fallbackStep is how long the node burns by itself before it tries another child.
	fallbackStep = 250 * time.Millisecond
	// limitedStep spreads the pauses of CPULimit finely enough for a co-tenant's short jobs.
	limitedStep = 20 * time.Millisecond
	// stallTimeout is when a child that is stopped or fully starved is replaced.
	stallTimeout = time.Minute
	// childIdleTimeout is how long an unused child waits for the next job.
	childIdleTimeout = time.Second

	// The speed is measured over 1/windowsPerBacklog of the backlog's CPU time, or of the time that it can lose if that
	// is longer, within these bounds. So a short burst does not cause escalation.
	windowsPerBacklog = 20
	minWindow         = 500 * time.Millisecond
	maxWindow         = 5 * time.Second
	// projectionWindowCount is the number of windows over which the speed of projections is averaged.
	projectionWindowCount = 5
	// escalationPeriod is how long normal priority lasts after the last late projection.
	escalationPeriod = 2 * time.Minute
	// minEscalationGain is the speedup for which the burn may take CPU time from a chain node.
	minEscalationGain = 1.25
	// immediateEscalationGain needs no confirmation by a second window.
	immediateEscalationGain = 4
	// escalatedSpeed is the share of a normal-priority thread beside a busy one.
	escalatedSpeed = 0.5
	// minSpeed is the kernel's share for an idle-priority thread beside a busy one.
	minSpeed      = 0.003
	maxProjection = 365 * 24 * time.Hour

	warningInterval = 10 * time.Minute
)

// ErrClosed is returned by Run during and after Close.
var ErrClosed = errors.New("pacer is closed")

// Config configures a Pacer.
type Config struct {
	// Burn is the CPU time per job. With 0 no child process is started.
	Burn time.Duration
	// Workers is the number of concurrent jobs; 0 selects the usable cores. A limit on processes can reduce it.
	Workers int
	// CPULimit is each worker's duty cycle; 0 selects 1.
	CPULimit float64
	// Logger may be nil.
	Logger *slog.Logger
}

// Backlog describes the remaining work of the caller's ceremony.
type Backlog struct {
	// JobCount is the number of unfinished jobs, this one and those of other ceremonies that go first included.
	JobCount int
	// FinishWithin is the time from the call of Run until they should be finished. It is negative if they are overdue,
	// and 0 never escalates.
	FinishWithin time.Duration
}

// Slice is the part of a job that one call of Run performs.
type Slice struct {
	Backlog
	// Burned is the CPU time of the job's earlier slices.
	Burned time.Duration
	// Limit is the CPU time after which the slice ends, unless the job does first. 0 means no limit.
	Limit time.Duration
}

// Stats is a snapshot of a Pacer's counters.
type Stats struct {
	// RunningCount jobs hold a worker, and QueuedCount jobs wait for one.
	RunningCount, QueuedCount int
	// CompletedCount is the number of jobs that finished their burn.
	CompletedCount uint64
	// BurnCPU is the CPU time burned, by unfinished jobs too.
	BurnCPU time.Duration
	// Speed is one worker's CPU time per wall time, as last measured.
	Speed float64
	// Escalated reports whether burns now run at normal priority.
	Escalated bool
	// EscalationCount is the number of changes from idle to normal priority.
	EscalationCount uint64
	// ChildStartCount is the number of child processes started.
	ChildStartCount uint64
	// FallbackCount is the number of steps burned in the node for lack of a child.
	FallbackCount uint64
}

// Pacer is the worker pool. It is safe for concurrent use.
type Pacer struct {
	config Config
	// workerSlots serves waiters in FIFO order.
	workerSlots *semaphore.Weighted
	policy      *policy
	pool        childPool
	quotas      quotaGates
	// backgroundSlot guards background.
	backgroundSlot *semaphore.Weighted
	background     backgroundBudget
	// lifetime is canceled by Close.
	lifetime       context.Context
	cancelLifetime context.CancelFunc
	warningLimiter rate.Sometimes

	jobCount, burnCPU                                               atomic.Int64
	completedCount, escalationCount, childStartCount, fallbackCount atomic.Uint64
}

// New validates config and returns a Pacer.
func New(config Config) (*Pacer, error) {
	cores := float64(runtime.NumCPU())
	var quotas quotaGates
	for _, quota := range cgroup.System.ListCPUQuotas() {
		if quota.Cores < float64(runtime.NumCPU()) {
			cores, quotas = min(cores, quota.Cores), append(quotas, &quotaGate{cores: quota.Cores, readUsage: quota.ReadUsage})
		}
	}
	config.Workers = cmp.Or(config.Workers, min(runtime.GOMAXPROCS(0), int(math.Ceil(cores)), MaxWorkers))
	config.CPULimit = cmp.Or(config.CPULimit, 1)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	isValidLimit := config.CPULimit >= MinCPULimit && config.CPULimit <= 1 // False for NaN.
	switch {
	case config.Burn < 0 || config.Burn > MaxBurn:
		return nil, fmt.Errorf("burn is %s, expected 0s to %s", config.Burn, MaxBurn)
	case config.Workers < 1 || config.Workers > MaxWorkers:
		return nil, fmt.Errorf("workers is %d, expected 1 to %d", config.Workers, MaxWorkers)
	case !isValidLimit:
		return nil, fmt.Errorf("cpu-limit is %g, expected %g to 1", config.CPULimit, MinCPULimit)
	}
	if workerLimit := computeWorkerLimit(); config.Burn > 0 && config.Workers > workerLimit {
		config.Logger.Warn("the limit on processes (ulimit -u or pids.max) reduces the workers", "requested", config.Workers, "workers", workerLimit)
		config.Workers = workerLimit
	}
	pacer := &Pacer{
		config:         config,
		workerSlots:    semaphore.NewWeighted(int64(config.Workers)),
		backgroundSlot: semaphore.NewWeighted(1),
		policy:         newPolicy(config, cores, burner.ReadStealTime),
		quotas:         quotas,
		warningLimiter: rate.Sometimes{Interval: warningInterval},
	}
	pacer.lifetime, pacer.cancelLifetime = context.WithCancel(context.Background())
	return pacer, nil
}

// Run waits for a worker in FIFO order, calls check on the calling goroutine if the slice is the job's first, and then
// burns. It returns the job's CPU time so far; the job is complete when that is at least Config.Burn. It fails only when
// ctx ends or the Pacer is closed.
func (p *Pacer) Run(ctx context.Context, slice Slice, check func()) (burnCPU time.Duration, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(p.lifetime, func() { cancel(ErrClosed) })()
	goal := goal{jobCount: max(slice.JobCount, 1)}
	if slice.FinishWithin != 0 {
		goal.finishBy = time.Now().Add(slice.FinishWithin)
	}
	remaining := p.config.Burn - slice.Burned
	length := min(cmp.Or(slice.Limit, remaining), remaining)
	p.jobCount.Add(1)
	defer p.jobCount.Add(-1)

	err = p.workerSlots.Acquire(ctx, 1)
	if err != nil {
		return slice.Burned, context.Cause(ctx)
	}
	p.policy.runningCount.Add(1)
	defer p.freeWorker(length == remaining && slice.JobCount <= p.config.Workers)
	if p.lifetime.Err() != nil {
		return slice.Burned, ErrClosed
	}
	if slice.Burned == 0 {
		check()
	}
	burned, err := (&job{pacer: p, goal: goal}).runBurn(ctx, length)
	if burned >= remaining {
		p.completedCount.Add(1)
	}
	return slice.Burned + burned, err
}

// freeWorker ends the children as soon as a ceremony's last slices finish, so
// that their CPU time is accounted by the time the ceremony reports its result.
func (p *Pacer) freeWorker(isLastSlice bool) {
	runningCount := p.policy.runningCount.Add(-1)
	if runningCount == 0 && isLastSlice {
		p.pool.discardUnused()
	}
	p.workerSlots.Release(1)
}

// Close cancels all jobs, and returns when they have ended and every child is reaped.
func (p *Pacer) Close() error {
	p.cancelLifetime()
	slotCount := int64(p.config.Workers)
	if err := p.workerSlots.Acquire(context.Background(), slotCount); err != nil {
		return err
	}
	defer p.workerSlots.Release(slotCount)
	p.pool.discardUnused()
	p.pool.reapers.Wait()
	return nil
}

// Workers returns the number of concurrent jobs.
func (p *Pacer) Workers() int { return p.config.Workers }

// Burn returns the CPU time per job.
func (p *Pacer) Burn() time.Duration { return p.config.Burn }

// ProjectDuration returns the wall time of jobCount jobs at the measured speed.
func (p *Pacer) ProjectDuration(jobCount int) time.Duration {
	return p.policy.projectDuration(jobCount)
}

// ProjectMinimumDuration returns the wall time of jobCount jobs if other programs leave availableCores.
func (p *Pacer) ProjectMinimumDuration(jobCount int, availableCores float64) time.Duration {
	speed := min(p.config.CPULimit, min(p.policy.cores, availableCores)/float64(p.config.Workers))
	return time.Duration(float64(p.policy.computeWork(jobCount)) / max(speed, minSpeed))
}

// getStepLength returns the CPU time of one request to a child. Without a limit to apply, the node sleeps through a whole burn.
func (p *Pacer) getStepLength() time.Duration {
	switch {
	case len(p.quotas) > 0:
		return quotaStep
	case p.config.CPULimit < 1:
		return limitedStep
	}
	return p.config.Burn
}

// Stats returns the current counters.
func (p *Pacer) Stats() Stats {
	runningCount := int(p.policy.runningCount.Load())
	return Stats{
		RunningCount:    runningCount,
		QueuedCount:     max(int(p.jobCount.Load())-runningCount, 0),
		CompletedCount:  p.completedCount.Load(),
		BurnCPU:         time.Duration(p.burnCPU.Load()),
		Speed:           p.policy.getSpeed(),
		Escalated:       p.policy.isEscalated(time.Now()),
		EscalationCount: p.escalationCount.Load(),
		ChildStartCount: p.childStartCount.Load(),
		FallbackCount:   p.fallbackCount.Load(),
	}
}

// logWarning is rate-limited, because its causes recur with every slice or child.
func (p *Pacer) logWarning(message string, err error) {
	p.warningLimiter.Do(func() { p.config.Logger.Warn(message, "error", err) })
}
