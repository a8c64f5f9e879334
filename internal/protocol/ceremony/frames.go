package ceremony

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// maxFetchReplySize bounds what a slow reader can pin in its send queue.
const maxFetchReplySize = maxBatchBodySize

// HandleConnection reports that the connection to a member opened or was replaced, or that it closed.
func (c *Ceremony) HandleConnection(now timing.Instant, member int, isConnected bool) Output {
	c.setClock(now)
	if c.isPeer(member) {
		isFirstConnection := isConnected && !c.peers.states[member].wasConnected
		if isFirstConnection && (c.config.ReportsMissingAnnouncement == nil || !c.config.ReportsMissingAnnouncement(member)) {
			c.peers.awaitAnnouncement(member)
		}
		if isFirstConnection && !c.dealings.items.hasQuorum {
			c.peers.extendRedialGrace()
		}
		c.peers.setConnection(member, isConnected)
		c.bodies.SetConnection(member, isConnected)
		c.relays.resetPeer(member)
		c.sync.SetConnection(member, isConnected)
		if c.selectSyncRate() != noSync || c.guard.abortCheck.step != abortNotDue {
			c.sync.QueuePass(member)
		}
	}
	return c.advance()
}

// HandleFrame processes a frame from a member. An error means that the sender is faulty; the Output is valid even then.
func (c *Ceremony) HandleFrame(now timing.Instant, sender int, frame *wire.CeremonyFrame) (Output, error) {
	c.setClock(now)
	cost, err := c.dispatchFrame(sender, frame)
	output := c.advance()
	output.Cost = eventCost + cost
	return output, err
}

func (c *Ceremony) dispatchFrame(sender int, frame *wire.CeremonyFrame) (time.Duration, error) {
	if !bytes.Equal(frame.GetCeremonyId(), c.parameters.id[:]) {
		return 0, fmt.Errorf("frame has ceremony_id %.32x, expected %s", frame.GetCeremonyId(), c.parameters.id)
	}
	if !c.isPeer(sender) {
		return 0, nil
	}
	if frame.GetLivenessCheck().GetLacksAnnouncement() {
		c.peers.recordMissingAnnouncement(sender)
		return 0, nil
	}
	if !c.peers.states[sender].hasSentFrame {
		c.relays.resetPeer(sender)
	}
	c.peers.recordFrame(sender)
	if isRequest(frame) && c.peers.isBacklogged(sender) {
		return 0, nil
	}
	switch payload := frame.GetPayload().(type) {
	case *wire.CeremonyFrame_Batch:
		cost, err := c.receiveBatch(sender, payload.Batch)
		c.relays.forwardMessages(sender)
		if err == nil {
			c.sync.HandleBatch(sender, payload.Batch)
		}
		return cost, err
	case *wire.CeremonyFrame_InventoryRequest:
		hashCount, isDifferent, err := c.sync.AnswerInventoryRequest(sender, payload.InventoryRequest)
		if isDifferent && payload.InventoryRequest.GetNeedsShare() && c.outcome.summary.Share != nil {
			// The sender may have a late complaint.
			c.sync.QueuePass(sender)
		}
		return time.Duration(hashCount) * hashCost, err
	case *wire.CeremonyFrame_Inventory:
		return time.Duration(len(payload.Inventory.GetHashes())/hashSize) * hashCost, c.sync.HandleInventory(sender, payload.Inventory)
	case *wire.CeremonyFrame_FetchRequest:
		return c.answerFetch(sender, payload.FetchRequest)
	case *wire.CeremonyFrame_RelayRequest:
		return 0, c.relays.handleRequest(sender, payload.RelayRequest)
	case *wire.CeremonyFrame_DealingStatus:
		return 0, c.bodies.HandleStatus(sender, payload.DealingStatus)
	case *wire.CeremonyFrame_LivenessCheck:
		if payload.LivenessCheck.GetIsReply() {
			c.peers.recordReply(sender)
		} else {
			c.peers.answerCheck(sender)
		}
	}
	return 0, nil
}

// AnswerWithoutAnnouncement returns the reply to a frame of a ceremony that this node does not know, or nil. It tells the
// sender that this node is running, so that it waits for this node's dealing.
func AnswerWithoutAnnouncement(frame *wire.CeremonyFrame) *wire.CeremonyFrame {
	if check := frame.GetLivenessCheck(); check == nil || check.GetIsReply() || len(frame.GetCeremonyId()) != hashSize {
		return nil
	}
	reply := &wire.LivenessCheck{IsReply: true, LacksAnnouncement: true}
	return &wire.CeremonyFrame{CeremonyId: frame.GetCeremonyId(), Payload: &wire.CeremonyFrame_LivenessCheck{LivenessCheck: reply}}
}

func isRequest(frame *wire.CeremonyFrame) bool {
	check := frame.GetLivenessCheck()
	return frame.GetInventoryRequest() != nil || frame.GetFetchRequest() != nil || (check != nil && !check.GetIsReply())
}

func (c *Ceremony) isPeer(member int) bool {
	return c.isParticipant() && c.parameters.isMember(member) && member != c.parameters.self
}

// answerFetch truncates a large reply, and reports how many hashes it left unanswered.
func (c *Ceremony) answerFetch(member int, request *wire.FetchRequest) (time.Duration, error) {
	if err := transcriptsync.ValidateHashes("fetch request", request.GetHashes(), MaxBatchLength); err != nil {
		return 0, err
	}
	var messages []*Message
	hashes := transcriptsync.SplitHashes(request.GetHashes())
	for size := 0; len(hashes) > 0; hashes = hashes[1:] {
		message := c.transcript.findByKey(hashes[0])
		if message == nil {
			continue
		}
		size += len(message.Body)
		if size > maxFetchReplySize {
			break
		}
		messages = append(messages, message)
	}
	batch := c.outbox.sendBatch([]int{member}, messages)
	batch.FetchId = request.GetId()
	batch.UnansweredCount = uint32(len(hashes))
	return time.Duration(len(messages)) * messageCost, nil
}
