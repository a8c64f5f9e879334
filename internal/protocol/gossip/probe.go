package gossip

import (
	"cmp"
	"net/netip"
	"time"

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
	links   *linkSet
	records *recordFilter
	// started holds the probes of the current step.
	started       []Probe
	relayDeadline timing.Deadline
}

// probeState is the probeServer's state of one link.
type probeState struct {
	// probeCount is the number of running probes that the peer requested on the link.
	probeCount int
	// relayed is the last probe whose challenge was sent on the link.
	relayed Probe
	// relayFailure is its result if no proof arrives by relayExpiresAt.
	relayFailure   *standby.Proof
	relayExpiresAt time.Duration
}

func (s *probeServer) takeProbes() []Probe { return takeValue(&s.started) }

func (s *probeServer) receiveMessage(l *link, message *Message) {
	// A request above the limit gets no reply, because "nobody answered" would be false.
	if message.ProbeRequest.Challenge != 0 && l.probeCount < maxProbesPerLink {
		s.startProbe(l, message.ProbeRequest)
	}
	if message.Proof != nil && message.Proof.Challenge == l.relayed.Request.Challenge {
		proof := *message.Proof
		proof.IsRelayed = true
		s.finishRelay(l, &proof)
	}
}

func (s *probeServer) finishRelay(l *link, proof *standby.Proof) {
	if requester := s.links.findLink(takeValue(&l.relayed).Requester); requester != nil {
		s.links.composeMessage(requester).Proof = proof
	}
}

// expireRelays reports the failed probe if a process has not answered on its link, which outlasts it if it hangs.
func (s *probeServer) expireRelays() {
	for _, l := range s.links.open {
		switch {
		case l.relayed.Requester == 0:
		case s.clock.now < l.relayExpiresAt:
			s.relayDeadline.ArmBy(l.relayExpiresAt)
		default:
			s.finishRelay(l, l.relayFailure)
		}
	}
}

// notifyDuplicates challenges the processes of a validator that has links from several, which makes each look for the
// other. On copies of one disk they may have no other reason to.
func (s *probeServer) notifyDuplicates() {
	for _, l := range s.links.open {
		if !l.isUnresponsive && l.relayed.Requester == 0 && s.findOtherProcess(l) != nil {
			s.links.composeMessage(l).Challenge = duplicateChallenge
		}
	}
}

// findOtherProcess returns a responsive link to another process of l's validator, or nil.
func (s *probeServer) findOtherProcess(l *link) *link {
	return s.links.findNewestLink(func(other *link) bool { return other.Peer == l.Peer && other.Nonce != l.Nonce && !other.isUnresponsive })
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
	other := s.findOtherProcess(requester)
	failure := &standby.Proof{Challenge: probe.Request.Challenge, IsInconclusive: proof != nil}
	switch {
	case proof != nil && !proof.IsInconclusive:
		s.links.composeMessage(requester).Proof = proof
	case probe.Request.AllowsRelay && other != nil:
		other.relayed, other.relayFailure = probe, failure
		other.relayExpiresAt = max(probe.requestedAt+relayTimeout, s.clock.now+minRelayTimeout) + LagFactor*s.clock.lag
		s.relayDeadline.ArmBy(other.relayExpiresAt)
		s.links.composeMessage(other).Challenge = probe.Request.Challenge
	default:
		s.links.composeMessage(requester).Proof = failure
	}
}
