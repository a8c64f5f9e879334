package epochs

import (
	"context"
	"errors"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
)

// GetOutcomes returns gossip's window: the durable outcome of each epoch that is retained or in the plan. It is empty
// without a certificate.
func (m *Manager) GetOutcomes() map[uint64]chain.Outcome {
	m.mutex.Lock()
	uncertified := m.machine.ListUncertifiedEpochs()
	m.mutex.Unlock()
	outcomes := map[uint64]chain.Outcome{}
	for _, number := range uncertified {
		outcomes[number] = ""
	}
	for _, planned := range m.GetSnapshot().ComputePlan(m.readClock().Wall).Epochs {
		outcomes[planned.Number] = planned.Outcome
	}
	return outcomes
}

// GetOutcome returns the durable outcome of any epoch. It is empty if the epoch is unknown or cannot be read.
func (m *Manager) GetOutcome(number uint64) chain.Outcome {
	record, _ := m.GetRecord(number)
	return record.Outcome
}

// LacksSuccessCertificate reports whether AcceptCertificate would adopt a valid success certificate of the epoch.
func (m *Manager) LacksSuccessCertificate(number uint64) bool {
	record, err := m.GetRecord(number)
	return (err == nil && !record.HasKey()) || m.isDerivable(err)
}

// isDerivable reports whether the error of a lookup means that the schedule can supply the epoch.
func (m *Manager) isDerivable(err error) bool {
	return m.network.Schedule != nil && errors.Is(err, api.ErrNotFound)
}

// AcceptCertificate verifies a peer's certificate against this node's own announcement, and queues it for the disk.
func (m *Manager) AcceptCertificate(certificate *chain.Certificate) error {
	request, err := m.verifyCertificate(certificate)
	if err == nil {
		m.submitRequest(request)
	}
	return err
}

// PutCertificate is AcceptCertificate for the chain: it returns when the certificate is on disk and in effect.
func (m *Manager) PutCertificate(ctx context.Context, certificate *chain.Certificate) error {
	request, err := m.verifyCertificate(certificate)
	if err != nil {
		return err
	}
	err = m.runRequest(ctx, request)
	if err != nil || request.Change != lifecycle.ChangeSuccess || !request.Announcement.NeedsInclusion() {
		return err
	}
	return m.runRequest(ctx, lifecycle.Request{RequestKey: lifecycle.RequestKey{Epoch: request.Epoch, Change: lifecycle.ChangeInclusion}})
}

// verifyCertificate returns the request that stores a valid certificate, and with a schedule its announcement.
func (m *Manager) verifyCertificate(certificate *chain.Certificate) (lifecycle.Request, error) {
	announcement, err := m.GetAnnouncement(certificate.Epoch)
	if m.isDerivable(err) {
		announcement, err = m.network.DeriveAnnouncement(certificate.Epoch)
		if err != nil {
			err = api.Errorf(api.ErrInvalid, "%w", err)
		}
	}
	if err != nil {
		return lifecycle.Request{}, err
	}
	if _, err := chain.VerifyCertificate(m.network.ChainID, announcement, certificate); err != nil && !errors.Is(err, chain.ErrEpochFailed) {
		return lifecycle.Request{}, api.Errorf(api.ErrInvalid, "%w", err)
	}
	key := lifecycle.RequestKey{Epoch: certificate.Epoch, Change: lifecycle.GetOutcomeChange(certificate.Outcome)}
	return lifecycle.Request{RequestKey: key, Announcement: announcement, Certificate: certificate}, nil
}
