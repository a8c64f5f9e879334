// Package handover decides which epoch is active, and what a node keeps and runs for each other epoch. [ComputePlan] is
// a pure function of the stored epochs and the time. The mesh, the beacon, retirement, pruning, gossip's window and the
// status all read its result.
//
// A clock-paced epoch, and one without a key, starts at its epoch_start. A chain-paced one starts when the node has
// verified one of its rounds. Any epoch has also started once a later eligible one has.
//
// Invariants:
//   - The active epoch is the last eligible one that has started, and its committee is in the mesh.
//   - An epoch that is not eligible changes neither the active epoch, nor the end or the retention of an eligible one.
//   - An epoch without a certificate is retained for as long as it would be with a key.
//   - Retention only shrinks as the time advances, so pruning by the plan of an earlier time is safe.
//   - Among chain-paced epochs with a key, the time changes neither the active epoch, nor a mesh, nor retention.
package handover

import (
	"iter"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// GossipWindowSize is the number of last uncancelled epochs that a plan lists even if they are not retained.
	GossipWindowSize = 32
	// maxWaitingMeshCount is the number of last chain-paced epochs that have a mesh while they wait for a round. A node
	// that replays its chain gets no round of the epochs that its peers have pruned, so any number can be waiting.
	maxWaitingMeshCount = 16
)

// PlannedEpoch is an epoch and its role at one time.
type PlannedEpoch struct {
	Epoch
	// End is the Start of the next eligible epoch, which may be in the future, or zero if there is none or it is
	// chain-paced. A clock-paced epoch signs the rounds that are due from Start until before End. A cancellation can move
	// End later, and a late certificate earlier.
	End        time.Time
	HasStarted bool
	IsActive   bool
	// IsSuperseded means that a later eligible epoch has started.
	IsSuperseded bool
	// HasMesh means that the members stay connected. An epoch without a mesh is retired.
	HasMesh bool
	// KeepsTranscript implies KeepsRounds.
	KeepsTranscript, KeepsRounds bool
}

// isWaiting reports whether the epoch starts with its first verified round.
func (p PlannedEpoch) isWaiting() bool { return !p.HasStarted && p.IsEligible() && p.IsChainPaced() }

// Plan is the role of every epoch at one time.
type Plan struct {
	// Epochs ascend by [Epoch.Compare]. They are the ones that a node holds in memory, and include every started epoch
	// with a key that is retained. To bound their number, they omit older epochs that are retained only for lack of a
	// certificate, and the middle of a long run of waiting ones. [AssignRoles] has the roles of those.
	Epochs []PlannedEpoch
	// NextChangeAt is the next time at which the same epochs give another plan, or zero.
	NextChangeAt time.Time
}

// ComputePlan returns the plan at now for epochs in any order.
func ComputePlan(epochs []Epoch, now time.Time, retainCount int) Plan {
	descending := slices.SortedFunc(slices.Values(epochs), func(a, b Epoch) int { return b.Compare(a) })
	return ComputePlanDescending(slices.Values(descending), now, retainCount)
}

// ComputePlanDescending is [ComputePlan] for epochs in descending order. It stops reading when no earlier epoch can have
// a role.
func ComputePlanDescending(epochs iter.Seq[Epoch], now time.Time, retainCount int) Plan {
	var plan Plan
	var later startedCounts
	for planned := range AssignRoles(epochs, now, retainCount) {
		if !planned.HasStarted {
			plan.addFutureEpoch(planned, now)
			continue
		}
		isRecent := later.total <= retainCount || (!planned.IsCancelled && later.uncancelled < GossipWindowSize)
		awaitsDeadline := planned.Outcome == "" && now.Before(planned.CeremonyDeadline)
		if isRecent || awaitsDeadline || (planned.HasKey() && planned.KeepsRounds) {
			plan.Epochs = append(plan.Epochs, planned)
		}
		later.addEpoch(planned.Epoch)
		if later.eligible > retainCount && later.uncancelled >= GossipWindowSize {
			break
		}
	}
	slices.Reverse(plan.Epochs)
	plan.limitWaitingEpochs(retainCount)
	return plan
}

// AssignRoles returns the role at now of each of epochs, which descend. It is the one rule of retention.
//
// A transcript is kept until retainCount later eligible epochs have started, and rounds for one epoch more. Only for an
// epoch with a failure certificate do all later epochs count.
func AssignRoles(epochs iter.Seq[Epoch], now time.Time, retainCount int) iter.Seq[PlannedEpoch] {
	return func(yield func(PlannedEpoch) bool) {
		assigner := roleAssigner{now: now, retainCount: retainCount}
		for epoch := range epochs {
			if !yield(assigner.assignRole(epoch)) {
				return
			}
		}
	}
}

// roleAssigner summarizes the epochs after the one that it gets next.
type roleAssigner struct {
	now, end                  time.Time
	retainCount, waitingCount int
	later                     startedCounts
}

func (a *roleAssigner) assignRole(epoch Epoch) PlannedEpoch {
	later := a.later
	planned := PlannedEpoch{Epoch: epoch, End: a.end, IsSuperseded: later.eligible > 0, KeepsTranscript: true, KeepsRounds: true}
	planned.HasStarted = planned.IsSuperseded || epoch.HasStartedItself(a.now)
	if epoch.IsEligible() {
		a.end = epoch.getScheduledStart()
	}
	switch {
	case planned.isWaiting():
		a.waitingCount++
		planned.HasMesh = a.waitingCount <= maxWaitingMeshCount
	case !planned.HasStarted:
		planned.HasMesh = planned.IsAnnounced(a.now) && !epoch.IsCancelled
	default:
		age := later.eligible
		if epoch.Outcome == chain.OutcomeFailure {
			age = later.total
		}
		planned.IsActive = epoch.IsEligible() && age == 0
		planned.HasMesh = planned.IsActive || (!epoch.IsCancelled && later.uncancelled == 0)
		planned.KeepsTranscript = age < a.retainCount || planned.HasMesh
		planned.KeepsRounds = age <= a.retainCount || planned.HasMesh
		a.later.addEpoch(epoch)
	}
	return planned
}

// startedCounts counts epochs that have started.
type startedCounts struct {
	total, uncancelled, eligible int
}

func (c *startedCounts) addEpoch(epoch Epoch) {
	c.total++
	if !epoch.IsCancelled {
		c.uncancelled++
	}
	if epoch.IsEligible() {
		c.eligible++
	}
}

func (p *Plan) addFutureEpoch(planned PlannedEpoch, now time.Time) {
	changeAt := planned.getScheduledStart()
	if !planned.IsAnnounced(now) {
		changeAt = planned.AnnouncedAt
	}
	if !changeAt.IsZero() && (p.NextChangeAt.IsZero() || changeAt.Before(p.NextChangeAt)) {
		p.NextChangeAt = changeAt
	}
	p.Epochs = append(p.Epochs, planned)
}

// limitWaitingEpochs keeps the first waiting epochs, which a running chain starts next, and the last ones, whose rounds
// the peers of a replaying node may retain.
func (p *Plan) limitWaitingEpochs(retainCount int) {
	earlierCount, laterCount := 0, 0
	for _, planned := range p.Epochs {
		if planned.isWaiting() {
			laterCount++
		}
	}
	p.Epochs = slices.DeleteFunc(p.Epochs, func(planned PlannedEpoch) bool {
		if !planned.isWaiting() {
			return false
		}
		earlierCount++
		laterCount--
		return earlierCount > maxWaitingMeshCount && laterCount-maxWaitingMeshCount > retainCount
	})
}

// FindActive returns the active epoch.
func (p Plan) FindActive() (PlannedEpoch, bool) {
	return p.findFirst(func(planned PlannedEpoch) bool { return planned.IsActive })
}

// FindEpoch returns the epoch with the given number, unless it is unknown or has no role left.
func (p Plan) FindEpoch(number uint64) (PlannedEpoch, bool) {
	return p.findFirst(func(planned PlannedEpoch) bool { return planned.Number == number })
}

func (p Plan) findFirst(matches func(PlannedEpoch) bool) (PlannedEpoch, bool) {
	if index := slices.IndexFunc(p.Epochs, matches); index >= 0 {
		return p.Epochs[index], true
	}
	return PlannedEpoch{}, false
}

// ListAnnounced returns the epochs after the active one that are not retired, in ascending order.
func (p Plan) ListAnnounced() []PlannedEpoch {
	return slices.DeleteFunc(slices.Clone(p.Epochs), func(planned PlannedEpoch) bool { return planned.IsActive || !planned.HasMesh })
}
