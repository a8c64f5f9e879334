package epochsim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
)

// checkSettledState runs when the faults and the chain's calls have ended, and the node has had time to catch up.
func (p *process) checkSettledState() {
	w := p.world
	for _, call := range w.calls {
		if !call.isAcknowledged {
			w.reportViolation("the %s of epoch %d is never acknowledged", call.request.Change, call.request.Epoch)
		}
	}
	roles := computeRoles(p.known, w.Now(), p.retainCount)
	for _, role := range roles {
		p.checkRetention(role)
	}
	p.checkMemory()
	p.checkLateShares(roles)
}

// checkRetention states both halves of retention: the node holds what it retains, and nothing else.
func (p *process) checkRetention(role expectedRole) {
	w := p.world
	stored, outcome := w.disk.epochs[role.Number], w.getOutcome(w.findEpoch(role.Number))
	switch {
	case !role.keepsTranscript && (stored.hasTranscript || !stored.index.IsTranscriptPruned), !role.keepsRounds && stored.hasRounds:
		w.reportViolation("retention: epoch %d has the role %+v, but the disk has %+v", role.Number, role, stored)
	case role.keepsRounds && stored.outcome != outcome:
		w.reportViolation("G9: retained epoch %d has the outcome %q, expected %q", role.Number, stored.outcome, outcome)
	case role.keepsRounds && role.HasKey() && !stored.index.HoldsRounds():
		w.reportViolation("G9: the rounds of retained epoch %d stay pruned", role.Number)
	}
}

// checkMemory states that memory holds exactly the plan, and that its states and their events are current.
func (p *process) checkMemory() {
	w := p.world
	var all []handover.Epoch
	for _, stored := range w.disk.epochs {
		all = append(all, stored.index.Epoch)
	}
	states, plan := p.machine.ListEpochs(), handover.ComputePlan(all, w.Now(), p.retainCount)
	w.counters["epochs outside memory"] += countIf(len(states) < len(all))
	if len(states) != len(plan.Epochs) {
		w.reportViolation("%d epochs are in memory, expected the %d of the plan", len(states), len(plan.Epochs))
	}
	for _, state := range states {
		number, shown := state.Record.Number, state.Result.Status.State
		if shown == api.StateRunning && w.Now().Sub(state.Record.CeremonyDeadline) > 3*time.Second {
			w.reportViolation("G4: epoch %d is running after its deadline", number)
		}
		if event, isReported := p.lastEvents[number]; isReported && len(state.Timeline) > 0 &&
			(event.Result.Status.State != shown || event.Record.IsCancelled != state.Record.IsCancelled) {
			w.reportViolation("the last event of epoch %d has %+v in state %s, expected %+v in %s", number, event.Record, event.Result.Status.State, state.Record, shown)
		}
	}
}

// checkLateShares states G6: a member obtains the share of each epoch that it retains, by itself or on demand, and serves each
// such transcript to the other members.
func (p *process) checkLateShares(roles []expectedRole) {
	w := p.world
	roles = slices.DeleteFunc(roles, func(role expectedRole) bool {
		_, isInMemory := p.machine.FindEpoch(role.Number)
		// An epoch that waits for its first round gets no share without a mesh.
		isReachable := role.hasMesh || (role.hasStarted && isInMemory)
		return !role.keepsTranscript || !role.IsEligible() || !isReachable || !w.findEpoch(role.Number).isMember()
	})
	for _, role := range roles {
		stored := w.disk.epochs[role.Number]
		isDeferrable := role.isSuperseded && stored.announcement.ProtocolVersion >= chain.ProtocolVersion2 && !p.hasTakenPart(role.Number)
		if !isDeferrable && !stored.hasShare {
			w.reportViolation("G6: the member lacks the share of epoch %d, whose role is %+v", role.Number, role)
		}
		p.requestShare(role.Number)
	}
	w.runFor(maxBurnTime + 10*time.Second)
	for _, role := range roles {
		stored := w.disk.epochs[role.Number]
		if !stored.hasShare {
			w.reportViolation("G6: the member does not obtain the share of epoch %d on demand", role.Number)
		}
		if !stored.index.IsTranscriptPruned {
			p.unansweredEpochs[role.Number] = true
			p.receiveSyncRequest(stored)
		}
	}
	// Other members keep the first epochs busy, and must not exclude the rest.
	for range 12 * (1 + len(roles)/maxServedCount) {
		for _, role := range roles[:min(len(roles), maxServedCount+1)] {
			p.receiveSyncRequest(w.disk.epochs[role.Number])
		}
		w.runFor(time.Second)
	}
	if len(p.unansweredEpochs) > 0 {
		w.reportViolation("G6: a member gets no answer for the epochs %v", p.unansweredEpochs)
	}
}
