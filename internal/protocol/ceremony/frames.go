package ceremony

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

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
		c.prepareSignatureChecks(member)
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
		c.relays.assignMessages(sender)
		if err == nil {
			cost += time.Duration(c.sync.HandleBatch(sender, payload.Batch)) * hashCost
			err = c.availability.addClaim(c.dealings, sender, payload.Batch.GetPrevotedDealers())
		}
		return cost, err
	case *wire.CeremonyFrame_InventoryRequest:
		return c.answerInventoryRequest(sender, payload.InventoryRequest)
	case *wire.CeremonyFrame_Inventory:
		workCount, err := c.sync.HandleInventory(sender, payload.Inventory)
		return time.Duration(workCount) * hashCost, err
	case *wire.CeremonyFrame_FetchRequest:
		return c.answerFetch(sender, payload.FetchRequest)
	case *wire.CeremonyFrame_HeldPrevotes:
		return time.Duration(c.parameters.memberCount) * memberScanCost, c.handleHeldPrevotes(sender, payload.HeldPrevotes)
	case *wire.CeremonyFrame_RelayRequest:
		return 0, c.relays.handleRequest(sender, payload.RelayRequest)
	case *wire.CeremonyFrame_DealingStatus:
		return c.computeRequestCost(payload.DealingStatus), c.bodies.HandleStatus(sender, payload.DealingStatus)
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
