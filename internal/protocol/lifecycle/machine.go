// Package lifecycle is the state machine of a node's epochs, from the announcement until pruning. It carries out the plan
// of package handover: it decides what is stored and deleted, which ceremonies run, and who is in the mesh.
//
// Every event updates a fact and then calls advance, which compares each epoch's state with its role and requests the next
// step. Disk access is a [Task] or a [Scan] whose completion is another event, so no decision waits for the disk.
//
// Invariants:
//   - A change is on disk before a read, an event or a reply shows it.
//   - An epoch changes only while it is in memory, and has at most one task and one runner at a time.
//   - Only the epochs of the plan are in memory, and those that are being changed.
//   - The ceremony of a cancelled epoch never signs again, and that of a pruned one never votes or aborts again.
package lifecycle

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// PollInterval is the time between two calls of HandleReadings. It also bounds how late a step of the wall clock is noticed.
	PollInterval = time.Second
	// minClockStep is the smallest difference between the progress of the two clocks that counts as a step.
	minClockStep = 100 * time.Millisecond
)

// Config holds the values that are constant for one process.
type Config struct {
	Network *chain.Network
	// RetainCount is that of [handover.ComputePlan].
	RetainCount int
}

// phase is the state of the process.
type phase int

const (
	// phaseOpening reads the epochs of the plan, and notifies nobody.
	phaseOpening phase = iota
	// phaseOpen serves requests, but has no timer, and no ceremony takes part.
	phaseOpen
	phaseRunning
)

// Machine is not safe for concurrent use.
type Machine struct {
	config    Config
	phase     phase
	isStandby bool
	// now and plan are those of the last advance.
	now  timing.Instant
	plan handover.Plan

	window    window
	retention retention
	// ownSchedule follows this node's clock, and confirmedSchedule the time that its peers confirm.
	ownSchedule, confirmedSchedule scheduleCursor
	// committees is the last value of Output.Committees.
	committees *Committees

	output Output
}

// Open returns a Machine that reads the epochs of its plan. Output.IsOpened reports the end of that.
func Open(config Config, now timing.Instant) (*Machine, Output) {
	m := &Machine{config: config, now: now, window: newWindow()}
	m.markScansStale()
	return m, m.advance(now)
}

// HandleRun lets the ceremonies take part, and starts the schedule, the mesh and pruning. It follows Output.IsOpened.
func (m *Machine) HandleRun(now timing.Instant) Output {
	m.phase = phaseRunning
	m.output.HasPlanChanged = true
	return m.advance(now)
}

// HandleTimer must be called at Output.WakeAt.
func (m *Machine) HandleTimer(now timing.Instant) Output { return m.advance(now) }

// HandleStandby takes this node out of every mesh, or lets it return.
func (m *Machine) HandleStandby(now timing.Instant, isStandby bool) Output {
	m.isStandby = isStandby
	m.window.invalidateSnapshot()
	m.output.HasPlanChanged = true
	return m.advance(now)
}

// Readings holds the inputs that change without an event.
type Readings struct {
	// At is the time before ClockOffsets was read.
	At timing.Instant
	// ClockOffsets holds the connected peers' wall clocks minus this node's. FaultLimit of those peers may be malicious.
	ClockOffsets []time.Duration
	FaultLimit   int
	// OverdueEpochs have a due round that has failed to arrive, so they may need this member's share.
	OverdueEpochs []uint64
	// RevealingEpochs have a ceremony that must catch up before it reveals a share for another member.
	RevealingEpochs []uint64
}

// HandleReadings must be called every PollInterval after HandleRun.
func (m *Machine) HandleReadings(now timing.Instant, readings Readings) Output {
	m.retention.updateClock(now, readings)
	for _, e := range m.window.entries {
		e.share.isOverdue = slices.Contains(readings.OverdueEpochs, e.record.Number)
		e.runner.isRevealing = slices.Contains(readings.RevealingEpochs, e.record.Number)
	}
	return m.advance(now)
}

// advance requests every step that is due, and returns the effects of the current event.
func (m *Machine) advance(now timing.Instant) Output {
	previous := m.now
	m.now = now
	hasRolesChanged := m.updatePlan(hasClockStepped(previous, now))
	if m.phase == phaseRunning {
		m.followSchedule()
		m.markExpiredData()
	}
	m.advanceRunners(hasRolesChanged)
	m.advanceStorage()
	if m.phase == phaseRunning {
		m.advanceConnections(previous.Wall)
	}
	m.reportChangedEpochs()
	m.window.evictEntries()
	m.advanceScans()
	if m.phase == phaseOpening {
		m.advanceOpening()
	}
	m.scheduleWakeup()
	return m.takeOutput()
}

func hasClockStepped(before, after timing.Instant) bool {
	return after.HasSteppedSince(before, minClockStep) || after.Wall.Before(before.Wall)
}

// updatePlan gives each epoch in memory its role, and reports whether the plan has changed. A step of the clock counts as a change.
func (m *Machine) updatePlan(hasStepped bool) bool {
	plan := m.GetSnapshot().ComputePlan(m.now.Wall)
	hasChanged := hasStepped || !slices.Equal(plan.Epochs, m.plan.Epochs)
	m.plan = plan
	if !hasChanged {
		return false
	}
	for _, e := range m.window.entries {
		e.role, e.isPlanned = plan.FindEpoch(e.record.Number)
	}
	m.markScansStale()
	m.output.HasPlanChanged = true
	return true
}

// reportChangedEpochs runs after the roles are updated, because an event carries the epoch's role.
func (m *Machine) reportChangedEpochs() {
	for _, e := range m.window.entries {
		if e.hasUnreportedChange {
			m.output.Events = append(m.output.Events, e.buildState())
		}
		e.hasUnreportedChange = false
	}
}

func (m *Machine) advanceOpening() {
	m.output.HasPlanChanged = false
	if m.window.isSettled() {
		m.phase = phaseOpen
		m.output.IsOpened = true
	}
}

func (m *Machine) scheduleWakeup() {
	if m.phase != phaseRunning {
		return
	}
	m.output.WakeAt = timing.NewDeadline(m.now.Monotonic + PollInterval)
	for _, wall := range []time.Time{m.plan.NextChangeAt, m.window.rescanAt, m.ownSchedule.until} {
		if delay := wall.Sub(m.now.Wall); delay > 0 && delay < PollInterval {
			m.output.WakeAt.ArmBy(m.now.Monotonic + delay)
		}
	}
}

// takeOutput keeps WakeAt for an event that does not call advance.
func (m *Machine) takeOutput() Output {
	output := m.output
	m.output = Output{WakeAt: output.WakeAt}
	return output
}

// GetSnapshot returns the same pointer until a record or the standby changes.
func (m *Machine) GetSnapshot() *Snapshot {
	if m.window.snapshot == nil {
		m.window.snapshot = &Snapshot{Epochs: m.window.listEpochs(), RetainCount: m.config.RetainCount, IsStandby: m.isStandby}
	}
	return m.window.snapshot
}

// FindEpoch returns the state of an epoch that is in memory.
func (m *Machine) FindEpoch(number uint64) (EpochState, bool) {
	if e := m.window.findEntry(number); e != nil {
		return e.buildState(), true
	}
	return EpochState{}, false
}

// ListEpochs returns the state of each epoch in memory, in descending order of numbers.
func (m *Machine) ListEpochs() []EpochState {
	states := make([]EpochState, len(m.window.entries))
	for index, e := range m.window.entries {
		states[index] = e.buildState()
	}
	return states
}
