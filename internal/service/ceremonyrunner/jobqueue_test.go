package ceremonyrunner

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const productionBurn = 2500 * time.Millisecond

// schedule describes the verification of a queue.
type schedule struct {
	duration   time.Duration
	sliceCount int
	// maxUnfinishedCPU is the most CPU time that a crash would have lost.
	maxUnfinishedCPU time.Duration
}

// simulateQueue runs jobCount jobs on one worker for each of speeds.
func simulateQueue(jobCount int, speeds []float64) (result schedule) {
	queue, scheduler := &jobQueue{}, sim.NewScheduler(0)
	for range jobCount {
		queue.jobs = append(queue.jobs, &job{})
	}
	start := scheduler.Now()
	var startSlice func(speed float64)
	startSlice = func(speed float64) {
		chosen, length := queue.chooseSlice(result.duration, productionBurn, len(speeds))
		if chosen == nil {
			return
		}
		result.sliceCount++
		chosen.running = &runningSlice{startedAt: result.duration, length: length}
		scheduler.After(time.Duration(float64(length)/speed), func() {
			result.duration = scheduler.Now().Sub(start)
			var unfinishedCPU time.Duration
			for _, job := range queue.jobs {
				unfinishedCPU += productionBurn - job.estimateRemaining(result.duration, productionBurn)
			}
			result.maxUnfinishedCPU = max(result.maxUnfinishedCPU, unfinishedCPU)
			chosen.running = nil
			chosen.progress.BurnCPU += length
			queue.removeJobs(func(job *job) bool { return job.progress.BurnCPU == productionBurn })
			startSlice(speed)
		})
	}
	for _, speed := range speeds {
		startSlice(speed)
	}
	scheduler.RunFor(time.Hour)
	return result
}

func listSpeeds(workerCount int, slowest float64) (speeds []float64, total float64) {
	for worker := range workerCount {
		speeds = append(speeds, slowest+(1-slowest)*float64(worker)/float64(workerCount))
		total += speeds[worker]
	}
	return speeds, total
}

func TestAllWorkersFinishTogether(t *testing.T) {
	for _, workerCount := range []int{1, 2, 3, 4, 8, 16, 64} {
		speeds, _ := listSpeeds(workerCount, 1)
		for jobCount := 1; jobCount <= 150; jobCount++ {
			result, floor := simulateQueue(jobCount, speeds), pacer.ComputeFloor(jobCount, workerCount, productionBurn)
			if result.duration < floor || result.duration > floor+2*minSlice {
				t.Errorf("%d jobs on %d workers took %s, expected %s", jobCount, workerCount, result.duration, floor)
			}
			if limit := jobCount + 2*workerCount*(workerCount-1); result.sliceCount > limit {
				t.Errorf("%d jobs on %d workers had %d slices, expected at most %d", jobCount, workerCount, result.sliceCount, limit)
			}
			if lost := result.maxUnfinishedCPU / time.Duration(workerCount); lost > productionBurn*13/10 {
				t.Errorf("a crash during %d jobs on %d workers repeats %s, expected about one burn", jobCount, workerCount, lost)
			}
		}
	}
}

func TestUnequalWorkersFinishTogether(t *testing.T) {
	for _, workerCount := range []int{2, 4, 16} {
		speeds, totalSpeed := listSpeeds(workerCount, 0.85)
		for jobCount := 101; jobCount <= 150; jobCount++ {
			floor := time.Duration(float64(jobCount) * float64(productionBurn) / totalSpeed)
			if result := simulateQueue(jobCount, speeds); result.duration > floor+productionBurn/10 {
				t.Errorf("%d jobs on %d workers took %s, expected %s", jobCount, workerCount, result.duration, floor)
			}
		}
	}
}
