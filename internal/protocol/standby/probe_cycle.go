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
	// cycleTimeout exceeds the time for which a peer tries a probe.
	cycleTimeout = 12 * time.Second
	// lookupTimeout is the time that a dial allows for a name lookup.
	lookupTimeout = 30 * time.Second
)

// Request asks a peer which process answers at the requester's advertised addresses.
type Request struct {
	Challenge uint64
	// Port, if not 0, replaces those addresses with this port of IP, or else of the IP that the peer observes.
	Port uint16
	IP   netip.Addr
	// AddressNumber, if not 0, selects one of the advertised addresses, from 1.
	AddressNumber uint32
	// IsFullSize asks for a challenge and a proof that each fill a packet.
	IsFullSize bool
	// AllowsForwarding asks the peer, unless another active process answers, to send the challenge on the other links of the
	// requester's validator.
	AllowsForwarding bool
}

// GetLookupTime returns the time that the probe of the requester's addresses gets in addition for name lookups. A
// full-size probe tells whether peers can dial them, so it must wait as long as a dial.
func (r Request) GetLookupTime(addresses []string) time.Duration {
	if r.IsFullSize && r.Port == 0 && slices.ContainsFunc(addresses, isName) {
		return lookupTimeout
	}
	return 0
}

func isName(address string) bool {
	_, err := netip.ParseAddrPort(address)
	return err != nil
}

// Result counts the peers that tried a probe, and those that reached this process.
type Result struct{ AskedCount, ReachedCount int }

// Check holds the replies to one request. Only the Prober modifies it.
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
}

// process is what one cycle shows about another process of this validator.
type process struct {
	nonce     Nonce
	isStandby bool
	// isReached means that a peer has reached it at the addresses.
	isReached bool
	// status is nil if only a handshake, or peers that drop the status, have found it.
	status *Status
}

// cycle collects the answers to one challenge.
type cycle struct {
	Check
	request Request
	// record is nil if the validator has none.
	record              *addresstable.Entry
	startedAt, deadline time.Duration
	pendingPeers        []chain.ValidatorID
	pendingDirectCount  int
	others              []*process
}

func (r *cycle) isReached() bool { return len(r.ReachedBy) > 0 }

func (r *cycle) addProcess(nonce Nonce) *process {
	if index := slices.IndexFunc(r.others, func(p *process) bool { return p.nonce == nonce }); index >= 0 {
		return r.others[index]
	}
	added := &process{nonce: nonce}
	r.others = append(r.others, added)
	return added
}

// listRivals returns the other processes that are not proven to be in standby.
func (r *cycle) listRivals() []*process {
	return slices.DeleteFunc(slices.Clone(r.others), func(p *process) bool { return p.isStandby })
}

// canFinish does not wait for silent peers once the status of a working rival is known, unless the cycle has yet to show whether
// the addresses lead to that one too.
func (r *cycle) canFinish(now time.Duration) bool {
	isDecisive := func(p *process) bool {
		return p.status != nil && !p.status.HasFailedDisk && (p.isReached || !r.isReached())
	}
	return now >= r.deadline || len(r.pendingPeers)+r.pendingDirectCount == 0 || (r.request.AllowsForwarding && slices.ContainsFunc(r.others, isDecisive))
}

// Prober runs the cycles that show which processes answer for this validator.
type Prober struct {
	config *Config
	// deadline is that of the Detector.
	deadline *timing.Deadline
	cycles   []*cycle
}

// StartCheck sends request, with a fresh challenge, to peers.
func (p *Prober) StartCheck(now timing.Instant, request Request, peers []chain.ValidatorID) *Check {
	return &p.startCycle(now, request, peers).Check
}

func (p *Prober) startCycle(now timing.Instant, request Request, peers []chain.ValidatorID) *cycle {
	request.Challenge = max(1, p.config.Random.Uint64())
	for _, peer := range peers {
		p.config.Host.SendRequest(peer, request)
	}
	r := &cycle{
		request: request, record: p.config.Host.GetHighestRecord(), startedAt: now.Monotonic, deadline: now.Monotonic + cycleTimeout,
		pendingPeers: slices.Clone(peers),
	}
	if r.record != nil {
		r.deadline += request.GetLookupTime(r.record.Addresses)
	}
	p.cycles = append(p.cycles, r)
	p.deadline.ArmBy(now.Monotonic)
	return r
}

// startDirectProbes finds a process that all asked peers deny. Each address has its own probe, because one that leads back to
// this process would answer first.
func (p *Prober) startDirectProbes(r *cycle) {
	if r.record == nil {
		return
	}
	r.pendingDirectCount = len(r.record.Addresses)
	for _, address := range r.record.Addresses {
		p.config.Host.StartDirectProbe(r.request.Challenge, address)
	}
}

func (p *Prober) findCycle(challenge uint64) *cycle {
	if index := slices.IndexFunc(p.cycles, func(r *cycle) bool { return r.request.Challenge == challenge }); index >= 0 {
		return p.cycles[index]
	}
	return nil
}

func (p *Prober) finishCycles(now time.Duration) {
	for _, r := range p.cycles {
		if r.IsFinished = r.canFinish(now); !r.IsFinished {
			p.deadline.ArmBy(r.deadline)
		}
	}
	p.cycles = slices.DeleteFunc(p.cycles, func(r *cycle) bool { return r.IsFinished })
}

// HandleProof counts a peer's reply. otherProof, if not nil, is that of a second process. The signatures keep a malicious peer
// from forcing the node into standby.
func (p *Prober) HandleProof(peer chain.ValidatorID, proof, otherProof *Proof) {
	r := p.findCycle(proof.Challenge)
	if r == nil || !p.removePeer(r, peer) {
		return
	}
	if p.addProof(r, proof) && proof.Nonce == p.config.Nonce && !proof.IsForwarded {
		r.ReachedBy = append(r.ReachedBy, peer)
	} else {
		r.FailedBy = append(r.FailedBy, peer)
	}
	if otherProof != nil && otherProof.Challenge == proof.Challenge {
		p.addProof(r, otherProof)
	}
}

func (p *Prober) addProof(r *cycle, proof *Proof) (isValid bool) {
	rules, self := p.config.Rules, p.config.getSelf()
	isActive := proof.IsActive(rules, self)
	if !isActive && !proof.isStandby(rules, self) {
		return false
	}
	if proof.Nonce != p.config.Nonce {
		other := r.addProcess(proof.Nonce)
		other.isStandby = other.isStandby || !isActive
		other.isReached = other.isReached || !proof.IsForwarded
		if proof.hasValidStatus(rules, self) {
			other.status = proof.Status
		}
	}
	return true
}

// HandleDirectResult ends a probe that [Host.StartDirectProbe] started.
func (p *Prober) HandleDirectResult(challenge uint64, result DirectResult) {
	if r := p.findCycle(challenge); r != nil {
		r.pendingDirectCount--
		if result.IsAnswered && result.Nonce != p.config.Nonce {
			r.addProcess(result.Nonce)
		}
		p.deadline.ArmBy(0)
	}
}

// HandlePeerLost stops waiting for the replies of a peer to which no link is left.
func (p *Prober) HandlePeerLost(peer chain.ValidatorID) {
	for _, r := range p.cycles {
		p.removePeer(r, peer)
	}
}

func (p *Prober) removePeer(r *cycle, peer chain.ValidatorID) (wasPending bool) {
	index := slices.Index(r.pendingPeers, peer)
	if index >= 0 {
		r.pendingPeers = slices.Delete(r.pendingPeers, index, index+1)
		p.deadline.ArmBy(0)
	}
	return index >= 0
}
