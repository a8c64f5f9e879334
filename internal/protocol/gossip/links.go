package gossip

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// link is the state of one open connection.
type link struct {
	id       LinkID
	peer     chain.ValidatorID
	purpose  dialPurpose
	isClosed bool
	// localStatus is the last status sent, remoteStatus the last received.
	localStatus, remoteStatus LinkStatus
	// isAwaitingReply is set by a ping, and isUnresponsive one sync interval later. Any message clears both.
	isAwaitingReply, isUnresponsive bool
	// nextChange is the sequence number of the first logged change that was neither pushed nor announced on the link.
	nextChange uint64
	outgoing   *Message // of the current event
}

// HandleLinkOpened adds an authenticated connection.
func (m *Machine) HandleLinkOpened(now time.Time, id LinkID, peer chain.ValidatorID, isOutbound bool) Output {
	m.now = now
	opened := &link{id: id, peer: peer, nextChange: m.spreading.getLogEnd()}
	if !isOutbound {
		m.evictInboundLink(peer)
	}
	m.links = append(m.links, opened)
	m.dialing.markSeedContacted(peer)
	if own := m.table.Get(m.self); own != nil {
		m.composeMessage(opened).Pushed = []*addresstable.Entry{own}
	}
	if isOutbound {
		m.completeDial(opened)
		m.sendSummary(opened)
		m.composeMessage(opened).Outcomes = slices.Clone(m.certificates.outcomes)
	}
	return m.finishEvent()
}

// HandleLinkClosed removes a connection that failed or that the peer closed. It ignores an unknown id.
func (m *Machine) HandleLinkClosed(now time.Time, id LinkID) Output {
	m.now = now
	if l := m.findLink(id); l != nil {
		m.dialing.queueRedial(l.peer, l.purpose)
		m.removeLink(l)
	}
	return m.finishEvent()
}

// handleGoodbye removes a link that the peer closed on purpose, and schedules auxiliary dials. Attackers that evict
// the honest links of all nodes end up holding every random link; the auxiliary dials continue while they are evicted
// too, and each runs anti-entropy. They go to random validators: dialing the full peer again would evict without end.
func (m *Machine) handleGoodbye(l *link) {
	queueLength := 1
	if l.purpose == purposeRedial {
		queueLength = maxQueuedRedials
	}
	for range queueLength - len(m.dialing.redialQueue) {
		if candidate := m.drawDialCandidate(); candidate != nil {
			m.dialing.queueRedial(candidate.Validator, l.purpose)
		}
	}
	m.removeLink(l)
}

// evictInboundLink makes room for a new inbound link of peer. A newcomer is never refused: otherwise malicious
// validators could occupy every slot, and a full seed could not introduce anybody.
func (m *Machine) evictInboundLink(peer chain.ValidatorID) {
	inbound := m.filterLinks(func(l *link) bool { return l.purpose == purposeNone })
	fromPeer := m.filterLinks(func(l *link) bool { return l.purpose == purposeNone && l.peer == peer })
	switch {
	case len(fromPeer) >= maxInboundLinksPerPeer:
		// The oldest stays, so that one of many instances keeps a link for a whole probe round.
		m.closeLink(fromPeer[len(fromPeer)-1])
	case len(inbound) >= maxInboundLinks:
		evicted := inbound[m.random.IntN(len(inbound))]
		message := m.composeMessage(evicted)
		for range referralCount {
			referral := m.drawRecord(0, len(m.table.Registry()), func(entry *addresstable.Entry) bool { return !slices.Contains(message.Fetched, entry) })
			if referral == nil {
				break
			}
			message.Fetched = append(message.Fetched, referral)
		}
		m.closeLink(evicted)
	}
}

// closeSurplusLinks enforces the outbound limits. Only a random dial displaces a random link: a malicious validator can
// make the node dial it as parent or as unreachable peer.
func (m *Machine) closeSurplusLinks() {
	m.closeOldestLinks(randomLinkCount, purposeRandom)
	m.closeOldestLinks(maxAuxiliaryLinks, purposeSeed, purposeRedial)
	m.closeOldestLinks(0, purposeParent)
}

func (m *Machine) closeOldestLinks(keptCount int, purposes ...dialPurpose) {
	links := m.listOutboundLinks(purposes...)
	for _, l := range links[:max(0, len(links)-keptCount)] {
		m.closeLink(l)
	}
}

func (m *Machine) closeLink(l *link) {
	m.composeMessage(l).Goodbye = true
	m.removeLink(l)
}

func (m *Machine) removeLink(removed *link) {
	removed.isClosed = true
	m.links = slices.DeleteFunc(m.links, func(l *link) bool { return l == removed })
	m.output.ClosedLinks = append(m.output.ClosedLinks, removed.id)
	if m.tree.parent == removed {
		m.tree.parent = nil
	}
	m.scheduleRedial()
}

func (m *Machine) findLink(id LinkID) *link {
	for _, l := range m.links {
		if l.id == id {
			return l
		}
	}
	return nil
}

// findResponsiveLink returns the newest link to peer that has not missed a ping, or nil.
func (m *Machine) findResponsiveLink(peer chain.ValidatorID) *link {
	for _, l := range slices.Backward(m.links) {
		if l.peer == peer && !l.isUnresponsive {
			return l
		}
	}
	return nil
}

func (m *Machine) filterLinks(isIncluded func(*link) bool) []*link {
	return slices.DeleteFunc(slices.Clone(m.links), func(l *link) bool { return !isIncluded(l) })
}

// listOutboundLinks returns the links that were dialed for one of purposes, except the one to the parent.
func (m *Machine) listOutboundLinks(purposes ...dialPurpose) []*link {
	return m.filterLinks(func(l *link) bool { return slices.Contains(purposes, l.purpose) && l != m.tree.parent })
}

// selectNextLink advances the round-robin index to the next eligible link. It returns nil if there is none.
func (m *Machine) selectNextLink(index *int, isEligible func(*link) bool) *link {
	for range m.links {
		*index = (*index + 1) % len(m.links)
		if l := m.links[*index]; isEligible(l) {
			return l
		}
	}
	return nil
}
