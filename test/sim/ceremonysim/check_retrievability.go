package ceremonysim

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// checkRetrievability runs when a value of the first stage can be decided. Late members need the whole of each of its
// dealings, which only the disk of a correct member guarantees.
func (p *participant) checkRetrievability(value chain.Hash) {
	isMissing := map[chain.Hash]bool{}
	for hash := range slices.Chunk(p.ledger.values[value], hashSize) {
		isMissing[chain.Hash(hash)] = true
	}
	for _, holder := range p.selectNodes((*node).isCorrect) {
		for _, record := range holder.disk.Snapshot() {
			if message := p.decodeRecord(record); message != nil && message.Kind == ceremony.KindDealing && message.Form == ceremony.FormWhole {
				delete(isMissing, p.ledger.bySignature[message.Signature].Hash)
			}
		}
		if len(isMissing) == 0 {
			return
		}
	}
	p.reportViolation("G6 retrievability: no correct member has stored the whole of %d agreed dealings", len(isMissing))
}
