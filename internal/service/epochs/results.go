package epochs

import (
	"errors"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

const (
	// gossipedOutcomeCount is the number of newest epochs whose certificates gossip repairs.
	gossipedOutcomeCount = 32
	// maxTimelineLength bounds an epoch's timeline when a node keeps entering and leaving standby.
	maxTimelineLength = 64
)

// result is an immutable snapshot of a ceremony.
type result struct {
	announcement *chain.Announcement
	status       api.Epoch
	certificate  *chain.Certificate
	share        dkg.Share
	needsShare   bool
}

// SigningKey is a member's part of an epoch's threshold key.
type SigningKey struct {
	Announcement *chain.Announcement
	Certificate  *chain.Certificate
	ShareIndex   int
	Share        dkg.Share
}

func captureResult(announcement *chain.Announcement, machine *ceremony.Ceremony) *result {
	share, _ := machine.Share()
	return &result{announcement, convertStatus(announcement, machine.Status()), machine.Certificate(), share, machine.NeedsShare()}
}

func (e *entry) setResult(durable *result) {
	// A member without a certificate lacks its share too, and syncs only while the epoch is loaded.
	e.needsShare = durable.needsShare || (durable.status.ShareIndex != 0 && durable.certificate == nil)
	if durable.certificate != nil {
		e.outcome = durable.certificate.Outcome
	}
}

// publish makes a result visible. The commit queue calls it after the result's records are synced.
func (r *runner) publish(durable *result) {
	m := r.manager
	m.mutex.Lock()
	r.entry.setResult(durable)
	timeline := r.entry.timeline[max(0, len(r.entry.timeline)+1-maxTimelineLength):]
	r.entry.timeline = slices.Concat(timeline, []api.PhaseChange{{Phase: durable.status.Phase, At: time.Now().UTC()}})
	status := durable.status
	status.Timeline = r.entry.timeline
	r.durable.Store(durable)
	m.mutex.Unlock()
	m.config.OnChange(status)
}

func (m *Manager) getDurableResult(epoch uint64) (*result, error) {
	entry, err := m.findEntry(epoch)
	if err != nil {
		return nil, err
	}
	if runner := m.getRunner(entry); runner != nil {
		return runner.durable.Load(), nil
	}
	return m.readResult(entry)
}

// Certificate returns the epoch's certificate, which the caller must not modify.
func (m *Manager) Certificate(epoch uint64) (*chain.Certificate, error) {
	durable, err := m.getDurableResult(epoch)
	if err != nil {
		return nil, err
	}
	if durable.certificate == nil {
		return nil, api.Errorf(api.ErrNotFound, "this node has no certificate for epoch %d", epoch)
	}
	return durable.certificate, nil
}

// SigningKey returns this member's share of a succeeded epoch.
func (m *Manager) SigningKey(epoch uint64) (SigningKey, error) {
	durable, err := m.getDurableResult(epoch)
	if err != nil {
		return SigningKey{}, err
	}
	if state := durable.status.State; state != api.StateSucceeded {
		return SigningKey{}, api.Errorf(api.ErrConflict, "epoch %d is in state %s, but signing requires succeeded", epoch, state)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isStandby {
		return SigningKey{}, api.Errorf(api.ErrConflict, "this node is in standby and signs nothing")
	}
	return SigningKey{durable.announcement, durable.certificate, durable.status.ShareIndex, durable.share}, nil
}

// Outcomes returns the durable outcome of the newest epochs; it is empty where this node has no certificate.
func (m *Manager) Outcomes() map[uint64]chain.Outcome {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The window follows the active epoch, so that epochs announced far ahead cannot displace it.
	end := min(len(m.entries), m.findActiveIndex(time.Now())+1+gossipedOutcomeCount/2)
	outcomes := map[uint64]chain.Outcome{}
	for _, entry := range m.entries[max(0, end-gossipedOutcomeCount):end] {
		outcomes[entry.number] = entry.outcome
	}
	return outcomes
}

// AcceptCertificate verifies a certificate against this node's own announcement and adopts it.
func (m *Manager) AcceptCertificate(certificate *chain.Certificate) error {
	entry, err := m.findEntry(certificate.Epoch)
	if err != nil {
		return err
	}
	announcement, err := m.Announcement(entry.number)
	if err != nil {
		return err
	}
	_, err = chain.VerifyCertificate(m.config.Network.ChainID, announcement, certificate)
	if err != nil && !errors.Is(err, chain.ErrEpochFailed) {
		return err
	}
	return m.useRunner(entry, func(r *runner) { r.apply(r.machine.HandleCertificate(r.manager.readClock(), certificate)) })
}
