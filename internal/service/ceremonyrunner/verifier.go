package ceremonyrunner

import (
	"context"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
)

// Verifier checks dealings and burns. The Runtime keeps at most Workers jobs started.
type Verifier interface {
	Workers() int
	ProjectDuration(jobCount int) time.Duration
	// StartJob calls finish once, never from within StartJob or cancel. After cancel the error may be context.Canceled.
	StartJob(job ceremony.VerifyJob, backlog pacer.Backlog, finish func(ceremony.VerifyResult, error)) (cancel func())
}

type pacedVerifier struct {
	*pacer.Pacer
	clock clock.Clock
	jobs  *sync.WaitGroup
}

func (v pacedVerifier) StartJob(job ceremony.VerifyJob, backlog pacer.Backlog, finish func(ceremony.VerifyResult, error)) func() {
	ctx, cancel := context.WithCancel(context.Background())
	v.jobs.Go(func() {
		var result ceremony.VerifyResult
		burnCPU, err := v.Run(ctx, backlog, func() {
			startedAt := v.clock.Now().Monotonic
			result = job.Run()
			result.CheckTime = v.clock.Now().Monotonic - startedAt
		})
		result.BurnCPU = burnCPU
		finish(result, err)
	})
	return cancel
}
