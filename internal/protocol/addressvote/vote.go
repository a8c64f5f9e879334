// Package addressvote finds a node's public IPv4 and IPv6 addresses from the source IPs that its peers observe. [Vote]
// is a deterministic state machine without I/O.
//
// A node's eight outbound peers are too few to decide: if a third of the validators lie, they are the majority at one
// node in eleven. So a report that differs from the published address only starts a poll of validators drawn from the
// whole registry, which continues until chance cannot explain its result.
//
// Invariants:
//   - An address is replaced only by one that won a poll or belongs to a local interface, and that a probe reached.
//   - Only a node without any address, in a network of which too few validators answer, trusts its seeds instead.
package addressvote

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
)

const (
	// initialDelay lets the first link fill an empty address table.
	initialDelay = time.Second
	// batchInterval is the time after which unanswered queries no longer delay the next batch.
	batchInterval = time.Second
	// answerTimeout ends a poll after its last batch.
	answerTimeout = 3 * time.Second
	// The pause between attempts doubles from initialPause to maxRetryPause. A new report limits it to maxReportPause.
	initialPause   = time.Second
	maxReportPause = 8 * time.Second
	maxRetryPause  = time.Minute
)

// Query asks one validator, on a connection of its own, which source IP it observes.
type Query struct {
	Poll   uint64
	Peer   chain.ValidatorID
	IsIPv6 bool
}

// Host is the gossip protocol around a Vote.
type Host interface {
	// ListValidators returns the registry, which the caller must not modify.
	ListValidators() []chain.ValidatorID
	// GetPublished returns the addresses of the node's own record. canPublish is false in standby.
	GetPublished() (addresses []string, canPublish bool)
	// StartQuery returns false if no address of that family is known. Otherwise [Vote.HandleAnswer] must follow.
	StartQuery(query Query) bool
	// StartProbe asks peers to dial endpoint, and later reports whether this process answered.
	StartProbe(endpoint netip.AddrPort, report func(isReached bool))
	Publish(addresses []string) error
}

// Config is the initial state of a Vote.
type Config struct {
	Self chain.ValidatorID
	// Seeds does not contain Self.
	Seeds []chain.ValidatorID
	// Port is published with each IP.
	Port                  uint16
	AllowPrivateAddresses bool
	// IsLocalIP reports whether a network interface of this machine has the IP.
	IsLocalIP func(netip.Addr) bool
	Random    *rand.Rand
	Host      Host
}

// Vote runs one attempt at a time: a poll, and then a probe of its winner.
type Vote struct {
	// Deadline is when the host must call Advance.
	Deadline timing.Deadline

	config Config
	// candidates holds, for each address family, the last reported IP that is neither published nor refuted.
	candidates []netip.Addr
	poll       *poll
	pollCount  uint64
	// current is the candidate of the running attempt, or the zero value.
	current netip.Addr
	// isFinished means that the running attempt has ended, and that Advance must schedule the next.
	isFinished bool
	// isBehindNAT tells, for IPv6 and for IPv4, whether the last winner was no local IP.
	isBehindNAT  map[bool]bool
	isConfirmed  bool
	attemptCount int
	lastEndAt    time.Duration
}

// New returns a Vote that waits for a report.
func New(config Config) *Vote { return &Vote{config: config, isBehindNAT: map[bool]bool{}} }

// HandleReport takes the IP that the peer of a new link observes. Any validator can open an inbound link at any time,
// so those count only until an attempt has succeeded.
func (v *Vote) HandleReport(now time.Duration, ip netip.Addr, isOutbound bool) {
	if !v.canPublishIP(ip) || v.isPublished(ip) || (v.isConfirmed && !isOutbound) {
		return
	}
	v.candidates = slices.Insert(slices.DeleteFunc(v.candidates, hasFamilyOf(ip)), 0, ip)
	if now-v.lastEndAt > 2*maxRetryPause {
		v.attemptCount = 0
	}
	if !v.current.IsValid() {
		v.Deadline.ArmBy(max(now+initialDelay, v.lastEndAt+timing.ComputeBackoff(initialPause, maxReportPause, v.attemptCount)))
	}
}

// HandleAnswer ends query. ip is the zero value if the validator reported none.
func (v *Vote) HandleAnswer(query Query, ip netip.Addr) {
	p := v.poll
	if p == nil || p.id != query.Poll {
		return
	}
	p.pendingCount--
	if v.canPublishIP(ip) && ip.Is6() == p.isIPv6 {
		p.reports[query.Peer] = ip
	}
	if _, hasWinner := p.findWinner(); hasWinner || p.pendingCount == 0 {
		v.Deadline.ArmBy(0)
	}
}

// Advance starts, continues or ends an attempt.
func (v *Vote) Advance(now time.Duration) {
	if !v.current.IsValid() && len(v.candidates) > 0 {
		v.current, v.candidates = v.candidates[0], v.candidates[1:]
		v.startAttempt()
	}
	if v.poll != nil {
		v.advancePoll(now)
	}
	if v.isFinished {
		v.current, v.isFinished, v.lastEndAt = netip.Addr{}, false, now
		v.attemptCount++
		if v.candidates = slices.DeleteFunc(v.candidates, v.isPublished); len(v.candidates) > 0 {
			v.Deadline.ArmBy(now + timing.ComputeBackoff(initialPause, maxRetryPause, v.attemptCount-1))
		}
	}
}

func (v *Vote) startAttempt() {
	published, canPublish := v.config.Host.GetPublished()
	// Without NAT no vote is needed, which matters for IPv6: most validators may be unable to answer in that family.
	// A published local IP stays, so that a peer cannot switch the node between two of its interfaces.
	hasLocalAddress := slices.ContainsFunc(v.listPublishedIPs(), func(ip netip.Addr) bool { return hasFamilyOf(v.current)(ip) && v.config.IsLocalIP(ip) })
	switch {
	case !canPublish:
		v.attemptCount = 0 // this attempt cost nothing, and the next one must follow a takeover at once
		v.finishAttempt(false)
	case chain.IsPublicIP(v.current) && v.config.IsLocalIP(v.current) && !hasLocalAddress && !v.isBehindNAT[v.current.Is6()]:
		v.adoptIP(v.current)
	default:
		v.startPoll(len(published) == 0)
	}
}

func (v *Vote) startPoll(asksSeeds bool) {
	validators := v.config.Host.ListValidators()
	others := slices.DeleteFunc(slices.Clone(validators), func(id chain.ValidatorID) bool { return id == v.config.Self })
	v.config.Random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	v.pollCount++
	v.poll = &poll{
		id: v.pollCount, isIPv6: v.current.Is6(), undrawn: others[:min(len(others), maxDrawCount)], faultLimit: (len(validators) - 1) / 3,
		drawn: map[chain.ValidatorID]bool{}, reports: map[chain.ValidatorID]netip.Addr{},
	}
	if asksSeeds {
		for _, seed := range v.config.Seeds {
			v.askValidator(seed)
		}
	}
}

func (v *Vote) askValidator(peer chain.ValidatorID) {
	p := v.poll
	if _, isAsked := p.reports[peer]; !isAsked && v.config.Host.StartQuery(Query{Poll: p.id, Peer: peer, IsIPv6: p.isIPv6}) {
		p.reports[peer] = netip.Addr{}
		p.pendingCount++
	}
}

func (v *Vote) advancePoll(now time.Duration) {
	p := v.poll
	for isBatchDue := true; ; isBatchDue = p.pendingCount == 0 {
		if winner, hasWinner := p.findWinner(); hasWinner {
			v.poll, v.isBehindNAT[p.isIPv6] = nil, !v.config.IsLocalIP(winner)
			v.adoptIP(winner)
			return
		}
		if !isBatchDue || len(p.undrawn) == 0 {
			break
		}
		batch := p.undrawn[:min(len(p.undrawn), batchSize)]
		p.undrawn = p.undrawn[len(batch):]
		for _, peer := range batch {
			p.drawn[peer] = true
			v.askValidator(peer)
		}
		p.lastBatchAt = now
	}
	if p.pendingCount > 0 && now-p.lastBatchAt < answerTimeout {
		v.Deadline.ArmBy(now + batchInterval)
		return
	}
	v.poll, p.pendingCount = nil, 0
	v.concludeExhaustedPoll(p)
}

// concludeExhaustedPoll lets a new network start, in which no validator has a record yet. A node without an address
// takes the majority of its seeds, or of all answers if it is the only seed. The first poll does not count, because
// the address table may have been incomplete.
func (v *Vote) concludeExhaustedPoll(p *poll) {
	ip, isElected := p.findWinner()
	if published, _ := v.config.Host.GetPublished(); !isElected && len(published) == 0 && v.pollCount > 1 {
		var voteCount, answerCount int
		ip, voteCount, answerCount = p.findLeader(func(voter chain.ValidatorID) bool {
			return len(v.config.Seeds) == 0 || slices.Contains(v.config.Seeds, voter)
		})
		isElected = 2*voteCount > answerCount
	}
	if isElected {
		v.adoptIP(ip)
	} else {
		v.finishAttempt(false)
	}
}

// adoptIP publishes a node's first address without a probe: an unreachable address is no worse than none, and the
// health check can then name it.
func (v *Vote) adoptIP(ip netip.Addr) {
	if published, _ := v.config.Host.GetPublished(); len(published) == 0 || v.isPublished(ip) {
		v.finishAttempt(v.publishIP(ip))
		return
	}
	v.config.Host.StartProbe(netip.AddrPortFrom(ip, v.config.Port), func(isReached bool) {
		v.finishAttempt(isReached && v.publishIP(ip))
		v.Deadline.ArmBy(0)
	})
}

// publishIP keeps the published IP of the other family. IPv4 goes first.
func (v *Vote) publishIP(ip netip.Addr) bool {
	ips := append(slices.DeleteFunc(v.listPublishedIPs(), hasFamilyOf(ip)), ip)
	slices.SortFunc(ips, netip.Addr.Compare)
	addresses := make([]string, len(ips))
	for index, ip := range ips {
		addresses[index] = netip.AddrPortFrom(ip, v.config.Port).String()
	}
	return v.config.Host.Publish(addresses) == nil
}

func (v *Vote) finishAttempt(hasSucceeded bool) {
	v.isFinished, v.isConfirmed = true, v.isConfirmed || hasSucceeded
	if !hasSucceeded && !slices.ContainsFunc(v.candidates, hasFamilyOf(v.current)) {
		v.candidates = append(v.candidates, v.current)
	}
}

func (v *Vote) listPublishedIPs() (ips []netip.Addr) {
	published, _ := v.config.Host.GetPublished()
	for _, address := range published {
		if endpoint, err := netip.ParseAddrPort(address); err == nil && endpoint.Port() == v.config.Port {
			ips = append(ips, endpoint.Addr())
		}
	}
	return ips
}

func (v *Vote) isPublished(ip netip.Addr) bool { return slices.Contains(v.listPublishedIPs(), ip) }

func (v *Vote) canPublishIP(ip netip.Addr) bool {
	return ip.IsValid() && (v.config.AllowPrivateAddresses || chain.IsPublicIP(ip))
}

func hasFamilyOf(ip netip.Addr) func(netip.Addr) bool {
	return func(other netip.Addr) bool { return other.Is6() == ip.Is6() }
}
