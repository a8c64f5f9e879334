package ceremony

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/dissemination"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// partCostPerByte covers the hashes of a whole dealing, from which a part is cut.
const partCostPerByte = 5 * time.Nanosecond

func (c *Ceremony) newExchange() *dissemination.Exchange {
	partSize := 0
	if c.parameters.hasDealingDigests() {
		partSize = c.parameters.session.HeaderSize()
	}
	return dissemination.New(dissemination.Config{
		Self: c.parameters.self, PeerOrder: c.peers.uniformOrder, DealingSize: c.parameters.session.DealingSize(),
		PartSize: partSize, AcceptsParts: c.parameters.acceptsParts,
		MayHaveLegacyPeers: !c.parameters.hasDealingDigests(), IsBacklogged: c.peers.isBacklogged, GetRoundTrip: c.config.GetRoundTrip,
		IsMissing: func(hash chain.Hash) bool { return c.admission.isMissing(hash) },
	})
}

// receiveBatch admits a batch, and tells the exchange what it held.
func (c *Ceremony) receiveBatch(sender int, batch *wire.MessageBatch) (time.Duration, error) {
	receivedCount := c.admission.receivedDealingCount
	cost, err := c.admission.receiveBatch(sender, batch)
	c.bodies.HandleBatch(sender, dissemination.Batch{
		FetchID: batch.GetFetchId(), UnansweredCount: int(min(batch.GetUnansweredCount(), MaxBatchLength)),
		DealingCount: c.admission.receivedDealingCount - receivedCount,
	})
	return cost, err
}

// computeRequestCost is charged even if the request is refused, because a later event may serve it.
func (c *Ceremony) computeRequestCost(status *wire.DealingStatus) time.Duration {
	cost := messageCost
	if BodyForm(status.GetRequestedForm()) == FormPart {
		cost += time.Duration(c.parameters.session.DealingSize()) * partCostPerByte
	}
	return time.Duration(len(status.GetRequestedDealers())) * cost
}

func (c *Ceremony) advanceBodies() {
	if c.dealings.isComplete() {
		c.bodies.StopOffers()
	}
	if _, isDecided := c.dealings.agreement.GetDecision(); isDecided || c.Certificate() != nil {
		c.bodies.DeferAllRemainders()
	}
	// Late members get their shares from whole dealings, so this member completes its parts even after its own key.
	output := c.bodies.Advance(c.selectSyncRate() != noSync || (c.bodies.HasParts() && !c.guard.isStandby))
	for _, frame := range output.Frames {
		c.outbox.send(Envelope{Recipients: []int{frame.Recipient}, Frame: frame.Frame, IsImmediate: true})
	}
	for _, transfer := range c.takeReadyTransfers(output.Transfers) {
		dealings := make([]*wire.SignedMessage, len(transfer.Dealers))
		for index, dealer := range transfer.Dealers {
			dealings[index] = c.parameters.cutDealing(c.transcript.listByAuthor(KindDealing, dealer)[0], transfer.Recipients[0], transfer.Form).toWire()
		}
		c.outbox.output.Envelopes = append(c.outbox.output.Envelopes, Envelope{
			Recipients: transfer.Recipients, segments: wire.EncodeBatchFrame(c.parameters.id[:], transfer.FetchID, dealings),
			// Only this member's own signature must be on its disk first.
			IsBulk: len(dealings) > 0, IsImmediate: !slices.Contains(transfer.Dealers, c.parameters.self),
		})
	}
}
