package ceremonyrunner

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// minSlice bounds both the number of a job's slices and the idle time of a worker at the end of a verification.
const minSlice = 25 * time.Millisecond

// jobQueue holds one ceremony's waiting and running jobs, and schedules them so that all workers finish together.
//
// The queue's horizon is its remaining CPU time divided by the number of workers. A job's laxity is the horizon minus
// its own remaining time, which is how long it can still wait: it runs on one worker at a time. A job without laxity
// goes first, and each slice ends when a waiting job's laxity does. Otherwise the job with the most progress goes first,
// which minimizes the burn that a crash repeats. So only the last jobs, fewer than two per worker, are ever paused.
type jobQueue struct {
	runner *Runner
	demand demand
	jobs   []*job
}

type job struct {
	ceremony.VerifyJob
	// progress is the result of the finished slices.
	progress ceremony.VerifyResult
	// running is nil while the job waits for a worker.
	running *runningSlice
}

type runningSlice struct {
	startedAt, length time.Duration
	cancel            func()
}

func (j *job) isRunning() bool { return j.running != nil }

// estimateRemaining assumes that a running slice has a whole core. On a slower core that ends other slices early, never late.
func (j *job) estimateRemaining(now, burn time.Duration) time.Duration {
	remaining := burn - j.progress.BurnCPU
	if j.isRunning() {
		remaining -= min(now-j.running.startedAt, j.running.length)
	}
	return remaining
}

func compareProgress(first, second *job) int {
	return cmp.Compare(first.progress.BurnCPU, second.progress.BurnCPU)
}

func (q *jobQueue) removeJobs(isRemoved func(*job) bool) {
	for _, job := range q.jobs {
		if isRemoved(job) && job.isRunning() {
			job.running.cancel()
		}
	}
	q.jobs = slices.DeleteFunc(q.jobs, isRemoved)
}

// chooseSlice returns the job for a free worker and the CPU time to give it, or nil if no job waits. now is monotonic.
func (q *jobQueue) chooseSlice(now, burn time.Duration, workerCount int) (chosen *job, length time.Duration) {
	waiting := slices.DeleteFunc(slices.Clone(q.jobs), (*job).isRunning)
	if len(waiting) == 0 {
		return nil, 0
	}
	futureJobCount := max(q.demand.jobCount-len(q.jobs), 0)
	work := time.Duration(futureJobCount) * burn
	for _, job := range q.jobs {
		work += job.estimateRemaining(now, burn)
	}
	horizon := work / time.Duration(workerCount)

	chosen = slices.MinFunc(waiting, compareProgress)
	if horizon-chosen.estimateRemaining(now, burn) >= minSlice {
		chosen = slices.MaxFunc(waiting, compareProgress)
	}
	length = chosen.estimateRemaining(now, burn)
	if len(q.jobs)+futureJobCount <= workerCount {
		return chosen, length
	}
	laxity := length
	if futureJobCount > 0 {
		laxity = horizon - burn
	}
	for _, job := range waiting {
		if job != chosen {
			laxity = min(laxity, horizon-job.estimateRemaining(now, burn))
		}
	}
	laxity = max(laxity, minSlice)
	if length-laxity < minSlice {
		return chosen, length
	}
	return chosen, laxity
}
