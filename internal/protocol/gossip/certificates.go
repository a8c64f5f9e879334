package gossip

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// rankedOutcomes lists the outcomes in ascending precedence. An outcome's index is its rank on the wire.
var rankedOutcomes = []chain.Outcome{"", chain.OutcomeFailure, chain.OutcomeSuccess}

type certificateState struct {
	outcomes []EpochOutcome // of the newest announced epochs, ascending
	fetcher  fetcher
}

// toStamp maps the epoch to the key and the rank to the version, so that certificates are fetched like records.
func (o EpochOutcome) toStamp() addresstable.Stamp {
	return addresstable.Stamp{Key: o.Epoch, Version: uint64(max(0, slices.Index(rankedOutcomes, o.Outcome)))}
}

// SetOutcomes replaces the announced epochs and the outcomes of their stored certificates.
func (m *Machine) SetOutcomes(now time.Time, outcomes map[uint64]chain.Outcome) Output {
	m.now = now
	epochs := slices.Sorted(maps.Keys(outcomes))
	var updated []EpochOutcome
	for _, epoch := range epochs[max(0, len(epochs)-maxFrameEpochs):] {
		current := EpochOutcome{Epoch: epoch, Outcome: outcomes[epoch]}
		updated = append(updated, current)
		// A new epoch without a certificate is sent too: peers may hold one if the announcement came late.
		if !slices.Contains(m.certificates.outcomes, current) {
			for _, l := range m.links {
				m.sendOutcome(l, current)
			}
		}
	}
	m.certificates.outcomes = updated
	return m.finishEvent()
}

func (m *Machine) findOutcome(epoch uint64) (held EpochOutcome, isAnnounced bool) {
	for _, held := range m.certificates.outcomes {
		if held.Epoch == epoch {
			return held, true
		}
	}
	return EpochOutcome{}, false
}

func (m *Machine) lacksCertificate(stamp addresstable.Stamp) bool {
	held, isAnnounced := m.findOutcome(stamp.Key)
	return isAnnounced && stamp.Supersedes(held.toStamp())
}

func (m *Machine) sendOutcome(l *link, outcome EpochOutcome) {
	message := m.composeMessage(l)
	message.Outcomes = append(message.Outcomes, outcome)
}

func (m *Machine) requestCertificate(l *link, epoch uint64) {
	message := m.composeMessage(l)
	message.CertificateRequests = append(message.CertificateRequests, epoch)
}

func (m *Machine) receiveCertificateFields(l *link, message *Message) {
	for _, remote := range message.Outcomes {
		if held, _ := m.findOutcome(remote.Epoch); held.toStamp().Supersedes(remote.toStamp()) {
			m.sendOutcome(l, held)
		}
		m.certificates.fetcher.handleOffer(m.now, l, remote.toStamp())
	}
	for _, epoch := range message.CertificateRequests {
		if held, _ := m.findOutcome(epoch); held.Outcome != "" {
			m.output.CertificateTasks = append(m.output.CertificateTasks, CertificateTask{Link: l.id, Epoch: epoch})
		}
	}
	if c := message.Certificate; c != nil && m.lacksCertificate(EpochOutcome{Epoch: c.Epoch, Outcome: c.Outcome}.toStamp()) {
		m.output.CertificateTasks = append(m.output.CertificateTasks, CertificateTask{Link: l.id, Epoch: c.Epoch, Received: c})
	}
}
