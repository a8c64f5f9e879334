package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// Status is one node's view of a ceremony. It contains no secret. Keys and hashes that are not known yet are zero.
type Status struct {
	CeremonyID chain.Hash
	State      api.State
	// Phase is for display: no protocol decision depends on it.
	Phase api.Phase
	// Reason says what the node waits for, or why the ceremony has no key.
	Reason     string
	WaitingFor []chain.ValidatorID
	GroupKey   chain.Point
	// Commitments is the public polynomial; its first coefficient is GroupKey.
	Commitments []chain.Point
	// ShareIndex and PublicShare are those of the first share. ShareIndex is 0 on a node that is not a member.
	ShareIndex  int
	PublicShare chain.Point
	// DealingHash is the hash of the node's own dealing.
	DealingHash  chain.Hash
	Qualified    []chain.ValidatorID
	Disqualified []chain.ValidatorID
	// Absent lists the members that were asked to deal, and have no agreed dealing. If the ceremony ended before the
	// agreements, it lists those of which the node holds no dealing.
	Absent []chain.ValidatorID
	// VerifiedCount of DealingCount dealings have a verification result.
	VerifiedCount int
	DealingCount  int
	BurnCPU       time.Duration
	// CheckTime is the time spent in the cryptographic checks of dealings, without the burn.
	CheckTime     time.Duration
	EvidenceCount int
	// DealingView and ComplaintView are the current views of the two agreements.
	DealingView   uint32
	ComplaintView uint32
	// HasUnsignedReveal means that another member needs a reveal which this one can sign only after it has caught up.
	HasUnsignedReveal bool
	// ProgressAtEnd is Members as of the time at which the ceremony ended without a key, or nil until that is recorded.
	// It holds no message if this member has neither observed that time nor fetched the transcript.
	ProgressAtEnd []api.MemberProgress
	// IsNonVoter means that this member casts no vote in the ceremony.
	IsNonVoter bool
	// IsPastDeadline means that State would be timed_out without a certificate.
	IsPastDeadline bool
	// Members is in the order of the announcement.
	Members []api.MemberProgress
}
