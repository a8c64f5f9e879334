package mesh

import (
	"math/rand/v2"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// distantPast is the time of an event that has not occurred. It precedes the start by more than any interval of the policy.
const distantPast = -time.Hour

// peerState describes a validator that this node needs, or that has a connection to it.
type peerState struct {
	id          chain.ValidatorID
	isExpected  bool
	leasedUntil timing.Deadline
	// dialsFirst is true if this node is the pair's preferred dialer.
	dialsFirst bool

	connection  *Connection
	isActive    bool
	connectedAt time.Duration
	// hasRequested is Machine.isRequest of the connection when it opened.
	hasRequested bool
	// lastNonce is that of the current or the last connection.
	lastNonce Nonce

	isDialing  bool
	lastDialAt time.Duration
	// hasNewAddress lets the next dial replace the one in progress.
	hasNewAddress bool
	// isRetrying is true if the last dial had no trigger.
	isRetrying bool
	// isLost is true from a failed dial until the next connection.
	isLost bool
	// isUnreachable is true for a lost peer whose host did not answer the last dial.
	isUnreachable bool
	// triggerAt, if armed, is when a dial is due because the peer is probably reachable. Otherwise retryAt applies.
	triggerAt, retryAt timing.Deadline
	backoff            time.Duration
	// nextDirectTriggerAt limits the rate of triggers from this peer itself.
	nextDirectTriggerAt time.Duration
	// nextHealAt is the earliest time at which this peer's return is a trigger for the other peers.
	nextHealAt time.Duration
}

func (p *peerState) isNeeded() bool { return p.isExpected || p.leasedUntil.IsArmed() }

// isRequester reports whether the connection is open for the peer's needs.
func (p *peerState) isRequester() bool { return p.connection != nil && p.hasRequested }

// isUnstable reports whether the peer answers dials, but its last connection ended early.
func (p *peerState) isUnstable() bool { return !p.isLost && p.backoff > MinBackoff }

// isProbedBefore puts a peer that has not yet failed a dial first, and otherwise the one with the lower rank.
func (p *peerState) isProbedBefore(other *peerState, getRank func(*peerState) time.Duration) bool {
	if p.isLost != other.isLost {
		return other.isLost
	}
	return getRank(p) < getRank(other)
}

// isReplacedBy reports whether candidate replaces the current connection. For crossed dials both ends choose the
// preferred dialer's connection, in whichever order they see the two. In every other case the dialer has abandoned the
// older connection, or the older one belongs to another process.
func (p *peerState) isReplacedBy(candidate Connection) bool {
	isCrossed := candidate.Nonce == p.connection.Nonce && candidate.Outbound != p.connection.Outbound
	return !isCrossed || candidate.Outbound == p.dialsFirst
}

// addDirectTrigger makes a dial due at once, but at most once per MinRedialInterval.
func (p *peerState) addDirectTrigger(now time.Duration) {
	dialAt := max(now, p.nextDirectTriggerAt)
	if !p.triggerAt.IsDue(dialAt) {
		p.triggerAt.ArmBy(dialAt)
		p.nextDirectTriggerAt = dialAt + MinRedialInterval
	}
}

// scheduleRetry draws the delay from the upper half of backoff. The jitter prevents synchronized retries.
func (p *peerState) scheduleRetry(now time.Duration, backoff time.Duration, random *rand.Rand) {
	p.backoff = backoff
	p.retryAt = timing.NewDeadline(now + backoff - time.Duration(random.Int64N(int64(backoff/2))))
}

// getExpiry returns the end of the lease, or of a connection that this node does not need.
func (p *peerState) getExpiry() timing.Deadline {
	switch {
	case p.isNeeded():
		return p.leasedUntil
	case p.isRequester():
		return timing.NewDeadline(p.connectedAt + TransientTimeout)
	}
	return timing.NewDeadline(p.connectedAt + HoldTimeout)
}
