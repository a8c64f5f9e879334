package ceremony

import (
	"math"
	"slices"
	"time"
)

const (
	// livenessTimeout, plus two latencies, is how long a connected member may leave a liveness check unanswered before
	// it is silent: nobody waits for its item or its proposal then.
	livenessTimeout = time.Second
	// livenessCheckInterval limits the checks of an awaited member, which may be busy with its burns.
	livenessCheckInterval = 3 * time.Second
	// redialGrace, plus two latencies, is the time in which a running member connects or reconnects.
	redialGrace = 2 * time.Second
	// announcementGrace is how long a connected member that has sent no frame yet may still be waiting for its chain
	// node's announcement.
	announcementGrace = 10 * time.Second
	// maxLatencyIncrease limits the effect on the timeouts of one measurement that spanned a partition.
	maxLatencyIncrease = 5 * time.Second

	never = time.Duration(math.MaxInt64)
)

// peerTable is the failure detector: it knows which members are connected and answer, and how fast. A wrong suspicion
// can cost a member its turn or its item's inclusion, but never affects safety.
type peerTable struct {
	*committee
	clock  *clockState
	outbox *outbox

	// states is indexed by share index.
	states []peerState
	// meshGrewAt is when this member began to dial, or last connected to a member for the first time. Members that
	// receive the announcement one after another keep renewing it.
	meshGrewAt time.Duration

	// quorumReplies holds the members that have answered since quorumCheckAt. It is nil once they are a quorum.
	quorumReplies map[int]bool
	quorumCheckAt time.Duration
	quorumLatency time.Duration
}

type peerState struct {
	// version is 0 without a connection.
	version      int
	wasConnected bool
	// disconnectedAt is when a connection closed on which the member was not silent.
	disconnectedAt time.Duration
	// announcementDeadline is the end of announcementGrace, or 0 after the member's first frame.
	announcementDeadline time.Duration
	// hasOpenCheck means that no frame has arrived since the liveness check at checkedAt.
	hasOpenCheck           bool
	checkedAt, nextCheckAt time.Duration
}

func newPeerTable(committee *committee, clock *clockState, outbox *outbox) *peerTable {
	return &peerTable{committee: committee, clock: clock, outbox: outbox, states: make([]peerState, committee.memberCount+1)}
}

// getLatency returns the measured time that a message and its answer take. Every timeout allows for it.
func (t *peerTable) getLatency() time.Duration {
	return t.clock.getLocalLatency() + t.quorumLatency
}

func (t *peerTable) extendRedialGrace() {
	t.meshGrewAt = t.clock.Monotonic
}

func (t *peerTable) setConnection(member, version int) {
	state := &t.states[member]
	if version == 0 && t.isResponsive(member) {
		state.disconnectedAt = t.clock.Monotonic
	}
	if version != 0 && !state.wasConnected {
		state.wasConnected, state.announcementDeadline = true, t.clock.Monotonic+announcementGrace
		t.extendRedialGrace()
	}
	state.version, state.hasOpenCheck, state.nextCheckAt = version, false, 0
}

func (t *peerTable) recordFrame(member int) {
	t.states[member].hasOpenCheck, t.states[member].announcementDeadline = false, 0
}

func (t *peerTable) isConnected(member int) bool {
	return t.states[member].version != 0
}

func (t *peerTable) listConnected() []int {
	return t.selectMembers(t.isConnected)
}

func (t *peerTable) isResponsive(member int) bool {
	return member == t.self || (t.isConnected(member) && t.clock.Monotonic < t.computeFailureTime(member))
}

// computeFailureTime returns when another member counts as failed, unless it connects or answers.
func (t *peerTable) computeFailureTime(member int) time.Duration {
	switch state := &t.states[member]; {
	case state.version == 0:
		return max(t.meshGrewAt, state.disconnectedAt) + redialGrace + 2*t.getLatency()
	case state.hasOpenCheck:
		return max(state.checkedAt+livenessTimeout+2*t.getLatency(), state.announcementDeadline)
	default:
		return never
	}
}

// checkMembers sends a liveness check to those connected members for which one is due.
func (t *peerTable) checkMembers(members []int) {
	t.sendChecks(slices.DeleteFunc(members, func(member int) bool {
		state := &t.states[member]
		return state.version == 0 || state.hasOpenCheck || t.clock.Monotonic < state.nextCheckAt
	}))
}

// checkQuorum runs after a round has timed out, so that all other paused or unreachable proposers cost one liveness
// timeout together instead of a round each.
func (t *peerTable) checkQuorum() {
	if t.quorumReplies == nil {
		t.quorumReplies, t.quorumCheckAt = map[int]bool{t.self: true}, t.clock.Monotonic
	}
	t.sendChecks(t.selectMembers(func(member int) bool { return t.isConnected(member) && !t.states[member].hasOpenCheck }))
}

func (t *peerTable) sendChecks(members []int) {
	for _, member := range members {
		state := &t.states[member]
		state.hasOpenCheck, state.checkedAt, state.nextCheckAt = true, t.clock.Monotonic, t.clock.Monotonic+livenessCheckInterval
	}
	t.outbox.sendLivenessCheck(members, false)
}

// recordReply also measures how long a quorum takes to answer, so that a committee on overloaded machines does not fail
// f+1 rounds before its timeouts double. Malicious members can raise that time only to the slowest honest member's.
func (t *peerTable) recordReply(member int) {
	if t.quorumReplies == nil {
		return
	}
	if t.quorumReplies[member] = true; len(t.quorumReplies) >= t.quorum {
		t.quorumLatency, t.quorumReplies = min(t.clock.Monotonic-t.quorumCheckAt, 2*t.quorumLatency+maxLatencyIncrease), nil
	}
}
