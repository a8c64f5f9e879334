package ceremonysim

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

func TestWithheldItemsDoNotDefeatHonestProposers(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 3}, func(seed uint64, _ sim.Counters) error {
		s := newRegionalSimulation(seed)
		// The malicious members propose last, so every failed view has an honest proposer.
		for _, member := range ceremony.ProposerOrder(s.ceremonyID, ceremony.StageDealings, s.memberCount)[s.memberCount-s.faultLimit:] {
			s.getNode(member).makeMalicious(withheldProposalItems, withheldFetchReplies, withheldVotes)
		}
		s.runUntil(s.announcement.CeremonyDeadline, func() bool {
			_, isDecided := s.ledger.decisions[ceremony.StageDealings]
			return isDecided
		})
		t.Logf("seed %d: view %d after %v", seed, s.ledger.highestView, s.Now().Sub(ceremonyStart))
		var err error
		if view := int(s.ledger.highestView); view > s.faultLimit {
			err = fmt.Errorf("the first agreement reached view %d, expected at most %d", view, s.faultLimit)
		}
		s.requireSuccess()
		return cmp.Or(s.violation, err)
	})
}
