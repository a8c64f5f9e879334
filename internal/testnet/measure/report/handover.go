package report

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/record"
)

type phase struct {
	phase            api.Phase
	name, waitingFor string
}

// phases lists a member's steps in order, with what an idle member waits for. Only a malicious dealer causes the phase
// recovering, so it counts as part of the last step.
var phases = []phase{
	{api.PhaseDealing, "Dealing", "dealings"},
	{api.PhaseDealingAgreement, "First agreement", "a proposal and votes"},
	{api.PhaseVerifying, "Verifying", "agreed dealings that it lacks"},
	{api.PhaseReporting, "Reporting", "a quorum's reports"},
	{api.PhaseComplaintAgreement, "Second agreement", "a proposal and votes"},
	{api.PhaseConfirming, "Confirming (key)", "a quorum's confirmations"},
}

// Handover is the result of one epoch. Times are seconds from ceremony_start, over the members that were not paused.
type Handover struct {
	Epoch           uint64     `json:"epoch"`
	Fault           plan.Fault `json:"fault"`
	LiveMemberCount int        `json:"live_member_count"`
	// FaultPhases counts the members that were paused or killed, by the step that they were in.
	FaultPhases map[string]int `json:"fault_phases"`
	// LastRestart is NaN if no member restarted.
	LastRestart Number `json:"last_restart_s"`

	TimeToKey             Quantiles `json:"time_to_key_s"`
	TimeToKeyWithoutSteal Quantiles `json:"time_to_key_without_steal_s"`
	Limit                 Limit     `json:"limit"`
	// AboveFloor is the time to key beyond a bare burn on the member's machine.
	AboveFloor Quantiles `json:"above_floor_s"`
	// Mesh counts from the announcement. LeadTimeNeeded is the greater of it and the member's CPU time before the start.
	Mesh           Quantiles `json:"mesh_s"`
	LeadTimeNeeded Quantiles `json:"lead_time_needed_s"`
	// MeshAfterRestart is that of the restarted members, from the last restart of any member.
	MeshAfterRestart Quantiles `json:"mesh_after_restart_s"`
	// Certificate is that of the non-members, and CatchUp the paused members' key, from their resumption.
	Certificate Quantiles `json:"certificate_s"`
	CatchUp     Quantiles `json:"catch_up_s"`
	Phases      []Phase   `json:"phases"`
	// DealingView and ComplaintView are the highest views of the two agreements, from 0.
	DealingView   uint32 `json:"dealing_round"`
	ComplaintView uint32 `json:"complaint_round"`

	Tail    Tail      `json:"tail"`
	Cost    Cost      `json:"cost"`
	Latency []Latency `json:"round_latency"`
}

// Phase is one step of a ceremony.
type Phase struct {
	Name       string    `json:"name"`
	WaitingFor string    `json:"waiting_for"`
	Finished   Quantiles `json:"finished_s"`
	// Use is the mean member's, until 90% of the members had the key.
	Use CoreUse `json:"use"`
}

// ceremony selects the observations of one epoch.
type ceremony struct {
	plan.Epoch
	run *run
	// live and paused divide the members.
	live, paused []*node
}

func (r *run) summarizeEpoch(epoch plan.Epoch) Handover {
	c := &ceremony{Epoch: epoch, run: r}
	for _, member := range r.listNodes(func(n *node) bool { return n.IsMember(epoch.Number) }) {
		if member.findLastEvent(record.ProcessPaused, epoch.AnnounceAt, epoch.AdoptAt) == never {
			c.live = append(c.live, member)
		} else {
			c.paused = append(c.paused, member)
		}
	}
	getTimeToKey := func(n *node) Number { return getSecondsBetween(c.StartAt, c.findKeyTime(n)) }
	h := Handover{
		Epoch: epoch.Number, Fault: epoch.Fault, LiveMemberCount: len(c.live), FaultPhases: c.countFaultPhases(),
		LastRestart: collectQuantiles(c.live, c.getRestartSeconds).Max,
		TimeToKey:   collectQuantiles(c.live, getTimeToKey),
		TimeToKeyWithoutSteal: collectQuantiles(c.live, func(n *node) Number {
			return getTimeToKey(n) - n.measureCoreUse(c.StartAt, c.findKeyTime(n)).Steal
		}),
		Mesh: collectQuantiles(c.live, c.getTimeToMesh),
		LeadTimeNeeded: collectQuantiles(c.live, func(n *node) Number {
			return max(c.getTimeToMesh(n), n.measureCoreUse(c.AnnounceAt, c.StartAt).getCPUSeconds())
		}),
		Certificate: collectQuantiles(r.listNodes(func(n *node) bool { return !n.IsMember(epoch.Number) }), getTimeToKey),
		CatchUp:     collectQuantiles(c.paused, func(n *node) Number { return getSecondsBetween(c.AdoptAt, c.findKeyTime(n)) }),
		Limit:       c.computeLimit(), Tail: c.explainTail(), Cost: c.summarizeCost(), Latency: c.summarizeLatency(),
	}
	h.MeshAfterRestart = collectQuantiles(c.live, func(n *node) Number { return max(0, c.getRestoredMeshSeconds(n)-h.LastRestart) })
	h.AboveFloor = c.computeTimeAboveFloor()
	h.Phases = c.summarizePhases(h.TimeToKey.P90)
	for _, result := range c.listResults() {
		h.DealingView = max(h.DealingView, result.DealingView)
		h.ComplaintView = max(h.ComplaintView, result.ComplaintView)
	}
	return h
}

// listResults returns the reports of the live members that have the key.
func (c *ceremony) listResults() (results []*record.Ceremony) {
	for _, member := range c.live {
		if result := member.getEpoch(c.Epoch).ceremony.Ceremony; result != nil {
			results = append(results, result)
		}
	}
	return results
}

// findFinishTime returns when the node first was in a step after phases[index]. Steps are durable, so a restart undoes none.
func (c *ceremony) findFinishTime(n *node, index int) time.Duration {
	reachedAt, finishedAt := n.getEpoch(c.Epoch).reachedAt, never
	if at, isReached := reachedAt[api.PhaseDone]; isReached {
		finishedAt = at
	}
	for _, later := range phases[index+1:] {
		if at, isReached := reachedAt[later.phase]; isReached {
			finishedAt = min(finishedAt, at)
		}
	}
	return finishedAt
}

func (c *ceremony) findKeyTime(n *node) time.Duration { return c.findFinishTime(n, len(phases)-1) }

// findEndTime returns the node's key time, or without a key the end of the epoch.
func (c *ceremony) findEndTime(n *node) time.Duration { return min(c.findKeyTime(n), c.EndAt) }

func (c *ceremony) getTimeToMesh(n *node) Number {
	if mesh := n.getEpoch(c.Epoch).mesh; mesh.Mesh != nil {
		return getSecondsBetween(c.AnnounceAt, mesh.At)
	}
	return getSecondsBetween(c.AnnounceAt, never)
}

// getRestoredMeshSeconds returns the time from ceremony_start until a restarted node had a full mesh again, or NaN for another node.
func (c *ceremony) getRestoredMeshSeconds(n *node) Number {
	restartSeconds, meshSeconds := c.getRestartSeconds(n), getSecondsBetween(c.StartAt, n.getEpoch(c.Epoch).lastMeshAt)
	switch {
	case !restartSeconds.isFinite():
		return notMeasured
	case meshSeconds < restartSeconds:
		return getSecondsBetween(c.StartAt, never)
	}
	return meshSeconds
}

// getRestartSeconds returns the node's last start between ceremony_start and its key, or NaN.
func (c *ceremony) getRestartSeconds(n *node) Number {
	if at := n.findLastEvent(record.ProcessStarted, c.StartAt, c.findEndTime(n)); at != never {
		return getSecondsBetween(c.StartAt, at)
	}
	return notMeasured
}

func (c *ceremony) countFaultPhases() map[string]int {
	counts := map[string]int{}
	for _, member := range slices.Concat(c.live, c.paused) {
		faultAt := min(member.findLastEvent(record.ProcessPaused, c.AnnounceAt, c.AdoptAt), member.findLastEvent(record.ProcessKilled, c.AnnounceAt, c.AdoptAt))
		if faultAt == never {
			continue
		}
		name := "Done"
		for index, step := range slices.Backward(phases) {
			if c.findFinishTime(member, index) > faultAt {
				name = step.name
			}
		}
		counts[name]++
	}
	return counts
}

func (c *ceremony) summarizePhases(untilSeconds Number) []Phase {
	until := c.EndAt
	if untilSeconds.isFinite() {
		until = c.StartAt + time.Duration(untilSeconds*Number(time.Second))
	}
	summaries := make([]Phase, len(phases))
	for index, step := range phases {
		summary := &summaries[index]
		*summary = Phase{Name: step.name, WaitingFor: step.waitingFor}
		summary.Finished = collectQuantiles(c.live, func(n *node) Number { return getSecondsBetween(c.StartAt, c.findFinishTime(n, index)) })
		for _, member := range c.live {
			from := c.StartAt
			if index > 0 {
				from = max(from, c.findFinishTime(member, index-1))
			}
			if to := min(until, c.findFinishTime(member, index)); from < to {
				summary.Use.addScaled(member.measureCoreUse(from, to), 1/Number(len(c.live)))
			}
		}
	}
	return summaries
}
