package gossip

import (
	"net/netip"

	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
)

// probeServer runs the probes that peers request. A peer can direct one only at its own signed addresses, which any
// node may dial anyway, or at the IP that it connects from.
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
		probe.Addresses = []string{netip.AddrPortFrom(requester.RemoteIP, request.Port).String()}
	} else if record := s.records.getHighestRecord(requester.Peer); record != nil {
		probe.Addresses = record.Addresses
	} else {
		return
	}
	requester.probeCount++
	requester.cost += probeCost
	s.started = append(s.started, probe)
}

func (s *probeServer) finishProbe(probe Probe, proof *standby.Proof) {
	requester := s.links.findLink(probe.Requester)
	if requester == nil {
		return
	}
	requester.probeCount--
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
