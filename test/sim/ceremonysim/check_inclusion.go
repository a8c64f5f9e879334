package ceremonysim

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// validVerdict marks a complaint that proves its dealing faulty, in the storage format.
const validVerdict = 1

// inclusionLedger records what the correct members held at their first prevote of one stage.
type inclusionLedger struct {
	hasPrevoted map[int]bool
	// holderWeights is indexed by the hash of a dealing. It weighs the holders of the dealing in the first stage, and those
	// of a valid complaint against it in the second.
	holderWeights map[chain.Hash]int
}

func newInclusionLedgers() map[ceremony.Stage]inclusionLedger {
	ledgers := map[ceremony.Stage]inclusionLedger{}
	for _, stage := range stages {
		ledgers[stage] = inclusionLedger{map[int]bool{}, map[chain.Hash]int{}}
	}
	return ledgers
}

// recordHeldItems runs when a correct member sends a prevote. The disk has the order in which it admitted and signed
// messages, across restarts.
func (p *participant) recordHeldItems(stage ceremony.Stage) {
	inclusion := p.ledger.inclusions[stage]
	if inclusion.hasPrevoted[p.member] {
		return
	}
	inclusion.hasPrevoted[p.member] = true
	held, isReported := map[chain.Hash]bool{}, map[int]bool{}
	for _, record := range p.disk.Snapshot() {
		message := p.decodeRecord(record)
		if message == nil {
			continue
		}
		if message.Kind == ceremony.KindPrevote && message.Stage == stage && message.Author == p.member {
			break
		}
		if stage == ceremony.StageDealings && message.Kind == ceremony.KindDealing && message.Form == ceremony.FormWhole {
			held[p.ledger.bySignature[message.Signature].Hash] = true
		}
		if stage == ceremony.StageReports && message.Kind == ceremony.KindComplaint && decodeStoredMessage(record).GetVerdict() == validVerdict {
			held[message.Subject] = true
		}
		if message.Kind == ceremony.KindReport && !p.ledger.byzantine[message.Author] {
			for dealer := range slices.Chunk(message.Body, 2) {
				isReported[int(binary.BigEndian.Uint16(dealer))] = true
			}
		}
	}
	if stage == ceremony.StageDealings {
		p.removeSurplusDealings(held)
	}
	for hash := range held {
		// A value of version 1 lists reports, so it cannot contain a complaint that nobody has reported.
		if stage == ceremony.StageDealings || p.hasLottery() || isReported[p.ledger.byHash[hash].Author] {
			inclusion.holderWeights[hash] += p.weights[p.member]
		}
	}
}

// removeSurplusDealings keeps the highest-ranked dealings that reach the weight t, if the ceremony has threshold dealers.
func (e *epoch) removeSurplusDealings(held map[chain.Hash]bool) {
	dealers := e.selectFirstDealers(func(member int) bool {
		return slices.ContainsFunc(e.ledger.dealings[member], func(dealing *ceremony.Message) bool { return held[dealing.Hash] })
	})
	maps.DeleteFunc(held, func(hash chain.Hash, _ bool) bool { return !slices.Contains(dealers, e.ledger.byHash[hash].Author) })
}

// checkInclusion requires that the decisions contain each complaint, and each dealer's only dealing, that f+1 correct
// members held at their first prevote of that stage.
func (p *participant) checkInclusion(status ceremony.Status) {
	for dealer := 1; dealer <= p.memberCount; dealer++ {
		id, dealings := p.getMemberID(dealer), p.ledger.dealings[dealer]
		for _, dealing := range dealings {
			weight := p.ledger.inclusions[ceremony.StageDealings].holderWeights[dealing.Hash]
			if weight > p.faultLimit && len(dealings) == 1 && slices.Contains(status.Absent, id) {
				p.reportViolation("G6 inclusion: dealer %d is absent, but correct members of weight %d held its dealing at their first prevote", dealer, weight)
			}
			weight = p.ledger.inclusions[ceremony.StageReports].holderWeights[dealing.Hash]
			if weight > p.faultLimit && p.ledger.isAgreed(dealing) && slices.Contains(status.Qualified, id) {
				p.reportViolation("G6 inclusion: dealer %d is qualified, but correct members of weight %d held a complaint at their first prevote", dealer, weight)
			}
		}
	}
}
