package epochs

import (
	"context"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

// Epoch returns the status of an epoch. A state that rests on a certificate is reported only once it is on disk.
func (m *Manager) Epoch(epoch uint64) (api.Epoch, error) {
	entry, err := m.findEntry(epoch)
	if err != nil {
		return api.Epoch{}, err
	}
	durable, err := m.getDurableResult(epoch)
	if err != nil {
		return api.Epoch{}, err
	}
	status := durable.status
	if loaded := m.getRunner(entry); loaded != nil {
		loaded.runLocked(func(r *runner) {
			if r.machine.Certificate() == nil || api.State(r.machine.State()) == status.State {
				status = convertStatus(r.announcement, r.machine.Status())
				status.ProjectedFinish = r.projectFinish(status)
			}
		})
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status.Timeline, status.Pruned = slices.Clone(entry.timeline), entry.isPruned
	return status, nil
}

// projectFinish estimates when this member's verification ends. It returns zero if none is left to do.
func (r *runner) projectFinish(status api.Epoch) time.Time {
	jobCount := r.machine.RemainingJobCount()
	switch status.Phase {
	case api.PhaseDone, api.PhaseObserving, api.PhaseStandby:
		return time.Time{}
	case api.PhaseWaiting, api.PhaseCatchingUp, api.PhaseDealing:
		jobCount = max(jobCount, status.MemberCount-status.VerifiedCount)
	}
	delay := max(0, time.Until(status.CeremonyStart)) + r.manager.config.Pacer.ProjectDuration(jobCount)
	return time.Now().Add(delay).UTC()
}

// CatchingUp reports whether a ceremony is waiting to sync with f+1 members before this node may sign.
func (m *Manager) CatchingUp() bool {
	return slices.ContainsFunc(m.listRunners(), func(r *runner) bool {
		return r.durable.Load().status.Phase == api.PhaseCatchingUp
	})
}

// exportMessages calls read, then waits until the own messages that it saw are synced: a client can relay them.
func (m *Manager) exportMessages(ctx context.Context, entry *entry, read func(*runner)) error {
	if err := m.useRunner(entry, read); err != nil {
		return err
	}
	return m.queue.WaitForEffects(ctx)
}

// Evidence returns the proofs of misbehaviour in an epoch. Pruning keeps them.
func (m *Manager) Evidence(ctx context.Context, epoch uint64) ([]api.Evidence, error) {
	entry, err := m.findEntry(epoch)
	if err != nil {
		return nil, err
	}
	var evidence []api.Evidence
	err = m.exportMessages(ctx, entry, func(r *runner) { evidence = convertEvidence(r.machine.Evidence()) })
	return evidence, err
}

// Transcript returns every signed message that this node holds for an epoch.
func (m *Manager) Transcript(ctx context.Context, epoch uint64) ([]api.SignedMessage, error) {
	entry, err := m.findEntry(epoch)
	if err != nil {
		return nil, err
	}
	var messages []api.SignedMessage
	if err := m.exportMessages(ctx, entry, func(r *runner) { messages = convertMessages(r.machine.Transcript()) }); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if entry.isPruned {
		return nil, api.Errorf(api.ErrPruned, "the transcript of epoch %d is pruned: this node retains %d epochs", epoch, m.config.RetainEpochs)
	}
	return messages, nil
}
