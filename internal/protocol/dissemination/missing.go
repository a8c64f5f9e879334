package dissemination

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// remainderPause runs from the last part of DeferRemainder. It exceeds the time to this member's key, and to those of the members
	// behind the same link. It ends without a key too, because a member that the quorum needs may reach a whole dealing only
	// through this one.
	remainderPause = 5 * time.Second
	// The budget for duplicates is baseDuplicateSize, and the new bytes divided by duplicateDivisor.
	baseDuplicateSize, duplicateDivisor = 128 << 10, 8
)

// pushState says whether a dealing may still arrive unasked.
type pushState uint8

const (
	// pushUndecided lasts until a peer claims to hold the dealing.
	pushUndecided pushState = iota
	pushAwaited
	pushNotExpected
)

// downloadPhase says in which form this member requests dealings. It never returns to fetchingWholes.
type downloadPhase uint8

const (
	fetchingWholes downloadPhase = iota
	// fetchingParts leaves the remainders for later.
	fetchingParts
	fetchingRemainders
)

// missingDealing is the state of the download of one dealer's first dealing.
type missingDealing struct {
	push                pushState
	hasPart             bool
	isRemainderDeferred bool
	// claimCount is the number of credible peers that claim to hold it.
	claimCount int
	attempts
}

// attempts counts the requests for one dealing that are in flight, and how often one was hedged or timed out.
type attempts struct{ activeCount, lateCount int }

func (a *attempts) add(change attempts) {
	a.activeCount += change.activeCount
	a.lateCount += change.lateCount
}

// missingTable knows which dealings can be obtained, and which of them may be requested now.
type missingTable struct {
	*peerTable
	// dealings is indexed by position.
	dealings []missingDealing
	// excluded holds the dealers whose dealings are held, on their way, or left for later.
	excluded dealerSet
	// hasNewlyRequestable means that a dealer has left excluded.
	hasNewlyRequestable bool
	obtainableCount     int

	phase downloadPhase
	// partCount is the number of dealings with hasPart.
	partCount int
	// pauseEnd is armed while the deferred remainders wait.
	pauseEnd      timing.Deadline
	hasPauseEnded bool
	// defersAllRemainders means that no vote needs a whole dealing.
	defersAllRemainders bool

	pushTimer  timing.Deadline
	lastPushAt time.Duration

	// newSize and duplicateSize are the bytes of the dealings that have arrived.
	newSize, duplicateSize int
}

// countSpentBudgets returns how many times the duplicates have used up their budget.
func (t *missingTable) countSpentBudgets() int {
	return t.duplicateSize / (baseDuplicateSize + t.newSize/duplicateDivisor)
}

// canRequest permits one request at a time. From the second late one on, each permits one more, so f silent peers cost log f
// timeouts.
func (*missingTable) canRequest(current attempts) bool {
	return current.activeCount < max(1, current.lateCount)
}

func (t *missingTable) updateExclusion(dealer int) {
	dealing := &t.dealings[dealer]
	isPaused := t.pauseEnd.IsArmed() && (dealing.isRemainderDeferred || t.defersAllRemainders)
	isDeferred := dealing.push == pushAwaited || (dealing.hasPart && (t.phase == fetchingParts || isPaused))
	switch {
	case t.held.contains(dealer) || isDeferred || !t.canRequest(dealing.attempts):
		t.excluded.add(dealer)
	case t.excluded.contains(dealer):
		t.excluded.remove(dealer)
		t.hasNewlyRequestable = true
	}
}

func (t *missingTable) isObtainable(dealer int) bool {
	return t.dealings[dealer].claimCount > 0 && !t.held.contains(dealer)
}

// addHeld takes a dealer that held lacks.
func (t *missingTable) addHeld(dealer int) {
	if t.isObtainable(dealer) {
		t.obtainableCount--
	}
	if t.dealings[dealer].hasPart {
		t.dealings[dealer].hasPart = false
		t.partCount--
	}
	t.held.add(dealer)
	t.heldCount++
	t.updateExclusion(dealer)
}

func (t *missingTable) addPart(dealer int) {
	if !t.held.contains(dealer) && !t.dealings[dealer].hasPart {
		t.dealings[dealer].hasPart = true
		t.partCount++
		t.dealings[dealer].lateCount = 0
		t.startPause()
		t.updateExclusion(dealer)
	}
}

func (t *missingTable) deferRemainder(dealer int) {
	if !t.hasPauseEnded && !t.dealings[dealer].isRemainderDeferred {
		t.dealings[dealer].isRemainderDeferred = true
		t.pauseEnd = timing.NewDeadline(t.now + remainderPause)
		t.updateExclusion(dealer)
	}
}

func (t *missingTable) deferAllRemainders() {
	if !t.defersAllRemainders {
		t.defersAllRemainders = true
		t.startPause()
		t.updateExclusions()
	}
}

// startPause never renews the pause. Otherwise f dealers that no value lists could each prolong it with an unasked part.
func (t *missingTable) startPause() {
	if t.defersAllRemainders && t.partCount > 0 && !t.hasPauseEnded {
		t.pauseEnd.ArmBy(t.now + remainderPause)
	}
}

func (t *missingTable) resumeRemainders() {
	t.hasPauseEnded = true
	t.pauseEnd.Stop()
	t.updateExclusions()
}

// selectForm returns what to request of a dealer's dealing.
func (t *missingTable) selectForm(dealer int) Form {
	switch {
	case t.dealings[dealer].hasPart:
		return FormRemainder
	case t.phase != fetchingWholes && dealer != t.Self:
		return FormPart
	default:
		return FormWhole
	}
}

// selectDealers returns about size bytes of a source's dealings, all in one form. It prefers those with the fewest known
// holders, so that each soon has many. Ties differ between members.
func (t *missingTable) selectDealers(p *peer, size int) []int {
	limit := t.countPerBatch(size, FormWhole)
	if t.phase != fetchingWholes {
		limit = t.countPerBatch(size, FormPart)
	}
	compareUrgency := func(a, b int) int {
		return cmp.Or(cmp.Compare(t.selectForm(a), t.selectForm(b)), t.dealings[a].claimCount-t.dealings[b].claimCount, t.orderIndexes[a]-t.orderIndexes[b])
	}
	var dealers []int
	for dealer := range p.held.iterateDifference(t.excluded) {
		if len(dealers) < limit || compareUrgency(dealer, dealers[limit-1]) < 0 {
			dealers = dealers[:min(len(dealers), limit-1)]
			index, _ := slices.BinarySearchFunc(dealers, dealer, compareUrgency)
			dealers = slices.Insert(dealers, index, dealer)
		}
	}
	if len(dealers) == 0 {
		return nil
	}
	form := t.selectForm(dealers[0])
	dealers = slices.DeleteFunc(dealers, func(dealer int) bool { return t.selectForm(dealer) != form })
	return dealers[:min(len(dealers), t.countPerBatch(size, form))]
}

func (t *missingTable) setPhase(phase downloadPhase) {
	t.phase = phase
	t.updateExclusions()
}

func (t *missingTable) updateExclusions() {
	for _, dealer := range t.PeerOrder {
		t.updateExclusion(dealer)
	}
}

// addClaim takes a change of 1 or -1.
func (t *missingTable) addClaim(dealer, change int) {
	if t.isObtainable(dealer) {
		t.obtainableCount--
	}
	t.dealings[dealer].claimCount += change
	if t.isObtainable(dealer) {
		t.obtainableCount++
	}
}

// addHoldings takes what a peer claims to hold. Its claims only grow.
func (t *missingTable) addHoldings(p *peer, claimed dealerSet) {
	if p.held == nil {
		p.held = newDealerSet(len(t.PeerOrder))
	}
	for dealer := range claimed.iterateDifference(p.held) {
		if t.held.contains(dealer) {
			continue
		}
		t.awaitPush(dealer)
		if p.isCredible() {
			t.addClaim(dealer, 1)
		}
	}
	p.held.addAll(claimed)
}

func (t *missingTable) setPenalty(p *peer, penalty int) {
	wasCredible := p.isCredible()
	p.penalty = penalty
	if wasCredible == p.isCredible() {
		return
	}
	change := 1
	if wasCredible {
		change = -1
	}
	for dealer := range p.held.iterateDifference(t.held) {
		t.addClaim(dealer, change)
	}
}

// awaitPush runs when a peer claims a dealing. If its dealer pushes, a request would only duplicate it.
func (t *missingTable) awaitPush(dealer int) {
	if t.dealings[dealer].push != pushUndecided {
		return
	}
	t.dealings[dealer].push = pushNotExpected
	if p := t.peers[dealer]; p.isConnected && (t.isPushCommittee() || t.isLegacy(p)) {
		t.dealings[dealer].push = pushAwaited
		t.updateExclusion(dealer)
		t.pushTimer.ArmBy(t.now + hedgeDelay)
	}
}

func (t *missingTable) stopAwaitingPush(dealer int) {
	t.dealings[dealer].push = pushNotExpected
	t.updateExclusion(dealer)
}

// expirePushes waits while pushes arrive through full queues.
func (t *missingTable) expirePushes() {
	t.pushTimer.Stop()
	if t.now < t.lastPushAt+t.getExtraTime()+time.Duration(t.countSpentBudgets())*responseTimeout {
		t.pushTimer.ArmBy(t.computeNextTick())
		return
	}
	for dealer := range t.excluded.iterateDifference(t.held) {
		t.stopAwaitingPush(dealer)
	}
}
