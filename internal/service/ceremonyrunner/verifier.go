package ceremonyrunner

import (
	"context"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
)

// Slice is the part of a job that a worker runs without interruption. The first one includes the cryptographic checks.
type Slice struct {
	Job ceremony.VerifyJob
	// Progress is the result of the job's previous slice, or zero for the first.
	Progress ceremony.VerifyResult
	// Length is the CPU time to add to Progress.BurnCPU. The job is complete when that reaches the burn.
	Length  time.Duration
	Backlog pacer.Backlog
}

// Verifier checks dealings and burns. The Runtime keeps at most Workers slices started, and one of each job.
type Verifier interface {
	Workers() int
	Burn() time.Duration
	ProjectDuration(jobCount int) time.Duration
	// StartSlice calls finish once, never from within StartSlice or cancel. After cancel the error may be context.Canceled.
	StartSlice(slice Slice, finish func(ceremony.VerifyResult, error)) (cancel func())
}

type pacedVerifier struct {
	*pacer.Pacer
	clock clock.Clock
	jobs  *sync.WaitGroup
}

func (v pacedVerifier) StartSlice(slice Slice, finish func(ceremony.VerifyResult, error)) func() {
	ctx, cancel := context.WithCancel(context.Background())
	v.jobs.Go(func() {
		result := slice.Progress
		burnCPU, err := v.Run(ctx, pacer.Slice{Backlog: slice.Backlog, Burned: result.BurnCPU, Limit: slice.Length}, func() {
			startedAt := v.clock.Now().Monotonic
			result = slice.Job.Run()
			result.CheckTime = v.clock.Now().Monotonic - startedAt
		})
		result.BurnCPU = burnCPU
		finish(result, err)
	})
	return cancel
}
