package beacon

import (
	"math/big"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// relayState carries one round's partial signatures across an incomplete mesh.
//
// A member that cannot complete a round names in its request the members to which it has no connection. The receiver asks
// those of them to which it is connected, and relays each of their partial signatures that it holds or gets. That request
// names nobody, so requests never loop. Longer paths form because the members on them request the same round themselves.
// A member relays only what it has verified, so the sender of an invalid signature is always at fault.
type relayState struct {
	// isRequested means that this node has asked for relayed partial signatures.
	isRequested bool
	subscribers []subscriber
	// askedMembers has a bit for each share index that this node has asked on behalf of a subscriber.
	askedMembers big.Int
	// unverified holds the partial signatures that were relayed to this node, or that it is to relay.
	unverified []candidate
}

type subscriber struct {
	route Route
	// missing has a bit for each share index that the subscriber has asked for and not been sent.
	missing *big.Int
}

// startRelay takes ownership of missing.
func (m *Machine) startRelay(p *pendingRound, from Route, missing *big.Int) {
	e, relay := p.epoch, &p.relay
	// The other members charge this node for its requests, so a peer must not cause them for arbitrary rounds.
	if p.Round > e.getDueRound(m.now.Wall) {
		return
	}
	relay.subscribers = slices.DeleteFunc(relay.subscribers, func(s subscriber) bool { return s.route.Peer == from.Peer })
	relay.subscribers = append(relay.subscribers, subscriber{from, missing})
	var routes []Route
	var asked big.Int
	for index, member := range e.Announcement.Members {
		shareIndex := index + 1
		switch {
		case missing.Bit(shareIndex) == 0 || member.ID == m.config.Self:
		case p.hasPartial(shareIndex):
			m.chargePeer(from.Peer, requestCost)
			m.relayPartial(p, shareIndex)
		case m.meshPeers[member.ID] && relay.askedMembers.Bit(shareIndex) == 0:
			asked.SetBit(&asked, shareIndex, 1)
			routes = append(routes, Route{Peer: member.ID, IsMesh: true})
		}
	}
	m.queueJob(p)
	if len(routes) == 0 {
		return
	}
	if !e.isCurrent(p.Round, m.now.Wall) {
		if m.now.Monotonic < m.delegationLimiter.availableAt {
			return
		}
		m.delegationLimiter.consumeRounds(m.now.Monotonic, 1, len(m.meshPeers))
	}
	relay.askedMembers.Or(&relay.askedMembers, &asked)
	m.counters.Requests += uint64(len(routes))
	m.sendMessage(routes, Message{Key: p.Key, Kind: KindRequest, IsUrgent: p.isUrgent})
}

// relayPartial sends a held partial signature to the subscribers that lack it, or first has it verified.
func (m *Machine) relayPartial(p *pendingRound, shareIndex int) {
	partial := p.partials[shareIndex]
	var routes []Route
	for _, s := range p.relay.subscribers {
		if s.missing.Bit(shareIndex) == 0 {
			continue
		}
		if !partial.isVerified {
			p.relay.addUnverified(candidate{p.epoch.Announcement.Members[shareIndex-1].ID, shareIndex, partial.signature})
			return
		}
		s.missing.SetBit(s.missing, shareIndex, 0)
		routes = append(routes, s.route)
	}
	m.sendMessage(routes, Message{Key: p.Key, Kind: KindRelayedPartial, ShareIndex: shareIndex, Signature: partial.signature})
}

func (m *Machine) handleRelayedPartial(e *epochState, sender chain.ValidatorID, message Message) {
	p := e.pending[message.Round]
	// Several members relay the same partial signature, so a late or repeated one costs only its frame.
	if p == nil || !p.relay.isRequested || p.partials[message.ShareIndex].isVerified {
		return
	}
	if message.ShareIndex > len(e.Announcement.Members) {
		m.excludePeer(p, sender)
		return
	}
	p.relay.addUnverified(candidate{sender, message.ShareIndex, message.Signature})
	m.queueJob(p)
}

// addUnverified keeps one signature per sender and share index.
func (r *relayState) addUnverified(added candidate) {
	isRepeated := slices.ContainsFunc(r.unverified, func(c candidate) bool {
		return c.shareIndex == added.shareIndex && c.sender == added.sender
	})
	if !isRepeated {
		r.unverified = append(r.unverified, added)
	}
}

func (m *Machine) handleVerifiedPartial(p *pendingRound, verified candidate) {
	p.relay.unverified = slices.DeleteFunc(p.relay.unverified, func(c candidate) bool { return c.shareIndex == verified.shareIndex })
	m.addPartial(p, verified.shareIndex, heldPartial{signature: verified.signature, isVerified: true})
}

// findUnconnectedMembers returns a bit for the share index of each other member without a mesh connection.
func (m *Machine) findUnconnectedMembers(e *epochState) *big.Int {
	unconnected := new(big.Int)
	for index, member := range e.Announcement.Members {
		if !m.meshPeers[member.ID] && member.ID != m.config.Self {
			unconnected.SetBit(unconnected, index+1, 1)
		}
	}
	return unconnected
}
