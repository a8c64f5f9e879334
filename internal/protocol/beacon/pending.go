package beacon

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// pendingRound is a round that this node lacks and works on. Each of its lists has a bounded number of entries per peer.
type pendingRound struct {
	Key
	epoch *epochState
	// candidates are unverified group signatures, in order of arrival.
	candidates []candidate
	// waiters get the round when it completes.
	waiters []Route
	slots   []slotClass
	// partials is indexed by position, and partialWeight is the weight of its signers.
	partials      map[int]heldPartial
	partialWeight committee.Weight
	signing       signingState
	proxy         proxyState
	// timers is nil unless the round is in epochState.current.
	timers *currentTimers

	hasFailedAggregate bool
	// isRequested means that this node has asked for the round, and isUrgent that it or a peer did so urgently.
	isRequested, isUrgent bool
	// isRequestRepeated means that the first peers that this node asked lacked the round.
	isRequestRepeated bool
	isQueued          [priorityCount]bool
	// isRunning is set while a job of the round runs, so a round has one job at a time.
	isRunning, isClosed bool
	openedAt            time.Duration
}

// heldPartial is either verified, or came directly from its signer.
type heldPartial struct {
	encoded    []byte
	isVerified bool
}

// candidate is a signature that its sender answers for: the group signature if signer is 0, or else a partial one.
type candidate struct {
	sender  chain.ValidatorID
	signer  int
	encoded []byte
	// signature and route are set only for a group signature.
	signature Signature
	route     Route
}

func (p *pendingRound) hasCandidate(sender chain.ValidatorID) bool {
	return slices.ContainsFunc(p.candidates, func(c candidate) bool { return c.sender == sender })
}

func (p *pendingRound) hasPartial(signer int) bool {
	_, found := p.partials[signer]
	return found
}

func (p *pendingRound) putPartial(signer int, partial heldPartial) {
	if !p.hasPartial(signer) {
		p.partialWeight += p.epoch.committee.GetWeight(signer)
	}
	p.partials[signer] = partial
}

func (p *pendingRound) deletePartial(signer int) {
	if p.hasPartial(signer) {
		p.partialWeight -= p.epoch.committee.GetWeight(signer)
	}
	delete(p.partials, signer)
}

// openRound returns the pending state of a round that this node lacks.
func (e *epochState) openRound(round uint64, now time.Duration) *pendingRound {
	if e.pending[round] == nil {
		e.pending[round] = &pendingRound{Key: Key{e.Number, round}, epoch: e, partials: map[int]heldPartial{}, openedAt: now}
	}
	return e.pending[round]
}

// roundTable holds the epochs and their pending rounds, from the first message of a round to its output or expiry.
type roundTable struct {
	now        *timing.Instant
	outbox     *outbox
	peers      *peerTable
	load       *loadLimiter
	isFetching func(Key) bool
	// epochs ascend by start time.
	epochs []*epochState
	// releases holds the chain node's highest release of each epoch, also of one whose key has not arrived.
	releases map[uint64]uint64
	// slotCounts counts the rounds that are not current and hold a message of a peer.
	slotCounts map[slotClass]int
	unsynced   unsyncedRounds
	jobs       jobQueue
	sweepAt    time.Duration
}

func (t *roundTable) setEpochs(epochs []Epoch) {
	states := make([]*epochState, len(epochs))
	for index, epoch := range epochs {
		e := t.findEpoch(epoch.Number)
		if e == nil || e.Rounds != epoch.Rounds {
			e = t.newEpochState(epoch)
		}
		e.update(epoch)
		states[index] = e
	}
	for _, e := range t.epochs {
		if !slices.Contains(states, e) {
			for _, p := range e.pending {
				t.closeRound(p)
			}
		}
	}
	t.epochs = states
}

func (t *roundTable) findEpoch(number uint64) *epochState {
	for _, e := range slices.Backward(t.epochs) {
		if e.Number == number {
			return e
		}
	}
	return nil
}

// openRoundForPeer returns the pending state of a message's round. It returns nil if the round is complete, is after the
// next one of a clock-paced epoch, or exceeds the peer's quota.
func (t *roundTable) openRoundForPeer(e *epochState, peer chain.ValidatorID, message Message) *pendingRound {
	round := message.Round
	if round == 0 || e.Rounds.Contains(round) || e.isEarly(round-1) {
		return nil
	}
	t.sweepRounds()
	p := e.pending[round]
	class := slotClass{peer, message.Kind, e.computePriority(round, message.IsUrgent)}
	if e.isCurrent(round) || (p != nil && (p.isRequested || slices.Contains(p.slots, class))) {
		return e.openRound(round, t.now.Monotonic)
	}
	if t.slotCounts[class] >= maxPeerSlots {
		return nil
	}
	t.slotCounts[class]++
	p = e.openRound(round, t.now.Monotonic)
	p.slots = append(p.slots, class)
	return p
}

func (t *roundTable) handleCandidate(e *epochState, from Route, message Message) {
	sender := from.Peer
	p := t.openRoundForPeer(e, sender, message)
	if p == nil || p.hasCandidate(sender) {
		t.outbox.chargePeer(sender, unusedSignatureCost)
		return
	}
	p.candidates = append(p.candidates, candidate{sender: sender, signature: message.Signature, route: from})
	if e.isEarly(p.Round) {
		t.outbox.chargePeer(sender, unusedSignatureCost)
		t.outbox.WakeAt.Merge(e.marks.nextDueAt)
	}
	t.queueJob(p)
}

// sweepRounds closes the expired rounds that this node does not request any more, also if their jobs still wait.
func (t *roundTable) sweepRounds() {
	if t.now.Monotonic < t.sweepAt {
		return
	}
	t.sweepAt = t.now.Monotonic + sweepInterval
	for _, e := range t.epochs {
		for _, p := range e.pending {
			if t.now.Monotonic >= p.openedAt+t.load.scaleTimeout(slotTimeout) && !p.isRunning && !p.isQueued[priorityCurrent] &&
				!e.isCurrent(p.Round) && !e.isBackfilling(p.Round) && !t.isFetching(p.Key) && !p.isProxiedGap() {
				t.closeRound(p)
			}
		}
	}
	for level, queued := range t.jobs {
		t.jobs[level] = slices.DeleteFunc(queued, func(p *pendingRound) bool { return p.isClosed })
	}
}

func (t *roundTable) closeRound(p *pendingRound) {
	p.isClosed = true
	delete(p.epoch.pending, p.Round)
	t.freeSlots(p)
}

// completeRound outputs and forwards a verified round.
func (t *roundTable) completeRound(p *pendingRound, signature Signature, isAggregated bool) {
	e := p.epoch
	t.observeProgress(p)
	t.closeRound(p)
	t.recordVerifiedRound(e, p.Round)
	e.Rounds.Add(p.Round)
	e.missingSince.Stop()
	round := Round{Key: p.Key, DueAt: e.getDueTime(p.Round), Signature: signature}
	var delay time.Duration
	if !round.DueAt.IsZero() {
		delay = t.now.Wall.Sub(round.DueAt)
	} else if p.timers != nil {
		delay = t.now.Monotonic - p.timers.dueSince
	}
	if e.isRecent(p.Round) {
		t.outbox.counters.LastRoundDelay = delay
	}
	t.unsynced[round.Key] = round
	t.outbox.VerifiedRounds = append(t.outbox.VerifiedRounds, round)
	t.outbox.sendMessage(t.peers.selectRecipients(p, isAggregated, t.load.allowsRegions()), Message{Key: p.Key, Kind: KindRound, Signature: signature})
}

// observeProgress resets the backoffs for which the completion of p is evidence. The epoch does not hold p yet.
func (t *roundTable) observeProgress(p *pendingRound) {
	e := p.epoch
	if window := e.backfill.window; len(window) > 0 && window[len(window)-1] == p.Round {
		e.backfill.cursor = p.Round
	}
	if p.proxy.isOnLinks && len(p.partials) > 1 {
		e.linkProxiesUntil = t.now.Monotonic + linkProxyDuration
	}
	if !p.proxy.isOnLinks && (p.timers == nil || p.isBackfilled()) {
		e.restartGapProxies(t.now.Monotonic)
	}
	if !p.isRequested {
		t.restartLaterTimers(p)
	}
	newestRound := e.findNewestRound()
	isCompared := !p.isRequested && p.timers == nil && p.Round < newestRound && e.gapScan.isAwaitingReplies(t.now.Monotonic)
	if isCompared {
		e.gapScan.recordRound(p.Round)
	}
	isCopied := slices.Contains(e.backfill.window, p.Round) && !p.isRequestRepeated
	if (isCompared || isCopied) && len(p.candidates) > 0 {
		e.copying.offerSource(p.candidates[0].route, p.Round)
	}
	if p.isRequested || p.Round != newestRound+1 {
		e.resetBackoff()
	}
	if p.Round > newestRound {
		if e.isStalled() {
			t.resumeCurrentRounds(e)
			for _, other := range t.epochs {
				other.resetBackoff()
			}
		}
		e.failedAttemptCount = 0
	}
}

// slotClass separates a peer's quotas, so that its backfill, which may wait long for the CPU, displaces none of its
// urgent messages.
type slotClass struct {
	peer     chain.ValidatorID
	kind     Kind
	priority priority
}

func (t *roundTable) freeSlots(p *pendingRound) {
	for _, class := range p.slots {
		t.slotCounts[class]--
		if t.slotCounts[class] == 0 {
			delete(t.slotCounts, class)
		}
	}
	p.slots = nil
}
