package dissemination

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/internal/wire"
)

// tickInterval is the time between two batches of offers, and between two checks of what is in flight.
const tickInterval = 40 * time.Millisecond

// peer is the state of one connection.
type peer struct {
	member      int
	isConnected bool
	// held is what the peer claims to hold. It is nil before its first status.
	held dealerSet
	// advertisedCount is the number of dealers in this member's last status.
	advertisedCount int
	// nextGreetingAt limits the greetings that this member answers.
	nextGreetingAt time.Duration

	delay delayMeter
	// nextSampleAt limits the samples that the peer contributes unasked.
	nextSampleAt time.Duration
	// unreportedDelay is the queue delay of the peer's last status, if hasUnreportedDelay.
	unreportedDelay    time.Duration
	hasUnreportedDelay bool

	sourceState
	recipientState
	// status is the frame that the current event sends to the peer, or nil.
	status *wire.DealingStatus
}

func (p *peer) holds(dealer int) bool { return p.held != nil && p.held.contains(dealer) }

// peerTable holds what the parts of an Exchange share: the time, the dealings held at both ends of each connection, and the
// frames of the current event.
type peerTable struct {
	Config
	now       time.Duration
	held      dealerSet
	heldCount int
	// totalServedCount is the number of dealings sent to all peers.
	totalServedCount int
	// peers is indexed by position. A new connection has a new peer.
	peers []*peer
	// orderIndexes holds each position's index in PeerOrder.
	orderIndexes []int

	congestion congestionMeter
	// stall is the last time in which this process did not run although a check was due.
	stall interval

	output Output
	// addressed holds the peers with a status.
	addressed []*peer
}

// getExtraTime returns how much longer than usual a frame may take.
func (t *peerTable) getExtraTime() time.Duration { return t.congestion.getExtraTime(t.now) }

// computeNextTick returns when a periodic step repeats. A shortage stretches a transfer, so fixed intervals would multiply its steps.
func (t *peerTable) computeNextTick() time.Duration {
	return t.now + tickInterval + t.getExtraTime()/4
}

// isLegacy reports whether a peer may run a release that has no DealingStatus.
func (t *peerTable) isLegacy(p *peer) bool { return t.MayHaveLegacyPeers && p.held == nil }

// isPushCommittee reports whether the dealings are so small that each dealer sends its own unasked, which saves a round trip.
func (t *peerTable) isPushCommittee() bool { return len(t.PeerOrder)*t.DealingSize <= maxPushedSize }

func (t *peerTable) getBodySize(form Form) int {
	return [...]int{FormWhole: t.DealingSize, FormPart: t.PartSize, FormRemainder: t.DealingSize - t.PartSize}[form]
}

// countPerBatch returns how many dealings of a form fit into size bytes and one frame, and at least 1.
func (t *peerTable) countPerBatch(size int, form Form) int {
	return max(1, min(min(size, MaxBatchSize)/t.getBodySize(form), maxBatchLength))
}

// queueStatus returns the status that the current event sends to a peer.
func (t *peerTable) queueStatus(p *peer) *wire.DealingStatus {
	if p.status == nil {
		p.status = &wire.DealingStatus{}
		t.addressed = append(t.addressed, p)
	}
	return p.status
}

func (t *peerTable) queueFrame(p *peer, frame *wire.CeremonyFrame) {
	t.output.Frames = append(t.output.Frames, Frame{Recipient: p.member, Frame: frame})
}

func (t *peerTable) takeOutput() Output {
	var heldDealers []byte
	if len(t.addressed) > 0 {
		heldDealers = t.held.encode()
	}
	for _, p := range t.addressed {
		status := p.status
		p.status = nil
		status.HeldDealers = heldDealers
		status.SentAt = uint64(t.now.Microseconds())
		status.ServedCount = uint32(t.totalServedCount)
		status.HasPendingPush = p.hasPendingPush
		if p.hasUnreportedDelay && t.now-p.delay.updatedAt < responseTimeout {
			status.QueueDelay = proto.Uint32(uint32(min(p.unreportedDelay.Microseconds(), math.MaxUint32)))
		}
		p.hasUnreportedDelay = false
		p.advertisedCount = t.heldCount
		t.queueFrame(p, &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_DealingStatus{DealingStatus: status}})
	}
	output := t.output
	t.output = Output{}
	t.addressed = t.addressed[:0]
	return output
}
