package ceremonysim

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

func (c *committee) listPositions(ids []chain.ValidatorID) (members []int) {
	for _, id := range ids {
		members = append(members, c.positions[id])
	}
	return members
}

// checkDealers checks the lists of a success: a qualified dealer is honest, the agreed dealers have the required weight and
// no surplus, and exactly the other asked members are absent.
func (p *participant) checkDealers(status ceremony.Status) {
	qualified := p.listPositions(status.Qualified)
	if !slices.ContainsFunc(qualified, func(member int) bool { return p.getNode(member).isHonest() }) {
		p.reportViolation("secrecy: the qualified dealers %v are all malicious", qualified)
	}
	agreed := slices.Concat(qualified, p.listPositions(status.Disqualified))
	isAgreed := func(member int) bool { return slices.Contains(agreed, member) }
	needed := p.selectFirstDealers(isAgreed)
	if weight := p.getEntryWeight(ceremony.StageDealings); p.sumWeights(agreed) < weight || len(needed) < len(agreed) {
		p.reportViolation("G6 dealers: the agreed dealers %v weigh %d, expected %d without a surplus dealer", agreed, p.sumWeights(agreed), weight)
		return
	}
	asked := p.dealerOrder
	if p.hasThresholdDealers() {
		asked = asked[:slices.Index(asked, needed[len(needed)-1])+1]
	}
	expected := slices.DeleteFunc(slices.Sorted(slices.Values(asked)), isAgreed)
	if absent := p.listPositions(status.Absent); !slices.Equal(absent, expected) {
		p.reportViolation("G6 absent: member %d lists %v as absent, expected %v", p.member, absent, expected)
	}
	if len(asked) > len(p.listPrimaryDealers()) {
		p.markReached(pathSubstitute)
	}
}

// checkSurplusBurns checks a process that has succeeded with threshold dealers. Beyond the decision it may have burned only
// one dealing of each primary dealer, and so only of one that the decision lacks or that signed two.
func (p *participant) checkSurplusBurns() {
	if !p.hasThresholdDealers() {
		return
	}
	primaryDealers, isWasted := p.listPrimaryDealers(), map[int]bool{}
	for _, dealing := range p.burnedDealings {
		if p.ledger.isAgreed(dealing) {
			continue
		}
		if isWasted[dealing.Author] || !slices.Contains(primaryDealers, dealing.Author) {
			p.reportViolation("burn limit: member %d burned for a dealing of member %d that the decision lacks", p.member, dealing.Author)
		}
		isWasted[dealing.Author] = true
	}
}
