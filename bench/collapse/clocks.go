package main

import "time"

// clockRelay follows the release's clock_relay.go and clock_proxy.go. A member that is catching up and lacks a link asks
// its peers to forward a query to the unconnected members, whose signed readings count as syncs. All clocks are right.
type clockRelay struct {
	*ceremony
	// own is this member's last query. proxy is the last one that it repeated for a peer, which is proxied.
	own, proxy  query
	proxied     frame
	lastSerial  uint8
	queryCount  int
	nextQueryAt time.Duration
	nextProxyAt time.Duration
	// forwarded holds each requester's last query.
	forwarded       []forwardedQuery
	hasProxyRequest bool

	// known holds the members whose clock was ever read. newPeerAt is when a connection last added one.
	known     memberSet
	newPeerAt time.Duration
	// delayed holds the members whose last reading was slow, and delayedReadingAt the arrival of the last such reading.
	delayed          memberSet
	delayedReadingAt time.Duration
}

type query struct {
	serial  uint8
	sentAt  time.Duration
	pending memberSet
}

type forwardedQuery struct {
	serial uint8
	sentAt time.Duration
	// distant holds the requested members to which this one has no link either, if the query permits a proxy.
	distant *body
}

func newClockRelay(c *ceremony) *clockRelay {
	return &clockRelay{ceremony: c, forwarded: make([]forwardedQuery, c.memberCount), nextQueryAt: never}
}

func (r *clockRelay) handleConnection(peer int) {
	if !r.known.contains(peer) {
		r.newPeerAt = r.now
	}
	r.known.add(peer)
	r.delayed.remove(peer)
}

func (r *clockRelay) drawQueryInterval() time.Duration {
	return maxQueryInterval - r.drawDuration(maxQueryJitter)
}

// sendQuery doubles the number of peers with each query. The interval doubles too, unless a new peer has connected.
func (r *clockRelay) sendQuery() {
	needsWitnesses := r.isCatchingUp() && r.unconnected != memberSet{}
	if !needsWitnesses && r.delayed == (memberSet{}) {
		if r.now >= r.nextQueryAt {
			r.nextQueryAt, r.queryCount = never, 0
		}
		return
	}
	if r.nextQueryAt == never || r.own.sentAt <= r.newPeerAt {
		r.nextQueryAt = min(r.nextQueryAt, r.now+minQueryInterval)
	}
	if r.now < max(r.nextQueryAt, r.proxy.sentAt+minQueryInterval) || !needsWitnesses && r.now < r.delayedReadingAt+maxQueryInterval {
		return
	}
	doublingCount := min(r.queryCount, 10)
	r.own = r.startQuery(r.listPeers(relayCount<<doublingCount), r.unconnected, min(r.queryCount, maxProxyLimit))
	r.nextQueryAt = r.now + min(minQueryInterval<<doublingCount, r.drawQueryInterval())
	r.queryCount++
}

// sendProxyQuery repeats one peer's query to all peers, while this member has at most 2f links.
func (r *clockRelay) sendProxyQuery() {
	if !r.hasProxyRequest || r.now < max(r.nextProxyAt, r.own.sentAt+ownQueryTime+2*r.getLatency()) ||
		len(r.order)-r.unconnected.countMembers() > 2*r.faultLimit {
		return
	}
	for offset := range r.memberCount {
		requester := (int(r.proxied.member) + 1 + offset) % r.memberCount
		request := &r.forwarded[requester]
		if request.distant == nil || r.now >= request.sentAt+maxQueryInterval {
			continue
		}
		r.proxied = frame{serial: request.serial, member: uint16(requester)}
		r.proxy = r.startQuery(r.listPeers(r.memberCount), request.distant.members, request.distant.proxyLimit)
		request.distant = nil
		r.nextProxyAt = r.now + r.drawQueryInterval()
		return
	}
	r.hasProxyRequest = false
}

func (r *clockRelay) startQuery(peers []int, members memberSet, proxyLimit int) query {
	r.lastSerial++
	content := &body{size: querySize + r.memberCount/8, members: members, proxyLimit: proxyLimit}
	for _, peer := range peers {
		r.send(peer, frame{kind: kindQuery, serial: r.lastSerial}, content)
	}
	return query{serial: r.lastSerial, sentAt: r.now, pending: members}
}

func (r *clockRelay) handleFrame(sender int, header frame, content *body) time.Duration {
	switch member := int(header.member); header.kind {
	case kindQuery:
		return r.forwardQuery(sender, header.serial, content)
	case kindForwardedQuery:
		r.useCPU(signingTime)
		r.send(sender, frame{kindReading, header.serial, header.member}, nil)
		return signatureCheckCost / 2
	case kindReading:
		if request := &r.forwarded[member]; request.serial == header.serial && r.now <= request.sentAt+maxQueryInterval {
			r.send(member, frame{kindForwardedReading, header.serial, uint16(sender)}, nil)
		}
		return 0
	default:
		return r.acceptReading(header.serial, member)
	}
}

// forwardQuery charges the requester for all members, however few it names. At 1,000 that is its whole allowance.
func (r *clockRelay) forwardQuery(requester int, serial uint8, content *body) time.Duration {
	request := &r.forwarded[requester]
	if r.now < request.sentAt+minQueryInterval/2 {
		return 0
	}
	*request = forwardedQuery{serial: serial, sentAt: r.now}
	reachable := content.members
	reachable.subtract(&r.unconnected)
	for member := range reachable.listMembers() {
		r.send(member, frame{kindForwardedQuery, serial, uint16(requester)}, nil)
	}
	distant := content.members
	distant.subtract(&reachable)
	if content.proxyLimit > 0 && distant != (memberSet{}) {
		request.distant = &body{members: distant, proxyLimit: content.proxyLimit - 1}
		r.hasProxyRequest = true
	}
	return time.Duration(r.memberCount) * signatureCheckCost
}

// acceptReading ignores the reading for an earlier query, so a member whose readings are slower than its queries gets none.
func (r *clockRelay) acceptReading(serial uint8, author int) time.Duration {
	answered := &r.own
	if serial == r.proxy.serial {
		answered = &r.proxy
	}
	if serial != answered.serial || !answered.pending.contains(author) || r.now > answered.sentAt+maxQueryInterval {
		return 0
	}
	answered.pending.remove(author)
	r.useCPU(signatureCheckTime)
	if answered == &r.proxy {
		r.send(int(r.proxied.member), frame{kindForwardedReading, r.proxied.serial, uint16(author)}, nil)
		return signatureCheckCost
	}
	r.known.add(author)
	r.addCatchUpSource(author)
	r.delayed.remove(author)
	if r.now-answered.sentAt > readingDelayTolerance && r.unconnected.contains(author) {
		r.delayed.add(author)
		r.delayedReadingAt = r.now
	}
	return signatureCheckCost
}
