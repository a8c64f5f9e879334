package epochs

import (
	"context"
	"errors"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// GetOutcomes returns gossip's window: the durable outcome of each epoch that is retained or in the plan. It is empty
// without a certificate.
func (m *Manager) GetOutcomes() map[uint64]chain.Outcome {
	outcomes := map[uint64]chain.Outcome{}
	for _, number := range *m.uncertifiedEpochs.Load() {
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
	return m.adoptCertificate(m.lifetime, certificate)
}

// PutCertificate is AcceptCertificate for the chain: it returns when the certificate is on disk and in effect.
func (m *Manager) PutCertificate(ctx context.Context, certificate *chain.Certificate) error {
	isStored := func(record Record) bool { return record.Outcome == certificate.Outcome }
	return m.runWrite(ctx, certificate.Epoch, isStored, func(ctx context.Context) error { return m.storeCertificate(ctx, certificate) })
}

func (m *Manager) storeCertificate(ctx context.Context, certificate *chain.Certificate) error {
	if err := m.adoptCertificate(ctx, certificate); err != nil {
		return err
	}
	if err := m.queue.WaitForEffects(ctx); err != nil {
		return err
	}
	// The publication has queued the index marker.
	return m.queue.Sync(ctx)
}

func (m *Manager) adoptCertificate(ctx context.Context, certificate *chain.Certificate) error {
	announcement, err := m.GetAnnouncement(certificate.Epoch)
	if m.isDerivable(err) {
		announcement, err = m.network.DeriveAnnouncement(certificate.Epoch)
		if err != nil {
			return api.Errorf(api.ErrInvalid, "%w", err)
		}
	}
	if err != nil {
		return err
	}
	if _, err := chain.VerifyCertificate(m.network.ChainID, announcement, certificate); err != nil && !errors.Is(err, chain.ErrEpochFailed) {
		return api.Errorf(api.ErrInvalid, "%w", err)
	}
	if err := m.storeAnnouncement(announcement); err != nil {
		return err
	}
	return m.useEntry(announcement.Epoch, announcement, func(certified *entry) error {
		for m.lifetime.Err() == nil {
			if outcome := certified.record.Load().Outcome; outcome == certificate.Outcome {
				return nil
			}
			runner, err := m.startRunner(certified)
			if err != nil {
				return err
			}
			isHandled := runner.HandleCertificate(certificate)
			if isHandled {
				return nil
			}
			if err := runner.waitUntilUnloaded(ctx); err != nil {
				return err
			}
		}
		return errStopped
	})
}
