package gossip

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// syncer runs anti-entropy, fetches announced records, and finds links that no longer answer.
type syncer struct {
	clock        *stepClock
	random       *rand.Rand
	table        tableReader
	links        *linkSet
	dialer       *dialer
	filler       *filler
	certificates *certificateExchange
	fetcher      fetcher

	tickDeadline timing.Deadline
	tickCount    int
	// lastChangeAt is the time of the last change of the table.
	lastChangeAt time.Duration
	// replyDeadline expires replyTimeout after the last ping, unless all pings are answered.
	replyDeadline timing.Deadline
	replyTimeout  time.Duration
}

// liveness is the syncer's state of one link.
type liveness struct {
	// hasReceived is false until the first message, which has the status of a busy peer.
	hasReceived bool
	// isAwaitingReply is set by a ping, and isUnresponsive when the reply is overdue. Any message clears both.
	isAwaitingReply, isUnresponsive bool
}

func (s *syncer) initialize(followsIP bool) {
	s.replyTimeout = defaultReplyTimeout
	if followsIP {
		s.replyTimeout = autoAddressReplyTimeout
	}
	s.fetcher = fetcher{clock: s.clock, isLacking: s.table.Lacks, request: s.requestRecord}
	s.tickDeadline.ArmBy(s.clock.now + timing.DrawInterval(s.random, meanTickInterval))
}

func (s *syncer) observeChange() { s.lastChangeAt = s.clock.now }

// runTick starts anti-entropy on one link. A quiet node asks its parent for a batch instead, because its table always
// lags. If few peers send it stamps, it does both at every second tick.
func (s *syncer) runTick() {
	s.tickDeadline.ArmBy(s.clock.now + timing.DrawInterval(s.random, meanTickInterval))
	s.tickCount++
	if parent := s.links.findParent(); parent != nil && parent.localStatus.IsQuiet {
		s.sendPing(parent)
		s.certificates.sendRepairOutcomes(parent)
		if s.tickCount%2 == 0 || s.links.countLinks(func(l *link) bool { return l.IsOutbound && l.canServeQuietNode() }) >= minAnnouncingLinks {
			return
		}
	}
	l := s.takeNextLink()
	if l != nil {
		s.sendPing(l)
		s.links.sendSummary(l)
		s.certificates.sendRepairOutcomes(l)
	}
}

// takeNextLink returns the next responsive link, or nil. It skips quiet peers while records arrive from enough others.
func (s *syncer) takeNextLink() *link {
	isAnnouncing := func(l *link) bool { return !l.isUnresponsive && !l.remoteStatus.IsQuiet }
	if s.clock.now-s.lastChangeAt < meanTickInterval && s.links.countLinks(isAnnouncing) >= minAnnouncingLinks {
		return s.links.takeNextLink(rotationSync, isAnnouncing)
	}
	return s.links.takeNextLink(rotationSync, func(l *link) bool { return !l.isUnresponsive })
}

// checkLiveness marks the links that missed a ping. One such link suggests a partition, so it pings all the others.
func (s *syncer) checkLiveness() {
	silent := s.links.filterLinks(isPingPending)
	for _, l := range silent {
		l.isUnresponsive = true
		if s.dialer.canDial(l.Peer) && s.table.Get(l.Peer) != nil && !s.dialer.postponesDials() {
			s.dialer.startDial(l.Peer, purposeRedial)
		}
	}
	if len(silent) > 0 {
		s.pingAllLinks()
	}
}

func isPingPending(l *link) bool { return l.isAwaitingReply && !l.isUnresponsive }

func (s *syncer) markResponsive(l *link) {
	l.liveness = liveness{hasReceived: true}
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
	l.isAwaitingReply = true
	s.links.composeMessage(l).Ping = true
	s.replyDeadline.Stop()
	s.replyDeadline.ArmBy(s.clock.now + s.replyTimeout + LagFactor*s.clock.lag)
}

func (s *syncer) receiveMessage(l *link, message *Message) {
	if message.Ping {
		s.links.composeMessage(l).Pong = true
	}
	s.fetcher.handleOffers(l, message.Stamps, len(s.table.Registry()))
	for _, key := range removeDuplicates(message.Requests) {
		if entries := s.table.List(addresstable.SingleKey(key)); len(entries) > 0 {
			reply := s.links.composeMessage(l)
			reply.Fetched = append(reply.Fetched, entries...)
		}
	}
	lookupCount := len(message.Stamps) + len(message.Requests)
	hasSummary := l.outgoing != nil && len(l.outgoing.Digests) > 0
	for _, digest := range message.Digests {
		if s.isLeftToFiller(l, digest) {
			continue
		}
		lookupCount += 1 + 2*digest.EstimateCount(s.table.Len())
		if stamps, digests := s.table.Reconcile(digest); len(stamps)+len(digests) > 0 {
			reply := s.links.composeMessage(l)
			reply.Stamps = append(reply.Stamps, stamps...)
			if !hasSummary {
				reply.Digests = append(reply.Digests, digests...)
			}
		}
	}
	l.cost += time.Duration(lookupCount) * LookupCost
}

// isLeftToFiller reports whether digest is a summary that shows a filling end of l more than a window behind the other.
func (s *syncer) isLeftToFiller(l *link, digest addresstable.Digest) bool {
	lead := len(s.table.Registry()) - s.table.CountMissing() - int(digest.Count)
	return digest.Depth == 0 && (l.remoteStatus.IsFilling && lead > fetchWindowSize || s.filler.isFilling() && -lead > fetchWindowSize)
}

func (s *syncer) requestRecord(l *link, key uint64) {
	message := s.links.composeMessage(l)
	message.Requests = append(message.Requests, key)
}

func removeDuplicates(values []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}
