package ceremony

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// clockWireVersion is the first wire version with ClockQuery and ClockReading.
	clockWireVersion = 4
	// The interval of a member's queries, and the number of peers that forward each, double with every query.
	minClockQueryInterval = 2 * time.Second
	maxClockQueryInterval = 16 * time.Second
	maxClockQueryJitter   = 4 * time.Second
	// maxRelayedReadingAge keeps a reading current until the next query has ended.
	maxRelayedReadingAge = 2 * maxClockQueryInterval
)

// clockRelay reads the clocks of the members to which this one has no link. They sign the requester's nonce, so a reading was
// taken after the query. It counts as of the query's time: a peer that delays it can make that clock look later, never earlier.
// So the query is repeated until no reading is delayed.
// For a member that is catching up, the readings also carry its history.
type clockRelay struct {
	*committee
	key    Key
	peers  *peerTable
	guard  *signingGuard
	clocks *memberClocks
	outbox *outbox

	// queries holds the last query of each requester, this member included.
	queries    map[int]*clockQuery
	queryCount int
	nextQuery  timing.Deadline
	proxy      clockProxy
}

type clockQuery struct {
	nonce  []byte
	sentAt time.Duration
	// pendingMembers holds the members whose reading has not arrived.
	pendingMembers []int
	// historyAuthor is 0 if the readings need no history.
	historyAuthor int
	// distantMembers holds the requested members that this one could not forward to, until it sends a proxy query for them.
	distantMembers []int
	proxyLimit     uint32
}

// isAnsweredBy does not check the signature.
func (q *clockQuery) isAnsweredBy(reading *wire.ClockReading, now time.Duration) bool {
	return q != nil && bytes.Equal(reading.GetNonce(), q.nonce) && slices.Contains(q.pendingMembers, int(reading.GetAuthor())) &&
		len(reading.GetSignature()) == ed25519.SignatureSize && len(reading.GetHistory()) == min(q.historyAuthor, 1)*historySize &&
		now <= q.sentAt+maxClockQueryInterval
}

func (q *clockQuery) removePendingMember(author int) {
	q.pendingMembers = slices.DeleteFunc(q.pendingMembers, func(member int) bool { return member == author })
}

// sendQuery waits minClockQueryInterval before the first query, in which a mesh that is forming makes it unnecessary.
func (r *clockRelay) sendQuery() {
	now := r.peers.clock.Instant
	if !r.clocks.needsRelayedReadings && r.clocks.delayedReadingAt == 0 && !r.guard.needsWitnesses() {
		if r.nextQuery.IsDue(now.Monotonic) {
			r.nextQuery.Stop()
			r.queryCount = 0
		}
		return
	}
	if last := r.queries[r.self]; !r.nextQuery.IsArmed() || (last != nil && last.sentAt <= max(r.clocks.newPeerAt, r.peers.clock.stableSince)) {
		r.nextQuery.ArmBy(now.Monotonic + minClockQueryInterval)
	}
	if !r.nextQuery.IsDue(now.Monotonic) {
		return
	}
	if last := r.proxy.query; last != nil && now.Monotonic < last.sentAt+minClockQueryInterval {
		// The relays would drop the query.
		r.nextQuery = timing.NewDeadline(last.sentAt + minClockQueryInterval)
		return
	}
	if repeatAt := r.clocks.computeRepeatTime(r.peers.clock); now.Monotonic < repeatAt && !r.guard.needsWitnesses() {
		r.nextQuery = timing.NewDeadline(min(repeatAt, now.Monotonic+minClockQueryInterval))
		return
	}
	seed := r.key.DealingSeed()
	nonce := sha256.Sum256(fmt.Appendf(slices.Concat([]byte("tuvara/clock-nonce/v1\x00"), r.id[:], seed[:]), "%d %d", now.Wall.UnixNano(), now.Monotonic))
	unconnected := r.selectMembers(func(member int) bool { return member != r.self && !r.peers.isConnected(member) })
	query := &clockQuery{nonce: nonce[:], sentAt: now.Monotonic, pendingMembers: unconnected, proxyLimit: uint32(min(r.queryCount, maxProxyLimit))}
	if r.guard.needsWitnesses() {
		query.historyAuthor = r.self
	}
	r.queries[r.self] = query
	relays := slices.DeleteFunc(slices.Clone(r.peers.order), func(member int) bool { return !r.canReceive(member) })
	if limit := relayCount << min(r.queryCount, bits.Len(uint(r.memberCount))); len(relays) > limit {
		relays = relays[:limit]
	} else {
		r.clocks.recordFullQuery(r.peers.clock, failureTimeout+2*r.peers.getLatency())
	}
	r.sendOwnQueryFrame(relays, query)
	r.nextQuery = timing.NewDeadline(now.Monotonic + timing.ComputeBackoff(minClockQueryInterval, r.computeQueryInterval(query), r.queryCount))
	r.queryCount++
}

// computeQueryInterval differs by query and member. With equal intervals, a query that is delayed or replaced at a proxy
// once would be so every time.
func (r *clockRelay) computeQueryInterval(last *clockQuery) time.Duration {
	return maxClockQueryInterval - maxClockQueryJitter*time.Duration(last.nonce[r.self%hashSize])/256
}

func (r *clockRelay) canReceive(member int) bool {
	return r.peers.states[member].version >= clockWireVersion && !r.peers.isBacklogged(member)
}

// handleQuery forwards or answers a query, and returns its cost. A requester pays for all members, however few it names,
// so that f requesters cannot spend this member's budget at one of them.
func (r *clockRelay) handleQuery(sender int, query *wire.ClockQuery, isStandby bool) (time.Duration, error) {
	requester, nonce := int(query.GetRequester()), query.GetNonce()
	if len(nonce) != hashSize || !r.isMember(requester) {
		return 0, fmt.Errorf("clock query has requester %d and a nonce of %d bytes, expected 1 to %d and %d", requester, len(nonce), r.memberCount, hashSize)
	}
	historyAuthor := int(query.GetHistoryAuthor())
	if historyAuthor != 0 && !r.isMember(historyAuthor) {
		return 0, fmt.Errorf("clock query has history_author %d, expected 0 to %d", historyAuthor, r.memberCount)
	}
	if isStandby {
		return 0, nil
	}
	now := r.peers.clock.Instant
	if requester != sender {
		reading := &wire.ClockReading{Nonce: nonce, Requester: uint32(requester), Author: uint32(r.self), UnixMicroseconds: now.Wall.UnixMicro()}
		if historyAuthor != 0 {
			reading.History = r.guard.encodeHistory(historyAuthor)
		}
		reading.Signature = ed25519.Sign(r.key.Identity(), r.buildReadingBytes(reading, historyAuthor))
		r.sendReading(sender, reading)
		return signatureCheckCost / 2, nil
	}
	if last := r.queries[sender]; last != nil && now.Monotonic < last.sentAt+minClockQueryInterval/2 {
		return 0, nil
	}
	members := memberBitmap(query.GetMembers())
	recipients := r.selectMembers(func(member int) bool { return member != sender && members.contains(member) && r.canReceive(member) })
	forwarded := &clockQuery{nonce: bytes.Clone(nonce), sentAt: now.Monotonic, pendingMembers: slices.Clone(recipients), historyAuthor: historyAuthor}
	if limit := min(query.GetProxyLimit(), maxProxyLimit); limit > 0 {
		forwarded.proxyLimit = limit - 1
		forwarded.distantMembers = r.selectMembers(func(member int) bool {
			return member != sender && member != r.self && members.contains(member) && !r.peers.isConnected(member)
		})
		r.proxy.hasRequest = true
	}
	r.queries[sender] = forwarded
	r.sendQueryFrame(recipients, &wire.ClockQuery{Nonce: nonce, Requester: uint32(sender), HistoryAuthor: uint32(historyAuthor)})
	return time.Duration(r.memberCount) * signatureCheckCost, nil
}

// handleReading forwards or records a reading, and returns its cost. A peer forwards one reading per query and author
// without checking its signature, so an invalid one is no fault of the sender.
func (r *clockRelay) handleReading(sender int, reading *wire.ClockReading) time.Duration {
	requester, author := int(reading.GetRequester()), int(reading.GetAuthor())
	query, now := r.queries[requester], r.peers.clock.Monotonic
	if requester != r.self {
		if query.isAnsweredBy(reading, now) && sender == author && r.canReceive(requester) {
			query.removePendingMember(author)
			r.sendReading(requester, reading)
		}
		return 0
	}
	cost := r.forwardProxyReading(reading)
	if !query.isAnsweredBy(reading, now) {
		return cost
	}
	if r.isValidReading(reading, query) {
		query.removePendingMember(author)
		r.clocks.readings[author] = clockReading{
			Instant: timing.Instant{Wall: time.UnixMicro(reading.GetUnixMicroseconds()), Monotonic: query.sentAt}, isRelayed: true, delay: now - query.sentAt,
		}
		if query.historyAuthor != 0 {
			r.guard.recordHistory(author, reading.GetHistory(), query.sentAt)
		}
	}
	return cost + signatureCheckCost
}

func (r *clockRelay) isValidReading(reading *wire.ClockReading, query *clockQuery) bool {
	id := r.getMemberID(int(reading.GetAuthor()))
	return ed25519.Verify(id[:], r.buildReadingBytes(reading, query.historyAuthor), reading.GetSignature())
}

func (r *clockRelay) buildReadingBytes(reading *wire.ClockReading, historyAuthor int) []byte {
	author := r.getMemberID(int(reading.GetAuthor()))
	prefix := slices.Concat([]byte("tuvara/clock-reading/v1\x00"), r.id[:], author[:], reading.GetNonce())
	data := binary.BigEndian.AppendUint64(prefix, uint64(reading.GetUnixMicroseconds()))
	if historyAuthor == 0 {
		return data
	}
	return append(binary.BigEndian.AppendUint32(data, uint32(historyAuthor)), reading.GetHistory()...)
}

// sendOwnQueryFrame sends a query in this member's name.
func (r *clockRelay) sendOwnQueryFrame(relays []int, query *clockQuery) {
	var members memberBitmap
	for _, member := range query.pendingMembers {
		members.add(member)
	}
	r.sendQueryFrame(relays, &wire.ClockQuery{
		Nonce: query.nonce, Requester: uint32(r.self), Members: members, HistoryAuthor: uint32(query.historyAuthor), ProxyLimit: query.proxyLimit,
	})
}

func (r *clockRelay) sendQueryFrame(recipients []int, query *wire.ClockQuery) {
	payload := &wire.CeremonyFrame_ClockQuery{ClockQuery: query}
	r.outbox.send(Envelope{Recipients: recipients, Frame: &wire.CeremonyFrame{Payload: payload}, IsImmediate: true})
}

func (r *clockRelay) sendReading(recipient int, reading *wire.ClockReading) {
	payload := &wire.CeremonyFrame_ClockReading{ClockReading: reading}
	r.outbox.send(Envelope{Recipients: []int{recipient}, Frame: &wire.CeremonyFrame{Payload: payload}, IsImmediate: true})
}
