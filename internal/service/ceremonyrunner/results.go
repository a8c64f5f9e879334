package ceremonyrunner

import (
	"context"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// Result is an immutable snapshot of a ceremony.
type Result struct {
	Status ceremony.Status
	// Certificate is nil while the ceremony has no outcome.
	Certificate *chain.Certificate
	// Shares is set in the state succeeded. It holds all of this member's shares, from Status.ShareIndex on.
	Shares []dkg.Share
	// NeedsShare means that this member holds the success certificate, and can still obtain its share.
	NeedsShare bool
}

func (r *Runner) captureResult() *Result {
	return &Result{r.machine.Status(), r.machine.Certificate(), r.machine.Shares(), r.machine.NeedsShare()}
}

// GetResult returns the result as of loading or of the last publication. Its records are synced.
func (r *Runner) GetResult() *Result { return r.durable.Load() }

// GetStatus returns the current status, except that ProgressAtEnd and a state which rests on a certificate appear only once
// they are on disk. projectedFinish estimates the end of this member's verification, after that of all epochs which go
// first. It is zero once the ceremony has started, while the member holds nothing to verify.
func (r *Runner) GetStatus() (status ceremony.Status, projectedFinish time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status, durable := r.machine.Status(), r.GetResult().Status
	status.ProgressAtEnd = durable.ProgressAtEnd
	if r.machine.Certificate() != nil && status.State != durable.State {
		return status.WithOutcomeOf(durable), time.Time{}
	}
	waitsForOthers := status.Phase != api.PhaseWaiting && r.machine.RemainingJobCount() == 0
	if r.isRunning && isTakingPart(r.submitted.Status.Phase) && !waitsForOthers {
		now := r.readClock().Wall
		duration := r.runtime.config.Verifier.ProjectDuration(r.runtime.workers.countJobsUntilFinish(r, now))
		projectedFinish = now.Add(max(0, r.announcement.CeremonyStart.Sub(now)) + duration).UTC()
	}
	return status, projectedFinish
}

func isTakingPart(phase api.Phase) bool {
	return phase != api.PhaseDone && phase != api.PhaseObserving && phase != api.PhaseStandby
}

// describeDemand counts the dealings that have yet to arrive too.
func (r *Runner) describeDemand() demand {
	described := demand{announcement: r.announcement, hasOutcome: r.machine.Certificate() != nil, isActive: r.role.IsActive}
	described.clockCorrection = r.machine.GetClockCorrection()
	switch phase := r.machine.GetWorkPhase(); {
	case phase == api.PhaseWaiting || phase == api.PhaseCatchingUp || phase == api.PhaseDealing:
		described.jobCount = max(r.machine.RemainingJobCount(), r.machine.CountPrimaryDealers()-r.resultCount)
	case isTakingPart(phase):
		described.jobCount = r.machine.RemainingJobCount()
	}
	return described
}

// ListEvidence returns the proofs of misbehaviour. Pruning keeps them.
func (r *Runner) ListEvidence(ctx context.Context) ([]api.Evidence, error) {
	return exportSynced(ctx, r, r.machine.Evidence, r.machine.HasEvidence)
}

// ListTranscript returns every signed message that the ceremony holds.
func (r *Runner) ListTranscript(ctx context.Context) ([]api.SignedMessage, error) {
	return exportSynced(ctx, r, r.machine.Transcript, func() bool { return true })
}

// exportSynced calls read, then waits until the own messages that it saw are synced: a client can publish them.
func exportSynced[Item any](ctx context.Context, r *Runner, read func() []Item, needsBodies func() bool) ([]Item, error) {
	if err := r.lockWithBodies(needsBodies); err != nil {
		return nil, err
	}
	items, hasStarted := read(), r.timer != nil
	r.mutex.Unlock()
	if queue := r.runtime.config.Queue; hasStarted && !queue.IsSynced() {
		if err := queue.WaitForEffects(ctx); err != nil {
			return nil, err
		}
	}
	return items, nil
}
