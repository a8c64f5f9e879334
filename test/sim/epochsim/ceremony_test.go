package epochsim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
)

// leaseTime is how long a short-lived connection lasts.
const leaseTime = 15 * time.Second

// runner models a ceremony. It signs, obtains the certificate and the share over its connections, and stores each through the
// process's commit queue.
type runner struct {
	stored    *storedEpoch
	mode      lifecycle.Mode
	isRunning bool
	// isForOthers means that only another member's frames explain the load.
	isForOthers bool
	burnCount   int
	// published is the status of the last result.
	published ceremony.Status
}

func (r *runner) getNumber() uint64 { return r.stored.announcement.Epoch }

func (p *process) buildResult(stored *storedEpoch, mode lifecycle.Mode) *lifecycle.Result {
	announcement, wall := stored.announcement, p.clock.Now().Wall
	result := &lifecycle.Result{Status: ceremony.Status{ShareIndex: announcement.ShareIndex(self), Phase: api.PhaseDone}}
	if stored.outcome != "" {
		result.Certificate = &chain.Certificate{Epoch: announcement.Epoch, Outcome: stored.outcome}
		if p.world.findEpoch(announcement.Epoch).hasOwnDealing {
			result.Certificate.Qualified = []int{result.Status.ShareIndex}
		}
	}
	switch status := &result.Status; {
	case stored.hasShare:
		status.State = api.StateSucceeded
	case stored.outcome == chain.OutcomeSuccess:
		status.State = api.StateCertified
		result.NeedsShare = status.ShareIndex != 0
	case stored.outcome == chain.OutcomeFailure:
		status.State = api.StateFailed
	case !wall.Before(announcement.CeremonyDeadline):
		status.State = api.StateTimedOut
	case mode == lifecycle.ModeArchived || status.ShareIndex == 0 || wall.Before(announcement.CeremonyStart):
		status.State, status.Phase = api.StateRunning, api.PhaseWaiting
	default:
		status.State, status.Phase = api.StateRunning, api.PhaseDealing
	}
	return result
}

// queuedCommit is an element of the commit queue that all ceremonies share.
type queuedCommit struct{ write, effect func() }

func (p *process) submitCommit(write, effect func()) {
	p.commits = append(p.commits, queuedCommit{write, effect})
	if len(p.commits) == 1 {
		p.flushCommits()
	}
}

func (p *process) flushCommits() {
	batch := slices.Clone(p.commits)
	p.writeDisk(ceremonyCommit, func() {
		for _, commit := range batch {
			commit.write()
		}
	}, func() {
		for _, commit := range batch {
			commit.effect()
		}
		p.commits = p.commits[len(batch):]
		if len(p.commits) > 0 {
			p.flushCommits()
		}
	})
}

// storeProgress commits write, and then publishes the result if it has changed.
func (p *process) storeProgress(r *runner, write func()) {
	var result *lifecycle.Result
	p.submitCommit(func() {
		write()
		result = p.buildResult(r.stored, r.mode)
	}, func() {
		if status := result.Status; status.State != r.published.State || status.Phase != r.published.Phase {
			r.published = status
			p.learnResult(r.getNumber(), result)
			p.apply(p.machine.HandleResult(p.clock.Now(), r.getNumber(), result))
		}
	})
}

func (r *runner) storeOutcome(outcome chain.Outcome) {
	if r.stored.outcome != chain.OutcomeSuccess && outcome != "" {
		r.stored.outcome = outcome
	}
}

func (p *process) runCommand(command lifecycle.Command) {
	number := command.Announcement.Epoch
	r := p.runners[number]
	p.checkCommand(command, r)
	switch command.Kind {
	case lifecycle.CommandLoad:
		p.loadRunner(command)
	case lifecycle.CommandStart:
		r.isRunning = true
		for range command.Frames {
			p.answerFrame(r)
		}
	case lifecycle.CommandAdopt:
		p.storeProgress(r, func() { r.storeOutcome(command.Certificate.Outcome) })
		p.submitCommit(func() {}, func() { p.apply(p.machine.HandleAdopted(p.clock.Now(), command.Certificate)) })
	case lifecycle.CommandUnload:
		r.isRunning = false
		p.submitCommit(func() {}, func() {
			delete(p.runners, number)
			p.apply(p.machine.HandleRunnerUnloaded(p.clock.Now(), number))
		})
	}
}

func (p *process) loadRunner(command lifecycle.Command) {
	number := command.Announcement.Epoch
	r := &runner{stored: p.world.disk.epochs[number], mode: command.Mode}
	p.runners[number] = r
	p.checkLoad(r, command)
	var result *lifecycle.Result
	p.readDisk(func() { result = p.buildResult(r.stored, lifecycle.ModeArchived) }, func() {
		// A ceremony that takes part publishes its first result in any case.
		if r.mode == lifecycle.ModeArchived {
			r.published = result.Status
		}
		p.apply(p.machine.HandleRunnerLoaded(p.clock.Now(), number, result))
	})
}

func (p *process) answerFrame(r *runner) {
	if r.mode != lifecycle.ModeArchived {
		delete(p.unansweredEpochs, r.getNumber())
		p.world.counters["answered request"]++
	}
}

// isConnected reports whether the node has connections to the epoch's members.
func (p *process) isConnected(r *runner) bool {
	isLeased := p.world.Now().Before(p.leaseEnds[r.getNumber()])
	isInMesh := slices.Contains(p.members.MeshPeers, getMarkerMember(r.stored.announcement))
	return !p.world.isIsolated && !p.isStandby && (isLeased || isInMesh)
}

// stepRunner runs once per second.
func (p *process) stepRunner(r *runner) {
	w, stored := p.world, r.stored
	if r.mode == lifecycle.ModeArchived || stored.announcement.ShareIndex(self) == 0 || !p.isConnected(r) {
		if status := p.buildResult(stored, r.mode).Status; status.State != r.published.State || status.Phase != r.published.Phase {
			p.storeProgress(r, func() {})
		}
		return
	}
	switch {
	case stored.outcome == "":
		p.checkVote(r)
		epoch := w.findEpoch(r.getNumber())
		outcome := w.getOutcome(epoch)
		epoch.hasOwnDealing = epoch.hasOwnDealing || outcome == ""
		p.storeProgress(r, func() {
			p.storeTranscript(stored)
			r.storeOutcome(outcome)
		})
	case stored.outcome == chain.OutcomeSuccess && !stored.hasShare && r.mode == lifecycle.ModeFull:
		p.checkBurn(r)
		r.burnCount++
		isComplete := time.Duration(r.burnCount)*lifecycle.PollInterval >= w.burnTime
		p.storeProgress(r, func() {
			p.storeTranscript(stored)
			stored.hasShare = stored.hasShare || isComplete
		})
	}
}

func (p *process) storeTranscript(stored *storedEpoch) {
	if stored.index.IsTranscriptPruned {
		p.world.reportViolation("retention: epoch %d adds to its pruned transcript, which nothing deletes again", stored.index.Number)
	}
	stored.hasTranscript = true
}
