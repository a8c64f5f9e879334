package lifecycle

import (
	"cmp"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
)

// Record is the fixed-size description of a stored epoch. The index holds one for each.
type Record struct {
	handover.Epoch
	CeremonyID                          chain.Hash
	IsTranscriptPruned, AreRoundsPruned bool
	// AreRoundsResumed means that the epoch has returned to retention since its rounds were pruned, so it may hold new ones.
	AreRoundsResumed bool
	// IsIncluded means that the own chain node has supplied the success certificate. It is recorded only if the announcement NeedsInclusion.
	IsIncluded bool
}

// NewRecord returns the record of an epoch that has just been announced.
func NewRecord(epoch handover.Epoch, ceremonyID chain.Hash, schedule *chain.Schedule) Record {
	if schedule != nil && epoch.Number > 1 {
		epoch.AnnouncedAt = epoch.Start.Add(-schedule.EpochLength)
	}
	return Record{Epoch: epoch, CeremonyID: ceremonyID}
}

// HoldsRounds reports whether the disk may hold rounds of the epoch.
func (r Record) HoldsRounds() bool { return r.HasKey() && (!r.AreRoundsPruned || r.AreRoundsResumed) }

// Change is one atomic update of a stored epoch.
type Change int

// The changes. Only the first six can be requested.
const (
	ChangeAnnouncement Change = iota + 1
	// ChangeSuccess and ChangeFailure copy the outcome of a stored certificate to the index.
	ChangeSuccess
	ChangeFailure
	ChangeCancellation
	// ChangeStart records that this node has verified a round of a chain-paced epoch.
	ChangeStart
	// ChangeInclusion sets Record.IsIncluded.
	ChangeInclusion
	// ChangePruneTranscript also deletes the transcript.
	ChangePruneTranscript
	ChangePruneRounds
	ChangeResumeTranscript
	ChangeResumeRounds
)

var changeNames = map[Change]string{
	ChangeAnnouncement: "announcement", ChangeSuccess: "success", ChangeFailure: "failure",
	ChangeCancellation: "cancellation", ChangeStart: "start", ChangeInclusion: "inclusion",
	ChangePruneTranscript: "transcript pruning", ChangePruneRounds: "round pruning",
	ChangeResumeTranscript: "transcript resumption", ChangeResumeRounds: "round resumption",
}

func (c Change) String() string { return changeNames[c] }

// GetOutcomeChange returns the change that records a certificate's outcome.
func GetOutcomeChange(outcome chain.Outcome) Change {
	if outcome == chain.OutcomeSuccess {
		return ChangeSuccess
	}
	return ChangeFailure
}

func (c Change) isPruning() bool { return c == ChangePruneTranscript || c == ChangePruneRounds }

// Apply returns the record after change.
func (r Record) Apply(change Change) Record {
	switch change {
	case ChangeSuccess:
		r.Outcome = chain.OutcomeSuccess
	case ChangeFailure:
		r.Outcome = cmp.Or(r.Outcome, chain.OutcomeFailure)
	case ChangeCancellation:
		r.IsCancelled = true
	case ChangeStart:
		// A round proves the key, also if a crash has lost ChangeSuccess.
		r.Outcome = chain.OutcomeSuccess
		r.HasVerifiedRound = true
	case ChangeInclusion:
		r.IsIncluded = true
	case ChangePruneTranscript:
		r.IsTranscriptPruned = true
	case ChangeResumeTranscript:
		r.IsTranscriptPruned = false
	case ChangePruneRounds:
		r.AreRoundsPruned = true
		r.AreRoundsResumed = false
	case ChangeResumeRounds:
		r.AreRoundsResumed = true
	}
	return r
}

// Snapshot is the durable state of the epochs in memory. It is immutable, and holds nothing derived from the time.
type Snapshot struct {
	// Epochs ascend by [handover.Epoch.Compare].
	Epochs      []handover.Epoch
	RetainCount int
	IsStandby   bool
}

// ComputePlan returns each epoch's role at now.
func (s *Snapshot) ComputePlan(now time.Time) handover.Plan {
	return handover.ComputePlan(s.Epochs, now, s.RetainCount)
}
