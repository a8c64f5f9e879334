package gossip

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// probeRound asks a few peers which process answers at the addresses of one of the node's own records.
type probeRound struct {
	record                   *addresstable.Entry
	challenge                uint64
	deadline                 time.Time
	pendingLinks             []*link
	isDirectPending          bool
	replyCount, reachedCount int
	hasFoundDuplicate        bool
}

func (r *probeRound) isFinished(now time.Time) bool {
	isPeerPending := slices.ContainsFunc(r.pendingLinks, func(l *link) bool { return !l.isClosed })
	return !now.Before(r.deadline) || (!isPeerPending && !r.isDirectPending)
}

// CheckReachability asks peers to dial the advertised addresses, unless a check is running. This or a later output
// has the result.
func (m *Machine) CheckReachability(now time.Time) Output {
	m.now = now
	if own := m.table.Get(m.self); own == nil {
		m.output.Reachability = &Reachability{}
	} else if m.identity.reachabilityRound == nil {
		m.identity.reachabilityRound = m.startProbeRound(own)
		m.identity.timer.armBy(now)
	}
	return m.finishEvent()
}

func (m *Machine) startProbeRound(record *addresstable.Entry) *probeRound {
	links := m.filterLinks(func(l *link) bool { return m.findResponsiveLink(l.peer) == l })
	m.random.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
	round := &probeRound{
		record: record, challenge: max(1, m.random.Uint64()), deadline: m.now.Add(probeRoundTimeout),
		pendingLinks: links[:min(len(links), ProbePeerCount)],
	}
	for _, l := range round.pendingLinks {
		message := m.composeMessage(l)
		message.Pushed, message.ProbeRequest = append(message.Pushed, record), round.challenge
	}
	return round
}

func (m *Machine) listProbeRounds() []*probeRound {
	return slices.DeleteFunc([]*probeRound{m.identity.contestRound, m.identity.reachabilityRound}, func(r *probeRound) bool { return r == nil })
}

// HandleProbeResult ends probe. proof is nil if no process of the peer answered.
func (m *Machine) HandleProbeResult(now time.Time, probe Probe, proof *Proof) Output {
	m.now = now
	if requester := m.findLink(probe.Requester); requester != nil {
		if proof == nil {
			proof = &Proof{Challenge: probe.Challenge}
		}
		m.composeMessage(requester).Proof = proof
	} else if round := m.identity.contestRound; probe.Requester == 0 && round != nil && round.challenge == probe.Challenge {
		round.isDirectPending = false
		round.hasFoundDuplicate = round.hasFoundDuplicate || (proof != nil && proof.Nonce != m.nonce)
		m.identity.timer.armBy(now)
	}
	return m.finishEvent()
}

func (m *Machine) receiveProbeFields(l *link, message *Message) {
	if message.Challenge != 0 {
		proof := &Proof{Challenge: message.Challenge, Nonce: m.nonce}
		proof.Signature = chain.Signature(ed25519.Sign(m.key, m.getProofSigningBytes(proof)))
		m.composeMessage(l).Proof = proof
	}
	// A peer can direct a probe only at its own signed addresses, which any node may dial anyway.
	if message.ProbeRequest != 0 {
		if record := m.getHighestRecord(l.peer); record != nil {
			probe := Probe{Dial: Dial{Peer: l.peer, Addresses: record.Addresses}, Challenge: message.ProbeRequest, Requester: l.id}
			m.output.Probes = append(m.output.Probes, probe)
		}
	}
	if message.Proof != nil {
		for _, round := range m.listProbeRounds() {
			m.receiveProof(round, l, message.Proof)
		}
	}
}

// receiveProof counts a peer's reply. The signature keeps a malicious peer from forcing the node into standby.
func (m *Machine) receiveProof(round *probeRound, l *link, proof *Proof) {
	index := slices.Index(round.pendingLinks, l)
	if index < 0 || proof.Challenge != round.challenge {
		return
	}
	round.pendingLinks = slices.Delete(round.pendingLinks, index, index+1)
	round.replyCount++
	m.identity.timer.armBy(m.now)
	switch {
	case !ed25519.Verify(m.self[:], m.getProofSigningBytes(proof), proof.Signature[:]):
	case proof.Nonce == m.nonce:
		round.reachedCount++
	default:
		round.hasFoundDuplicate = true
	}
}

func (m *Machine) getProofSigningBytes(proof *Proof) []byte {
	return m.rules.SigningBytes(proofDomain, m.self, append(binary.BigEndian.AppendUint64(nil, proof.Challenge), proof.Nonce[:]...))
}
