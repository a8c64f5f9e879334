package epochs

import (
	"context"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

func (m *Manager) getRunner(entry *entry) *runner {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return entry.runner
}

// useRunner calls use with the epoch's runner locked, after loading it if necessary.
func (m *Manager) useRunner(entry *entry, use func(*runner)) error {
	m.mutex.Lock()
	runner := entry.runner
	if entry.isRetired {
		entry.lastUsedAt = time.Now()
	}
	m.mutex.Unlock()
	if runner != nil && runner.runLocked(use) {
		return nil
	}
	m.loadMutex.Lock()
	defer m.loadMutex.Unlock()
	runner, err := m.loadRunnerLocked(entry)
	if err == nil {
		runner.runLocked(use)
	}
	return err
}

// loadRunnerLocked returns the epoch's runner, which it restores and starts if necessary. The caller holds loadMutex.
func (m *Manager) loadRunnerLocked(entry *entry) (*runner, error) {
	if m.isStopped {
		return nil, api.Errorf(api.ErrUnavailable, "the node has stopped")
	}
	if runner := m.getRunner(entry); runner != nil {
		return runner, nil
	}
	announcement, err := m.readAnnouncement(entry.number)
	if err != nil {
		return nil, m.reportFailure(err)
	}
	machine, err := m.readCeremony(announcement, entry.isPruned)
	if err != nil {
		return nil, m.reportFailure(err)
	}
	loaded := newRunner(m, entry, announcement, machine)
	// Events that follow the registration wait for this lock, so they apply after the snapshot below.
	loaded.mutex.Lock()
	defer loaded.mutex.Unlock()
	m.mutex.Lock()
	entry.runner = loaded
	isStandby := m.isStandby
	machine.SetRetired(entry.isRetired)
	var connectedMembers []int
	for index, member := range announcement.Members {
		if m.connected[member.ID] {
			connectedMembers = append(connectedMembers, index+1)
		}
	}
	m.mutex.Unlock()
	loaded.apply(machine.HandleStandby(m.readClock(), isStandby))
	for _, member := range connectedMembers {
		loaded.apply(machine.HandleConnection(m.readClock(), member, 1))
	}
	return loaded, nil
}

// unloadRunnerLocked removes the epoch's runner once its records are on disk. The caller holds loadMutex.
func (m *Manager) unloadRunnerLocked(ctx context.Context, entry *entry) error {
	runner := m.getRunner(entry)
	if runner == nil {
		return nil
	}
	runner.stop()
	if err := m.queue.Sync(ctx); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entry.runner = nil
	return nil
}
