package beacon

import (
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/protocol/threshold"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// Epoch is an epoch with a key.
type Epoch struct {
	handover.PlannedEpoch
	Announcement *chain.Announcement
	Keys         Keys
	IsStandby    bool
	// WasPruned means that this node has once deleted the epoch's rounds.
	WasPruned bool
	// IsSigner means that Keys holds this node's shares, and that it is not in standby.
	IsSigner bool
	// Rounds holds the stored rounds. The Machine takes ownership of it. Another set resets the epoch's state.
	Rounds *RoundSet
}

// epochState answers which rounds of an epoch are due, and holds the work on those that this node lacks.
type epochState struct {
	Epoch
	committee *committee.Committee
	// position is this node's in committee, or 0.
	position  int
	positions map[chain.ValidatorID]int
	marks     marks
	// ticker is nil in a chain-paced epoch.
	ticker *ticker
	// highestRound is the highest verified round. It outlasts a damaged record of that round.
	highestRound uint64
	// firstEarlyRound is 0 unless the node held that round or a later one at its last timer, when they were not due.
	firstEarlyRound uint64
	// isStopped means that a chain-paced successor has stopped the clock of a clock-paced epoch.
	isStopped bool

	pending map[uint64]*pendingRound
	// current holds the pending rounds that have timers, in ascending order. It was last updated when openedRound was the
	// highest due one.
	current     []*pendingRound
	openedRound uint64
	// Until linkProxiesUntil, every stalled round is proxied on gossip links.
	linkProxiesUntil time.Duration
	// excluded holds the peers that sent an invalid signature. Their signatures are ignored.
	excluded map[chain.ValidatorID]bool
	// missingSince is armed while a request for a due round is unanswered. Each new round restarts it.
	missingSince timing.Deadline

	// failedAttemptCount is the highest number of attempts for one current round after the newest one.
	failedAttemptCount int
	memberGates        [priorityCount]memberGate
	backfill           backfillState
	copying            copyState
	comparison         backoff
	meshSample         connectionSample
	gapScan            gapScanState
	dials              dialState
	gaps               gapProxyState
	presigning         presignState
	// refundedRounds holds, by position, the highest round whose partial signature was refunded.
	refundedRounds map[int]uint64
}

func (t *roundTable) newEpochState(epoch Epoch) *epochState {
	e := &epochState{
		Epoch:     epoch,
		committee: committee.FromAnnouncement(epoch.Announcement),
		position:  epoch.Announcement.Position(t.peers.Self),
		positions: make(map[chain.ValidatorID]int, len(epoch.Announcement.Members)),
		marks:     marks{accepted: math.MaxUint64},
		pending:   map[uint64]*pendingRound{},
		excluded:  map[chain.ValidatorID]bool{},

		presigning:     presignState{signatures: map[uint64][]byte{}},
		refundedRounds: map[int]uint64{},
	}
	for index, member := range epoch.Announcement.Members {
		e.positions[member.ID] = index + 1
	}
	if epoch.IsChainPaced() {
		e.marks.releaseRound(t.releases[epoch.Number])
	} else {
		e.ticker = &ticker{schedule: Schedule{Start: epoch.Start, Period: epoch.BeaconPeriod}}
	}
	t.recordVerifiedRound(e, epoch.Rounds.GetHighest())
	return e
}

func (e *epochState) isMember() bool { return e.position != 0 }

// getWeight returns 1 for a validator that is no member.
func (e *epochState) getWeight(id chain.ValidatorID) committee.Weight {
	if position := e.positions[id]; position != 0 {
		return e.committee.GetWeight(position)
	}
	return 1
}

// isWellSized reports whether encoded has one signature for each share of the member at position signer.
func (e *epochState) isWellSized(signer int, encoded []byte) bool {
	return e.committee.IsMember(signer) && len(encoded) == int(e.committee.GetWeight(signer))*int(threshold.SelectEncoding(e.Announcement))
}

func (e *epochState) update(epoch Epoch) {
	previous, previousLastRound := e.Epoch, e.getLastRound()
	e.Epoch = epoch
	if e.getLastRound() != previousLastRound || e.IsSigner != previous.IsSigner || e.HasMesh != previous.HasMesh {
		e.resetBackoff()
	}
	// The next attempt dials the members if the mesh has ended.
	if e.isRetired() && (previous.HasMesh || e.IsSigner != previous.IsSigner) {
		for _, p := range e.current {
			if p.timers.attemptCount > firstProbeAttempt {
				p.timers.backoff = backoff{attemptCount: firstProbeAttempt}
			}
		}
	}
	if e.HasMesh != previous.HasMesh {
		e.comparison = backoff{}
	}
}

// resetBackoff is called on evidence that missed rounds have become available.
func (e *epochState) resetBackoff() {
	clear(e.memberGates[:])
	if e.backfill.attemptCount > firstProbeAttempt {
		e.backfill.window = nil
	}
}

// isRetired reports whether the epoch is cancelled, or a later one has started.
func (e *epochState) isRetired() bool { return !e.HasMesh }

// isEarly reports whether round must not be served yet.
func (e *epochState) isEarly(round uint64) bool { return round > e.marks.accepted }

// getCurrentCount returns how many of the newest due rounds have their own timers. A chain releases several at once.
func (e *epochState) getCurrentCount() uint64 {
	if e.ticker == nil {
		return currentRoundCount
	}
	return 1
}

// listMissingCurrent returns the rounds that this node lacks and that are current if dueRound is the highest due one.
func (e *epochState) listMissingCurrent(dueRound uint64) []uint64 {
	if dueRound > e.getLastRound() {
		return nil
	}
	return e.Rounds.ListMissing(dueRound, e.getCurrentCount())
}

// isCurrent reports whether round has its own timers. It also holds for the first early round, which is
// current on a peer's clock that is ahead.
func (e *epochState) isCurrent(round uint64) bool {
	dueRound := e.marks.due
	if round > dueRound {
		return round-1 == e.marks.accepted
	}
	return dueRound-round < e.getCurrentCount() || round == e.marks.released || e.hasTimers(round)
}

func (e *epochState) hasTimers(round uint64) bool {
	return e.pending[round] != nil && e.pending[round].timers != nil
}

// canCollect reports whether this node aggregates partial signatures of round, which takes no share.
func (e *epochState) canCollect(round uint64) bool {
	return e.isMember() && !e.IsStandby && round <= e.getLastRound()
}

// canSign reports whether this node signs round once it is due.
func (e *epochState) canSign(round uint64) bool {
	return e.IsSigner && round <= e.getLastRound()
}

// findNewestRound ignores held rounds that are not due, which exist after the clock has stepped back.
func (e *epochState) findNewestRound() uint64 {
	return e.Rounds.FindNewest(e.marks.due)
}

// isUnscheduledHighest reports whether round is the highest of a retired epoch, and no schedule implies that it exists.
// No node would request it, or sign it again.
func (e *epochState) isUnscheduledHighest(round uint64) bool {
	return e.isRetired() && round == e.Rounds.GetHighest() && (round > e.getLastRound() || !e.hasScheduledEnd())
}

// hasMistakenRelease reports whether more rounds are missing below the highest one than backfill produces.
func (e *epochState) hasMistakenRelease() bool {
	return e.ticker == nil && e.Rounds.CountMissing(e.Rounds.GetHighest()) > maxProducedBackfill
}

func (e *epochState) countMissingRounds() uint64 {
	return e.Rounds.CountMissing(min(e.marks.due, e.getLastRound()))
}

// lacksRounds reports whether a due round is missing that the members produce without a client's request.
func (e *epochState) lacksRounds() bool {
	return e.countMissingRounds() > 0 && !e.hasMistakenRelease()
}

// isUnanswered reports whether this node has asked for a round that members sign, and lacks the replies to complete it.
func (e *epochState) isUnanswered(round uint64) bool {
	p := e.pending[round]
	return p != nil && p.isRequested && !p.mayComplete() && round <= e.getLastRound()
}

// updateMissingSince ignores the rounds that only wait for a backfill window or for the CPU.
func (e *epochState) updateMissingSince(now timing.Instant) {
	isUnanswered := slices.ContainsFunc(e.backfill.window, e.isUnanswered) ||
		slices.ContainsFunc(e.current, func(p *pendingRound) bool { return !p.isBackfilled() && e.isUnanswered(p.Round) })
	if isUnanswered && e.lacksRounds() {
		e.missingSince.ArmBy(now.Monotonic)
	} else {
		e.missingSince.Stop()
	}
}

// isMemberRoute reports whether route may carry the epoch's partial signatures.
func (e *epochState) isMemberRoute(route Route) bool {
	return route.IsMesh && e.positions[route.Peer] != 0
}

// isRecent reports whether a round that has just completed is still spreading.
func (e *epochState) isRecent(round uint64) bool {
	isNewest := round == e.findNewestRound()
	return e.isCurrent(round) || (isNewest && (e.ticker == nil || e.isCurrent(round+1)))
}
