package mesh

import (
	"math/rand/v2"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// peerState describes an expected peer, or another validator whose connection is held.
type peerState struct {
	id         chain.ValidatorID
	isExpected bool
	// dialsFirst is true if this node is the pair's preferred dialer.
	dialsFirst bool

	connection  *Connection
	connectedAt time.Time

	isDialing  bool
	lastDialAt time.Time
	nextDialAt time.Time // zero if no dial is scheduled
	// postponement is the time that postponeDial has added to nextDialAt.
	postponement time.Duration
	// hasBudget is true if the dial at nextDialAt has been charged to the dial budget.
	hasBudget bool
	backoff   time.Duration
}

// isReplacedBy reports whether candidate replaces the current connection. For crossed dials both ends choose the
// preferred dialer's connection, in whichever order they see the two. In every other case the dialer has abandoned the
// older connection, or the older one belongs to another process.
func (p *peerState) isReplacedBy(candidate Connection) bool {
	isCrossed := candidate.Nonce == p.connection.Nonce && candidate.Outbound != p.connection.Outbound
	return !isCrossed || candidate.Outbound == p.dialsFirst
}

// scheduleFirstDial resets the backoff, for a new peer or a new address.
func (p *peerState) scheduleFirstDial(now time.Time, random *rand.Rand) {
	p.backoff = MinBackoff
	if !p.dialsFirst {
		p.scheduleRetry(now, random)
		return
	}
	p.scheduleDial(now.Add(max(0, MinRedialInterval-now.Sub(p.lastDialAt))))
}

// scheduleRetry uses full jitter, which prevents synchronized retries after a mass restart.
func (p *peerState) scheduleRetry(now time.Time, random *rand.Rand) {
	delay := time.Duration(random.Int64N(int64(p.backoff)))
	if !p.dialsFirst {
		delay += FallbackDelay
	}
	p.scheduleDial(now.Add(delay))
}

// scheduleDial never postpones a scheduled dial, and never moves one ahead of its turn in the dial budget.
func (p *peerState) scheduleDial(at time.Time) {
	if !p.hasBudget {
		p.nextDialAt = selectEarlier(p.nextDialAt, at)
	}
}

// postponeDial moves a due dial of the end that is not preferred towards until, and reports whether it did.
func (p *peerState) postponeDial(now, until time.Time) bool {
	delay := min(until.Sub(now), maxPostponement-p.postponement)
	if p.dialsFirst || delay <= 0 {
		return false
	}
	p.postponement += delay
	p.nextDialAt = now.Add(delay)
	return true
}

// getDeadline returns the time of the next dial or the end of the hold, or zero.
func (p *peerState) getDeadline() time.Time {
	if !p.isExpected {
		return p.connectedAt.Add(HoldTimeout)
	}
	return p.nextDialAt
}

// selectEarlier treats the zero time as never.
func selectEarlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
