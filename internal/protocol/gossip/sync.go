package gossip

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
)

// syncer runs anti-entropy, fetches announced records, and finds links that no longer answer.
type syncer struct {
	*environment
	links        *linkSet
	dialer       *dialer
	certificates *certificateExchange
	fetcher      fetcher

	tickDeadline timing.Deadline
	tickCount    int
	linkIndex    int
	// replyDeadline expires replyTimeout after the last ping, unless all pings are answered.
	replyDeadline timing.Deadline
	replyTimeout  time.Duration
}

func newSyncer(dialer *dialer, certificates *certificateExchange, followsIP bool) *syncer {
	s := &syncer{environment: dialer.environment, links: dialer.links, dialer: dialer, certificates: certificates, replyTimeout: defaultReplyTimeout}
	if followsIP {
		s.replyTimeout = autoAddressReplyTimeout
	}
	s.fetcher = fetcher{isLacking: s.table.Lacks, request: s.requestRecord}
	s.tickDeadline.ArmBy(s.drawDeadline(meanTickInterval))
	return s
}

// runTick starts anti-entropy on one link. A quiet node does so only at some ticks, and asks its parent for records at each.
func (s *syncer) runTick() {
	s.tickDeadline.ArmBy(s.drawDeadline(meanTickInterval))
	s.tickCount++
	if parent := s.links.findParent(); parent != nil && parent.localStatus.IsQuiet {
		if s.sendPing(parent); s.tickCount%quietTicksPerSync != 0 {
			return
		}
	}
	if l := s.selectLink(); l != nil {
		s.sendPing(l)
		s.sendSummary(l)
		s.certificates.sendRepairOutcomes(l)
	}
}

// selectLink returns the next responsive link, or nil. It takes a quiet peer only at the rate at which that one syncs.
func (s *syncer) selectLink() *link {
	if s.tickCount%quietTicksPerSync != 0 {
		if l := s.links.selectNextLink(&s.linkIndex, func(l *link) bool { return !l.isUnresponsive && !l.remoteStatus.IsQuiet }); l != nil {
			return l
		}
	}
	return s.links.selectNextLink(&s.linkIndex, func(l *link) bool { return !l.isUnresponsive })
}

// checkLiveness marks the links that missed a ping. One such link suggests a partition, so it pings all the others.
func (s *syncer) checkLiveness() {
	silent := s.links.filterLinks(isPingPending)
	for _, l := range silent {
		l.isUnresponsive = true
		if s.dialer.canDial(l.Peer) && s.table.Get(l.Peer) != nil {
			s.dialer.startDial(l.Peer, purposeRedial)
		}
	}
	if len(silent) > 0 {
		s.pingAllLinks()
	}
}

func isPingPending(l *link) bool { return l.isAwaitingReply && !l.isUnresponsive }

func (s *syncer) markResponsive(l *link) {
	l.isAwaitingReply, l.isUnresponsive = false, false
	if s.replyDeadline.IsArmed() && !s.links.hasLink(isPingPending) {
		s.replyDeadline.Stop()
	}
}

func (s *syncer) pingAllLinks() {
	for _, l := range s.links.open {
		if !l.isUnresponsive {
			s.sendPing(l)
		}
	}
}

func (s *syncer) sendPing(l *link) {
	l.isAwaitingReply, s.links.composeMessage(l).Ping = true, true
	s.replyDeadline.Stop()
	s.replyDeadline.ArmBy(s.now + s.replyTimeout)
}

// sendSummary sends the digest of the whole table, which subsumes any other digest of the current step.
func (s *syncer) sendSummary(l *link) {
	s.links.composeMessage(l).Digests = []addresstable.Digest{s.table.ComputeDigest(addresstable.KeyRange{})}
}

func (s *syncer) receiveMessage(l *link, message *Message) {
	if message.Ping {
		s.links.composeMessage(l).Pong = true
	}
	for _, stamp := range message.Stamps {
		s.fetcher.handleOffer(s.now, l, stamp)
	}
	for _, key := range removeDuplicates(message.Requests) {
		if entries := s.table.List(addresstable.SingleKey(key)); len(entries) > 0 {
			reply := s.links.composeMessage(l)
			reply.Fetched = append(reply.Fetched, entries...)
		}
	}
	lookupCount := len(message.Stamps) + len(message.Requests)
	for _, digest := range message.Digests {
		lookupCount += 1 + 2*digest.EstimateCount(s.table.Len())
		if stamps, digests := s.table.Reconcile(digest); len(stamps)+len(digests) > 0 {
			reply := s.links.composeMessage(l)
			reply.Stamps, reply.Digests = append(reply.Stamps, stamps...), append(reply.Digests, digests...)
		}
	}
	s.output.Cost += time.Duration(lookupCount) * lookupCost
}

func (s *syncer) requestRecord(l *link, key uint64) {
	message := s.links.composeMessage(l)
	message.Requests = append(message.Requests, key)
}

func removeDuplicates(values []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}
