package lifecycle

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// maxTimelineLength bounds an epoch's timeline when a node keeps entering and leaving standby.
const maxTimelineLength = 64

// Result is an immutable state of a ceremony whose records are on disk.
type Result struct {
	Status ceremony.Status
	// Certificate is nil while the ceremony has no outcome.
	Certificate *chain.Certificate
	// Shares is set in the state succeeded.
	Shares []dkg.Share
	// NeedsShare means that this member holds the success certificate, and can still obtain its share.
	NeedsShare bool
}

// Stored is an epoch as the disk holds it, without its transcript.
type Stored struct {
	Record       Record
	Announcement *chain.Announcement
	Result       *Result
}

// EpochState is an immutable copy of what the Machine knows of one epoch.
type EpochState struct {
	Stored
	// Timeline lists the phase changes of the current process.
	Timeline                 []api.PhaseChange
	HasMesh, IsShareDeferred bool
	// IsPruningTranscript means that the disk may already have the marker that Record still lacks.
	IsPruningTranscript bool
}

// entry is an epoch in memory.
type entry struct {
	announcement *chain.Announcement
	record       Record
	result       *Result
	// members is nil until hasMember needs it.
	members  map[chain.ValidatorID]bool
	timeline []api.PhaseChange
	// hasUnreportedChange makes the current advance output an event.
	hasUnreportedChange bool
	// role is zero unless isPlanned.
	role      handover.PlannedEpoch
	isPlanned bool

	storage storage
	expiry  expiry
	runner  runner
	share   share
	serving serving
	dialing dialing
}

func newEntry(stored Stored, requests requestSet) *entry {
	e := &entry{announcement: stored.Announcement, record: stored.Record}
	e.storage = storage{indexed: stored.Record, requests: requests}
	e.setResult(stored.Result)
	return e
}

func (e *entry) buildState() EpochState {
	return EpochState{
		Stored:   Stored{Record: e.record, Announcement: e.announcement, Result: e.result},
		Timeline: e.timeline, HasMesh: e.role.HasMesh, IsShareDeferred: e.isShareDeferred(),
		IsPruningTranscript: e.storage.change == ChangePruneTranscript,
	}
}

func (e *entry) isMember() bool { return e.result.Status.ShareIndex != 0 }

// hasMember runs for each frame, which is too often for a scan of the announcement.
func (e *entry) hasMember(id chain.ValidatorID) bool {
	if e.members == nil {
		e.members = make(map[chain.ValidatorID]bool, len(e.announcement.Members))
		for _, member := range e.announcement.Members {
			e.members[member.ID] = true
		}
	}
	return e.members[id]
}

// setResult shows the outcome of a stored certificate at once. The index follows, and reading the epoch repairs it after a crash.
func (e *entry) setResult(result *Result) {
	e.result = result
	if result.Certificate != nil {
		e.record = e.record.Apply(GetOutcomeChange(result.Certificate.Outcome))
	}
}

// reportPhase appends the phase of the result to the timeline, which earlier copies of the state share.
func (e *entry) reportPhase(now time.Time) {
	kept := e.timeline[max(0, len(e.timeline)+1-maxTimelineLength):]
	e.timeline = slices.Concat(kept, []api.PhaseChange{{Phase: e.result.Status.Phase, At: now.UTC()}})
	e.hasUnreportedChange = true
}

// HandleResult takes a new result of a started ceremony.
func (m *Machine) HandleResult(now timing.Instant, number uint64, result *Result) Output {
	e := m.window.findEntry(number)
	e.share.hasTakenPart = e.share.hasTakenPart || isTakingPart(result.Status)
	m.updateResult(now, e, result)
	return m.advance(now)
}

func (m *Machine) updateResult(now timing.Instant, e *entry, result *Result) {
	previous, previousOutcome := e.result.Status, e.record.Outcome
	e.setResult(result)
	if e.record.Outcome != previousOutcome {
		m.window.invalidateSnapshot()
	}
	// A ceremony that is loaded again repeats states that were already reported. The phase that a restart has read never was.
	isFirstPhase := len(e.timeline) == 0 && result.Status.Phase != api.PhaseDone
	switch status := result.Status; {
	case status.State != previous.State || status.Phase != previous.Phase || isFirstPhase:
		e.reportPhase(now.Wall)
		m.output.HasPlanChanged = true
	case previous.ProgressAtEnd == nil && status.ProgressAtEnd != nil:
		e.hasUnreportedChange = true // The reason now names the missing members.
	}
}
