package ceremonysim

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// deliverDealingToOneMember makes the last f proposers malicious. Only one honest member receives the first one's
// dealing before the others prevote, and they turn each request of that member into a view change.
func (s *simulation) deliverDealingToOneMember() (attacks []attack) {
	lastProposers := s.listLastProposers(s.faultLimit + 1)
	objector, malicious := lastProposers[0], lastProposers[1:]
	for _, n := range malicious {
		n.makeMalicious(viewInflation, strategy{withheldVotes.name, func(a attack) {
			a.withholdKind(ceremony.KindPrevote)
			a.withholdKind(ceremony.KindPrecommit)
			attacks = append(attacks, a)
		}})
	}
	hasOtherVoter := false
	s.sendHooks = append(s.sendHooks, func(author *node, message *ceremony.Message) {
		hasOtherVoter = hasOtherVoter || (message.Kind == ceremony.KindPrevote && author.isHonest() && author != objector)
	})
	s.isDropUnnoticed = true
	s.dropRules = append(s.dropRules, func(recipient int, message *ceremony.Message) bool {
		return !hasOtherVoter && message.Kind == ceremony.KindDealing && message.Author == malicious[0].member && recipient != objector.member
	})
	return attacks
}

func TestMemberThatIsReadyEarlyUsesUpNoView(t *testing.T) {
	s := newRegionalSimulation(0)
	s.deliverDealingToOneMember()
	s.RunFor(ceremonyStart.Sub(s.Now()) + s.timing.dealingWindow)
	if view := s.ledger.highestView; view > 1 || s.violation != nil {
		t.Errorf("the highest request is for view %d and the violation is %v, expected at most view 1", view, s.violation)
	}
}

func TestLoneObjectorDoesNotDefeatHonestProposers(t *testing.T) {
	const maxView = 2
	sim.RunSeeds(t, sim.SeedRange{Count: 6}, func(seed uint64, _ sim.Counters) error {
		s := newRegionalSimulation(seed)
		// A second missing dealing keeps the objector waiting for as long as the others.
		s.deliverDealingToOneMember()[1].withholdKind(ceremony.KindDealing)
		s.runUntil(s.announcement.CeremonyDeadline, func() bool {
			_, isDecided := s.ledger.decisions[ceremony.StageDealings]
			return isDecided
		})
		t.Logf("seed %d: view %d after %v", seed, s.ledger.highestView, s.Now().Sub(ceremonyStart))
		var err error
		if s.ledger.highestView > maxView {
			err = fmt.Errorf("the first agreement reached view %d, expected at most %d", s.ledger.highestView, maxView)
		}
		s.requireSuccess()
		return cmp.Or(s.violation, err)
	})
}
