// Package addressvote finds the addresses at which a node can be dialed. [Tracker] is a deterministic state machine
// without I/O.
//
// It has one rule: publish what a probe proves. The candidates are the stable public IPs of the machine's interfaces, and
// in each address family the IP that wins a poll of the validators. One peer's report is no candidate, because that peer
// could forward the probe. Nor do a node's eight outbound peers suffice: if a third of the validators lie, they are the
// majority at one node in eleven.
//
// Invariants:
//   - Only a candidate at which a peer has reached this process is published.
//   - The last address stays until another one is proven.
//   - Only a node without any address, in a network of which too few validators answer, takes a candidate from its seeds.
//     It publishes that one only if its own dial reaches it there too, which no peer can forge.
package addressvote

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// stepInterval is the period in which a running attempt sends queries and evaluates the answers.
	stepInterval = time.Second
	// The pause between attempts doubles from initialPause up to the lowest limit that applies.
	initialPause = time.Second
	// maxReportPause applies after a peer has reported an unknown IP.
	maxReportPause = 8 * time.Second
	// maxMemberPause leaves time for a check and a search within a minute.
	maxMemberPause   = 15 * time.Second
	maxUnprovenPause = 30 * time.Second
	// maxIdlePause leaves time for two checks within ten minutes.
	maxIdlePause = 4 * time.Minute
	// maxPollBackoff bounds the pause after consecutive polls of one family without a winner. It doubles from initialPause.
	maxPollBackoff = maxIdlePause
)

// Host is the gossip protocol around a Tracker.
type Host interface {
	// ListValidators returns the registry, which the caller must not modify.
	ListValidators() []chain.ValidatorID
	// GetPublished returns the addresses of the node's own record. canPublish is false in standby, and while that
	// record is contested. A takeover then leaves the node without addresses.
	GetPublished() (addresses []string, canPublish bool)
	// CanQuery reports whether an address of the peer may be in the query's family.
	CanQuery(query Query) bool
	// StartQuery must end in [Tracker.HandleAnswer].
	StartQuery(query Query)
	// StartProbe asks up to peerCount peers to dial endpoint. getResult returns their replies so far.
	StartProbe(endpoint netip.AddrPort, peerCount int) (getResult func() ProbeResult)
	// StartSelfProbe dials endpoint from this process, and later reports whether this process has answered.
	StartSelfProbe(endpoint netip.AddrPort, report func(isReached bool))
	Publish(addresses []string) error
}

// InterfaceIP is an IP of one of the machine's network interfaces.
type InterfaceIP struct {
	IP netip.Addr
	// IsTemporary marks an IPv6 privacy address, and one whose prefix is deprecated.
	IsTemporary bool
}

// Config is the initial state of a Tracker.
type Config struct {
	Self chain.ValidatorID
	// Seeds does not contain Self.
	Seeds []chain.ValidatorID
	// Port is published with each IP.
	Port                  uint16
	AllowPrivateAddresses bool
	ListInterfaceIPs      func() []InterfaceIP
	Random                *rand.Rand
	Host                  Host
}

// Status is the result of the last attempt.
type Status struct {
	// Candidates is empty if the machine has no public IP and no poll had a winner.
	Candidates []CandidateStatus
	// FailureCount is the number of consecutive searches that proved no address.
	FailureCount int
}

// CandidateStatus is the result of the probe of one address.
type CandidateStatus struct {
	Address string
	ProbeResult
}

// Tracker runs one attempt at a time. A check has a few peers probe the known candidates. A search also polls, asks more
// peers, and publishes. It runs when a check or a report disagrees with the record, and until an address is proven.
type Tracker struct {
	// Deadline is when the host must call Advance.
	Deadline timing.Deadline

	config   Config
	isMember bool
	running  *attempt // or nil
	status   Status
	// isStarted is false until the first report. Earlier attempts would have no peer to ask.
	isStarted   bool
	needsSearch bool
	// reportedIP is the last reported IP that was no candidate, or the zero value.
	reportedIP netip.Addr
	// interfaceIPs and winners are those that the last attempt and the last search found.
	interfaceIPs []InterfaceIP
	winners      []netip.Addr
	// seedIPs are those that the seeds supplied in the last search. Unlike winners, they are no candidates of a check.
	seedIPs []netip.Addr
	// formerIPs are those of the last own record, and provenIPs those of them at which a peer has reached this process.
	formerIPs, provenIPs []netip.Addr
	// lostPolls is indexed by Query.IsIPv6.
	lostPolls   map[bool]pollBackoff
	searchCount uint64
	pauseCount  int
	lastEndAt   time.Duration
}

// pollBackoff limits the dials for a poll that cannot be won.
type pollBackoff struct {
	lossCount int
	retryAt   time.Duration
	// reports are those of the last poll.
	reports map[chain.ValidatorID]netip.Addr
}

// NewTracker returns a Tracker that waits for a report.
func NewTracker(config Config) *Tracker {
	return &Tracker{config: config, lostPolls: map[bool]pollBackoff{}}
}

// GetStatus returns a value that the caller must not modify.
func (t *Tracker) GetStatus() Status { return t.status }

// SetMember tells whether the node is a member of an announced or active committee.
func (t *Tracker) SetMember(now time.Duration, isMember bool) {
	t.isMember = isMember
	t.scheduleAttempt(now)
}

// HandleReport takes the IP that the peer of a new link observes, which may be the zero value. Any validator can open an
// inbound link at any time, so those count only while no address is proven.
func (t *Tracker) HandleReport(now time.Duration, peer chain.ValidatorID, ip netip.Addr, isOutbound bool) {
	t.isStarted = true
	if t.canPublishIP(ip) && !t.isKnown(ip) && (isOutbound || t.status.FailureCount > 0) {
		t.reportedIP = ip
		// A changed answer suggests that a partition has healed.
		lost := t.lostPolls[ip.Is6()]
		if answer, wasAsked := lost.reports[peer]; isOutbound && wasAsked && answer != ip {
			t.lostPolls[ip.Is6()] = pollBackoff{lossCount: lost.lossCount}
		}
		if t.running != nil && !t.running.isSearch {
			t.running = nil // it may be waiting on links that broke when the IP changed
		}
	}
	if t.running != nil && isOutbound {
		t.repeatUnansweredProbe(ip)
	}
	t.scheduleAttempt(now)
}

// repeatUnansweredProbe uses a new link for the winner of a poll, because the change of the IP may have broken all others.
func (t *Tracker) repeatUnansweredProbe(ip netip.Addr) {
	for _, c := range t.running.candidates {
		if c.ip == ip && c.origin == originPoll && c.ReachedCount+c.FailedCount == 0 && !c.isRepeated {
			c.isRepeated = true
			c.getResult = t.startProbe(ip)
		}
	}
}

func (t *Tracker) startProbe(ip netip.Addr) func() ProbeResult {
	return t.config.Host.StartProbe(netip.AddrPortFrom(ip, t.config.Port), t.running.getPeerCount())
}

// HandleAnswer ends query. ip is the zero value if the validator reported none.
func (t *Tracker) HandleAnswer(query Query, ip netip.Addr) {
	if t.running == nil || query.Search != t.searchCount {
		return
	}
	if !t.canPublishIP(ip) || ip.Is6() != query.IsIPv6 {
		ip = netip.Addr{}
	}
	for _, p := range t.running.polls {
		if p.query.IsIPv6 == query.IsIPv6 {
			p.addAnswer(query.Peer, ip)
		}
	}
}

// Advance starts, continues or ends an attempt.
func (t *Tracker) Advance(now time.Duration) {
	published := t.listPublishedIPs()
	if len(published) > 0 {
		t.formerIPs = published
	}
	if _, canPublish := t.config.Host.GetPublished(); !canPublish {
		t.running = nil
		t.Deadline.ArmBy(now + stepInterval) // an attempt must follow a takeover at once
		return
	}
	if t.running == nil {
		t.startAttempt(now)
	}
	t.advancePolls(now)
	t.running.readProbes()
	selected := t.running.selectIPs(published)
	// An IP of an earlier process stays in its record until a probe fails, but only a probe puts it into a new one.
	t.provenIPs = slices.DeleteFunc(slices.Clone(selected), func(ip netip.Addr) bool {
		return !slices.Contains(t.provenIPs, ip) && !t.running.provesAny([]netip.Addr{ip})
	})
	if t.running.isSearch && len(t.provenIPs) > 0 && (!haveSameIPs(selected, published) || t.hasForeignAddress()) {
		t.publishIPs(t.provenIPs)
	}
	if t.running.isFinished() {
		t.finishAttempt(now)
	} else {
		t.Deadline.ArmBy(now + stepInterval)
	}
}

func (t *Tracker) scheduleAttempt(now time.Duration) {
	if !t.isStarted || t.running != nil {
		return
	}
	maxPause := maxIdlePause
	switch {
	case t.hasUnknownReport():
		maxPause = maxReportPause
	case t.isMember:
		maxPause = maxMemberPause
	case t.needsSearch:
		maxPause = maxUnprovenPause
	}
	// The first link needs a moment to fill an empty address table.
	t.Deadline.ArmBy(max(now+initialPause, t.lastEndAt+timing.ComputeBackoff(initialPause, maxPause, t.pauseCount)))
}

func (t *Tracker) startAttempt(now time.Duration) {
	published := t.listPublishedIPs()
	t.running = &attempt{isSearch: t.needsSearch || t.hasUnknownReport() || len(published) == 0 || t.hasForeignAddress()}
	t.reportedIP = netip.Addr{}
	t.interfaceIPs = t.config.ListInterfaceIPs()
	if t.running.isSearch {
		t.searchCount++
		t.winners, t.seedIPs = nil, nil
		for _, isIPv6 := range []bool{false, true} {
			if now < t.lostPolls[isIPv6].retryAt {
				continue
			}
			// The seeds supply no candidate in the first search, whose address table may be incomplete.
			asksSeeds := len(t.formerIPs) == 0 && t.searchCount > 1
			t.running.polls = append(t.running.polls, startPoll(t.config, Query{Search: t.searchCount, IsIPv6: isIPv6}, asksSeeds))
		}
	}
	for _, ip := range t.formerIPs {
		t.addCandidate(ip, originRecord)
	}
	for _, ip := range t.winners {
		t.addCandidate(ip, originPoll)
	}
	// On a machine with many IPs, each attempt tries others.
	for _, index := range t.config.Random.Perm(len(t.interfaceIPs)) {
		ip, hasSlot := t.interfaceIPs[index].IP, len(t.running.candidates)+len(t.running.polls) < MaxCandidateCount
		if chain.IsPublicIP(ip) && (hasSlot || slices.Contains(published, ip)) {
			t.addCandidate(ip, originInterface)
		}
	}
}

func (t *Tracker) addCandidate(ip netip.Addr, origin origin) {
	// Peers observe a privacy address as the source of all connections, but it expires within days.
	if origin != originRecord && slices.Contains(t.interfaceIPs, InterfaceIP{IP: ip, IsTemporary: true}) {
		return
	}
	for _, c := range t.running.candidates {
		if c.ip == ip {
			c.origin = max(c.origin, origin)
			return
		}
	}
	t.running.candidates = append(t.running.candidates, &candidate{origin: origin, ip: ip, getResult: t.startProbe(ip)})
}

// addSeedCandidate requires a self-probe for ip, unless an interface has it.
func (t *Tracker) addSeedCandidate(ip netip.Addr) {
	knownCount := len(t.running.candidates)
	t.seedIPs = append(t.seedIPs, ip)
	t.addCandidate(ip, originPoll)
	for _, c := range t.running.candidates[knownCount:] {
		c.selfProbe = selfProbePending
		t.config.Host.StartSelfProbe(netip.AddrPortFrom(ip, t.config.Port), c.finishSelfProbe)
	}
}

func (t *Tracker) advancePolls(now time.Duration) {
	var remaining []*poll
	for _, p := range t.running.polls {
		p.sendQueries(now)
		if winner, hasWinner := p.findWinner(now); hasWinner {
			delete(t.lostPolls, p.query.IsIPv6)
			t.winners = append(t.winners, winner)
			t.addCandidate(winner, originPoll)
		} else if reported, hasMajority := p.findSeedMajority(now); hasMajority {
			delete(t.lostPolls, p.query.IsIPv6)
			t.addSeedCandidate(reported)
		} else if !p.isExhausted(now) {
			remaining = append(remaining, p)
		} else if len(p.reports) > batchSize {
			lossCount := t.lostPolls[p.query.IsIPv6].lossCount + 1
			t.lostPolls[p.query.IsIPv6] = pollBackoff{lossCount, now + timing.ComputeBackoff(initialPause, maxPollBackoff, lossCount), p.reports}
		}
	}
	t.running.polls = remaining
}

func (t *Tracker) publishIPs(ips []netip.Addr) {
	addresses := make([]string, len(ips))
	for index, ip := range ips {
		addresses[index] = t.formatAddress(ip)
	}
	_ = t.config.Host.Publish(addresses) // the only error is a record with the maximum version
}

func (t *Tracker) finishAttempt(now time.Duration) {
	finished, published := t.running, t.listPublishedIPs()
	t.running = nil
	if !finished.isSearch && !finished.agreesWith(published) {
		t.needsSearch = true
		t.Deadline.ArmBy(now)
		return
	}
	t.needsSearch = !finished.provesAny(published)
	status := Status{}
	if t.needsSearch {
		status.FailureCount = t.status.FailureCount + 1
	}
	for _, c := range finished.candidates {
		status.Candidates = append(status.Candidates, CandidateStatus{Address: t.formatAddress(c.ip), ProbeResult: c.ProbeResult})
	}
	t.status = status
	t.pauseCount++
	if status.FailureCount == 1 {
		t.pauseCount = 0
	}
	t.lastEndAt = now
	t.scheduleAttempt(now)
}

func (t *Tracker) formatAddress(ip netip.Addr) string {
	return netip.AddrPortFrom(ip, t.config.Port).String()
}

func (t *Tracker) listPublishedIPs() (ips []netip.Addr) {
	published, _ := t.config.Host.GetPublished()
	for _, address := range published {
		if endpoint, err := netip.ParseAddrPort(address); err == nil && endpoint.Port() == t.config.Port {
			ips = append(ips, endpoint.Addr())
		}
	}
	return ips
}

// hasForeignAddress reports whether the record has a name or another port, from an earlier configuration.
func (t *Tracker) hasForeignAddress() bool {
	published, _ := t.config.Host.GetPublished()
	return len(published) > len(t.listPublishedIPs())
}

func (t *Tracker) hasUnknownReport() bool { return t.reportedIP.IsValid() && !t.isKnown(t.reportedIP) }

func (t *Tracker) isKnown(ip netip.Addr) bool {
	return slices.Contains(t.listPublishedIPs(), ip) || slices.Contains(t.winners, ip) || slices.Contains(t.seedIPs, ip) ||
		slices.ContainsFunc(t.interfaceIPs, func(local InterfaceIP) bool { return local.IP == ip })
}

func (t *Tracker) canPublishIP(ip netip.Addr) bool {
	return ip.IsValid() && (t.config.AllowPrivateAddresses || chain.IsPublicIP(ip))
}

func haveSameIPs(a, b []netip.Addr) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(ip netip.Addr) bool { return !slices.Contains(b, ip) })
}
