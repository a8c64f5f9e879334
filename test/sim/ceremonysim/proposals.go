package ceremonysim

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

func (c *committee) hasLottery() bool {
	return c.announcement.ProtocolVersion >= chain.ProtocolVersion2
}

// countLeaderlessViews also returns the first view with proposals.
func (c *committee) countLeaderlessViews() int {
	switch {
	case c.announcement.ProtocolVersion >= chain.ProtocolVersion3:
		return 2
	case c.hasLottery():
		return 1
	default:
		return 0
	}
}

func (c *committee) isLotteryView(view uint32) bool {
	return c.hasLottery() && int(view) >= c.countLeaderlessViews() && int(view) <= c.maxFaultyCount
}

// hasFaultyDealingEntries reports whether the values of a stage list the dealings to disqualify instead of q items.
func (c *committee) hasFaultyDealingEntries(stage ceremony.Stage) bool {
	return c.hasLottery() && stage == ceremony.StageReports
}

func (c *committee) drawTicket(member int, stage ceremony.Stage, view uint32) dkg.Ticket {
	return c.tickets.getOrCompute(slot{statement{stage: stage, view: view}, member}, func() dkg.Ticket {
		return c.session.DrawTicket(member, int(stage), int(view), c.keys[member].EncryptionSecret())
	})
}

// findProposer returns the member whose proposal counts in a view. turn counts the views with proposals, from 0.
func (c *committee) findProposer(stage ceremony.Stage, turn int) int {
	order, view := ceremony.ProposerOrder(c.ceremonyID, stage, c.memberCount), uint32(turn+c.countLeaderlessViews())
	if !c.isLotteryView(view) {
		return order[int(view)%len(order)]
	}
	return slices.MinFunc(order, func(a, b int) int {
		return cmp.Compare(c.drawTicket(a, stage, view).ComputeWeightedRank(c.weights[a]), c.drawTicket(b, stage, view).ComputeWeightedRank(c.weights[b]))
	})
}

// getValue returns the body of a proposal without its ticket.
func (c *committee) getValue(proposal *ceremony.Message) []byte {
	if c.isLotteryView(proposal.View) {
		return proposal.Body[:len(proposal.Body)-dkg.TicketSize]
	}
	return proposal.Body
}

func (c *committee) splitItems(proposal *ceremony.Message) [][]byte {
	return slices.Collect(slices.Chunk(c.getValue(proposal), hashSize))
}

// forgeProposal adds the member's ticket in a lottery view, even if it does not win.
func (a attack) forgeProposal(original *ceremony.Message, items [][]byte) *ceremony.Message {
	forged := *original
	forged.Body = slices.Concat(items...)
	forged.Subject = sha256.Sum256(forged.Body)
	if a.isLotteryView(forged.View) {
		ticket := a.drawTicket(a.member, forged.Stage, forged.View)
		forged.Body = append(forged.Body, ticket[:]...)
	}
	return a.forgeMessage(forged)
}

// countSurplusItems returns how many of the first items a value can lose, and keep the required weight.
func (e *epoch) countSurplusItems(stage ceremony.Stage, items [][]byte) int {
	var authors []int
	for _, hash := range slices.Backward(items) {
		if item := e.ledger.byHash[chain.Hash(hash)]; item != nil {
			authors = append(authors, item.Author)
		}
	}
	return len(authors) - e.countToReach(authors, e.getEntryWeight(stage))
}

// listFirstDealings returns the items of the value that has each dealer's first dealing.
func (e *epoch) listFirstDealings(dealers []int) (items [][]byte) {
	for _, dealer := range slices.Sorted(slices.Values(dealers)) {
		items = append(items, e.ledger.dealings[dealer][0].Hash[:])
	}
	return items
}
