package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// State is the outcome of a ceremony as one node knows it. [Ceremony.State] lists the legal transitions.
type State string

// The states.
const (
	StateRunning   State = "running"   // The deadline has not passed, and the node holds no certificate.
	StateSucceeded State = "succeeded" // The node holds the success certificate and its matching share.
	StateFailed    State = "failed"    // The node holds only a failure certificate.
	StateTimedOut  State = "timed_out" // The deadline has passed without a certificate. One can still arrive.
	StateCertified State = "certified" // The node holds the success certificate but no share.
)

// Phase is the first step that a node has not finished. It is for display: no protocol decision depends on it.
type Phase string

// The phases of a member in protocol order, then those of a node that does not take part.
const (
	PhaseWaiting            Phase = "waiting"
	PhaseCatchingUp         Phase = "catching_up"
	PhaseDealing            Phase = "dealing"
	PhaseDealingAgreement   Phase = "dealing_agreement"
	PhaseVerifying          Phase = "verifying"
	PhaseReporting          Phase = "reporting"
	PhaseComplaintAgreement Phase = "complaint_agreement"
	PhaseRecovering         Phase = "recovering"
	PhaseConfirming         Phase = "confirming"
	PhaseDone               Phase = "done"
	PhaseObserving          Phase = "observing"
	PhaseStandby            Phase = "standby"
)

// Status is one node's view of a ceremony. It contains no secret. Keys and hashes that are not known yet are zero.
type Status struct {
	CeremonyID chain.Hash
	State      State
	Phase      Phase
	// Reason says what the node waits for, or why the ceremony has no key.
	Reason     string
	WaitingFor []chain.ValidatorID
	GroupKey   chain.Point
	// Commitments is the public polynomial; its first coefficient is GroupKey.
	Commitments []chain.Point
	// ShareIndex is 0 on a node that is not a member.
	ShareIndex  int
	PublicShare chain.Point
	// DealingHash is the hash of the node's own dealing.
	DealingHash  chain.Hash
	Qualified    []chain.ValidatorID
	Disqualified []chain.ValidatorID
	// Absent lists the members without an agreed dealing. If the ceremony ended before the agreements, it lists those
	// of which the node holds no dealing.
	Absent []chain.ValidatorID
	// VerifiedCount of DealingCount dealings have a verification result.
	VerifiedCount int
	DealingCount  int
	BurnCPU       time.Duration
	// CheckTime is the time spent in the cryptographic checks of dealings, without the burn.
	CheckTime     time.Duration
	EvidenceCount int
	// DealingRound and ComplaintRound are the current rounds of the two agreements.
	DealingRound   uint32
	ComplaintRound uint32
	// HasUnsignedReveal means that another member needs a reveal which this one can sign only after it has caught up.
	HasUnsignedReveal bool
	// Members is in share index order.
	Members []MemberProgress
}

// MemberProgress lists which of a member's signed messages the node holds, or held before pruning.
type MemberProgress struct {
	ID        chain.ValidatorID
	Connected bool
	Dealt     bool
	Reported  bool
	Confirmed bool
	Aborted   bool
}
