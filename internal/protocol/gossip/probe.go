package gossip

import (
	"cmp"
	"net/netip"

	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
)

// probeServer runs the probes that peers request. A peer can direct one at any address that it could also publish in
// its record, which any node may dial. A probe sends only a handshake, unless the peer's own identity answers.
type probeServer struct {
	links   *linkSet
	records *recordFilter
	// started holds the probes of the current step.
	started []Probe
}

// probeState is the probeServer's state of one link.
type probeState struct {
	// probeCount is the number of running probes that the peer requested on the link.
	probeCount int
	// relayed is the last probe whose challenge was sent on the link.
	relayed Probe
}

func (s *probeServer) takeProbes() []Probe { return takeValue(&s.started) }

func (s *probeServer) receiveMessage(l *link, message *Message) {
	// A request above the limit gets no reply, because "nobody answered" would be false.
	if message.ProbeRequest.Challenge != 0 && l.probeCount < maxProbesPerLink {
		s.startProbe(l, message.ProbeRequest)
	}
	if message.Proof != nil && message.Proof.Challenge == l.relayed.Request.Challenge {
		if requester := s.links.findLink(l.relayed.Requester); requester != nil {
			proof := *message.Proof
			proof.IsRelayed = true
			s.links.composeMessage(requester).Proof = &proof
		}
		l.relayed = Probe{}
	}
}

func (s *probeServer) startProbe(requester *link, request standby.Request) {
	probe := Probe{Dial: Dial{Peer: requester.Peer}, Request: request, Requester: requester.ID}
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
	other := s.links.findNewestLink(func(l *link) bool { return l.Peer == probe.Peer && l.Nonce != requester.Nonce && !l.isUnresponsive })
	switch {
	case proof != nil && !proof.IsInconclusive:
		s.links.composeMessage(requester).Proof = proof
	case probe.Request.AllowsRelay && other != nil:
		other.relayed = probe
		s.links.composeMessage(other).Challenge = probe.Request.Challenge
	default:
		s.links.composeMessage(requester).Proof = &standby.Proof{Challenge: probe.Request.Challenge, IsInconclusive: proof != nil}
	}
}
