package main

import (
	"slices"
	"time"
)

// ceremony is a restarted member. It signs nothing until f+1 members have synced with it or have sent a reading. Its
// agreements have one value and no timeout, so a delay fails no view, but a prevote waits for all dealings.
type ceremony struct {
	*node
	// order is a secret permutation of the other members.
	order       []int
	unconnected memberSet

	transcript    messageSet
	messageCounts [stepCount]int
	// nextStep is the first step in which this member has not signed.
	nextStep       int
	uncheckedCount int
	catchUpSources memberSet
	sourceCount    int
	keyAt          time.Duration

	syncer *syncer
	clocks *clockRelay

	// A relay forwards the messages of the members to which its subscriber has no link.
	subscriptions []subscription
	relayRequests map[int]memberSet
	relayUpdateAt time.Duration
}

type subscription struct {
	subscriber int
	authors    *memberSet
}

func newCeremony(n *node) *ceremony {
	c := &ceremony{node: n, nextStep: stepFirstPrevote, relayRequests: map[int]memberSet{}, relayUpdateAt: never}
	for _, member := range n.random.Perm(n.memberCount) {
		if member == n.index || n.random.Float64() < n.storedFraction {
			c.transcript[stepDealing].add(member)
			c.messageCounts[stepDealing]++
		}
		if member != n.index {
			c.order = append(c.order, member)
			c.unconnected.add(member)
		}
	}
	c.syncer = &syncer{ceremony: c, passes: make([]*pass, n.memberCount)}
	c.clocks = newClockRelay(c)
	return c
}

func (c *ceremony) isCatchingUp() bool { return c.sourceCount <= c.faultLimit }

func (c *ceremony) hasQuorum(step int) bool {
	return c.messageCounts[step] >= c.memberCount-c.faultLimit
}

func (c *ceremony) hasCertificate() bool { return c.hasQuorum(stepConfirmation) }

func (c *ceremony) hasCheckedAll() bool {
	return c.messageCounts[stepDealing] == c.memberCount && c.uncheckedCount == 0
}

func (c *ceremony) addCatchUpSource(member int) {
	if !c.catchUpSources.contains(member) {
		c.catchUpSources.add(member)
		c.sourceCount++
	}
}

// listPeers returns the first limit connected members of the secret order.
func (c *ceremony) listPeers(limit int) (peers []int) {
	for _, member := range c.order {
		if len(peers) == limit {
			break
		}
		if !c.unconnected.contains(member) {
			peers = append(peers, member)
		}
	}
	return peers
}

func (c *ceremony) handleConnection(peer int, isConnected bool) {
	if isConnected {
		c.unconnected.remove(peer)
		c.clocks.handleConnection(peer)
	} else {
		c.unconnected.add(peer)
	}
	c.syncer.handleConnection(peer, isConnected)
	delete(c.relayRequests, peer)
	c.relayUpdateAt = min(c.relayUpdateAt, c.now+minHopTime+time.Duration(c.memberCount)*hopTimePerMember+c.getLatency())
}

// handleFrame returns the cost for the sender's budget.
func (c *ceremony) handleFrame(sender int, header frame, content *body) time.Duration {
	switch header.kind {
	case kindMessage:
		c.admitMessage(sender, messageID{int(header.serial), int(header.member)})
		return decodingCost
	case kindRelayRequest:
		c.subscriptions = slices.DeleteFunc(c.subscriptions, func(old subscription) bool { return old.subscriber == sender })
		if content.members != (memberSet{}) {
			c.subscriptions = append(c.subscriptions, subscription{sender, &content.members})
		}
		return 0
	case kindQuery, kindForwardedQuery, kindReading, kindForwardedReading:
		return c.clocks.handleFrame(sender, header, content)
	default:
		return c.syncer.handleFrame(sender, header, content)
	}
}

func (c *ceremony) handleTimer() {
	c.signMessages()
	c.syncer.handleTimer()
	if c.keyAt == 0 && c.hasCertificate() && c.hasCheckedAll() {
		c.keyAt = c.now
	}
	if c.hasCertificate() {
		return
	}
	c.sendRelayRequests()
	if c.hasClockQueries {
		c.clocks.sendQuery()
		c.clocks.sendProxyQuery()
	}
}

func (c *ceremony) holdsMessage(id messageID) bool { return c.transcript[id.step].contains(id.author) }

func (c *ceremony) insertMessage(id messageID) {
	c.transcript[id.step].add(id.author)
	c.messageCounts[id.step]++
	c.syncer.snapshot = nil
	if id.step == stepDealing || id.author == c.index {
		c.syncer.backoffStart = c.now
	}
}

func (c *ceremony) admitMessage(sender int, id messageID) {
	if c.holdsMessage(id) {
		return
	}
	c.insertMessage(id)
	c.useCPU(signatureCheckTime + time.Duration(c.getMessageSize(id.step))*committedByteTime)
	if id.step == stepDealing {
		c.uncheckedCount++
		if c.uncheckedCount == 1 {
			c.queueTask(c.checkDealings)
		}
	}
	isEntry := id.step == stepDealing || id.step == stepReport
	for _, s := range c.subscriptions {
		if s.subscriber != sender && (s.authors.contains(id.author) || isEntry && s.authors.contains(sender)) {
			c.send(s.subscriber, frame{kindMessage, uint8(id.step), uint16(id.author)}, nil)
		}
	}
}

func (c *ceremony) checkDealings() {
	for end := c.cpuTime + timeSlice; c.cpuTime < end && c.uncheckedCount > 0; c.uncheckedCount-- {
		c.useCPU(time.Duration(c.memberCount) * checkTimePerMember)
	}
	if c.uncheckedCount > 0 {
		c.queueTask(c.checkDealings)
	}
}

func (c *ceremony) signMessages() {
	for ; !c.isCatchingUp() && c.nextStep < stepCount && c.canSign(c.nextStep); c.nextStep++ {
		c.insertMessage(messageID{c.nextStep, c.index})
		c.useCPU(signingTime)
		for _, member := range c.order {
			c.send(member, frame{kindMessage, uint8(c.nextStep), uint16(c.index)}, nil)
		}
	}
}

func (c *ceremony) canSign(step int) bool {
	switch step {
	case stepFirstPrevote:
		return c.messageCounts[stepDealing] == c.memberCount
	case stepReport:
		return c.hasQuorum(step-1) && c.hasCheckedAll()
	default:
		return c.hasQuorum(step - 1)
	}
}

func (c *ceremony) sendRelayRequests() {
	if c.now < c.relayUpdateAt {
		return
	}
	c.relayUpdateAt = never
	relays := c.listPeers(relayCount)
	for _, member := range c.order {
		var authors memberSet
		if slices.Contains(relays, member) {
			authors = c.unconnected
		}
		if authors != c.relayRequests[member] {
			c.relayRequests[member] = authors
			c.send(member, frame{kind: kindRelayRequest}, &body{size: c.memberCount / 8, members: authors})
		}
	}
}
