package ceremony

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// maxProxyLimit lets a query reach the members that are five links away.
	maxProxyLimit = 3
	// ownQueryTime, plus two latencies, covers the timeout of recordFullQuery.
	ownQueryTime = 2 * failureTimeout
)

// clockProxy extends a peer's query by one link: a member whose connections may include at most f honest ones repeats
// the query in its own name. It does so once per computeQueryInterval, for its peers in turn, so f requesters together spend
// about as much of its budget as its own queries do.
type clockProxy struct {
	// query is the last proxy query, which requester caused.
	query     *clockQuery
	requester int
	// hasRequest means that a query may have distantMembers.
	hasRequest bool
	wake       timing.Deadline
}

func (r *clockRelay) sendProxyQuery() {
	proxy, now := &r.proxy, r.peers.clock.Monotonic
	proxy.wake.Stop()
	if !proxy.hasRequest || r.peers.connectedCount > 2*r.faultLimit {
		return
	}
	if dueAt := r.computeProxyTime(); now < dueAt {
		proxy.wake.ArmBy(dueAt)
		return
	}
	for offset := range r.memberCount {
		requester := 1 + (proxy.requester+offset)%r.memberCount
		request := r.queries[requester]
		if request == nil || len(request.distantMembers) == 0 || now >= request.sentAt+maxClockQueryInterval {
			continue
		}
		proxy.requester = requester
		proxy.query = &clockQuery{
			nonce: request.nonce, sentAt: now, pendingMembers: request.distantMembers, historyAuthor: request.historyAuthor, proxyLimit: request.proxyLimit,
		}
		request.distantMembers = nil
		r.sendOwnQueryFrame(r.selectMembers(func(member int) bool { return member != requester && r.canReceive(member) }), proxy.query)
		proxy.wake.ArmBy(r.computeProxyTime())
		return
	}
	proxy.hasRequest = false
}

// computeProxyTime leaves time for the readings of this member's own query, because a relay keeps only its last query.
func (r *clockRelay) computeProxyTime() (dueAt time.Duration) {
	if own := r.queries[r.self]; own != nil {
		dueAt = own.sentAt + ownQueryTime + 2*r.peers.getLatency()
	}
	if last := r.proxy.query; last != nil {
		dueAt = max(dueAt, last.sentAt+r.computeQueryInterval(last))
	}
	return dueAt
}

// forwardProxyReading checks the signature, or one relay could use up the one reading per author. It returns the cost.
func (r *clockRelay) forwardProxyReading(reading *wire.ClockReading) time.Duration {
	query, requester := r.proxy.query, r.proxy.requester
	if !query.isAnsweredBy(reading, r.peers.clock.Monotonic) || !r.canReceive(requester) {
		return 0
	}
	if r.isValidReading(reading, query) {
		query.removePendingMember(int(reading.GetAuthor()))
		forwarded := proto.CloneOf(reading)
		forwarded.Requester = uint32(requester)
		r.sendReading(requester, forwarded)
	}
	return signatureCheckCost
}
