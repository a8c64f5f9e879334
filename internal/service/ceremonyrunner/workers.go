package ceremonyrunner

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
)

// workerPool shares the pacer's workers among ceremonies. A worker takes its next job only after the ceremony has
// handled the previous result and offered another job. So the ceremony that goes first keeps its workers without a gap,
// and without choosing a job before a worker is free for it.
type workerPool struct {
	config *Config

	mutex     sync.Mutex
	queues    []*jobQueue
	busyCount int
}

// jobQueue holds one ceremony's waiting and running jobs.
type jobQueue struct {
	runner *Runner
	demand demand
	jobs   []*job
}

type job struct {
	ceremony.VerifyJob
	queue *jobQueue
	// The remaining fields are set when a worker takes the job.
	context context.Context
	cancel  context.CancelFunc
	backlog pacer.Backlog
}

func (j *job) isWaiting() bool { return j.cancel == nil }

func (q *jobQueue) removeJobs(isRemoved func(*job) bool) {
	for _, job := range q.jobs {
		if isRemoved(job) && !job.isWaiting() {
			job.cancel()
		}
	}
	q.jobs = slices.DeleteFunc(q.jobs, isRemoved)
}

// updateRunner applies one event's changes to a ceremony's jobs, and starts those for which a worker is free.
func (p *workerPool) updateRunner(runner *Runner, current demand, added []ceremony.VerifyJob, cancelled []chain.Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := p.findQueue(runner)
	if index < 0 {
		index, p.queues = len(p.queues), append(p.queues, &jobQueue{runner: runner})
	}
	queue := p.queues[index]
	queue.demand = current
	queue.removeJobs(func(job *job) bool { return slices.Contains(cancelled, job.DealingHash) })
	for _, verifyJob := range added {
		queue.jobs = append(queue.jobs, &job{VerifyJob: verifyJob, queue: queue})
		if p.busyCount < p.config.Pacer.Workers() {
			p.busyCount++
			p.config.StartTask(p.runWorker)
		}
	}
}

// removeRunner cancels all jobs of a ceremony.
func (p *workerPool) removeRunner(runner *Runner) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := p.findQueue(runner); index >= 0 {
		p.queues[index].removeJobs(func(*job) bool { return true })
		p.queues = slices.Delete(p.queues, index, index+1)
	}
}

func (p *workerPool) findQueue(runner *Runner) int {
	return slices.IndexFunc(p.queues, func(queue *jobQueue) bool { return queue.runner == runner })
}

// countJobsUntilFinish returns the number of jobs of a running ceremony and of those that go before it.
func (p *workerPool) countJobsUntilFinish(runner *Runner, now time.Time) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	own := p.queues[p.findQueue(runner)].demand
	return p.countJobs(now, own, func(other demand) bool { return compareDemands(now, other, own) < 0 })
}

// countJobs adds to the jobs of own those of the selected ceremonies that have started by the time that own has.
func (p *workerPool) countJobs(now time.Time, own demand, isSelected func(demand) bool) int {
	count := own.jobCount
	for _, queue := range p.queues {
		start := queue.demand.announcement.CeremonyStart
		if queue.demand != own && isSelected(queue.demand) && (!start.After(now) || !start.After(own.announcement.CeremonyStart)) {
			count += queue.demand.jobCount
		}
	}
	return count
}

func (p *workerPool) runWorker() {
	for job := p.takeJob(nil); job != nil; job = p.takeJob(job) {
		p.runJob(job)
	}
}

// takeJob ends the worker's finished job, if any. It returns the next one, or else nil and releases the worker.
func (p *workerPool) takeJob(finished *job) *job {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if finished != nil {
		finished.queue.removeJobs(func(job *job) bool { return job == finished })
	}
	now := p.config.Clock.Now().Wall
	slices.SortFunc(p.queues, func(first, second *jobQueue) int { return compareDemands(now, first.demand, second.demand) })
	for _, queue := range p.queues {
		if index := slices.IndexFunc(queue.jobs, (*job).isWaiting); index >= 0 {
			next := queue.jobs[index]
			next.context, next.cancel = context.WithCancel(context.Background())
			next.backlog = p.describeBacklog(now, queue.demand)
			return next
		}
	}
	p.busyCount--
	return nil
}

// describeBacklog aims at half of the ceremony timeout. It counts the undecided ceremonies that wait for this one.
func (p *workerPool) describeBacklog(now time.Time, own demand) pacer.Backlog {
	start, deadline := own.announcement.CeremonyStart, own.announcement.CeremonyDeadline
	return pacer.Backlog{
		JobCount: p.countJobs(now, own, func(other demand) bool { return other.isUndecided(now) }),
		FinishBy: start.Add(deadline.Sub(start) / 2),
	}
}

func (p *workerPool) runJob(job *job) {
	var result ceremony.VerifyResult
	burnCPU, err := p.config.Pacer.Run(job.context, job.backlog, func() {
		startedAt := p.config.Clock.Now().Monotonic
		result = p.config.RunCheck(job.VerifyJob)
		result.CheckTime = p.config.Clock.Now().Monotonic - startedAt
	})
	runner := job.queue.runner
	if err == nil {
		result.BurnCPU = burnCPU
		runner.handleEvent(func(now timing.Instant) ceremony.Output { return runner.machine.HandleResult(now, result) })
	} else if job.context.Err() == nil {
		p.config.OnFailure(fmt.Errorf("verify the dealing of member %d in epoch %d: %w", job.Dealer, runner.announcement.Epoch, err))
	}
}
