package ceremony

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// maxRound keeps round arithmetic far from overflow. No ceremony lasts long enough to reach it.
	maxRound = 1 << 24
	// dealingSizeSlack lets a dealing with a few extra commitments be proven faulty. A larger one is dropped.
	dealingSizeSlack = 1024

	signatureCheckCost = 100 * time.Microsecond
	complaintCheckCost = 16 * signatureCheckCost
)

// receiveBatch admits the useful messages of a batch. An honest peer never causes an error.
func (c *Ceremony) receiveBatch(sender int, batch *wire.MessageBatch) error {
	messages, err := DecodeBatch(batch)
	if err != nil {
		return err
	}
	for _, message := range messages {
		if err := c.validateFormat(message); err != nil {
			return err
		}
		message.Hash = sha256.Sum256(c.buildSigningBytes(message))
	}
	slices.SortFunc(messages, compareMessages)
	// A muted member's false complaint ends the checks of its complaints in this batch, which bounds the time for one
	// frame. A later sync fetches a valid one.
	isFalseComplainer := map[int]bool{}
	// The second pass admits messages of muted members that the first pass made necessary.
	for range 2 {
		for _, message := range messages {
			if message.Kind == KindComplaint && isFalseComplainer[message.Author] {
				continue
			}
			if err := c.receiveMessage(message); err != nil {
				return err
			}
			if message.verdict == verdictFalse && c.transcript.byHash[message.Hash] == nil {
				isFalseComplainer[message.Author] = true
			}
		}
	}
	c.recordDeclined(sender, messages)
	return nil
}

func (c *Ceremony) receiveMessage(message *Message) error {
	if c.transcript.byHash[message.Hash] != nil || !c.hasPrerequisites(message) {
		return nil
	}
	isMuted := message.Author != c.self && c.transcript.isMuted(message.Author)
	needsCheck := message.Kind == KindComplaint && c.transcript.proofs[message.Subject] == nil
	if isMuted && (!needsCheck || c.delivery.refused[message.Hash]) && !c.isNecessary(message) {
		c.markRefused(message)
		return nil
	}
	c.output.Cost += signatureCheckCost
	author := c.memberID(message.Author)
	if !c.config.VerifySignature(author[:], c.buildSigningBytes(message), message.Signature[:]) {
		return fmt.Errorf("%s of member %d has an invalid signature %s", message.Kind, message.Author, message.Signature)
	}
	if needsCheck {
		message.verdict = c.checkComplaint(message)
		if isMuted && message.verdict == verdictFalse {
			c.markRefused(message)
			return nil
		}
	}
	c.storeMessage(messagePrefix, message)
	c.adopt(message)
	return nil
}

func (c *Ceremony) buildSigningBytes(message *Message) []byte {
	return message.SigningBytes(c.id, c.memberID(message.Author))
}

func (c *Ceremony) checkComplaint(complaint *Message) complaintVerdict {
	c.output.Cost += complaintCheckCost
	dealing := c.transcript.byHash[complaint.Subject]
	if c.session.VerifyComplaint(dealing.Author, dealing.Body, complaint.Author, complaint.Body) != nil {
		return verdictFalse
	}
	return verdictValid
}

// hasPrerequisites bounds the number of slots per author. A message that arrives too early is fetched again by a sync.
func (c *Ceremony) hasPrerequisites(message *Message) bool {
	if statement, ok := message.toStatement(); ok {
		return c.selectBroadcastRound(message.Stage).agreement.Accepts(statement)
	}
	switch message.Kind {
	case KindComplaint:
		return c.transcript.find(KindDealing, message.Subject) != nil
	case KindReveal:
		return c.transcript.proofs[message.Subject] != nil
	default:
		return true
	}
}

// isNecessary reports whether progress can depend on a message even though its author is malicious. Every quorum
// contains f+1 honest members, so their votes identify the malicious votes that complete it.
func (c *Ceremony) isNecessary(message *Message) bool {
	switch message.Kind {
	case KindDealing, KindReport:
		return c.isCandidateItem(message.Hash, c.transcript.listByAuthor(message.Kind, message.Author))
	case KindComplaint:
		return message.verdict == verdictValid
	case KindReveal:
		return false
	case KindProposal:
		return c.isSupported(topic{KindPrevote, message.Stage, message.Round, message.Subject}) ||
			c.isSupported(topic{KindPrecommit, message.Stage, message.Round, message.Subject})
	case KindPrevote, KindPrecommit, KindConfirmation:
		return c.isSupported(message.topic())
	default:
		return true
	}
}

func (c *Ceremony) isSupported(statement topic) bool {
	return len(c.transcript.byTopic[statement]) > c.config.Announcement.FaultLimit()
}

// isAdvertised selects the messages for the inventory. Of a muted member it lists one offence and what is necessary,
// so that honest members do not keep fetching each other's variants of its messages.
func (c *Ceremony) isAdvertised(message *Message) bool {
	return !c.transcript.isMuted(message.Author) || c.isNecessary(message) ||
		slices.Contains(c.transcript.offences[message.Author][0].messages, message)
}

// validateFormat checks everything about a message that needs no other message and no cryptography.
func (c *Ceremony) validateFormat(message *Message) error {
	if message.Kind < KindDealing || message.Kind > KindAbort {
		return fmt.Errorf("message kind %d is unknown", message.Kind)
	}
	if !c.isMember(message.Author) {
		return fmt.Errorf("%s has author %d, expected 1 to %d", message.Kind, message.Author, c.memberCount())
	}
	_, isStatement := message.toStatement()
	hasStage := message.Stage == StageDealings || message.Stage == StageReports
	if (isStatement && (!hasStage || message.Round > maxRound)) || (!isStatement && (message.Stage != 0 || message.Round != 0)) {
		return fmt.Errorf("%s of member %d has invalid stage %d or round %d", message.Kind, message.Author, message.Stage, message.Round)
	}
	takesSubject := message.Kind != KindDealing && message.Kind != KindRoundChange && message.Kind != KindAbort
	if !takesSubject && message.Subject != (chain.Hash{}) {
		return fmt.Errorf("%s of member %d has subject %s, expected none", message.Kind, message.Author, message.Subject)
	}
	if !c.isValidBody(message) {
		return fmt.Errorf("%s of member %d has a malformed body of %d bytes", message.Kind, message.Author, len(message.Body))
	}
	return nil
}

func (c *Ceremony) isValidBody(message *Message) bool {
	size := len(message.Body)
	switch message.Kind {
	case KindDealing:
		return size <= c.maxBodySize()
	case KindComplaint:
		return size <= dkg.MaxComplaintSize
	case KindReveal:
		return size == len(dkg.Share{})
	case KindReport:
		return c.isValidAccusationList(message.Body)
	case KindProposal:
		count := size / hashSize
		return size%hashSize == 0 && count >= c.config.Announcement.Quorum() && count <= c.memberCount() &&
			message.Subject == sha256.Sum256(message.Body)
	default:
		return size == 0
	}
}

func (c *Ceremony) maxBodySize() int {
	return c.session.DealingSize() + dealingSizeSlack
}
