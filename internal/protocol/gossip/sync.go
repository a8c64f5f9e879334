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
	// lastChangeAt is the time of the last change of the table.
	lastChangeAt time.Duration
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
	s.fetcher = fetcher{environment: s.environment, isLacking: s.table.Lacks, request: s.requestRecord}
	s.tickDeadline.ArmBy(s.drawDeadline(meanTickInterval))
	return s
}

// runTick starts anti-entropy on one link. A quiet node asks its parent for a batch instead, because its table always
// lags. If few peers send it stamps, it does both at every second tick.
func (s *syncer) runTick() {
	s.tickDeadline.ArmBy(s.drawDeadline(meanTickInterval))
	s.tickCount++
	if parent := s.links.findParent(); parent != nil && parent.localStatus.IsQuiet {
		s.sendPing(parent)
		s.certificates.sendRepairOutcomes(parent)
		if s.tickCount%2 == 0 || s.links.countLinks(func(l *link) bool { return l.IsOutbound && l.canServeQuietNode() }) >= minAnnouncingLinks {
			return
		}
	}
	if l := s.selectLink(); l != nil {
		s.sendPing(l)
		s.links.sendSummary(l)
		s.certificates.sendRepairOutcomes(l)
	}
}

// selectLink returns the next responsive link, or nil. It skips quiet peers while records arrive from enough others.
func (s *syncer) selectLink() *link {
	isAnnouncing := func(l *link) bool { return !l.isUnresponsive && !l.remoteStatus.IsQuiet }
	if s.now-s.lastChangeAt < meanTickInterval && s.links.countLinks(isAnnouncing) >= minAnnouncingLinks {
		return s.links.selectNextLink(&s.linkIndex, isAnnouncing)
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
	l.hasReceived, l.isAwaitingReply, l.isUnresponsive = true, false, false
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
	s.replyDeadline.ArmBy(s.now + s.replyTimeout + LagFactor*s.lag)
}

func (s *syncer) receiveMessage(l *link, message *Message) {
	if message.Ping {
		s.links.composeMessage(l).Pong = true
	}
	for _, stamp := range message.Stamps {
		s.fetcher.handleOffer(l, stamp)
	}
	for _, key := range removeDuplicates(message.Requests) {
		if entries := s.table.List(addresstable.SingleKey(key)); len(entries) > 0 {
			reply := s.links.composeMessage(l)
			reply.Fetched = append(reply.Fetched, entries...)
		}
	}
	lookupCount := len(message.Stamps) + len(message.Requests)
	hasSummary := l.outgoing != nil && len(l.outgoing.Digests) > 0
	for _, digest := range message.Digests {
		lookupCount += 1 + 2*digest.EstimateCount(s.table.Len())
		if stamps, digests := s.table.Reconcile(digest); len(stamps)+len(digests) > 0 {
			reply := s.links.composeMessage(l)
			if reply.Stamps = append(reply.Stamps, stamps...); !hasSummary {
				reply.Digests = append(reply.Digests, digests...)
			}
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
