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
	// maxRelayedReadingAge keeps a reading current until the next query has ended.
	maxRelayedReadingAge = 2 * maxClockQueryInterval
)

// clockRelay reads the clocks of the members that are two links away. They sign the requester's nonce, so a reading was
// taken after the query. It counts as of the query's time: a peer that delays it can make that clock look later, never earlier.
type clockRelay struct {
	*committee
	key    Key
	peers  *peerTable
	clocks *memberClocks
	outbox *outbox

	// queries holds the last query of each requester, this member included.
	queries    map[int]*clockQuery
	queryCount int
	nextQuery  timing.Deadline
}

type clockQuery struct {
	nonce  []byte
	sentAt time.Duration
	// pendingMembers holds the members whose reading has not arrived.
	pendingMembers []int
}

// sendQuery waits minClockQueryInterval before the first query, in which a mesh that is forming makes it unnecessary.
func (r *clockRelay) sendQuery() {
	now := r.peers.clock.Instant
	if !r.clocks.needsRelayedReadings {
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
	seed := r.key.DealingSeed()
	nonce := sha256.Sum256(fmt.Appendf(slices.Concat([]byte("tuvara/clock-nonce/v1\x00"), r.id[:], seed[:]), "%d %d", now.Wall.UnixNano(), now.Monotonic))
	unconnected := r.selectMembers(func(member int) bool { return member != r.self && !r.peers.isConnected(member) })
	r.queries[r.self] = &clockQuery{nonce: nonce[:], sentAt: now.Monotonic, pendingMembers: unconnected}
	var members memberBitmap
	for _, member := range unconnected {
		members.add(member)
	}
	relays := slices.DeleteFunc(slices.Clone(r.peers.order), func(member int) bool { return !r.canReceive(member) })
	if limit := relayCount << min(r.queryCount, bits.Len(uint(r.memberCount))); len(relays) > limit {
		relays = relays[:limit]
	} else {
		r.clocks.recordFullQuery(r.peers.clock, failureTimeout+2*r.peers.getLatency())
	}
	r.sendQueryFrame(relays, &wire.ClockQuery{Nonce: nonce[:], Requester: uint32(r.self), Members: members})
	r.nextQuery = timing.NewDeadline(now.Monotonic + timing.ComputeBackoff(minClockQueryInterval, maxClockQueryInterval, r.queryCount))
	r.queryCount++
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
	if isStandby {
		return 0, nil
	}
	now := r.peers.clock.Instant
	if requester != sender {
		reading := &wire.ClockReading{Nonce: nonce, Requester: uint32(requester), Author: uint32(r.self), UnixMicroseconds: now.Wall.UnixMicro()}
		reading.Signature = ed25519.Sign(r.key.Identity(), r.buildReadingBytes(reading))
		r.sendReading(sender, reading)
		return signatureCheckCost / 2, nil
	}
	if last := r.queries[sender]; last != nil && now.Monotonic < last.sentAt+minClockQueryInterval/2 {
		return 0, nil
	}
	members := memberBitmap(query.GetMembers())
	recipients := r.selectMembers(func(member int) bool { return member != sender && members.contains(member) && r.canReceive(member) })
	r.queries[sender] = &clockQuery{nonce: bytes.Clone(nonce), sentAt: now.Monotonic, pendingMembers: slices.Clone(recipients)}
	r.sendQueryFrame(recipients, &wire.ClockQuery{Nonce: nonce, Requester: uint32(sender)})
	return time.Duration(r.memberCount) * signatureCheckCost, nil
}

// handleReading forwards or records a reading, and returns its cost. A peer forwards one reading per query and author
// without checking its signature, so an invalid one is no fault of the sender.
func (r *clockRelay) handleReading(sender int, reading *wire.ClockReading) time.Duration {
	requester, author := int(reading.GetRequester()), int(reading.GetAuthor())
	query := r.queries[requester]
	if query == nil || !bytes.Equal(reading.GetNonce(), query.nonce) || !slices.Contains(query.pendingMembers, author) ||
		len(reading.GetSignature()) != ed25519.SignatureSize || r.peers.clock.Monotonic > query.sentAt+maxClockQueryInterval {
		return 0
	}
	isAuthor := func(member int) bool { return member == author }
	if requester != r.self {
		if sender == author && r.canReceive(requester) {
			query.pendingMembers = slices.DeleteFunc(query.pendingMembers, isAuthor)
			r.sendReading(requester, reading)
		}
		return 0
	}
	if id := r.getMemberID(author); ed25519.Verify(id[:], r.buildReadingBytes(reading), reading.GetSignature()) {
		query.pendingMembers = slices.DeleteFunc(query.pendingMembers, isAuthor)
		r.clocks.readings[author] = clockReading{timing.Instant{Wall: time.UnixMicro(reading.GetUnixMicroseconds()), Monotonic: query.sentAt}, true}
	}
	return signatureCheckCost
}

func (r *clockRelay) buildReadingBytes(reading *wire.ClockReading) []byte {
	author := r.getMemberID(int(reading.GetAuthor()))
	prefix := slices.Concat([]byte("tuvara/clock-reading/v1\x00"), r.id[:], author[:], reading.GetNonce())
	return binary.BigEndian.AppendUint64(prefix, uint64(reading.GetUnixMicroseconds()))
}

func (r *clockRelay) sendQueryFrame(recipients []int, query *wire.ClockQuery) {
	payload := &wire.CeremonyFrame_ClockQuery{ClockQuery: query}
	r.outbox.send(Envelope{Recipients: recipients, Frame: &wire.CeremonyFrame{Payload: payload}, IsImmediate: true})
}

func (r *clockRelay) sendReading(recipient int, reading *wire.ClockReading) {
	payload := &wire.CeremonyFrame_ClockReading{ClockReading: reading}
	r.outbox.send(Envelope{Recipients: []int{recipient}, Frame: &wire.CeremonyFrame{Payload: payload}, IsImmediate: true})
}
