// Package health turns facts about a node into its list of health conditions. The status, the doctor, the readiness
// check, the page, the log, the metrics and the alerts all read that list.
//
// Invariants:
//   - Each condition is declared once, in rules.
//   - A condition is listed once it has held for its delay, unless a listed condition is its direct or indirect cause.
//   - A peer's claim counts as one vote, or as one faulty member. It never affects readiness or a running ceremony.
package health

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/addressvote"
	"github.com/tuvara-chain/tuvara/internal/protocol/attestation"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// ReadinessFacts are the facts that decide whether peers' connections should be routed to this process. A load balancer
// blocks those connections while it is unready, so none of these facts may need one in order to change.
type ReadinessFacts struct {
	ID                    chain.ValidatorID
	IsStandby, IsAdmitted bool
	// IsUndecided means, in standby, that no other process is known to be active.
	IsUndecided       bool
	RunningCommitTime time.Duration
	Disk              Disk
}

// Disk is the last examination of the data directory.
type Disk struct {
	FreeBytes uint64
	// Err is not nil if the database file or its directory is gone.
	Err error
}

// Facts is what a node knows about itself at one time.
type Facts struct {
	ReadinessFacts
	Now     timing.Instant
	Network *chain.Network
	// NoInbound means that the node accepts no connections on purpose.
	NoInbound bool
	// IsDiagnosis means that an operator asked for the doctor's checks. They also grade the clock against a single peer,
	// and the CPU of a node that is in no committee.
	IsDiagnosis bool

	// GossipPeerCount counts distinct validators, and ForeignChainPeerCount those that refused this node's chain_id.
	ValidatorCount, GossipPeerCount, ForeignChainPeerCount int
	ClockSkew                                              time.Duration
	Reachability                                           Reachability
	// AutoAddress is zero without --advertise auto.
	AutoAddress   addressvote.Status
	Disagreements Disagreements
	// WrongKeySource names the registry or an announcement that lists another encryption key, or is empty.
	WrongKeySource string

	// Active is nil without an active epoch. Announced are the uncancelled epochs after it, in ascending order.
	Active       *api.Epoch
	Announced    []api.Epoch
	Plan         handover.Plan
	IsCatchingUp bool
	Load         Load
	Host         Host
	// MeshPeerCount counts the other members of the active and the announced committees of this node.
	MeshPeerCount int
	// ActiveCommittee is nil unless this node is a member of Active. Signers are those of its members that can sign, and that
	// this node reaches.
	ActiveCommittee *committee.Committee
	Signers         *committee.Set
	// Beacons describe the epochs whose rounds are kept, in ascending order.
	Beacons []beacon.Status
	// MissingHandovers are due on this node, in ascending order.
	MissingHandovers []attestation.MissingHandover
}

// Load is the verification work of the next ceremony, or of a typical one.
type Load struct {
	DealingCount int
	// Duration is the projected time at normal priority, which the pacer uses when idle priority is too slow.
	Duration, Timeout time.Duration
	// IsPending means that this node is a member of that ceremony, and it has not ended.
	IsPending bool
}

// IsExcessive holds above half of the timeout, where the pacer competes with the chain node.
func (l Load) IsExcessive() bool { return l.Duration > l.Timeout/2 }

// findView returns the active or announced epoch with the given number, or nil.
func (f *Facts) findView(number uint64) *api.Epoch {
	if f.Active != nil && f.Active.Epoch == number {
		return f.Active
	}
	return f.findAnnounced(func(epoch *api.Epoch) bool { return epoch.Epoch == number })
}

func (f *Facts) findAnnounced(matches func(*api.Epoch) bool) *api.Epoch {
	for index := range f.Announced {
		if matches(&f.Announced[index]) {
			return &f.Announced[index]
		}
	}
	return nil
}

// NeedsMemberChecks reports whether silent members matter now: before the result of a ceremony, and in a stalled beacon.
func (f *Facts) NeedsMemberChecks() bool {
	return f.findAnnounced((*api.Epoch).IsTakingPart) != nil || detectStalledBeacon(f).message != ""
}

// CeremonyWait identifies a point at which only other members can advance a ceremony. The zero value is no wait.
type CeremonyWait struct {
	phase  api.Phase
	counts api.MemberCounts
}

// FindCeremonyWait returns the wait of the first started ceremony in which this member has nothing to verify.
func (f *Facts) FindCeremonyWait() CeremonyWait {
	epoch := f.findAnnounced(func(epoch *api.Epoch) bool {
		return epoch.IsTakingPart() && epoch.Phase != api.PhaseWaiting && epoch.VerifiedCount >= epoch.DealingCount
	})
	if epoch == nil {
		return CeremonyWait{}
	}
	return CeremonyWait{epoch.Phase, epoch.CountMembers()}
}

// countStartedSuccessors returns the number of eligible epochs after the given one that have started.
func (f *Facts) countStartedSuccessors(number uint64) (count int) {
	for _, planned := range slices.Backward(f.Plan.Epochs) {
		if planned.Number == number {
			break
		}
		if planned.IsEligible() && planned.HasStarted {
			count++
		}
	}
	return count
}
