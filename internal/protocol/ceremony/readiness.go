package ceremony

import (
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// quietPeriod, plus one latency, is the time without a new item after which the missing ones are not just in flight.
const quietPeriod = 250 * time.Millisecond

// silenceGrace is how much longer than for a silent proposer a member waits for a silent member's useful item.
const silenceGrace = 2 * time.Second

// reportGrace, plus two latencies, is how long after the first q reports those without a known complaint are awaited.
// The members' burns end at different times, so a longer wait would always be used up. A complaint that comes later still
// gives evidence, and recovery gives its author the share.
const reportGrace = 250 * time.Millisecond

// Within earlyReportPeriod of the first q dealings, a member that lags slightly may have verified few of them. Its report
// is then awaited for earlyReportGrace plus two latencies, or while reports keep arriving.
const (
	earlyReportPeriod = 10 * time.Second
	earlyReportGrace  = time.Second
)

// settlementPeriodCount is the number of sync periods in which a message reaches nearly all members from one of them.
const settlementPeriodCount = 8

// readiness decides when a member stops waiting for items. With q of them it could propose, but a healthy member's
// dealing or accusation should not be left out. So it waits for each such member that is connected and answers, or may
// be about to connect. The window only bounds that wait.
type readiness struct {
	window    time.Duration
	hasQuorum bool
	quorumAt  time.Duration
	isReady   bool
	// quietAt is quietPeriod after the last item, and livenessCheckAt is when the missing members are checked next.
	quietAt, livenessCheckAt time.Duration
	nextCheckAt              time.Duration
}

func (s *readiness) recordItem(peers *peerTable) {
	s.quietAt = peers.clock.Monotonic + quietPeriod + peers.getLatency()
	s.livenessCheckAt = s.quietAt
}

// updateReadiness takes isWaitingFree, which means that the burns will outlast the agreement, so that even failed
// members are awaited.
func (r *broadcastRound) updateReadiness(isWaitingFree bool) {
	s, now := &r.readiness, r.peers.clock.Monotonic
	if s.isReady || r.itemCount < r.quorum {
		return
	}
	if !s.hasQuorum {
		s.hasQuorum, s.quorumAt = true, now
	}
	if now >= s.livenessCheckAt {
		s.livenessCheckAt = now + livenessCheckInterval
		r.peers.checkMembers(slices.DeleteFunc(r.listMissingMembers(), func(member int) bool { return !r.isItemUseful(member) }))
	}
	waitEnd := time.Duration(0)
	if isWaitingFree && r.itemCount < r.memberCount {
		waitEnd = never
	}
	for member := 1; member <= r.memberCount && waitEnd <= now; member++ {
		waitEnd = r.computeWaitEnd(member)
	}
	waitEnd = min(waitEnd, s.quorumAt+s.window)
	s.isReady, s.nextCheckAt = now >= waitEnd, min(waitEnd, s.livenessCheckAt)
}

// computeWaitEnd returns until when a member's item is awaited if nothing more arrives.
func (r *broadcastRound) computeWaitEnd(member int) time.Duration {
	if r.items[member].message != nil || len(r.transcript.violations[member]) > 0 {
		return 0
	}
	s, waitEnd := &r.readiness, never
	if member != r.self {
		waitEnd = r.peers.computeFailureTime(member)
	}
	if r.peers.isConnected(member) && waitEnd != never {
		waitEnd = max(waitEnd+silenceGrace, s.quietAt)
	}
	if !r.isItemUseful(member) {
		waitEnd = min(waitEnd, r.computeReportGraceEnd())
	}
	return waitEnd
}

func (r *broadcastRound) computeReportGraceEnd() time.Duration {
	start := r.readiness.quorumAt + 2*r.peers.getLatency()
	earlyEnd := min(max(start+earlyReportGrace, r.readiness.quietAt), r.dealings.readiness.quorumAt+earlyReportPeriod)
	return max(start+reportGrace, earlyEnd)
}

// isItemUseful reports whether a member's item is known to affect the key: any dealing, and a complainer's report.
func (r *broadcastRound) isItemUseful(member int) bool {
	return r.stage == StageDealings || r.items[member].hasComplaint
}

func (r *broadcastRound) listMissingMembers() []int {
	return r.selectMembers(func(member int) bool { return r.items[member].message == nil })
}

// isWasteful reports whether a valid value lacks a protected dealing. Members burn those first, and withhold their
// prevotes from such a value, so that neither a censoring proposer nor a late second dealing can waste the burns.
//
// A dealing is protected if it arrived before this member was ready, so that an honest proposer soon holds it too. It
// loses that if a second dealing of its dealer turns up before the first has settled, because an honest proposer may
// then hold either.
func (r *broadcastRound) isWasteful(hash chain.Hash) bool {
	return r.lacksProtectedDealing(hash, math.MaxInt)
}

// lacksProtectedDealing considers only the dealings that have settled by syncPeriod.
func (r *broadcastRound) lacksProtectedDealing(hash chain.Hash, syncPeriod int) bool {
	proposed := r.resolveValue(hash)
	for member, own := range r.items {
		for len(proposed) > 0 && proposed[0].Author < member {
			proposed = proposed[1:]
		}
		if own.isProtected && own.settledPeriod <= syncPeriod && (len(proposed) == 0 || proposed[0] != own.message) {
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
