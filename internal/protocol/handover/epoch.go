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
	// BeaconPeriod is the network's beacon_period at the time when the announcement was stored.
	BeaconPeriod time.Duration
	// Outcome is that of the certificate on this node's disk, or empty. Success outranks failure.
	Outcome     chain.Outcome
	IsCancelled bool
}

// NewEpoch returns the epoch of a new announcement.
func NewEpoch(announcement *chain.Announcement, beaconPeriod time.Duration) Epoch {
	return Epoch{
		Number: announcement.Epoch, CeremonyStart: announcement.CeremonyStart,
		CeremonyDeadline: announcement.CeremonyDeadline, Start: announcement.EpochStart, BeaconPeriod: beaconPeriod,
	}
}

// HasKey reports whether the node holds the epoch's success certificate.
func (e Epoch) HasKey() bool { return e.Outcome == chain.OutcomeSuccess }

// IsEligible reports whether the epoch can be the active one.
func (e Epoch) IsEligible() bool { return e.HasKey() && !e.IsCancelled }

// Compare orders epochs by Start, then by Number.
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(e.Start.Compare(other.Start), cmp.Compare(e.Number, other.Number))
}
