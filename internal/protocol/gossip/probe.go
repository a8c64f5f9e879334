package gossip

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// A relayed challenge is awaited until relayTimeout after the request, so that the reply falls into the requester's
	// round, but for at least minRelayTimeout.
	relayTimeout    = 9500 * time.Millisecond
	minRelayTimeout = 1500 * time.Millisecond
	// duplicateChallenge is the challenge of notifyDuplicates. Nobody reads its proof.
	duplicateChallenge = 1
)

// probeServer runs the probes that peers request. A peer can direct one at any address that it could also publish in
// its record, which any node may dial. A probe sends only a handshake, unless the peer's own identity answers.
type probeServer struct {
	clock   *stepClock
	rules   addresstable.Rules
	links   *linkSet
	records *recordFilter
	// started holds the probes of the current step.
	started       []Probe
	relays        []*relay
	relayDeadline timing.Deadline
}

// probeState is the probeServer's state of one link.
type probeState struct {
	// probeCount is the number of running probes and relays that the peer requested on the link.
	probeCount int
}

// relay is a failed probe whose challenge was sent to all other processes of the requester's validator. The first proof
// of an active one is the reply, because that of a process in standby counts as no answer.
type relay struct {
	requester *link
	// pending holds the links on which no proof has arrived.
	pending []*link
	// result is the reply if no further proof arrives by expiresAt.
	result    *standby.Proof
	expiresAt time.Duration
}

func (s *probeServer) takeProbes() []Probe { return takeValue(&s.started) }

func (s *probeServer) receiveMessage(l *link, message *Message) {
	// A request above the limit gets no reply, because "nobody answered" would be false.
	if message.ProbeRequest.Challenge != 0 && l.probeCount < maxProbesPerLink {
		s.startProbe(l, message.ProbeRequest)
	}
	if message.Proof != nil {
		s.receiveProof(l, *message.Proof)
	}
}

func (s *probeServer) receiveProof(l *link, proof standby.Proof) {
	index := slices.IndexFunc(s.relays, func(r *relay) bool { return r.result.Challenge == proof.Challenge && slices.Contains(r.pending, l) })
	if index < 0 {
		return
	}
	r := s.relays[index]
	proof.IsRelayed = true
	r.result = &proof
	r.pending = slices.DeleteFunc(r.pending, func(other *link) bool { return other == l })
	if len(r.pending) > 0 {
		l.cost += signatureCost
		if !proof.IsActive(s.rules, l.Peer) {
			return
		}
	}
	s.removeRelay(r)
	s.sendProof(r.requester, r.result)
}

func (s *probeServer) removeRelay(removed *relay) {
	removed.requester.probeCount--
	s.relays = slices.DeleteFunc(s.relays, func(r *relay) bool { return r == removed })
}

// expireRelays reports the result if a process has not answered on its link, which outlasts it if it hangs. A link that
// has closed may have been evicted, so that relay gets no reply.
func (s *probeServer) expireRelays() {
	for _, r := range slices.Clone(s.relays) {
		if s.clock.now < r.expiresAt {
			s.relayDeadline.ArmBy(r.expiresAt)
			continue
		}
		s.removeRelay(r)
		if !slices.ContainsFunc(r.pending, func(l *link) bool { return l.isClosed }) {
			s.sendProof(r.requester, r.result)
		}
	}
}

// notifyDuplicates challenges the processes of a validator that has links from several, which makes each look for the
// other. On copies of one disk they may have no other reason to.
func (s *probeServer) notifyDuplicates() {
	for _, l := range s.links.open {
		if !l.isUnresponsive && !s.hasPendingRelay(l) && len(s.listOtherProcesses(l)) > 0 {
			s.links.composeMessage(l).Challenge = duplicateChallenge
		}
	}
}

// hasPendingRelay reports whether a further challenge on l could replace one whose proof is awaited.
func (s *probeServer) hasPendingRelay(l *link) bool {
	return slices.ContainsFunc(s.relays, func(r *relay) bool { return slices.Contains(r.pending, l) })
}

// forwardChallenge sends the challenge of proof to the processes other than its signer, and awaits no reply. It may be the
// release of the voting right to a process that has since entered standby, or lost the DNS name to the requester.
func (s *probeServer) forwardChallenge(processes []*link, proof *standby.Proof) {
	for _, l := range processes {
		if l.Nonce != proof.Nonce && !s.hasPendingRelay(l) {
			s.links.composeMessage(l).Challenge = proof.Challenge
		}
	}
}

// listOtherProcesses returns the newest responsive link to each other process of l's validator.
func (s *probeServer) listOtherProcesses(l *link) (others []*link) {
	for _, other := range slices.Backward(s.links.open) {
		isListed := slices.ContainsFunc(others, func(listed *link) bool { return listed.Nonce == other.Nonce })
		if other.Peer == l.Peer && other.Nonce != l.Nonce && !other.isUnresponsive && !isListed {
			others = append(others, other)
		}
	}
	return others
}

func (s *probeServer) startProbe(requester *link, request standby.Request) {
	probe := Probe{Dial: Dial{Peer: requester.Peer}, Request: request, Requester: requester.ID, requestedAt: s.clock.now}
	if request.Port != 0 {
		probe.Addresses = []string{netip.AddrPortFrom(cmp.Or(request.IP, requester.RemoteIP), request.Port).String()}
	} else if record := s.records.getHighestRecord(requester.Peer); record != nil {
		probe.Addresses = record.Addresses
	} else {
		s.sendResult(requester, probe, nil)
		return
	}
	requester.probeCount++
	requester.cost += probeCost
	s.started = append(s.started, probe)
}

func (s *probeServer) finishProbe(probe Probe, proof *standby.Proof) {
	if requester := s.links.findLink(probe.Requester); requester != nil {
		requester.probeCount--
		s.sendResult(requester, probe, proof)
	}
}

func (s *probeServer) sendResult(requester *link, probe Probe, proof *standby.Proof) {
	others := s.listOtherProcesses(requester)
	failure := &standby.Proof{Challenge: probe.Request.Challenge, IsInconclusive: proof != nil}
	switch {
	case proof != nil && !proof.IsInconclusive:
		s.sendProof(requester, proof)
		if probe.Request.AllowsRelay {
			s.forwardChallenge(others, proof)
		}
	case probe.Request.AllowsRelay && len(others) > 0:
		expiresAt := max(probe.requestedAt+relayTimeout, s.clock.now+minRelayTimeout) + LagFactor*s.clock.lag
		s.relays = append(s.relays, &relay{requester: requester, pending: others, result: failure, expiresAt: expiresAt})
		s.relayDeadline.ArmBy(expiresAt)
		requester.probeCount++
		for _, other := range others {
			s.links.composeMessage(other).Challenge = probe.Request.Challenge
		}
	default:
		s.sendProof(requester, failure)
	}
}

func (s *probeServer) sendProof(requester *link, proof *standby.Proof) {
	if requester.isClosed {
		return
	}
	message := s.links.composeMessage(requester)
	if message.Proof != nil {
		message = s.links.startMessage(requester) // a message holds one proof
	}
	message.Proof = proof
	// The requester may lack the record of the process that has answered, which decides who yields.
	if record := s.records.getHighestRecord(requester.Peer); record != nil && proof.Nonce != requester.Nonce && proof.Nonce != (standby.Nonce{}) {
		message.Pushed = append(message.Pushed, record)
	}
}
