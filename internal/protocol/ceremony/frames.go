package ceremony

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// maxFetchReplySize bounds what a slow reader can pin in its send queue.
const maxFetchReplySize = 500 << 10

// HandleConnection reports that the connection to a member opened, was replaced, or closed. version is the
// connection's wire version, or 0 if it closed.
func (c *Ceremony) HandleConnection(now timing.Instant, member, version int) Output {
	c.setClock(now)
	if c.isPeer(member) {
		isFirstConnection := version != 0 && !c.peers.states[member].wasConnected
		if isFirstConnection && c.hasSigned(KindDealing) && !c.hasEarlierSigner && c.dealings.decidedItems == nil && !c.isStandby {
			// The announcement came so late that this member dealt before its mesh had formed.
			c.outbox.sendMessages([]int{member}, c.transcript.listByAuthor(KindDealing, c.self))
		}
		c.peers.setConnection(member, version)
		c.sync.SetConnection(member, version != 0)
		if c.selectSyncRate() != noSync || c.abortCheck.isSyncing {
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
	if !bytes.Equal(frame.GetCeremonyId(), c.id[:]) {
		return 0, fmt.Errorf("frame has ceremony_id %.32x, expected %s", frame.GetCeremonyId(), c.id)
	}
	if !c.isPeer(sender) {
		return 0, nil
	}
	c.peers.recordFrame(sender)
	if isRequest(frame) && c.config.IsBacklogged != nil && c.config.IsBacklogged(sender) {
		return 0, nil
	}
	switch payload := frame.GetPayload().(type) {
	case *wire.CeremonyFrame_Batch:
		cost, err := c.admission.receiveBatch(sender, payload.Batch)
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
	case *wire.CeremonyFrame_LivenessCheck:
		if payload.LivenessCheck.GetIsReply() {
			c.peers.recordReply(sender)
		} else {
			c.outbox.sendLivenessCheck([]int{sender}, true)
		}
	}
	// Any other payload belongs to a later version.
	return 0, nil
}

func isRequest(frame *wire.CeremonyFrame) bool {
	check := frame.GetLivenessCheck()
	return frame.GetInventoryRequest() != nil || frame.GetFetchRequest() != nil || (check != nil && !check.GetIsReply())
}

func (c *Ceremony) isPeer(member int) bool {
	return c.isParticipant() && c.isMember(member) && member != c.self
}

// answerFetch truncates a large reply, and reports how many hashes it left unanswered.
func (c *Ceremony) answerFetch(member int, request *wire.FetchRequest) (time.Duration, error) {
	if err := transcriptsync.ValidateHashes("fetch request", request.GetHashes(), MaxBatchLength); err != nil {
		return 0, err
	}
	var messages []*Message
	hashes := transcriptsync.SplitHashes(request.GetHashes())
	for size := 0; len(hashes) > 0; hashes = hashes[1:] {
		message := c.transcript.byHash[hashes[0]]
		if message == nil {
			continue
		}
		size += len(message.Body)
		if size > maxFetchReplySize {
			break
		}
		messages = append(messages, message)
	}
	batch := c.outbox.sendMessages([]int{member}, messages)
	batch.FetchId, batch.UnansweredCount = request.GetId(), uint32(len(hashes))
	return time.Duration(len(messages)) * messageCost, nil
}
