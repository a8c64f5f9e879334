package lifecycle

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// Mode says what a loaded ceremony may do. Another mode needs another load.
type Mode int

const (
	modeNone Mode = iota
	// ModeArchived has no transcript, and only adopts certificates.
	ModeArchived
	// ModeShareDeferred serves the other members, but neither fetches nor verifies for this member's share.
	ModeShareDeferred
	// ModeFull takes part.
	ModeFull
)

// runnerState cycles through its values in order, except that a runner which is no longer needed after the load never runs.
// A runner loads only after the records of the previous one are on disk, so it knows everything that this member has signed.
type runnerState int

const (
	runnerAbsent runnerState = iota
	runnerLoading
	runnerLoaded
	runnerRunning
	runnerUnloading
)

// runner is the state of the one runner that an epoch can have.
type runner struct {
	state runnerState
	// mode is modeNone in runnerAbsent.
	mode Mode
	// isRevealing is the last value of Readings.RevealingEpochs.
	isRevealing bool
	// refreshAt is the monotonic time before which the result is not read again.
	refreshAt time.Duration
}

// canSign reports whether the runner holds a transcript, and so may sign, send or add to it.
func (r *runner) canSign() bool { return r.mode > ModeArchived }

// isArchived reports whether the epoch's ceremony may only adopt certificates.
func (m *Machine) isArchived(e *entry) bool {
	isPruned := e.record.IsTranscriptPruned || e.expiry.hasExpiredTranscript || e.storage.change == ChangePruneTranscript
	return isPruned || e.record.IsCancelled || m.phase != phaseRunning
}

// isRetainedMember reports whether the epoch is retired, and this member can still take part in its ceremony.
func (m *Machine) isRetainedMember(e *entry) bool {
	isRetired := e.role.HasStarted && !e.role.HasMesh
	return isRetired && e.role.KeepsTranscript && e.isMember() && !m.isArchived(e)
}

// needsMembers reports whether this member lacks its share, or must catch up to reveal another member's.
func (e *entry) needsMembers() bool {
	return (e.result.NeedsShare && !e.isShareDeferred()) || (e.runner.isRevealing && e.runner.state == runnerRunning)
}

// isCeremonyRequired reports whether this node needs the ceremony itself. A member without a certificate may still assemble
// one from the other members' signatures.
func (m *Machine) isCeremonyRequired(e *entry) bool {
	if e.role.HasMesh {
		return m.phase == phaseRunning
	}
	return m.isRetainedMember(e) && (e.record.Outcome == "" || e.needsMembers())
}

// hasOutdatedResult reports whether the result of a ceremony without a runner, and so without a timer, contradicts the deadline.
func (e *entry) hasOutdatedResult(now time.Time) bool {
	return e.result.Certificate == nil && (e.result.Status.State == api.StateRunning) != now.Before(e.announcement.CeremonyDeadline)
}

// selectMode returns the mode in which the epoch needs a running ceremony, or modeNone.
func (m *Machine) selectMode(e *entry) Mode {
	isAdopting := slices.ContainsFunc(e.storage.requests, e.needsAdoption)
	switch {
	case !m.isCeremonyRequired(e) && !e.serving.hasPosition && !isAdopting:
		return modeNone
	case m.isArchived(e):
		return ModeArchived
	case e.isShareDeferred():
		return ModeShareDeferred
	default:
		return ModeFull
	}
}

func (m *Machine) advanceRunners(hasRolesChanged bool) {
	m.assignServingPositions()
	for _, e := range m.window.entries {
		switch mode := m.selectMode(e); e.runner.state {
		case runnerAbsent:
			m.loadRunner(e, mode)
		case runnerLoaded, runnerRunning:
			m.advanceLoadedRunner(e, mode, hasRolesChanged)
		}
	}
}

func (m *Machine) loadRunner(e *entry, mode Mode) {
	switch {
	case mode == modeNone:
		if m.phase != phaseRunning || !e.hasOutdatedResult(m.now.Wall) || m.now.Monotonic < e.runner.refreshAt {
			return
		}
		e.runner.refreshAt = m.now.Monotonic + PollInterval
		mode = ModeArchived
	case e.serving.hasPosition && m.countUnrequiredTranscripts() >= MaxServedEpochs:
		return
	}
	e.runner.state = runnerLoading
	e.runner.mode = mode
	m.addCommand(e, Command{Kind: CommandLoad})
}

func (m *Machine) advanceLoadedRunner(e *entry, mode Mode, hasRolesChanged bool) {
	switch {
	case mode != e.runner.mode:
		e.runner.state = runnerUnloading
		m.addCommand(e, Command{Kind: CommandUnload})
		return
	case e.runner.state == runnerLoaded:
		e.runner.state = runnerRunning
		m.addCommand(e, Command{Kind: CommandStart, Frames: e.serving.takeRequests(m.now)})
	case hasRolesChanged:
		m.addCommand(e, Command{Kind: CommandSetRole})
	}
	for _, request := range e.storage.requests {
		if e.needsAdoption(request) {
			request.adoption = adoptionSent
			m.addCommand(e, Command{Kind: CommandAdopt, Certificate: request.Certificate})
		}
	}
}

func (m *Machine) addCommand(e *entry, command Command) {
	command.Announcement = e.announcement
	command.Mode = e.runner.mode
	command.Role = Role{IsRetired: !e.role.HasMesh, IsActive: e.role.IsActive}
	m.output.Commands = append(m.output.Commands, command)
}

// HandleRunnerLoaded completes a CommandLoad. result is that of the loaded ceremony.
func (m *Machine) HandleRunnerLoaded(now timing.Instant, number uint64, result *Result) Output {
	e := m.window.findEntry(number)
	e.runner.state = runnerLoaded
	// In the other modes, the ceremony reads the clock when it starts.
	if e.runner.mode == ModeArchived && e.hasOutdatedResult(now.Wall) {
		m.updateResult(now, e, result)
	}
	return m.advance(now)
}

// HandleRunnerUnloaded completes a CommandUnload.
func (m *Machine) HandleRunnerUnloaded(now timing.Instant, number uint64) Output {
	e := m.window.findEntry(number)
	e.runner.state = runnerAbsent
	e.runner.mode = modeNone
	return m.advance(now)
}
