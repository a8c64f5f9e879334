package ceremonysim

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
)

// maxBurnsPerDealer allows for a dealer's first dealing and its agreed one.
const maxBurnsPerDealer = 2

// verifier implements ceremonyrunner.Verifier.
type verifier struct{ *process }

func (v verifier) Workers() int { return v.timing.workerCount }

func (v verifier) Burn() time.Duration { return v.burn }

func (v verifier) ProjectDuration(jobCount int) time.Duration {
	return pacer.ComputeFloor(jobCount, v.Workers(), v.burn)
}

func (v verifier) StartSlice(slice ceremonyrunner.Slice, finish func(ceremony.VerifyResult, error)) func() {
	job := slice.Job
	owner := v.participants[slices.IndexFunc(v.participants, func(p *participant) bool { return p.ledger.byHash[job.DealingHash] != nil })]
	owner.checkJobOrder()
	owner.runningJobCount++
	isFinished := false
	v.runWorker(slice.Length, slice.Progress.BurnCPU == 0, func() {
		if !isFinished {
			isFinished = true
			owner.runningJobCount--
			result := ceremony.VerifyResult{BurnCPU: slice.Progress.BurnCPU + slice.Length}
			if result.BurnCPU >= v.burn {
				result = owner.completeJob(job)
			}
			v.isPausingBurn = result.BurnCPU < v.burn
			finish(result, nil)
			v.isPausingBurn = false
		}
	})
	return func() {
		if !isFinished {
			isFinished = true
			v.runAction(func() {
				owner.runningJobCount--
				finish(ceremony.VerifyResult{}, context.Canceled)
			})
		}
	}
}

func (p *participant) completeJob(job ceremony.VerifyJob) ceremony.VerifyResult {
	if p.burnCounts[job.Dealer]++; p.burnCounts[job.Dealer] > maxBurnsPerDealer {
		p.reportViolation("burn limit: member %d verifies dealer %d more than %d times", p.member, job.Dealer, maxBurnsPerDealer)
	}
	p.burnedDealings = append(p.burnedDealings, p.ledger.byHash[job.DealingHash])
	agreed := p.ledger.values[p.ledger.decisions[ceremony.StageDealings]]
	if agreed != nil && p.machine.Phase() == api.PhaseVerifying && !bytes.Contains(agreed, job.DealingHash[:]) {
		p.reportViolation("burn limit: member %d finished a burn for dealer %d that the decision had made useless", p.member, job.Dealer)
	}
	result := p.runCheck(job)
	result.BurnCPU = p.burn
	return result
}

// runCheck does not cache forged dealings, whose number across runs has no bound.
func (p *participant) runCheck(job ceremony.VerifyJob) ceremony.VerifyResult {
	if p.sharedDealing != nil {
		return p.checkSharedDealing(job)
	}
	if p.isForged(p.ledger.byHash[job.DealingHash]) {
		return job.Run()
	}
	return p.results.getOrCompute(resultKey{job.DealingHash, p.member}, job.Run)
}

// hasWaitingJob reports whether an agreed dealing has neither a result nor a worker.
func (p *participant) hasWaitingJob() bool {
	return p.machine.RemainingJobCount() > p.runningJobCount && p.machine.Phase() == api.PhaseVerifying
}

func (p *process) checkIdleWorkers() {
	idleCount := p.timing.workerCount
	for _, participant := range p.participants {
		idleCount -= participant.runningJobCount
	}
	if idleCount < 0 || (idleCount > 0 && slices.ContainsFunc(p.participants, (*participant).hasWaitingJob)) {
		p.reportViolation("workers: member %d has %d idle workers and a dealing to verify", p.member, idleCount)
	}
}

// checkJobOrder runs when the participant gets a worker. No running ceremony with an earlier deadline may wait for one,
// and a late share may not go before any running ceremony.
func (p *participant) checkJobOrder() {
	isUndecided := func(p *participant) bool {
		return p.machine.Certificate() == nil && p.clock.Now().Before(p.announcement.CeremonyDeadline)
	}
	for _, other := range p.participants {
		if other == p || !other.hasWaitingJob() {
			continue
		}
		p.markReached(pathWorkerContention)
		if isUndecided(other) && (!isUndecided(p) || other.announcement.CeremonyDeadline.Before(p.announcement.CeremonyDeadline)) {
			p.reportViolation("job order: member %d burns while epoch %d waits for a worker", p.member, other.announcement.Epoch)
		}
	}
}
