package ceremony

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/dissemination"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// maxBatchBodySize bounds the bodies in one frame.
const maxBatchBodySize = dissemination.MaxBatchSize

// outbox collects the effects of the current event.
type outbox struct {
	ceremonyID chain.Hash
	output     Output
	// signedMessages leave in one frame to each member.
	signedMessages []*Message
	// prevotedDealers goes with them, unless it is nil.
	prevotedDealers []byte
}

func (o *outbox) takeOutput(listRecipients func() []int) Output {
	if len(o.signedMessages) > 0 {
		firstIndex := len(o.output.Envelopes)
		o.sendMessages(listRecipients(), o.signedMessages)
		for _, envelope := range o.output.Envelopes[firstIndex:] {
			envelope.Frame.GetBatch().PrevotedDealers = o.prevotedDealers
		}
	}
	output := o.output
	o.output = Output{}
	o.signedMessages = nil
	o.prevotedDealers = nil
	return output
}

// sendMessages splits messages into as few frames as the limits allow. A quorum of votes can exceed MaxBatchLength, and
// the reveals of a heavy member maxBatchBodySize.
func (o *outbox) sendMessages(recipients []int, messages []*Message) {
	for len(messages) > 0 {
		count, size := 1, len(messages[0].Body)
		for count < min(len(messages), MaxBatchLength) && size+len(messages[count].Body) <= maxBatchBodySize {
			size += len(messages[count].Body)
			count++
		}
		o.sendBatch(recipients, messages[:count])
		messages = messages[count:]
	}
}

// forwardMessages sends other members' messages at once. Only those that self has signed wait for a commit.
func (o *outbox) forwardMessages(recipients []int, self int, messages []*Message) {
	isOwn := func(message *Message) bool { return message.Author == self }
	firstIndex := len(o.output.Envelopes)
	o.sendMessages(recipients, slices.DeleteFunc(slices.Clone(messages), isOwn))
	for index := firstIndex; index < len(o.output.Envelopes); index++ {
		o.output.Envelopes[index].IsImmediate = true
	}
	o.sendMessages(recipients, slices.DeleteFunc(slices.Clone(messages), func(message *Message) bool { return !isOwn(message) }))
}

// sendBatch returns the batch, to which the caller may add the fields of a reply.
func (o *outbox) sendBatch(recipients []int, messages []*Message) *wire.MessageBatch {
	batch := EncodeBatch(messages)
	o.send(Envelope{
		Recipients: recipients,
		Frame:      &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Batch{Batch: batch}},
		IsBulk:     slices.ContainsFunc(messages, func(message *Message) bool { return message.Kind == KindDealing }),
	})
	return batch
}

func (o *outbox) sendLivenessCheck(recipients []int, check *wire.LivenessCheck) {
	payload := &wire.CeremonyFrame_LivenessCheck{LivenessCheck: check}
	o.send(Envelope{Recipients: recipients, Frame: &wire.CeremonyFrame{Payload: payload}, IsImmediate: true})
}

func (o *outbox) send(envelope Envelope) {
	if len(envelope.Recipients) > 0 {
		envelope.Frame.CeremonyId = o.ceremonyID[:]
		o.output.Envelopes = append(o.output.Envelopes, envelope)
	}
}
