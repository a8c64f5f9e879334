// Package health turns facts about a node into its list of health conditions. The status, the doctor, the readiness
// check, the page, the log, the metrics and the alerts all read that list.
//
// Invariants:
//   - Each condition is declared once, in rules.
//   - A condition is listed once it has held for its delay, unless a listed condition is its direct or indirect cause.
//   - A peer's claim counts as one vote, or as one faulty member. It never affects readiness or any protocol.
package health

import (
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
)

// ReadinessFacts are the facts that decide whether peers' connections should be routed to this process. A load balancer
// blocks those connections while it is unready, so none of these facts may need one in order to change.
type ReadinessFacts struct {
	ID                    chain.ValidatorID
	IsStandby, IsAdmitted bool
	RunningCommitTime     time.Duration
	Disk                  Disk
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
	Now     clock.Reading
	Network *chain.Network
	// IsDiagnosis means that an operator asked for the doctor's checks. They also grade the clock against a single peer,
	// and the CPU of a node that is in no committee.
	IsDiagnosis bool

	// GossipPeerCount counts distinct validators, and ForeignChainPeerCount those that refused this node's chain_id.
	ValidatorCount, GossipPeerCount, ForeignChainPeerCount int
	ClockSkew                                              time.Duration
	Reachability                                           Reachability
	Disagreements                                          Disagreements
	// WrongKeySource names the registry or an announcement that lists another encryption key, or is empty.
	WrongKeySource string

	// Active is nil without an active epoch. Announced are the uncancelled epochs after it, in ascending order.
	Active       *api.Epoch
	Announced    []api.Epoch
	Plan         handover.Plan
	IsCatchingUp bool
	Load         Load
	Beacon       Beacon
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

// Beacon describes the active epoch's beacon.
type Beacon struct {
	IsStalled             bool
	NewestRound, DueRound uint64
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
