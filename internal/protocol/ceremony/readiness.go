package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// quietPeriod, plus one latency, is the time without a new item after which the missing ones are not just in flight.
const quietPeriod = 250 * time.Millisecond

// silentDealerGrace is how much longer a connected dealer may be silent than a reporter. The burns hide this wait, but
// nothing hides the wait for a report.
const silentDealerGrace = 2 * time.Second

// settlementPeriodCount is the number of sync periods in which a message reaches nearly all members from one of them.
const settlementPeriodCount = 8

// readiness decides when a member stops waiting for items. With q of them it could propose, but a healthy member's item
// should not be left out. So it waits for each missing member that is connected and answers, or may be about to
// connect. The window only bounds that wait.
type readiness struct {
	window    time.Duration
	hasQuorum bool
	windowEnd time.Duration
	isReady   bool
	// quietAt is quietPeriod after the last item, and livenessCheckAt is when the missing members are checked next.
	quietAt, livenessCheckAt time.Duration
	nextCheckAt              time.Duration
}

func (s *readiness) recordItem(peers *peerTable) {
	s.quietAt = peers.clock.Monotonic + quietPeriod + peers.getLatency()
	s.livenessCheckAt = s.quietAt
}

// updateReadiness takes isWaitingFree, which means that no core would be idle, so that even failed members are awaited.
func (r *broadcastRound) updateReadiness(isWaitingFree bool) {
	s, now := &r.readiness, r.peers.clock.Monotonic
	if s.isReady || r.itemCount < r.quorum {
		return
	}
	if !s.hasQuorum {
		s.hasQuorum, s.windowEnd = true, now+s.window
	}
	if now >= s.livenessCheckAt {
		s.livenessCheckAt = now + livenessCheckInterval
		r.peers.checkMembers(r.listAwaitedMembers())
	}
	waitEnd := time.Duration(0)
	if isWaitingFree && r.itemCount < r.memberCount {
		waitEnd = never
	}
	for member := 1; member <= r.memberCount && waitEnd <= now; member++ {
		waitEnd = r.computeWaitEnd(member)
	}
	s.isReady, s.nextCheckAt = now >= min(waitEnd, s.windowEnd), min(waitEnd, s.windowEnd, s.livenessCheckAt)
}

// computeWaitEnd returns until when a member's item is awaited if nothing more arrives.
func (r *broadcastRound) computeWaitEnd(member int) time.Duration {
	switch {
	case r.items[member].message != nil || len(r.transcript.violations[member]) > 0:
		return 0
	case r.stage == StageReports && (r.peers.states[member].busyUntil > r.readiness.windowEnd || !r.session.HasValidKey(member)):
		return 0
	case member == r.self:
		return never
	}
	failureTime := r.peers.computeFailureTime(member)
	if !r.peers.isConnected(member) || failureTime == never {
		return failureTime
	}
	if r.stage == StageDealings {
		failureTime += silentDealerGrace
	}
	return max(failureTime, r.readiness.quietAt)
}

func (r *broadcastRound) listAwaitedMembers() []int {
	return r.selectMembers(func(member int) bool {
		return r.items[member].message == nil && (!r.readiness.hasQuorum || r.stage == StageDealings || r.peers.clock.Monotonic < r.computeWaitEnd(member))
	})
}

// isWasteful reports whether a valid value lacks a protected dealing. Members burn those first, and withhold their
// prevotes from such a value, so that neither a censoring proposer nor a late second dealing can waste the burns.
//
// A dealing is protected if it arrived before this member was ready, so that an honest proposer soon holds it too. It
// loses that if a second dealing of its dealer turns up before the first has settled, because an honest proposer may
// then hold either.
func (r *broadcastRound) isWasteful(hash chain.Hash) bool {
	proposed := r.resolveValue(hash)
	for member, own := range r.items {
		for len(proposed) > 0 && proposed[0].Author < member {
			proposed = proposed[1:]
		}
		if own.isProtected && (len(proposed) == 0 || proposed[0] != own.message) {
			return true
		}
	}
	return false
}

// listBurnOrder returns the decided dealings or, until then, each dealer's first, beginning with the protected ones.
func (r *broadcastRound) listBurnOrder() []*Message {
	if r.decidedItems != nil {
		return r.decidedItems
	}
	order := make([]*Message, 0, r.itemCount)
	for _, isProtected := range []bool{true, false} {
		for _, item := range r.items {
			if item.message != nil && item.isProtected == isProtected {
				order = append(order, item.message)
			}
		}
	}
	return order
}
