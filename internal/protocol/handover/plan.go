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
//   - Retention only shrinks as the time advances, so pruning by the plan of an earlier time is safe.
//   - Among chain-paced epochs with a key, the time changes neither the active epoch, nor a mesh, nor retention.
package handover

import (
	"iter"
	"slices"
	"time"
)

const (
	// GossipWindowSize is the largest number of epochs whose certificates gossip repairs.
	GossipWindowSize = 32
	// maxGossipedFutureCount keeps epochs that are announced far ahead from filling the window.
	maxGossipedFutureCount = GossipWindowSize / 2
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
	IsGossiped                   bool
}

// Plan is the role of every epoch at one time.
type Plan struct {
	// Epochs ascend by [Epoch.Compare]. Started epochs that have no role left are omitted, which bounds the length.
	Epochs []PlannedEpoch
	// NextChangeAt is the next time at which the same epochs give another plan, or zero.
	NextChangeAt time.Time
}

// ComputePlan returns the plan at now for epochs in any order.
//
// A transcript is kept until retainCount later epochs have started, and rounds for one epoch more. For an epoch with a
// key, only eligible later epochs count.
func ComputePlan(epochs []Epoch, now time.Time, retainCount int) Plan {
	descending := slices.SortedFunc(slices.Values(epochs), func(a, b Epoch) int { return b.Compare(a) })
	return ComputePlanDescending(slices.Values(descending), now, retainCount)
}

// ComputePlanDescending is [ComputePlan] for epochs in descending order. It stops reading when no earlier epoch can have
// a role.
func ComputePlanDescending(epochs iter.Seq[Epoch], now time.Time, retainCount int) Plan {
	var plan Plan
	var end time.Time
	var later startedCounts
	waitingCount := 0
	for epoch := range epochs {
		planned := PlannedEpoch{Epoch: epoch, End: end, IsSuperseded: later.eligible > 0}
		planned.HasStarted = planned.IsSuperseded || epoch.hasStartedItself(now)
		if epoch.IsEligible() {
			end = epoch.getScheduledStart()
		}
		if !planned.HasStarted {
			isWaiting := epoch.IsEligible() && epoch.IsChainPaced()
			if isWaiting {
				waitingCount++
			}
			plan.addFutureEpoch(planned, now, !isWaiting || waitingCount <= maxWaitingMeshCount)
			continue
		}
		age := later.total
		if epoch.HasKey() {
			age = later.eligible
		}
		planned.IsActive = epoch.IsEligible() && age == 0
		planned.HasMesh = planned.IsActive || (!epoch.IsCancelled && later.uncancelled == 0)
		planned.KeepsTranscript = age < retainCount || planned.HasMesh
		planned.KeepsRounds = age <= retainCount || planned.HasMesh
		// The active epoch and its eligible predecessor have a reserved position in the window.
		planned.IsGossiped = epoch.IsEligible() && age <= 1
		if planned.KeepsRounds || (!epoch.IsCancelled && later.uncancelled < GossipWindowSize) {
			plan.Epochs = append(plan.Epochs, planned)
		}
		later.addEpoch(epoch)
		if later.eligible > retainCount && later.uncancelled >= GossipWindowSize {
			break
		}
	}
	slices.Reverse(plan.Epochs)
	plan.fillGossipWindow()
	return plan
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

func (p *Plan) addFutureEpoch(planned PlannedEpoch, now time.Time, allowsMesh bool) {
	changeAt := planned.getScheduledStart()
	// A certificate proves that other nodes have announced the epoch, so this node's clock is behind.
	isAnnounced := !planned.AnnouncedAt.After(now) || planned.Outcome != ""
	if !isAnnounced {
		changeAt = planned.AnnouncedAt
	}
	if !changeAt.IsZero() && (p.NextChangeAt.IsZero() || changeAt.Before(p.NextChangeAt)) {
		p.NextChangeAt = changeAt
	}
	planned.HasMesh = allowsMesh && isAnnounced && !planned.IsCancelled
	planned.KeepsTranscript = true
	planned.KeepsRounds = true
	p.Epochs = append(p.Epochs, planned)
}

// fillGossipWindow adds the announced epochs that start next, and then those that started last.
func (p *Plan) fillGossipWindow() {
	freeCount, futureCount := GossipWindowSize, 0
	for index := range p.Epochs {
		planned := &p.Epochs[index]
		if !planned.HasStarted && planned.HasMesh && futureCount < maxGossipedFutureCount {
			planned.IsGossiped = true
			futureCount++
		}
		if planned.IsGossiped {
			freeCount--
		}
	}
	for index, planned := range slices.Backward(p.Epochs) {
		if freeCount > 0 && !planned.IsGossiped && !planned.IsCancelled && planned.HasStarted {
			p.Epochs[index].IsGossiped = true
			freeCount--
		}
	}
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
