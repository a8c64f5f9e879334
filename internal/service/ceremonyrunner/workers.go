package ceremonyrunner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
)

// lateShareSlice is how long a late share keeps a worker from a ceremony that starts meanwhile.
const lateShareSlice = 250 * time.Millisecond

// workerPool shares the pacer's workers among ceremonies. A worker takes its next job only after the ceremony has
// handled the previous result and offered another job. So the ceremony that goes first keeps its workers without a gap,
// and without choosing a job before a worker is free for it.
type workerPool struct {
	config *Config

	mutex     sync.Mutex
	queues    []*jobQueue
	busyCount int
}

// updateRunner applies one event's changes to a ceremony's jobs, and starts those for which a worker is free.
func (p *workerPool) updateRunner(runner *Runner, current demand, added []ceremony.VerifyJob, cancelled []chain.Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := p.findQueue(runner)
	if index < 0 {
		index = len(p.queues)
		p.queues = append(p.queues, &jobQueue{runner: runner})
	}
	queue := p.queues[index]
	queue.demand = current
	queue.removeJobs(func(job *job) bool { return slices.Contains(cancelled, job.DealingHash) })
	for _, verifyJob := range added {
		queue.jobs = append(queue.jobs, &job{VerifyJob: verifyJob})
	}
	if len(added) > 0 {
		p.startSlices()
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
		if queue.demand != own && isSelected(queue.demand) && (!start.After(now.Add(own.clockCorrection)) || !start.After(own.announcement.CeremonyStart)) {
			count += queue.demand.jobCount
		}
	}
	return count
}

// startSlices gives each free worker a slice of the first ceremony that has a waiting job. The caller holds the mutex.
func (p *workerPool) startSlices() {
	now, verifier := p.config.Clock.Now(), p.config.Verifier
	slices.SortFunc(p.queues, func(first, second *jobQueue) int { return compareDemands(now.Wall, first.demand, second.demand) })
	for _, queue := range p.queues {
		for p.busyCount < verifier.Workers() {
			job, length := queue.chooseSlice(now.Monotonic, verifier.Burn(), verifier.Workers())
			if job == nil {
				break
			}
			if !queue.demand.isUndecided(now.Wall) {
				length = min(length, lateShareSlice)
			}
			p.busyCount++
			slice := Slice{Job: job.VerifyJob, Progress: job.progress, Length: length, Backlog: p.describeBacklog(now.Wall, queue.demand)}
			cancel := verifier.StartSlice(slice, func(result ceremony.VerifyResult, err error) { p.finishSlice(queue, job, result, err) })
			job.running = &runningSlice{startedAt: now.Monotonic, length: length, cancel: cancel}
		}
	}
}

// describeBacklog aims at half of the ceremony timeout. It counts the undecided ceremonies that wait for this one. After
// the deadline only the active epoch's share is overdue, and any other always has that time left.
func (p *workerPool) describeBacklog(now time.Time, own demand) pacer.Backlog {
	start, deadline := own.announcement.CeremonyStart, own.announcement.CeremonyDeadline
	finishWithin := deadline.Sub(start) / 2
	if corrected := now.Add(own.clockCorrection); own.isActive || corrected.Before(deadline) {
		finishWithin -= corrected.Sub(start)
	}
	return pacer.Backlog{
		JobCount:     p.countJobs(now, own, func(other demand) bool { return other.isUndecided(now) }),
		FinishWithin: cmp.Or(finishWithin, -1),
	}
}

func (p *workerPool) finishSlice(queue *jobQueue, finished *job, result ceremony.VerifyResult, err error) {
	runner := queue.runner
	isComplete := err == nil && result.BurnCPU >= p.config.Verifier.Burn()
	if isComplete {
		runner.handleResult(result)
	} else if err != nil && !errors.Is(err, context.Canceled) {
		p.config.OnFailure(fmt.Errorf("verify the dealing of member %d in epoch %d: %w", finished.Dealer, runner.announcement.Epoch, err))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	finished.progress = result
	finished.running = nil
	if isComplete || err != nil {
		queue.removeJobs(func(job *job) bool { return job == finished })
	}
	p.busyCount--
	p.startSlices()
}
