//go:build e2e

package ceremonysim

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// withheldInventories wastes every sync with the member.
var withheldInventories = strategy{"withheld_inventories", func(a attack) {
	a.frameRewriters = append(a.frameRewriters, func(frame *wire.CeremonyFrame) *wire.CeremonyFrame {
		if frame.GetInventory() != nil {
			return nil
		}
		return frame
	})
}}

// hideAmongVoters gives a stage's reserve to the victim alone. The malicious members prevote the value with the dealings of
// dealers, which is then the victim's, so the others cannot tell which of its f+1 voters answers.
func (l *lotteryAttack) hideAmongVoters(stage ceremony.Stage, dealers []int) {
	var value []byte
	for _, dealer := range slices.Sorted(slices.Values(dealers)) {
		value = append(value, l.ledger.dealings[dealer][0].Hash[:]...)
	}
	l.sendFromNearest([]int{l.victim}, l.reserves[stage]...)
	l.sendFromNearest(l.honest, l.forgeForAll(&ceremony.Message{Kind: ceremony.KindPrevote, Stage: stage, Subject: sha256.Sum256(value)})...)
}

func (l *lotteryAttack) installSilentVoters(stage ceremony.Stage) {
	selected := []strategy{withheldVotes, withheldFetchReplies, withheldInventories, silentProposer, roundInflation, {"round_splitter", l.installStrategy}}
	if stage == ceremony.StageDealings {
		selected = append(selected, falseSources[0])
		l.At(ceremonyStart.Add(l.timing.dealingWindow), func() { l.hideAmongVoters(stage, l.dealerOrder) })
	} else {
		l.plan["split_rounds.stages"] = "second"
		l.observeCount(ceremony.KindPrecommit, l.faultLimit, func(precommit *ceremony.Message) {
			if precommit.Stage == ceremony.StageDealings {
				l.hideAmongVoters(stage, l.faulty)
			}
		})
	}
	for _, member := range l.faulty {
		l.getNode(member).makeMalicious(selected...)
	}
}

// A value's holders are asked in waves of a bounded size, so this attack needs a large committee; -sim.size raises it. No malicious
// member proposes, so G12 requires that the first lottery decides at the latest.
func TestSilentVotersFailNoLottery(t *testing.T) {
	for _, stage := range stages {
		t.Run(fmt.Sprint("stage_", stage), func(t *testing.T) {
			sim.RunSeeds(t, sim.SeedRange{Count: 1}, func(seed uint64, counters sim.Counters) error {
				s := newSilentVoterSimulation(seed, stage, counters)
				steps := recordTimeline(s)
				result := s.measureRun()
				t.Logf("seed %d: key after %v; %v", seed, result.timeToKey, steps)
				if round := int(s.ledger.prevoteRounds[stage]); result.violation == nil && (round == 0 || round > s.countLeaderlessRounds()) {
					return fmt.Errorf("the agreement ended in round %d, expected 1 to %d", round, s.countLeaderlessRounds())
				}
				return result.violation
			})
		})
	}
}

func newSilentVoterSimulation(seed uint64, stage ceremony.Stage, counters sim.Counters) *simulation {
	spec := committeeSpec{protocolVersion: cmp.Or(uint32(*versionFlag), chain.ProtocolVersion3), memberCount: max(*sizeFlag, fullSize), timeout: fullTimeout}
	timing := defaultTiming
	timing.burn, timing.dealingWindow = 0, 3*time.Second
	s := newTimedSimulation(seed, spec, timing, counters)
	setup := &planSetup{simulation: s, plan: plan{}, faulty: s.drawMembers(s.faultLimit)}
	setup.orderHonestMembers()
	setup.configureHonestMachines()
	splitter := &roundSplitter{planSetup: setup, reserves: map[ceremony.Stage][]*ceremony.Message{}}
	(&lotteryAttack{roundSplitter: splitter}).installSilentVoters(stage)
	return s
}
