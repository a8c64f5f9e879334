package ceremonysim

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// withheldProposalItems gives each member another dealing, so that every proposal names items that the voters lack. It
// answers inventory requests only when a proposal appears, and so is the first to advertise those items.
var withheldProposalItems = strategy{"withheld_proposal_items", func(a attack) {
	a.rewriteKind(ceremony.KindDealing, func(recipient int, _ *ceremony.Message) *ceremony.Message {
		return a.forgeInvalidDealing([]byte{byte(recipient)})
	})
	a.frameRewriters = append(a.frameRewriters, func(frame *wire.CeremonyFrame) *wire.CeremonyFrame {
		if frame.GetInventory() != nil {
			return nil
		}
		return frame
	})
	a.observeKind(ceremony.KindProposal, func(proposal *ceremony.Message) {
		payload := &wire.CeremonyFrame_Inventory{Inventory: &wire.Inventory{Hashes: proposal.Body}}
		for recipient := 1; recipient <= a.memberCount; recipient++ {
			a.process.sendPacket(recipient, packet{frame: &wire.CeremonyFrame{CeremonyId: a.ceremonyID[:], Payload: payload}})
		}
	})
}}

func TestWithheldItemsDoNotDefeatHonestProposers(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 3}, func(seed uint64, _ sim.Counters) error {
		s := newRegionalSimulation(seed)
		// The malicious members propose last, so every failed round has an honest proposer.
		for _, member := range ceremony.ProposerOrder(s.ceremonyID, ceremony.StageDealings, s.memberCount)[s.memberCount-s.faultLimit:] {
			s.getNode(member).makeMalicious(withheldProposalItems, withheldFetchReplies, withheldVotes)
		}
		s.runUntil(s.announcement.CeremonyDeadline, func() bool {
			_, isDecided := s.ledger.decisions[ceremony.StageDealings]
			return isDecided
		})
		t.Logf("seed %d: round %d after %v", seed, s.ledger.highestRound, s.Now().Sub(ceremonyStart))
		var err error
		if round := int(s.ledger.highestRound); round > s.faultLimit {
			err = fmt.Errorf("the first agreement reached round %d, expected at most %d", round, s.faultLimit)
		}
		s.requireSuccess()
		return cmp.Or(s.violation, err)
	})
}
