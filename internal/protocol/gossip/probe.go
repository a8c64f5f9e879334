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
	// A forwarded challenge is awaited for minForwardTimeout. If nobody has answered at the addresses, it is awaited until forwardTimeout
	// after the request, so that the reply still falls into the requester's probe cycle.
	forwardTimeout    = 9500 * time.Millisecond
	minForwardTimeout = 1500 * time.Millisecond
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
	started           []Probe
	challenges        []*forwardedChallenge
	challengeDeadline timing.Deadline
}

// probeState is the probeServer's state of one link.
type probeState struct {
	// probeCount is the number of running probes and forwarded challenges that the peer requested on the link.
	probeCount int
	// hasFailed means that the link has closed without an eviction by either end.
	hasFailed bool
}

// forwardedChallenge is a probe that found no other active process, and whose challenge was sent to the remaining processes of the
// requester's validator. The first proof of an active one ends it.
type forwardedChallenge struct {
	requester *link
	challenge uint64
	// pending holds the links on which no proof has arrived.
	pending []*link
	// dialed is the proof of the process at the addresses, and forwarded the last one from a link. Either may be nil.
	dialed, forwarded *standby.Proof
	expiresAt         time.Duration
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
	index := slices.IndexFunc(s.challenges, func(r *forwardedChallenge) bool {
		return r.challenge == proof.Challenge && slices.Contains(r.pending, l)
	})
	if index < 0 {
		return
	}
	r := s.challenges[index]
	proof.IsForwarded = true
	r.forwarded = &proof
	r.pending = slices.DeleteFunc(r.pending, func(other *link) bool { return other == l })
	if len(r.pending) > 0 {
		l.cost += signatureCost
		if !proof.IsActive(s.rules, l.Peer) {
			return
		}
	}
	s.removeChallenge(r)
	s.sendReply(r)
}

func (s *probeServer) removeChallenge(removed *forwardedChallenge) {
	removed.requester.probeCount--
	s.challenges = slices.DeleteFunc(s.challenges, func(r *forwardedChallenge) bool { return r == removed })
}

// expireChallenges reports the result if a process has not answered on its link, which outlasts it if it hangs, or fails meanwhile.
// After an eviction of that link, "nobody answered" could be false.
func (s *probeServer) expireChallenges() {
	for _, r := range slices.Clone(s.challenges) {
		if s.clock.now < r.expiresAt {
			s.challengeDeadline.ArmBy(r.expiresAt)
			continue
		}
		s.removeChallenge(r)
		if r.dialed != nil || !slices.ContainsFunc(r.pending, func(l *link) bool { return l.isClosed && !l.hasFailed }) {
			s.sendReply(r)
		}
	}
}

// notifyDuplicates challenges the processes of a validator that has links from several, which makes each look for the
// other. On copies of one disk they may have no other reason to.
func (s *probeServer) notifyDuplicates() {
	for _, l := range s.links.open {
		if !l.isUnresponsive && !s.hasPendingChallenge(l) && len(s.listOtherProcesses(l)) > 0 {
			s.links.composeMessage(l).Challenge = duplicateChallenge
		}
	}
}

// hasPendingChallenge reports whether a further challenge on l could replace one whose proof is awaited.
func (s *probeServer) hasPendingChallenge(l *link) bool {
	return slices.ContainsFunc(s.challenges, func(r *forwardedChallenge) bool { return slices.Contains(r.pending, l) })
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
		if number := request.AddressNumber; number > 0 && uint64(number) <= uint64(len(record.Addresses)) {
			probe.Addresses = record.Addresses[number-1 : number]
		}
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

// sendResult forwards the challenge also if the requester itself has answered: a process that nobody dials may be active too.
func (s *probeServer) sendResult(requester *link, probe Probe, proof *standby.Proof) {
	r := &forwardedChallenge{requester: requester, challenge: probe.Request.Challenge, dialed: proof}
	if probe.Request.AllowsForwarding {
		r.pending = slices.DeleteFunc(s.listOtherProcesses(requester), func(l *link) bool { return proof != nil && l.Nonce == proof.Nonce })
	}
	if len(r.pending) == 0 || (proof != nil && proof.Nonce != requester.Nonce && proof.IsActive(s.rules, requester.Peer)) {
		s.sendReply(r)
		return
	}
	r.expiresAt = s.clock.now + minForwardTimeout
	if proof == nil {
		r.expiresAt = max(r.expiresAt, probe.requestedAt+forwardTimeout)
	}
	r.expiresAt += LagFactor * s.clock.lag
	s.challenges = append(s.challenges, r)
	s.challengeDeadline.ArmBy(r.expiresAt)
	requester.probeCount++
	for _, other := range r.pending {
		s.links.composeMessage(other).Challenge = r.challenge
	}
}

func (s *probeServer) sendReply(r *forwardedChallenge) {
	if r.requester.isClosed {
		return
	}
	message := s.links.composeMessage(r.requester)
	if message.Proof != nil {
		message = s.links.startMessage(r.requester) // a message holds one reply
	}
	message.Proof = cmp.Or(r.dialed, r.forwarded, &standby.Proof{Challenge: r.challenge})
	if r.dialed != nil {
		message.OtherProof = r.forwarded
	}
	// The requester may lack the record of the process that has answered.
	hasOtherProcess := r.forwarded != nil || (r.dialed != nil && r.dialed.Nonce != r.requester.Nonce)
	if record := s.records.getHighestRecord(r.requester.Peer); record != nil && hasOtherProcess {
		message.Pushed = append(message.Pushed, record)
	}
}
