package epochs

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// runnerSlot holds an epoch's runner from CommandLoad until it is unloaded.
type runnerSlot struct {
	isArchived bool
	// runner is set once, under Manager.mutex.
	runner *ceremonyrunner.Runner
	// settled is closed when the runner has started, or will never start.
	settled chan struct{}
}

func (s *runnerSlot) isSettled() bool {
	select {
	case <-s.settled:
		return true
	default:
		return false
	}
}

// findLoadedSlot returns nil unless the epoch has a runner.
func (m *Manager) findLoadedSlot(number uint64) *runnerSlot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if slot := m.slots[number]; slot != nil && slot.runner != nil {
		return slot
	}
	return nil
}

// GetResumed returns a channel that is closed once the ceremonies that Run found have started, and what they signed is on disk.
func (m *Manager) GetResumed() <-chan struct{} { return m.resumed }

func (m *Manager) watchResumption() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lifetime.Err() != nil {
		return
	}
	slots := slices.Collect(maps.Values(m.slots))
	m.goroutines.Go(func() {
		for _, slot := range slots {
			select {
			case <-slot.settled:
			case <-m.lifetime.Done():
				return
			}
		}
		m.queue.Submit(nil, false, func() { close(m.resumed) })
	})
}

// submitCommand requires the mutex.
func (m *Manager) submitCommand(command lifecycle.Command) {
	number := command.Announcement.Epoch
	if command.Kind == lifecycle.CommandLoad {
		slot := &runnerSlot{isArchived: command.Mode == lifecycle.ModeArchived, settled: make(chan struct{})}
		m.slots[number] = slot
		m.startGoroutine(func() error { return m.loadRunner(slot, command) })
		return
	}
	slot := m.slots[number]
	m.commands.add(func() { m.runCommand(slot, command) })
}

func (m *Manager) loadRunner(slot *runnerSlot, command lifecycle.Command) error {
	number := command.Announcement.Epoch
	runner, err := m.runtime.Load(command.Announcement, slot.isArchived)
	if err != nil {
		return fmt.Errorf("load the ceremony of epoch %d: %w", number, err)
	}
	m.handleEvent(func(now timing.Instant) lifecycle.Output {
		slot.runner = runner
		return m.machine.HandleRunnerLoaded(now, number, convertResult(runner.GetResult()))
	})
	return nil
}

// runCommand completes a command through the commit queue, which runs that effect after the runner's earlier frames and results.
func (m *Manager) runCommand(slot *runnerSlot, command lifecycle.Command) {
	number, runner := command.Announcement.Epoch, slot.runner
	role := ceremonyrunner.Role{
		IsRetired: command.Role.IsRetired, IsActive: command.Role.IsActive, IsShareDeferred: command.Mode == lifecycle.ModeShareDeferred,
	}
	switch command.Kind {
	case lifecycle.CommandStart:
		runner.Start(role, func(result *ceremonyrunner.Result) {
			m.handleEvent(func(now timing.Instant) lifecycle.Output {
				return m.machine.HandleResult(now, number, convertResult(result))
			})
		})
		close(slot.settled)
		for _, frame := range command.Frames {
			m.deferred.addFrame(frame.Peer, frame.Frame)
		}
	case lifecycle.CommandSetRole:
		runner.SetRole(role)
	case lifecycle.CommandAdopt:
		runner.HandleCertificate(command.Certificate)
		m.handleEventAfterSync(func(now timing.Instant) lifecycle.Output { return m.machine.HandleAdopted(now, command.Certificate) })
	case lifecycle.CommandUnload:
		// Cancel queues the summary, from which the epoch's view is read from now on.
		runner.Cancel()
		runner.Stop()
		if !slot.isSettled() {
			close(slot.settled)
		}
		m.handleEventAfterSync(func(now timing.Instant) lifecycle.Output {
			delete(m.slots, number)
			return m.machine.HandleRunnerUnloaded(now, number)
		})
	}
}

func (m *Manager) handleEventAfterSync(event func(now timing.Instant) lifecycle.Output) {
	m.queue.Submit(nil, true, func() { m.handleEvent(event) })
}

func convertResult(result *ceremonyrunner.Result) *lifecycle.Result {
	return &lifecycle.Result{Status: result.Status, Certificate: result.Certificate, Shares: result.Shares, NeedsShare: result.NeedsShare}
}
