package standby

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// roundTimeout exceeds the time for which a peer tries a probe.
	roundTimeout = 12 * time.Second
	// lookupTimeout is the time that a dial allows for a name lookup.
	lookupTimeout = 30 * time.Second
)

// Request asks a peer which process answers at the requester's advertised addresses.
type Request struct {
	Challenge uint64
	// Port, if not 0, replaces those addresses with this port of IP, or else of the IP that the peer observes.
	Port uint16
	IP   netip.Addr
	// IsFullSize asks for a challenge and a proof that each fill a packet.
	IsFullSize bool
	// AllowsRelay asks the peer, if nobody answers, to send the challenge on another link of the requester's validator.
	AllowsRelay bool
}

// GetLookupTime returns the time that the probe of the requester's addresses gets in addition for name lookups. A
// full-size probe tells whether peers can dial them, so it must wait as long as a dial.
func (r Request) GetLookupTime(addresses []string) time.Duration {
	if r.IsFullSize && r.Port == 0 && slices.ContainsFunc(addresses, isName) {
		return lookupTimeout
	}
	return 0
}

// Result counts the peers that tried a probe, and those that reached this process.
type Result struct{ AskedCount, ReachedCount int }

// Check holds the replies to one request. Only the Detector modifies it.
type Check struct {
	// ReachedBy lists the peers that reached this process, and FailedBy the others that replied.
	ReachedBy, FailedBy []chain.ValidatorID
	IsFinished          bool
}

// GetResult counts the replies.
func (c *Check) GetResult() Result {
	return Result{AskedCount: len(c.ReachedBy) + len(c.FailedBy), ReachedCount: len(c.ReachedBy)}
}

// DirectResult tells which process completed a handshake with this one.
type DirectResult struct {
	// Nonce is authenticated by a handshake if IsAnswered.
	Nonce      Nonce
	IsAnswered bool
	// IsInconclusive means that the name lookup failed.
	IsInconclusive bool
}

// path is the way in which a process answered.
type path uint8

const (
	pathPeer path = iota
	pathDirect
	pathRelay
)

type answer struct {
	nonce     Nonce
	path      path
	isStandby bool
	// peer has delivered the answer, unless path is pathDirect.
	peer chain.ValidatorID
}

// round collects the answers to one challenge.
type round struct {
	Check
	// record is nil if the validator has none.
	record             *addresstable.Entry
	challenge          uint64
	deadline           time.Duration
	lookupTime         time.Duration
	pendingPeers       []chain.ValidatorID
	pendingDirectCount int
	// inconclusiveCount of the replies were inconclusive.
	inconclusiveCount    int
	isDirectInconclusive bool
	answers              []answer
}

// canFinish applies the deadline only to peers. A direct probe has its own timeouts, for the lookup and the dial.
func (r *round) canFinish(now time.Duration) bool {
	return r.pendingDirectCount == 0 && (now >= r.deadline || len(r.pendingPeers) == 0)
}

func (r *round) isInconclusive() bool {
	return r.isDirectInconclusive || 2*r.inconclusiveCount > r.GetResult().AskedCount
}

func (r *round) removePeer(peer chain.ValidatorID) {
	r.pendingPeers = slices.DeleteFunc(r.pendingPeers, func(pending chain.ValidatorID) bool { return pending == peer })
}

func (r *round) countAnswers(nonce Nonce, path path) (count int) {
	for _, a := range r.answers {
		if a.nonce == nonce && a.path == path {
			count++
		}
	}
	return count
}

func (r *round) hasOtherProcess(self Nonce) bool {
	return slices.ContainsFunc(r.answers, func(a answer) bool { return a.nonce != self })
}

// listDuplicates returns the answers of the processes other than self that are not proven to be in standby.
func (r *round) listDuplicates(self Nonce) []answer {
	return slices.DeleteFunc(slices.Clone(r.answers), func(a answer) bool {
		return a.nonce == self || slices.ContainsFunc(r.answers, func(other answer) bool { return other.nonce == a.nonce && other.isStandby })
	})
}

// StartCheck sends request, with a fresh challenge, to peers.
func (d *Detector) StartCheck(now timing.Instant, request Request, peers []chain.ValidatorID) *Check {
	return &d.startRound(now, request, peers).Check
}

func (d *Detector) startRound(now timing.Instant, request Request, peers []chain.ValidatorID) *round {
	request.Challenge = max(1, d.config.Random.Uint64())
	for _, peer := range peers {
		d.config.Host.SendRequest(peer, request)
	}
	started := &round{record: d.config.Host.GetHighestRecord(), challenge: request.Challenge, deadline: now.Monotonic + roundTimeout, pendingPeers: slices.Clone(peers)}
	if started.record != nil {
		started.lookupTime = request.GetLookupTime(started.record.Addresses)
		started.deadline += started.lookupTime
	}
	d.rounds = append(d.rounds, started)
	d.Deadline.ArmBy(now.Monotonic)
	return started
}

// HandleProof counts a peer's reply. The signature keeps a malicious peer from forcing the node into standby.
func (d *Detector) HandleProof(peer chain.ValidatorID, proof *Proof) {
	for _, r := range d.rounds {
		if r.challenge != proof.Challenge || !slices.Contains(r.pendingPeers, peer) {
			continue
		}
		r.removePeer(peer)
		d.Deadline.ArmBy(0)
		received, isValid := d.parseProof(proof)
		if isValid {
			received.peer = peer
			r.answers = append(r.answers, received)
		} else if proof.IsInconclusive {
			r.inconclusiveCount++
		}
		if isValid && received.nonce == d.config.Nonce && received.path == pathPeer {
			r.ReachedBy = append(r.ReachedBy, peer)
		} else {
			r.FailedBy = append(r.FailedBy, peer)
		}
	}
}

func (d *Detector) parseProof(proof *Proof) (received answer, isValid bool) {
	received = answer{nonce: proof.Nonce, isStandby: !d.verifyProof(activeProofDomain, proof)}
	if proof.IsRelayed {
		received.path = pathRelay
	}
	return received, !received.isStandby || d.verifyProof(standbyProofDomain, proof)
}

// HandleDirectResult ends a probe that [Host.StartDirectProbe] started.
func (d *Detector) HandleDirectResult(challenge uint64, result DirectResult) {
	if r := d.decidingRound; r != nil && r.challenge == challenge {
		r.pendingDirectCount--
		r.isDirectInconclusive = r.isDirectInconclusive || result.IsInconclusive
		if result.IsAnswered {
			r.answers = append(r.answers, answer{nonce: result.Nonce, path: pathDirect})
		}
		d.Deadline.ArmBy(0)
	}
}

// HandlePeerLost stops waiting for the replies of a peer to which no link is left.
func (d *Detector) HandlePeerLost(peer chain.ValidatorID) {
	for _, r := range d.rounds {
		if slices.Contains(r.pendingPeers, peer) {
			r.removePeer(peer)
			d.Deadline.ArmBy(0)
		}
	}
}
