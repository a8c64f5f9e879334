package gossip

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// runPeriodicSync starts anti-entropy on one link. It is the only timer of an idle node, so it also runs all periodic
// maintenance.
func (m *Machine) runPeriodicSync() {
	m.syncTimer.armBy(m.drawDeadline(meanSyncInterval))
	m.pruneChangeLimits()
	m.checkLiveness()
	m.evaluateParent()
	if !m.needsLinks() || len(m.dialing.redialQueue) == 0 {
		m.dialing.failureCount = 0
	}
	m.startQueuedRedial()
	m.dialing.seedTimer.armBy(m.now)
	m.resumeDialing()

	l := m.selectNextLink(&m.syncIndex, func(l *link) bool { return !l.isUnresponsive })
	if l == nil {
		return
	}
	m.sendPing(l)
	m.sendSummary(l)
	for _, held := range m.certificates.outcomes {
		if held.Outcome != chain.OutcomeSuccess {
			m.sendOutcome(l, held)
		}
	}
}

// checkLiveness marks the links that missed a ping. One such link suggests a partition, so it pings all the others.
func (m *Machine) checkLiveness() {
	silent := m.filterLinks(func(l *link) bool { return l.isAwaitingReply && !l.isUnresponsive })
	for _, l := range silent {
		l.isUnresponsive = true
		if m.canDial(l.peer) && m.table.Get(l.peer) != nil {
			m.startDial(l.peer, purposeRedial)
		}
	}
	for _, l := range m.links {
		if len(silent) > 0 && !l.isUnresponsive {
			m.sendPing(l)
		}
	}
}

func (m *Machine) sendPing(l *link) {
	l.isAwaitingReply, m.composeMessage(l).Ping = true, true
}

// sendSummary sends the digest of the whole table, which subsumes any other digest of the current event.
func (m *Machine) sendSummary(l *link) {
	m.composeMessage(l).Digests = []addresstable.Digest{m.table.ComputeDigest(addresstable.KeyRange{})}
}

func (m *Machine) receiveRepairFields(l *link, message *Message) {
	if message.Ping {
		m.composeMessage(l).Pong = true
	}
	for _, stamp := range message.Stamps {
		m.records.fetcher.handleOffer(m.now, l, stamp)
	}
	for _, key := range message.Requests {
		if entries := m.table.List(addresstable.SingleKey(key)); len(entries) > 0 {
			reply := m.composeMessage(l)
			reply.Fetched = append(reply.Fetched, entries...)
		}
	}
	for _, digest := range message.Digests {
		if stamps, digests := m.table.Reconcile(digest); len(stamps)+len(digests) > 0 {
			reply := m.composeMessage(l)
			reply.Stamps, reply.Digests = append(reply.Stamps, stamps...), append(reply.Digests, digests...)
		}
	}
}

func (m *Machine) requestRecord(l *link, key uint64) {
	message := m.composeMessage(l)
	message.Requests = append(message.Requests, key)
}
