package dissemination

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// pushTimeout is how long after the last pushed dealing a member stops waiting for the others.
const pushTimeout = 300 * time.Millisecond

// pushState says whether a dealing may still arrive unasked.
type pushState uint8

const (
	// pushUndecided lasts until a peer claims to hold the dealing.
	pushUndecided pushState = iota
	pushAwaited
	pushNotExpected
)

// missingDealing is the state of the download of one dealer's first dealing.
type missingDealing struct {
	push pushState
	// claimCount is the number of credible peers that claim to hold it.
	claimCount int
	attempts
}

// attempts counts the requests for one dealing that are in flight, and those that timed out.
type attempts struct{ activeCount, timeoutCount int }

func (a *attempts) add(change attempts) {
	a.activeCount += change.activeCount
	a.timeoutCount += change.timeoutCount
}

// missingTable knows which dealings can be obtained, and which of them may be requested now.
type missingTable struct {
	*peerTable
	// dealings is indexed by position.
	dealings []missingDealing
	// excluded holds the dealers whose dealings are held, or on their way.
	excluded        dealerSet
	obtainableCount int
	pushTimer       timing.Deadline
	// hasNewlyRequestable means that a dealer has left excluded.
	hasNewlyRequestable bool

	// newSize and duplicateSize are the bytes of the dealings that have arrived.
	newSize, duplicateSize int
}

// hasDuplicateBudget reports whether this member may ask several peers for one dealing, and keep its timeouts short.
func (t *missingTable) hasDuplicateBudget() bool {
	return t.duplicateSize < initialWindowSize+t.newSize/8
}

// canRequest permits one request at a time. If they keep timing out, their number doubles with each timeout, so that f
// silent peers cost log f timeouts.
func (t *missingTable) canRequest(current attempts) bool {
	return current.activeCount == 0 || (current.activeCount < current.timeoutCount && t.hasDuplicateBudget())
}

func (t *missingTable) updateExclusion(dealer int) {
	dealing := &t.dealings[dealer]
	switch {
	case t.held.contains(dealer) || dealing.push == pushAwaited || !t.canRequest(dealing.attempts):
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
	t.held.add(dealer)
	t.heldCount++
	t.updateExclusion(dealer)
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

// addClaims adds or removes all claims of a peer.
func (t *missingTable) addClaims(p *peer, change int) {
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
		t.restartPushTimer()
	}
}

func (t *missingTable) stopAwaitingPush(dealer int) {
	t.dealings[dealer].push = pushNotExpected
	t.updateExclusion(dealer)
}

func (t *missingTable) restartPushTimer() {
	t.pushTimer = timing.NewDeadline(t.now + pushTimeout + t.localLatency)
}

func (t *missingTable) expirePushes() {
	if !t.pushTimer.IsDue(t.now) {
		return
	}
	t.pushTimer.Stop()
	for dealer := range t.excluded.iterateDifference(t.held) {
		t.stopAwaitingPush(dealer)
	}
}
