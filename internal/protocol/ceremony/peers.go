package ceremony

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// livenessTimeout is how long a connected member may leave a liveness check unanswered before it is skipped as a
// proposer. A wrong suspicion costs only that member's turn.
const livenessTimeout = time.Second

// maxQuorumLatency limits the effect on the next timeout of a liveness check that spanned a partition.
const maxQuorumLatency = 5 * time.Second

// byteCost is the cost of sorting or encoding one byte.
const byteCost = 100 * time.Nanosecond

// HandleConnection reports that the connection to a member opened, was replaced, or closed. version is the
// connection's protocol version, 1 or 2, or 0 if it closed.
func (c *Ceremony) HandleConnection(now timing.Instant, member, version int) Output {
	isConnected := version != 0
	c.setClock(now)
	if c.isPeer(member) {
		peer := &c.delivery.peers[member]
		peer.isConnected, peer.silentAfter = isConnected, 0
		c.cancelSync(peer)
		if interval, _ := c.selectSyncRate(); isConnected && interval > 0 {
			c.requestInventory(member)
		}
	}
	return c.advance()
}

// HandleFrame processes a frame from a member. An error means that the sender is faulty; the Output is valid even then.
func (c *Ceremony) HandleFrame(now timing.Instant, sender int, frame *wire.CeremonyFrame) (Output, error) {
	c.setClock(now)
	err := c.dispatchFrame(sender, frame)
	return c.advance(), err
}

func (c *Ceremony) dispatchFrame(sender int, frame *wire.CeremonyFrame) error {
	if !bytes.Equal(frame.GetCeremonyId(), c.id[:]) {
		return fmt.Errorf("frame has ceremony_id %.32x, expected %s", frame.GetCeremonyId(), c.id)
	}
	if !c.isPeer(sender) {
		return nil
	}
	c.delivery.peers[sender].silentAfter = 0
	switch payload := frame.GetPayload().(type) {
	case *wire.CeremonyFrame_Batch:
		if err := c.receiveBatch(sender, payload.Batch); err != nil {
			return err
		}
		c.finishFetch(sender, payload.Batch.GetFetchId())
	case *wire.CeremonyFrame_InventoryRequest:
		c.sendInventory(sender, payload.InventoryRequest)
	case *wire.CeremonyFrame_Inventory:
		return c.receiveInventory(sender, payload.Inventory)
	case *wire.CeremonyFrame_FetchRequest:
		return c.answerFetch(sender, payload.FetchRequest)
	case *wire.CeremonyFrame_LivenessCheck:
		if !payload.LivenessCheck.GetIsReply() {
			c.sendLivenessCheck([]int{sender}, true)
		} else {
			c.receiveLivenessReply(sender)
		}
	default:
		return errors.New("ceremony frame has no payload")
	}
	return nil
}

func (c *Ceremony) isPeer(member int) bool {
	return c.isParticipant() && c.isMember(member) && member != c.self
}

func (c *Ceremony) isResponsive(member int) bool {
	peer := &c.delivery.peers[member]
	return member == c.self || (peer.isConnected && (peer.silentAfter == 0 || c.elapsed < peer.silentAfter))
}

func (c *Ceremony) listConnectedMembers() []int {
	return c.selectMembers(func(member int) bool { return c.delivery.peers[member].isConnected })
}

// checkLiveness runs after a timeout, so that all other paused or unreachable proposers cost one liveness timeout
// together instead of a round each.
func (c *Ceremony) checkLiveness() {
	c.delivery.livenessDeadline = c.elapsed + livenessTimeout
	if c.delivery.livenessReplies == nil {
		c.delivery.livenessReplies, c.delivery.livenessStartedAt = map[int]bool{c.self: true}, c.elapsed
	}
	members := c.listConnectedMembers()
	for _, member := range members {
		if peer := &c.delivery.peers[member]; peer.silentAfter == 0 {
			peer.silentAfter = c.delivery.livenessDeadline
		}
	}
	c.sendLivenessCheck(members, false)
}

// receiveLivenessReply measures how long a quorum takes to answer. Timeouts allow for that, so a committee on
// overloaded machines does not fail f+1 rounds before they double. Malicious members can raise it only to the latency
// of the slowest honest member.
func (c *Ceremony) receiveLivenessReply(sender int) {
	state := &c.delivery
	if state.livenessReplies == nil {
		return
	}
	state.livenessReplies[sender] = true
	if len(state.livenessReplies) >= c.config.Announcement.Quorum() {
		state.quorumLatency, state.livenessReplies = min(c.elapsed-state.livenessStartedAt, maxQuorumLatency), nil
	}
}

func (c *Ceremony) sendLivenessCheck(recipients []int, isReply bool) {
	payload := &wire.CeremonyFrame_LivenessCheck{LivenessCheck: &wire.LivenessCheck{IsReply: isReply}}
	c.send(Envelope{Recipients: recipients, Frame: &wire.CeremonyFrame{Payload: payload}, IsImmediate: true})
}

func (c *Ceremony) sendMessages(recipients []int, messages []*Message, fetchID uint64) {
	batch := EncodeBatch(messages)
	batch.FetchId = fetchID
	c.send(Envelope{
		Recipients: recipients,
		Frame:      &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Batch{Batch: batch}},
		IsBulk:     slices.ContainsFunc(messages, func(message *Message) bool { return message.Kind == KindDealing }),
	})
}

func (c *Ceremony) send(envelope Envelope) {
	if len(envelope.Recipients) > 0 {
		envelope.Frame.CeremonyId = c.id[:]
		c.output.Envelopes = append(c.output.Envelopes, envelope)
	}
}
