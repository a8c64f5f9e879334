package gossip

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// rotatedOutcomeCount lets anti-entropy cover the default window in about a minute.
const rotatedOutcomeCount = 4

// rankedOutcomes lists the outcomes in ascending precedence. An outcome's index is its rank on the wire.
var rankedOutcomes = []chain.Outcome{"", chain.OutcomeFailure, chain.OutcomeSuccess}

// toStamp maps the epoch to the key and the rank to the version, so that certificates are fetched like records.
func (o EpochOutcome) toStamp() addresstable.Stamp {
	return addresstable.Stamp{Key: o.Epoch, Version: uint64(max(0, slices.Index(rankedOutcomes, o.Outcome)))}
}

// Outranks reports whether o is a better outcome of its epoch than other.
func (o EpochOutcome) Outranks(other EpochOutcome) bool {
	return o.toStamp().Supersedes(other.toStamp())
}

// certificateExchange tells peers which certificates the node holds for a window of epochs, and fetches better ones.
// It leaves the epochs outside the window to the caller, which may hold their certificates or be able to derive them.
type certificateExchange struct {
	links    *linkSet
	outcomes []EpochOutcome // ascending
	fetcher  fetcher
	// repairIndex is the index in outcomes at which the rotation of sendRepairOutcomes continues.
	repairIndex int
}

func newCertificateExchange(clock *stepClock, links *linkSet) *certificateExchange {
	c := &certificateExchange{links: links}
	c.fetcher = fetcher{clock: clock, isLacking: c.lacksCertificate, request: c.requestCertificate}
	return c
}

func (c *certificateExchange) setOutcomes(outcomes map[uint64]chain.Outcome) {
	var updated []EpochOutcome
	for _, epoch := range slices.Sorted(maps.Keys(outcomes)) {
		current := EpochOutcome{Epoch: epoch, Outcome: outcomes[epoch]}
		updated = append(updated, current)
		// A new epoch without a certificate is sent too: peers may hold one if the announcement came late.
		if held, isInWindow := c.findOutcome(epoch); !isInWindow || held != current {
			for _, l := range c.links.open {
				c.sendOutcome(l, current)
			}
		}
	}
	c.outcomes = updated
}

func (c *certificateExchange) findOutcome(epoch uint64) (held EpochOutcome, isInWindow bool) {
	index, isInWindow := slices.BinarySearchFunc(c.outcomes, epoch, func(held EpochOutcome, epoch uint64) int { return cmp.Compare(held.Epoch, epoch) })
	if isInWindow {
		held = c.outcomes[index]
	}
	return held, isInWindow
}

func (c *certificateExchange) lacksCertificate(stamp addresstable.Stamp) bool {
	held, isInWindow := c.findOutcome(stamp.Key)
	return isInWindow && stamp.Supersedes(held.toStamp())
}

func (c *certificateExchange) isSuccessOutsideWindow(remote EpochOutcome) bool {
	_, isInWindow := c.findOutcome(remote.Epoch)
	return !isInWindow && remote.Outcome == chain.OutcomeSuccess
}

func (c *certificateExchange) sendOutcome(l *link, outcome EpochOutcome) {
	message := c.links.composeMessage(l)
	if !slices.Contains(message.Outcomes, outcome) {
		message.Outcomes = append(message.Outcomes, outcome)
	}
}

func (c *certificateExchange) sendAllOutcomes(l *link) {
	for _, held := range c.outcomes {
		c.sendOutcome(l, held)
	}
}

// sendRepairOutcomes sends the last epochs for which the peer may have a better certificate, the highest success, and all
// others in rotation. A peer with a schedule learns of an epoch only from such an offer.
func (c *certificateExchange) sendRepairOutcomes(l *link) {
	hasSentSuccess := false
	for index, held := range slices.Backward(c.outcomes) {
		isSuccess := held.Outcome == chain.OutcomeSuccess
		if (isSuccess && !hasSentSuccess) || (!isSuccess && len(c.outcomes)-index <= maxFrameEpochs) {
			c.sendOutcome(l, held)
		}
		hasSentSuccess = hasSentSuccess || isSuccess
	}
	for range min(rotatedOutcomeCount, len(c.outcomes)) {
		c.repairIndex = (c.repairIndex + 1) % len(c.outcomes)
		c.sendOutcome(l, c.outcomes[c.repairIndex])
	}
}

func (c *certificateExchange) requestCertificate(l *link, epoch uint64) {
	message := c.links.composeMessage(l)
	message.CertificateRequests = append(message.CertificateRequests, epoch)
}

func (c *certificateExchange) receiveMessage(l *link, message *Message, work *CertificateWork) {
	var offers []addresstable.Stamp
	for _, remote := range message.Outcomes {
		if held, isInWindow := c.findOutcome(remote.Epoch); held.Outranks(remote) {
			c.sendOutcome(l, held)
		} else if !isInWindow && remote.Outcome != chain.OutcomeSuccess {
			work.QueriedOutcomes = append(work.QueriedOutcomes, remote)
		}
		if c.isSuccessOutsideWindow(remote) && !slices.Contains(work.OfferedEpochs, remote.Epoch) {
			work.OfferedEpochs = append(work.OfferedEpochs, remote.Epoch)
		}
		offers = append(offers, remote.toStamp())
	}
	c.fetcher.handleOffers(l, offers, len(c.outcomes))
	for _, epoch := range removeDuplicates(message.CertificateRequests) {
		if held, isInWindow := c.findOutcome(epoch); held.Outcome != "" || !isInWindow {
			work.RequestedEpochs = append(work.RequestedEpochs, epoch)
		}
	}
	if received := message.Certificate; received != nil {
		if outcome := (EpochOutcome{Epoch: received.Epoch, Outcome: received.Outcome}); c.lacksCertificate(outcome.toStamp()) || c.isSuccessOutsideWindow(outcome) {
			work.Received = received
		}
	}
}
