package epochs

import (
	"errors"
	"fmt"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// runTask accesses the disk, and passes the completion to the machine.
func (m *Manager) runTask(task lifecycle.Task) (err error) {
	switch task.Kind {
	case lifecycle.TaskRead:
		return m.runRead(task.Epoch)
	case lifecycle.TaskSyncRounds:
		err = m.config.SyncRounds(m.lifetime)
	case lifecycle.TaskDeleteRounds:
		err = m.config.DeleteRounds(task.Epoch)
	case lifecycle.TaskCommit:
		err = m.catalog.writeChange(task)
		if err == nil && task.Change == lifecycle.ChangeStart {
			m.config.Ceremonies.Logger.Info("chain-paced epoch has started", "epoch", task.Epoch)
		}
	}
	if err != nil {
		return fmt.Errorf("store the %s of epoch %d: %w", task.Change, task.Epoch, err)
	}
	m.handleEvent(func(now timing.Instant) lifecycle.Output { return m.machine.HandleTaskDone(now, task.Epoch) })
	return nil
}

func (m *Manager) runRead(number uint64) error {
	stored, err := m.readEpoch(number)
	if err != nil && !errors.Is(err, api.ErrNotFound) {
		return fmt.Errorf("read epoch %d: %w", number, err)
	}
	m.handleEvent(func(now timing.Instant) lifecycle.Output { return m.machine.HandleRead(now, number, stored) })
	return nil
}

// readEpoch reads an epoch without its transcript.
func (m *Manager) readEpoch(number uint64) (*lifecycle.Stored, error) {
	record, err := m.catalog.readRecord(number)
	if err != nil {
		return nil, err
	}
	announcement, err := m.catalog.readAnnouncement(number)
	if err != nil {
		return nil, err
	}
	archived, err := m.runtime.Load(announcement, true)
	if err != nil {
		return nil, err
	}
	return &lifecycle.Stored{Record: record, Announcement: announcement, Result: convertResult(archived.GetResult())}, nil
}

func (m *Manager) runScan(scan lifecycle.Scan) (err error) {
	result := scan.Run(func(yield func(Record) bool) { err = m.catalog.visitDescending(nil, indexPageSize, yield) })
	if err != nil {
		return fmt.Errorf("read the index of epochs: %w", err)
	}
	m.handleEvent(func(now timing.Instant) lifecycle.Output { return m.machine.HandleScan(now, result) })
	return nil
}
