package mesh

import (
	"crypto/sha256"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// HoldTimeout is how long an inbound connection from a validator that is not an expected peer stays open, unread.
	HoldTimeout = 20 * time.Second
	// MaxHeldConnections bounds these connections; each validator has at most one.
	MaxHeldConnections = 512

	// DialBurst is the capacity of one node's dial budget.
	DialBurst = 256
	// DialsPerSecond is the rate at which the dial budget refills.
	DialsPerSecond = 32

	// FallbackDelay is added to each delay of the end that is not the preferred dialer. A shorter delay reaches a
	// member that accepts no connections sooner, and crosses more dials on a slow network.
	FallbackDelay = 2 * time.Second
	// While preferred dials keep completing, the missing ones are probably only slow. The other end then postpones its
	// dial until none has completed for progressWindow, by at most maxPostponement.
	progressWindow  = time.Second
	maxPostponement = 4 * time.Second
	// MinBackoff is the first backoff. A retry follows after a uniformly random delay of at most the backoff.
	MinBackoff = 2 * time.Second
	// MaxBackoff is the longest backoff.
	MaxBackoff = 15 * time.Second
	// A connection that ends sooner doubles the backoff. This exceeds HoldTimeout and the longest retry delay, so a
	// peer that keeps closing connections, or two instances that replace each other's, never reset the backoff.
	minStableDuration = 30 * time.Second
	// MinRedialInterval separates the dials that address changes start for one peer.
	MinRedialInterval = time.Second
)

// IsPreferredDialer reports whether self dials peer first. For two different validators it is true in exactly one
// direction. The hash gives every member about half of its links, which comparing the IDs would not.
func IsPreferredDialer(self, peer chain.ValidatorID) bool {
	isLower := self.Compare(peer) < 0
	lower, higher := self, peer
	if !isLower {
		lower, higher = peer, self
	}
	pairHash := sha256.Sum256(append(lower[:], higher[:]...))
	return isLower == (pairHash[0]&1 == 0)
}
