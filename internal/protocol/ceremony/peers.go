package ceremony

import (
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// minHopTime covers a round trip between distant regions: a message, and the skew of its sender's timer.
	minHopTime = 300 * time.Millisecond
	// hopTimePerMember covers sending one message to a member, and checking one from it.
	hopTimePerMember = 250 * time.Microsecond
	// commitsPerLotteryHop includes a commit in progress, because a lottery needs each proposal within one hop.
	commitsPerLotteryHop = 2
	// maxRoundTrip caps the measured round trip.
	maxRoundTrip = 15 * time.Second
	// failureTimeout is the time, beyond message delays, in which a running member connects or answers.
	failureTimeout = 2 * time.Second
	// announcementGrace is how long a running member may still be waiting for its chain node's announcement.
	announcementGrace = 10 * time.Second

	never = time.Duration(math.MaxInt64)
)

// peerTable is the failure detector: it knows which members are connected and answer, and how fast. A wrong suspicion
// can cost a member its turn or its item's inclusion, but never affects safety.
type peerTable struct {
	*parameters
	clock        *clockState
	outbox       *outbox
	isBacklogged func(member int) bool

	// order is a secret permutation of the members, so that malicious ones cannot tell on which peers this one relies.
	// It is drawn by weight, because the faulty weight may be most of the members.
	order []int
	// uniformOrder ignores the weights. It serves where every member must have a turn.
	uniformOrder []int
	// drawByWeight returns a secretly drawn member. It is nil if every weight is 1.
	drawByWeight func() int
	// states is indexed by position.
	states []peerState
	// meshGrewAt is when this member began to dial, or last connected to a member for the first time before it had q dealings.
	meshGrewAt time.Duration
	connected  *committee.Set
	roundTrip  roundTripMeter
}

type peerState struct {
	orderIndex int
	// hasSentFrame refers to the current connection.
	hasSentFrame, wasConnected bool
	// connectedAt is when the last connection opened. disconnectedAt is when a connection closed on which the member was not silent.
	connectedAt, disconnectedAt time.Duration
	lastFrameAt                 time.Duration
	// announcementDeadline is the end of announcementGrace, which a member gets once, or 0 after its first frame.
	announcementDeadline time.Duration
	hadGrace             bool
	// lacksAnnouncement means that the last frame said so. Such a member answers checks, so its silence counts.
	lacksAnnouncement bool
	// hasOpenCheck means that no frame has arrived since the liveness check at checkedAt.
	hasOpenCheck bool
	checkedAt    time.Duration
}

func newPeerTable(parameters *parameters, config Config, clock *clockState, outbox *outbox) *peerTable {
	t := &peerTable{parameters: parameters, clock: clock, outbox: outbox, isBacklogged: config.IsBacklogged, states: make([]peerState, parameters.memberCount+1)}
	t.connected = parameters.committee.NewSet()
	if t.isBacklogged == nil {
		t.isBacklogged = func(int) bool { return false }
	}
	seed := config.Key.DealingSeed()
	random := rand.New(rand.NewChaCha8(sha256.Sum256(slices.Concat([]byte("tuvara/sync-order/v1\x00"), t.id[:], seed[:]))))
	totalWeight, drawn := int(t.committee.GetTotalWeight()), t.committee.NewSet()
	for _, shareOffset := range random.Perm(totalWeight) {
		if member := t.getHolder(shareOffset + 1); drawn.Add(member) {
			t.states[member].orderIndex = len(t.order)
			t.order = append(t.order, member)
		}
	}
	t.uniformOrder = slices.Clone(t.order)
	if totalWeight > t.memberCount {
		random.Shuffle(t.memberCount, func(a, b int) { t.uniformOrder[a], t.uniformOrder[b] = t.uniformOrder[b], t.uniformOrder[a] })
		t.drawByWeight = func() int { return t.getHolder(1 + random.IntN(totalWeight)) }
	}
	return t
}

func (t *peerTable) compareOrder(a, b int) int {
	return t.states[a].orderIndex - t.states[b].orderIndex
}

// getLatency returns the measured time that a request and its answer take.
func (t *peerTable) getLatency() time.Duration {
	return t.clock.getLocalLatency() + t.roundTrip.getEstimate()
}

// getHopTime returns the time in which a message of each member reaches the others.
func (t *peerTable) getHopTime() time.Duration {
	return computeNetworkHopTime(t.memberCount, t.roundTrip.getEstimate()) + t.getLocalHopTime()
}

func (t *peerTable) getHopTimes() agreement.HopTimes {
	return agreement.HopTimes{Minimum: computeNetworkHopTime(t.memberCount, 0), Local: t.getLocalHopTime(), Measured: t.getHopTime()}
}

func computeNetworkHopTime(memberCount int, roundTrip time.Duration) time.Duration {
	return max(minHopTime, roundTrip) + time.Duration(memberCount)*hopTimePerMember
}

// getLocalHopTime allows for the sender's commit.
func (t *peerTable) getLocalHopTime() time.Duration {
	if t.describeAgreement().HasLottery {
		return commitsPerLotteryHop * t.clock.getLocalLatency()
	}
	// A scheduled proposal takes up to two commits, and has three hops.
	return t.clock.getLocalLatency() * 2 / 3
}

func (t *peerTable) extendRedialGrace() {
	t.meshGrewAt = t.clock.Monotonic
}

func (t *peerTable) setConnection(member int, isConnected bool) {
	state := &t.states[member]
	if !isConnected && t.isResponsive(member) {
		state.disconnectedAt = t.clock.Monotonic
	}
	t.connected.Remove(member)
	if isConnected {
		t.connected.Add(member)
		state.wasConnected = true
		state.connectedAt = t.clock.Monotonic
	}
	state.hasSentFrame = false
	state.hasOpenCheck = false
}

// awaitAnnouncement takes a member that is running, but may not have loaded this ceremony yet.
func (t *peerTable) awaitAnnouncement(member int) {
	if state := &t.states[member]; !state.hadGrace {
		state.hadGrace = true
		state.announcementDeadline = t.clock.Monotonic + announcementGrace
	}
}

func (t *peerTable) recordMissingAnnouncement(member int) {
	t.awaitAnnouncement(member)
	if state := &t.states[member]; t.clock.Monotonic < state.announcementDeadline {
		state.lacksAnnouncement = true
		state.hasOpenCheck = false
	}
}

func (t *peerTable) recordFrame(member int) {
	state := &t.states[member]
	state.lacksAnnouncement = false
	state.hasSentFrame = true
	state.lastFrameAt = t.clock.Monotonic
	state.hasOpenCheck = false
	state.announcementDeadline = 0
}

func (t *peerTable) isConnected(member int) bool {
	return t.connected.Contains(member)
}

func (t *peerTable) isConnectedSince(member int, since time.Duration) bool {
	return member == t.self || (t.isConnected(member) && t.states[member].connectedAt <= since)
}

func (t *peerTable) listConnected() []int {
	return t.selectMembers(t.isConnected)
}

func (t *peerTable) isResponsive(member int) bool {
	return member == t.self || (t.isConnected(member) && t.clock.Monotonic < t.computeFailureTime(member))
}

func (t *peerTable) canRelay(member int) bool {
	return t.isConnected(member) && t.states[member].hasSentFrame
}

// listRelays returns the first relayCount peers of the secret order that can relay.
func (t *peerTable) listRelays() []int {
	relays := slices.DeleteFunc(slices.Clone(t.order), func(member int) bool { return !t.canRelay(member) })
	return relays[:min(len(relays), relayCount)]
}

// computeFailureTime returns when a member counts as failed, unless it connects or answers.
func (t *peerTable) computeFailureTime(member int) time.Duration {
	switch state := &t.states[member]; {
	case member != t.self && !t.isConnected(member):
		return max(t.meshGrewAt, state.disconnectedAt) + failureTimeout + 2*t.getLatency()
	case state.lacksAnnouncement && state.hasOpenCheck:
		return min(state.checkedAt+t.getHopTime()+failureTimeout, state.announcementDeadline)
	case state.lacksAnnouncement:
		return state.announcementDeadline
	case state.hasOpenCheck:
		return max(state.checkedAt+t.getHopTime()+failureTimeout, state.announcementDeadline)
	default:
		return never
	}
}

// computeSilentFailureTime is computeFailureTime for a member that has owed a message since dueAt, so that its silence before an
// open check counts too. It still has a hop to answer.
func (t *peerTable) computeSilentFailureTime(member int, dueAt time.Duration) time.Duration {
	state := &t.states[member]
	if !state.hasOpenCheck || state.announcementDeadline != 0 {
		return t.computeFailureTime(member)
	}
	return max(t.computeSilenceEnd(member), max(dueAt+failureTimeout, state.checkedAt)+t.getHopTime())
}

// computeSilenceEnd returns when a member that owes a message counts as failed, unless it sends any frame.
func (t *peerTable) computeSilenceEnd(member int) time.Duration {
	if member == t.self {
		return never
	}
	return max(t.states[member].lastFrameAt, t.states[member].connectedAt) + t.getHopTime() + failureTimeout
}

func (t *peerTable) isSilent(member int) bool {
	return t.clock.Monotonic >= t.computeSilenceEnd(member)
}

// computeSuspicionTime returns when a member loses its turn as a scheduled proposer, unless it answers.
func (t *peerTable) computeSuspicionTime(member int) time.Duration {
	switch state := &t.states[member]; {
	case member != t.self && !t.isConnected(member):
		return 0
	case state.hasOpenCheck:
		return state.checkedAt + 2*t.getHopTime()
	default:
		return never
	}
}

// checkLiveness sends a liveness check to each selected member that is connected and has answered the last one.
func (t *peerTable) checkLiveness(isSelected func(member int) bool) {
	members := t.selectMembers(func(member int) bool {
		return t.isConnected(member) && !t.states[member].hasOpenCheck && isSelected(member)
	})
	for _, member := range members {
		t.states[member].hasOpenCheck = true
		t.states[member].checkedAt = t.clock.Monotonic
	}
	t.outbox.sendLivenessCheck(members, &wire.LivenessCheck{})
}

func (t *peerTable) wasCheckedAfter(member int, since time.Duration) bool {
	return t.states[member].checkedAt > max(0, since)
}

// measureRoundTrip runs after a failed view. It checks all members, so all silent proposers are found together.
func (t *peerTable) measureRoundTrip() {
	t.roundTrip.startSample(t.clock.Monotonic, t.committee)
	t.checkLiveness(func(int) bool { return true })
}

func (t *peerTable) answerCheck(member int) {
	t.outbox.sendLivenessCheck([]int{member}, &wire.LivenessCheck{IsReply: true})
}

// recordReply ends a sample when all but f of the connected members have answered, so that f members cannot prolong it.
// It waits for at least f answers, so with fewer than f honest peers only maxRoundTrip bounds the sample.
func (t *peerTable) recordReply(member int) {
	meter := &t.roundTrip
	if meter.replies == nil {
		return
	}
	meter.replies.Add(member)
	if faultLimit := t.committee.GetFaultLimit(); meter.replies.GetWeight() < max(faultLimit, t.connected.GetWeight()-faultLimit) {
		return
	}
	sample := meter.finishSample(t.clock.Monotonic)
	if sample > meter.getEstimate()+minHopTime {
		t.measureRoundTrip()
	}
}
