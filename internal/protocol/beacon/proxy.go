package beacon

import (
	"maps"
	"math/big"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/threshold"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// proxyState carries one round's partial signatures across an incomplete mesh.
//
// A member that cannot complete a round names in its request the members to which it has no connection. The receiver asks
// those of them to which it is connected, and proxies each of their partial signatures that it holds or gets. That request
// names nobody, so requests never loop. Longer paths form because the members on them request the same round themselves.
// A member proxies only what it has verified, so the sender of an invalid signature is always at fault.
//
// The signers may be connected only through non-members. So every node also proxies on its gossip links, by the same rules,
// for a few of the rounds that are stalled on it.
type proxyState struct {
	// isRequested means that this node has asked for proxied partial signatures.
	isRequested bool
	// isOnLinks means that it has also done so on its gossip links, and servesLinks that it serves the subscribers there.
	isOnLinks, servesLinks bool
	subscribers            []subscriber
	// askedMembers has a bit for each position that this node has asked on behalf of a subscriber.
	askedMembers big.Int
	// unverified holds the partial signatures that were proxied to this node, or that it is to proxy.
	unverified []candidate
}

type subscriber struct {
	route Route
	// missing has a bit for each position that the subscriber has asked for and not been sent.
	missing *big.Int
}

// collector gathers the partial signatures of pending rounds, and proxies them. It owns each round's proxyState.
type collector struct {
	now               *timing.Instant
	outbox            *outbox
	peers             *peerTable
	rounds            *roundTable
	signer            *signer
	load              *loadLimiter
	delegationLimiter *productionLimiter
}

func (c *collector) handlePartial(e *epochState, sender chain.ValidatorID, message Message) {
	signer := e.positions[sender]
	c.refundFurtherShares(e, sender, message)
	// A collector needs only a threshold of the partial signatures that it gets, so the others are not charged.
	if e.Rounds.Contains(message.Round) {
		return
	}
	p := c.rounds.openRoundForPeer(e, sender, message)
	if p == nil || p.hasPartial(signer) {
		c.outbox.chargePeer(sender, unusedSignatureCost)
		return
	}
	if !e.isWellSized(signer, message.Partial) {
		c.rounds.excludePeer(p, sender)
		return
	}
	c.addPartial(p, signer, heldPartial{encoded: message.Partial})
}

// refundFurtherShares makes a heavy member's frame cost as much as that of a weight of 1, once for each round near the mark.
// A budget does not grow with the weight, and the frames of a weight of f would exceed it at two rounds per second.
func (c *collector) refundFurtherShares(e *epochState, sender chain.ValidatorID, message Message) {
	signer := e.positions[sender]
	byteCount := len(message.Partial) - int(threshold.SelectEncoding(e.Announcement))
	distance := max(message.Round, e.marks.due) - min(message.Round, e.marks.due)
	if byteCount > 0 && distance <= currentRoundCount && message.Round > e.refundedRounds[signer] && e.isWellSized(signer, message.Partial) {
		e.refundedRounds[signer] = message.Round
		c.outbox.Refunds = append(c.outbox.Refunds, Refund{sender, byteCount})
	}
}

func (c *collector) addPartial(p *pendingRound, signer int, partial heldPartial) {
	p.putPartial(signer, partial)
	// The reply shows that the peers lack the round too, so this node's signature is needed.
	if p.isRequested && !p.signing.isStarted() {
		c.signer.sendPartial(p)
	}
	c.proxyPartial(p, signer)
	c.rounds.queueJob(p)
}

// startProxy takes ownership of missing.
func (c *collector) startProxy(p *pendingRound, from Route, missing *big.Int) {
	e, proxy := p.epoch, &p.proxy
	// The other members charge this node for its requests, so a peer must not cause them for arbitrary rounds.
	if p.Round > e.marks.due {
		return
	}
	proxy.addSubscriber(from, missing)
	var routes []Route
	var asked big.Int
	for index, member := range e.Announcement.Members {
		signer := index + 1
		switch {
		case missing.Bit(signer) == 0 || member.ID == c.peers.Self:
		case p.hasPartial(signer):
			c.outbox.chargePeer(from.Peer, requestCost)
			c.proxyPartial(p, signer)
		case c.peers.meshPeers[member.ID] && proxy.askedMembers.Bit(signer) == 0:
			asked.SetBit(&asked, signer, 1)
			routes = append(routes, Route{Peer: member.ID, IsMesh: true})
		}
	}
	c.rounds.queueJob(p)
	// These requests are fallbacks too. The subscriber's next attempt repeats those that the load forbids now.
	level := e.computePriority(p.Round, p.isUrgent)
	if len(routes) == 0 || p.mayComplete() || c.load.computeSendTime(c.now.Monotonic, 0, level) > c.now.Monotonic {
		return
	}
	if !e.isCurrent(p.Round) {
		if c.now.Monotonic < c.delegationLimiter.availableAt {
			return
		}
		c.delegationLimiter.consumeRounds(c.now.Monotonic, 1, len(c.peers.meshPeers))
	}
	c.load.recordFrames(level, len(routes))
	proxy.askedMembers.Or(&proxy.askedMembers, &asked)
	c.outbox.counters.Requests += uint64(len(routes))
	c.outbox.sendMessage(routes, Message{Key: p.Key, Kind: KindRequest, IsUrgent: p.isUrgent})
}

func (r *proxyState) addSubscriber(route Route, missing *big.Int) {
	r.subscribers = slices.DeleteFunc(r.subscribers, func(s subscriber) bool { return s.route.Peer == route.Peer && s.route.IsMesh == route.IsMesh })
	r.subscribers = append(r.subscribers, subscriber{route, missing})
}

// subscribeLink takes ownership of missing. It causes no work until the round is stalled on this node too.
func (c *collector) subscribeLink(p *pendingRound, from Route, missing *big.Int) {
	p.proxy.addSubscriber(from, missing)
	if p.proxy.servesLinks {
		c.proxyHeldPartials(p)
	} else if slices.Contains(p.epoch.gaps.window, p.Round) {
		c.outbox.wakeAfter(c.now.Monotonic, gapForwardDelay)
	}
}

func (c *collector) advanceLinkProxies(e *epochState) {
	for _, p := range e.listNewestCurrent() {
		if !p.proxy.isOnLinks {
			c.subscribeOnLinks(p)
		}
		if p.proxy.isOnLinks {
			c.serveLinks(p)
		}
	}
}

// needsLinkProxies is false for a member that is connected to a threshold of honest ones, however many others are faulty.
func (c *collector) needsLinkProxies(e *epochState) bool {
	return c.peers.selectConnected(e).GetWeight() < e.committee.GetThreshold()+e.committee.GetFaultLimit()
}

// serveLinks also signs a round that has become signable since an earlier call.
func (c *collector) serveLinks(p *pendingRound) {
	if !p.proxy.servesLinks && c.needsLinkProxies(p.epoch) {
		p.proxy.servesLinks = true
		c.proxyHeldPartials(p)
	}
	if p.proxy.servesLinks && !p.signing.isStarted() && p.epoch.canSign(p.Round) {
		c.signer.sendPartial(p)
	}
}

// subscribeOnLinks does so if the round is stalled. It then costs every validator up to a threshold of verifications, so a
// stall only probes with a few rounds, which all nodes select alike, until one of them completes.
func (c *collector) subscribeOnLinks(p *pendingRound) {
	e := p.epoch
	interval := uint64(linkProbeInterval)
	if e.ticker != nil {
		// After a start, the first round of a stall has no timers.
		interval = uint64(max(1, linkProbePeriod/e.BeaconPeriod))
	}
	isProbe := p.Round == e.openedRound || p.Round%interval == 0 || p.Round == e.Rounds.GetHighest()+1
	isSelected := isProbe || c.now.Monotonic < e.linkProxiesUntil
	if !isSelected || p.timers.attemptCount <= firstProbeAttempt || p.mayComplete() {
		return
	}
	if sendAt := c.load.computeSendTime(c.now.Monotonic, p.timers.dueSince+linkProxyDelay, priorityCurrent); sendAt > c.now.Monotonic {
		c.outbox.WakeAt.ArmBy(sendAt)
		return
	}
	c.requestOnAllLinks(p, priorityCurrent)
}

func (c *collector) requestOnAllLinks(p *pendingRound, level priority) {
	p.proxy.isOnLinks = true
	routes := c.peers.selectLinks(p.epoch, maxDoublingCount, purposeCurrent)
	c.load.recordFrames(level, len(routes))
	c.requestPartials(p, routes)
}

// repeatLinkProxies subscribes on a new gossip link.
func (c *collector) repeatLinkProxies(e *epochState, route Route) {
	rounds := slices.Clone(e.listNewestCurrent())
	for _, round := range e.gaps.window {
		if p := e.pending[round]; p != nil && !slices.Contains(rounds, p) {
			rounds = append(rounds, p)
		}
	}
	for _, p := range rounds {
		if p.proxy.isOnLinks && !route.IsMesh {
			c.outbox.chargePeer(route.Peer, requestCost)
			c.requestPartials(p, []Route{route})
		}
	}
}

// requestPartials asks for every partial signature that this node has not verified.
func (c *collector) requestPartials(p *pendingRound, routes []Route) {
	missing := new(big.Int)
	for index := range p.epoch.Announcement.Members {
		if !p.partials[index+1].isVerified {
			missing.SetBit(missing, index+1, 1)
		}
	}
	c.outbox.counters.Requests += uint64(len(routes))
	c.outbox.sendMessage(routes, Message{Key: p.Key, Kind: KindRequest, Unconnected: missing})
}

func (c *collector) proxyHeldPartials(p *pendingRound) {
	for _, signer := range slices.Sorted(maps.Keys(p.partials)) {
		c.proxyPartial(p, signer)
	}
	c.rounds.queueJob(p)
}

// proxyPartial sends a held partial signature to the subscribers that lack it, or first has it verified.
func (c *collector) proxyPartial(p *pendingRound, signer int) {
	if signer == p.epoch.position && !c.signer.maySend(p) {
		return
	}
	partial := p.partials[signer]
	servesLinks := p.proxy.servesLinks && (p.timers != nil || p.isProxiedGap()) && !p.epoch.isEarly(p.Round)
	var routes []Route
	for _, s := range p.proxy.subscribers {
		if s.missing.Bit(signer) == 0 || (!s.route.IsMesh && !servesLinks) {
			continue
		}
		if !partial.isVerified {
			p.proxy.addUnverified(candidate{sender: p.epoch.Announcement.Members[signer-1].ID, signer: signer, encoded: partial.encoded})
			return
		}
		s.missing.SetBit(s.missing, signer, 0)
		routes = append(routes, s.route)
	}
	c.outbox.sendMessage(routes, Message{Key: p.Key, Kind: KindProxiedPartial, Signer: signer, Partial: partial.encoded})
}

func (c *collector) handleProxiedPartial(e *epochState, sender chain.ValidatorID, message Message) {
	p := e.pending[message.Round]
	// Several members proxy the same partial signature, so a late or repeated one costs only its frame.
	if p == nil || (!p.proxy.isRequested && !p.proxy.isOnLinks) || p.partials[message.Signer].isVerified {
		return
	}
	if !e.isWellSized(message.Signer, message.Partial) {
		c.rounds.excludePeer(p, sender)
		return
	}
	p.proxy.addUnverified(candidate{sender: sender, signer: message.Signer, encoded: message.Partial})
	c.rounds.queueJob(p)
}

// addUnverified keeps one signature per sender and position.
func (r *proxyState) addUnverified(added candidate) {
	isDuplicate := func(c candidate) bool { return c.signer == added.signer && c.sender == added.sender }
	if !slices.ContainsFunc(r.unverified, isDuplicate) {
		r.unverified = append(r.unverified, added)
	}
}

func (c *collector) handleVerifiedPartial(p *pendingRound, verified candidate) {
	p.proxy.unverified = slices.DeleteFunc(p.proxy.unverified, func(other candidate) bool { return other.signer == verified.signer })
	c.addPartial(p, verified.signer, heldPartial{encoded: verified.encoded, isVerified: true})
}
