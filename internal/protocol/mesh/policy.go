package mesh

import (
	"crypto/sha256"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// Validators that are not expected peers. Each has at most one connection.
const (
	// HoldTimeout is how long such a validator's inbound mesh connection stays open, unread.
	HoldTimeout = 20 * time.Second
	// MaxHeldConnections bounds these connections. Further ones are closed.
	MaxHeldConnections = 512
	// LeaseDuration is how long one call of RequestConnections lasts.
	LeaseDuration = 30 * time.Second
	// TransientTimeout is how long a transient connection stays open for the other end alone.
	TransientTimeout = 10 * time.Minute
	// MaxTransientConnections bounds these connections. A further one evicts the oldest.
	MaxTransientConnections = 160
)

// Limits of one node's dials.
const (
	// DialBurst is the capacity of the dial budget. Each expected peer beyond that number adds dialsPerFurtherPeer, because
	// a member that restarts in a handover dials the members of two committees, and some twice.
	DialBurst           = 1000
	dialsPerFurtherPeer = 2
	// DialsPerSecond is the rate at which the dial budget refills.
	DialsPerSecond = 32
	// MaxConcurrentDials bounds the recent dials in progress. A dial stops counting after minDialSlotTime plus a multiple
	// of the measured dial time, so that silent addresses do not delay the other peers.
	MaxConcurrentDials = 256
	minDialSlotTime    = 500 * time.Millisecond
	// MinRedialInterval separates the dials, and the heartbeats, that triggers start for one peer.
	MinRedialInterval = time.Second
)

// The delay of the end that is not the preferred dialer; see dialScheduler.getFallbackTime.
const (
	minFallbackDelay = 100 * time.Millisecond
	// FallbackDelay is added while none of this node's own preferred dials has succeeded.
	FallbackDelay = 8 * time.Second
	// initialDialTime, two round trips between continents, applies until a dial has succeeded.
	initialDialTime = 500 * time.Millisecond
	maxDialTime     = 10 * time.Second
)

// Retries.
const (
	// MinBackoff bounds the delay after a stable connection has ended. Each failure quadruples it.
	MinBackoff          = 500 * time.Millisecond
	doublingsPerFailure = 2
	// BackoffPerLostPeer times the number of lost peers bounds the backoff, so that a node's rate of retries is constant.
	BackoffPerLostPeer = 15 * time.Second
	// MaxBackoff and maxProbeCycle let a retry complete within the three minutes of G8.
	MaxBackoff    = 2 * time.Minute
	maxProbeCycle = 150 * time.Second
	// isolatedProbeCycle replaces maxProbeCycle for a node that reaches nobody, and covers only its preferred dials.
	isolatedProbeCycle = 175 * time.Second
	// ProbeInterval separates all retries of a node that has lost over a third of its expected peers, or over
	// maxRetriedPeers, at which number both rules give about the same rate.
	ProbeInterval   = 3 * time.Second
	maxRetriedPeers = 16
	// A connection that ends sooner counts as a failure. This exceeds HoldTimeout and BackoffPerLostPeer, so a peer that
	// keeps closing connections, or two instances that replace each other's, never reset the backoff.
	minStableDuration = 30 * time.Second
)

// A scan of all peers follows a new connection within maxScanDelay, and costs it scannedPeersPerEvent in a burst.
const (
	scannedPeersPerEvent = 100
	maxScanDelay         = 10 * time.Millisecond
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
