package gossip

import (
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
)

func TestAntiEntropyOffersEveryCertificateOfTheWindow(t *testing.T) {
	const epochCount = 60
	machine, outcomes, offered := newLinkedMachine(t), map[uint64]chain.Outcome{}, map[EpochOutcome]bool{}
	for epoch := range uint64(epochCount) {
		outcomes[epoch] = chain.OutcomeSuccess
	}
	machine.SetOutcomes(outcomes)
	machine.FinishStep()
	for range epochCount / rotatedOutcomeCount {
		machine.syncer.runTick()
		for _, outcome := range machine.FinishStep().Messages[0].Message.Outcomes {
			offered[outcome] = true
		}
	}
	if len(offered) != epochCount {
		t.Errorf("%d of %d certificates were offered again", len(offered), epochCount)
	}
}
