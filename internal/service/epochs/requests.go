package epochs

import (
	"context"
	"errors"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// pendingReply is shared by the concurrent callers of one request.
type pendingReply struct {
	// err is set before done is closed.
	done chan struct{}
	err  error
}

func (m *Manager) submitRequest(request lifecycle.Request) (pending *pendingReply) {
	m.handleEvent(func(now timing.Instant) lifecycle.Output {
		if m.replies[request.RequestKey] == nil {
			m.replies[request.RequestKey] = &pendingReply{done: make(chan struct{})}
		}
		pending = m.replies[request.RequestKey]
		return m.machine.HandleRequest(now, request)
	})
	return pending
}

// submitReply lets the callers return after the notifications of their change. It requires the mutex.
func (m *Manager) submitReply(reply lifecycle.Reply) {
	pending := m.replies[reply.Key]
	if pending == nil {
		return // The schedule has made the request.
	}
	delete(m.replies, reply.Key)
	if reply.IsUnknown {
		pending.err = newUnknownEpochError(reply.Key.Epoch)
	}
	m.notifications.add(func() { close(pending.done) })
}

// runRequest returns when the change is on disk and in effect. The request outlives ctx. If the Manager stops, the last commit
// may still store the change, so the epoch's record then decides the result.
func (m *Manager) runRequest(ctx context.Context, request lifecycle.Request) error {
	pending := m.submitRequest(request)
	select {
	case <-pending.done:
		return pending.err
	case <-ctx.Done():
		return ctx.Err()
	case <-m.lifetime.Done():
	}
	if failure := m.getFailure(); failure != nil {
		return api.Errorf(api.ErrUnavailable, "the node has stopped: %w", failure) // No commit follows a failure.
	}
	select {
	case <-m.closed:
	case <-ctx.Done():
		return ctx.Err()
	}
	if record, err := m.GetRecord(request.Epoch); err != nil || record.Apply(request.Change) != record {
		return errStopped
	}
	return nil
}

// Announce stores a finalized announcement. It is idempotent, also for a cancelled epoch.
func (m *Manager) Announce(announcement *chain.Announcement) (chain.Hash, error) {
	if m.network.Schedule != nil {
		return chain.Hash{}, api.Errorf(api.ErrConflict, "the network file has a schedule, so epochs cannot be announced")
	}
	announcement, err := announcement.Normalize()
	if err != nil {
		return chain.Hash{}, api.Errorf(api.ErrInvalid, "%w", err)
	}
	record, err := m.GetRecord(announcement.Epoch)
	if errors.Is(err, api.ErrNotFound) || (err == nil && m.isRequested(announcement.Epoch, lifecycle.ChangeAnnouncement)) {
		key := lifecycle.RequestKey{Epoch: announcement.Epoch, Change: lifecycle.ChangeAnnouncement}
		if err := m.runRequest(context.Background(), lifecycle.Request{RequestKey: key, Announcement: announcement}); err != nil {
			return chain.Hash{}, err
		}
		record, err = m.GetRecord(announcement.Epoch)
	}
	if ceremonyID := announcement.CeremonyID(m.network.ChainID); err == nil && ceremonyID != record.CeremonyID {
		return chain.Hash{}, api.Errorf(api.ErrConflict,
			"epoch %d is already announced with other content: its ceremony_id is %s, this announcement's is %s",
			record.Number, record.CeremonyID, ceremonyID)
	}
	return record.CeremonyID, err
}

// isRequested reports whether a change has no reply yet. It may be on disk, but is then not in effect.
func (m *Manager) isRequested(number uint64, change lifecycle.Change) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.replies[lifecycle.RequestKey{Epoch: number, Change: change}] != nil
}

// Cancel cancels an epoch durably. It is idempotent. When it returns, the epoch's ceremony has sent its last frame.
func (m *Manager) Cancel(ctx context.Context, number uint64) error {
	if m.network.Schedule != nil {
		return api.Errorf(api.ErrConflict, "the network file has a schedule, so epochs cannot be cancelled")
	}
	return m.runRequest(ctx, lifecycle.Request{RequestKey: lifecycle.RequestKey{Epoch: number, Change: lifecycle.ChangeCancellation}})
}

// MarkStarted reports that this node has verified a round of a chain-paced epoch. It is idempotent and does not block:
// the epoch starts when that fact is on disk.
func (m *Manager) MarkStarted(number uint64) {
	m.submitRequest(lifecycle.Request{RequestKey: lifecycle.RequestKey{Epoch: number, Change: lifecycle.ChangeStart}})
}

// WaitForStarts returns when the epochs of all earlier calls of MarkStarted have started, or when ctx ends.
func (m *Manager) WaitForStarts(ctx context.Context) {
	var starts []*pendingReply
	m.mutex.Lock()
	for key, pending := range m.replies {
		if key.Change == lifecycle.ChangeStart {
			starts = append(starts, pending)
		}
	}
	m.mutex.Unlock()
	for _, pending := range starts {
		select {
		case <-pending.done:
		case <-ctx.Done():
		}
	}
}
