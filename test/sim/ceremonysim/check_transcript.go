package ceremonysim

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

const (
	// maxSurplusCount is how many messages of one kind and author a member may keep only as evidence.
	maxSurplusCount = 4
	// maxSupportedCount is how many values per view or ceremony the bounds allow honest members to support.
	maxSupportedCount = 3
)

// checkTranscripts checks, for every running correct member, that its evidence names only Byzantine members, and that
// the size of its transcript does not depend on how much they sent.
func (s *simulation) checkTranscripts() {
	for _, n := range s.selectNodes(func(n *node) bool { return n.isCorrect() && n.process != nil }) {
		for _, p := range n.process.participants {
			p.checkDisqualified(p.machine.Status())
			p.checkEvidence()
			p.checkTranscriptSize()
		}
	}
}

func (p *participant) checkEvidence() {
	for _, evidence := range p.machine.Evidence() {
		p.markReached(evidencePathPrefix + evidence.Kind)
		if offender := p.positions[evidence.Offender]; !p.ledger.mayConflict(offender) {
			p.reportViolation("G6 evidence: member %d holds %s evidence against honest member %d", p.member, evidence.Kind, offender)
		}
	}
}

func (p *participant) checkTranscriptSize() {
	transcript := p.machine.Transcript()
	kindCounts := map[string]int{}
	for _, message := range transcript {
		kindCounts[message.Kind]++
	}
	// Each of the two stages accepts view 0 to one view after the highest requested one.
	voteLimit := 2 * int(p.ledger.highestView+2) * maxSupportedCount
	itemLimit := 1 + kindCounts[ceremony.KindProposal.String()]
	dealingCount := kindCounts[ceremony.KindDealing.String()]
	limits := map[ceremony.Kind]int{
		ceremony.KindDealing: itemLimit, ceremony.KindReport: itemLimit,
		ceremony.KindComplaint: dealingCount, ceremony.KindReveal: dealingCount,
		ceremony.KindProposal: voteLimit, ceremony.KindPrevote: voteLimit, ceremony.KindPrecommit: voteLimit,
		ceremony.KindViewChange: 2, ceremony.KindConfirmation: maxSupportedCount, ceremony.KindAbort: 1,
	}
	type source struct {
		kind   ceremony.Kind
		author chain.ValidatorID
	}
	counts := map[source]int{}
	for _, message := range transcript {
		key := source{p.ledger.byHash[message.Hash].Kind, message.Author}
		if counts[key]++; counts[key] > limits[key.kind]+maxSurplusCount {
			p.reportViolation("bounded state: member %d holds more than %d %s messages of member %d",
				p.member, counts[key]-1, key.kind, p.announcement.Position(key.author))
		}
	}
}
