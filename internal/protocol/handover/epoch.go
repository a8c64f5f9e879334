package handover

import (
	"cmp"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// Epoch is what one node has stored about one epoch.
type Epoch struct {
	Number uint64
	// CeremonyStart is before CeremonyDeadline, which is not after Start.
	CeremonyStart, CeremonyDeadline, Start time.Time
	// AnnouncedAt is when a schedule announces the epoch, and zero without a schedule. A node whose clock was ahead
	// holds epochs that are not announced yet.
	AnnouncedAt time.Time
	// BeaconPeriod is the announcement's, or in version 1 the network file's. It is negative if [Epoch.IsChainPaced].
	BeaconPeriod time.Duration
	// Outcome is that of the certificate on this node's disk, or empty. Success outranks failure.
	Outcome     chain.Outcome
	IsCancelled bool
	// HasVerifiedRound means that the epoch is chain-paced, and that this node has verified one of its rounds.
	HasVerifiedRound bool
}

// NewEpoch returns the epoch of a new announcement. networkPeriod applies to version 1.
func NewEpoch(announcement *chain.Announcement, networkPeriod time.Duration) Epoch {
	return Epoch{
		Number: announcement.Epoch, CeremonyStart: announcement.CeremonyStart,
		CeremonyDeadline: announcement.CeremonyDeadline, Start: announcement.EpochStart,
		BeaconPeriod: cmp.Or(time.Duration(announcement.BeaconPeriod), networkPeriod),
	}
}

// IsChainPaced reports whether the chain's releases, and not the clock, make the epoch's rounds due.
func (e Epoch) IsChainPaced() bool { return chain.BeaconPeriod(e.BeaconPeriod) == chain.ChainPaced }

// getScheduledStart returns Start, or zero if a round starts the epoch. An epoch without a key has no round.
func (e Epoch) getScheduledStart() time.Time {
	if e.IsChainPaced() && e.HasKey() {
		return time.Time{}
	}
	return e.Start
}

// HasStartedItself reports whether the epoch has started at now, whatever the later epochs are.
func (e Epoch) HasStartedItself(now time.Time) bool {
	if start := e.getScheduledStart(); !start.IsZero() {
		return !start.After(now)
	}
	return e.HasVerifiedRound
}

// IsAnnounced also holds with a certificate, which proves that other nodes have announced the epoch, so that this node's
// clock is behind.
func (e Epoch) IsAnnounced(now time.Time) bool { return !e.AnnouncedAt.After(now) || e.Outcome != "" }

// HasKey reports whether the node holds the epoch's success certificate.
func (e Epoch) HasKey() bool { return e.Outcome == chain.OutcomeSuccess }

// IsEligible reports whether the epoch can be the active one.
func (e Epoch) IsEligible() bool { return e.HasKey() && !e.IsCancelled }

// Compare orders epochs by Start, then by Number.
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(e.Start.Compare(other.Start), cmp.Compare(e.Number, other.Number))
}
