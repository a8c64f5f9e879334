package api

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// State is the outcome of an epoch's ceremony as one node knows it.
type State string

const (
	// StateRunning means that the deadline has not passed and the node holds no certificate.
	StateRunning State = "running"
	// StateSucceeded means that the success certificate, the group key and the node's share are on disk. It is final.
	StateSucceeded State = "succeeded"
	// StateFailed means that a failure certificate is on disk. The epoch has no key, unless several members have both
	// confirmed and aborted; a success certificate then replaces this state.
	StateFailed State = "failed"
	// StateTimedOut means that the ceremony failed without a certificate, as it does without a connected majority. One can
	// still arrive.
	StateTimedOut State = "timed_out"
	// StateCertified means that a success certificate is on disk and the node has no share.
	StateCertified State = "certified"
)

// Phase is the step of the ceremony that a node is in.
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

// PhaseChange records when a phase became durable.
type PhaseChange struct {
	Phase Phase     `json:"phase"`
	At    time.Time `json:"at"`
}

// MemberProblem is why a member may not finish a ceremony. Later versions may add values.
type MemberProblem string

// The problems. Each of the last four rests on the member's report about itself.
const (
	ProblemUnreachable           MemberProblem = "unreachable"
	ProblemAnnouncementMissing   MemberProblem = "announcement_missing"
	ProblemAnnouncementMismatch  MemberProblem = "announcement_mismatch"
	ProblemEncryptionKeyMismatch MemberProblem = "encryption_key_mismatch"
	ProblemNotVoting             MemberProblem = "not_voting"
	ProblemCPUInsufficient       MemberProblem = "cpu_insufficient"
)

// ProblemTakeoverUnconfirmed is reported only by nodes of earlier releases, in place of [ProblemNotVoting].
const ProblemTakeoverUnconfirmed MemberProblem = "takeover_unconfirmed"

// MemberProgress says whether a member answers the node, and which of its signed messages the node holds.
type MemberProgress struct {
	ID chain.ValidatorID `json:"id"`
	// Weight is the number of the member's shares. It is omitted before protocol version 3, where it is 1.
	Weight    int  `json:"weight,omitempty"`
	Connected bool `json:"connected"`
	Dealt     bool `json:"dealt"`
	Reported  bool `json:"reported"`
	Confirmed bool `json:"confirmed"`
	Aborted   bool `json:"aborted"`
	// Problem is empty if the member has none. Only a member sets it, in StateRunning.
	Problem MemberProblem `json:"problem,omitempty"`
}

// Epoch is one node's view of one epoch's ceremony. Keys, hashes and times that are not known yet are omitted.
type Epoch struct {
	Epoch      uint64     `json:"epoch"`
	CeremonyID chain.Hash `json:"ceremony_id"`
	State      State      `json:"state"`
	Phase      Phase      `json:"phase"`
	// Reason says what the node waits for, or why the ceremony has no key.
	Reason           string              `json:"reason"`
	WaitingFor       []chain.ValidatorID `json:"waiting_for"`
	ProjectedFinish  time.Time           `json:"projected_finish,omitzero"`
	CeremonyStart    time.Time           `json:"ceremony_start"`
	CeremonyDeadline time.Time           `json:"ceremony_deadline"`
	EpochStart       time.Time           `json:"epoch_start"`
	// ChainPaced means that the first released round starts the epoch, and that EpochStart only orders it.
	ChainPaced  bool `json:"chain_paced,omitempty"`
	MemberCount int  `json:"member_count"`
	// TotalWeight is the number of shares. It is omitted before protocol version 3, where it is MemberCount.
	TotalWeight int `json:"total_weight,omitempty"`
	Threshold   int `json:"threshold"`
	// Dealers is omitted before protocol version 3, where all members deal.
	Dealers  chain.Dealers `json:"dealers,omitempty"`
	GroupKey chain.Point   `json:"group_key,omitzero"`
	// Commitments is the public polynomial; its first coefficient is GroupKey.
	Commitments []chain.Point `json:"commitments"`
	// ShareIndex is that of the node's first share, from 1. It is 0 on a node that is not a member.
	ShareIndex  int         `json:"share_index"`
	PublicShare chain.Point `json:"public_share,omitzero"`
	// DealingHash is the hash of the node's own dealing.
	DealingHash chain.Hash `json:"dealing_hash,omitzero"`
	// Qualified, Absent and Disqualified are nil if the node cannot know them: it has not followed the ceremony, and
	// holds no certificate that lists them. Absent omits the members that were not asked to deal.
	Qualified    []chain.ValidatorID `json:"qualified,omitzero"`
	Absent       []chain.ValidatorID `json:"absent,omitzero"`
	Disqualified []chain.ValidatorID `json:"disqualified,omitzero"`
	// Missing lists, on a member of a ceremony that ended without a key, those that did not finish the step at which it
	// stopped.
	Missing []chain.ValidatorID `json:"missing,omitempty"`
	// VerifiedCount of DealingCount dealings have passed through the verification pool.
	VerifiedCount  int     `json:"verified_count"`
	DealingCount   int     `json:"dealing_count"`
	BurnCPUSeconds float64 `json:"burn_cpu_s"`
	// CheckSeconds is the time spent in the cryptographic checks of dealings, without the burn.
	CheckSeconds  float64 `json:"check_s"`
	EvidenceCount int     `json:"evidence_count"`
	// DealingRound and ComplaintRound are the current views of the two agreements, from 0.
	DealingRound   uint32 `json:"dealing_round"`
	ComplaintRound uint32 `json:"complaint_round"`
	// Cancelled is true once the chain has given up the epoch. State, key and share stay as they are.
	Cancelled bool `json:"cancelled"`
	// Included is true once the chain node has sent the success certificate of a clock-paced epoch of protocol version 3, which
	// its handover needs.
	Included bool `json:"included,omitempty"`
	// Pruned is true once the transcript has been deleted.
	Pruned bool `json:"pruned"`
	// ReleasedRound is the release mark of a chain-paced epoch: the higher of the chain node's release and the node's
	// highest verified round.
	ReleasedRound uint64 `json:"released_round,omitzero"`
	// Members is in share index order.
	Members []MemberProgress `json:"members"`
	// Timeline lists the phase changes of the current process. PhaseDone is stamped when the final state is on disk.
	Timeline []PhaseChange `json:"timeline"`
}

// MaxListedEpochs is the highest limit of [Client.ListEpochs].
const MaxListedEpochs = 1000

// EpochSummary is the part of Epoch whose size does not depend on the committee.
type EpochSummary struct {
	Epoch            uint64    `json:"epoch"`
	State            State     `json:"state"`
	Phase            Phase     `json:"phase"`
	Reason           string    `json:"reason"`
	ProjectedFinish  time.Time `json:"projected_finish,omitzero"`
	CeremonyStart    time.Time `json:"ceremony_start"`
	CeremonyDeadline time.Time `json:"ceremony_deadline"`
	EpochStart       time.Time `json:"epoch_start"`
	// ChainPaced means that the first released round starts the epoch, and that EpochStart only orders it.
	ChainPaced  bool        `json:"chain_paced,omitempty"`
	MemberCount int         `json:"member_count"`
	ShareIndex  int         `json:"share_index"`
	GroupKey    chain.Point `json:"group_key,omitzero"`
	Cancelled   bool        `json:"cancelled"`
	Included    bool        `json:"included,omitempty"`
	CeremonyID  chain.Hash  `json:"ceremony_id"`
}

// Summary returns the fixed-size part of e.
func (e Epoch) Summary() EpochSummary {
	return EpochSummary{
		Epoch: e.Epoch, State: e.State, Phase: e.Phase, Reason: e.Reason, ProjectedFinish: e.ProjectedFinish,
		CeremonyStart: e.CeremonyStart, CeremonyDeadline: e.CeremonyDeadline, EpochStart: e.EpochStart, CeremonyID: e.CeremonyID,
		MemberCount: e.MemberCount, ShareIndex: e.ShareIndex, GroupKey: e.GroupKey, Cancelled: e.Cancelled, ChainPaced: e.ChainPaced,
		Included: e.Included,
	}
}

// SignedMessage is one statement of a member.
//
// Two different messages conflict if Kind, Author, Stage and Round (and Subject, for a complaint or a reveal)
// are equal. So do a confirmation and an abort of one author.
type SignedMessage struct {
	// Kind is dealing, complaint, report, reveal, proposal, prevote, precommit, round_change, confirmation or abort.
	Kind      string            `json:"kind"`
	Author    chain.ValidatorID `json:"author"`
	Stage     uint32            `json:"stage"`
	Round     uint32            `json:"round"`
	Subject   chain.Hash        `json:"subject,omitzero"`
	Body      HexBytes          `json:"body"`
	Signature chain.Signature   `json:"signature"`
	Hash      chain.Hash        `json:"hash"`
}

// Evidence is a set of signed messages that proves misbehaviour by Offender.
type Evidence struct {
	// Kind is invalid_dealing, false_complaint or conflicting_signatures.
	Kind     string            `json:"kind"`
	Offender chain.ValidatorID `json:"offender"`
	Messages []SignedMessage   `json:"messages"`
}
