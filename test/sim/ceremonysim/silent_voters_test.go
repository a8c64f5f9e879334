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
// dealers, which is then the victim's, and answer no request. So the others cannot tell which of its f+1 voters answers.
func (l *lotteryAttack) hideAmongVoters(stage ceremony.Stage, dealers []int) {
	var value []byte
	for _, dealer := range slices.Sorted(slices.Values(dealers)) {
		value = append(value, l.ledger.dealings[dealer][0].Hash[:]...)
	}
	prevote := &ceremony.Message{Kind: ceremony.KindPrevote, Stage: stage, Subject: sha256.Sum256(value)}
	for _, a := range l.attacks {
		for _, added := range []strategy{withheldFetchReplies, withheldInventories, falseSources[0]} {
			a.addStrategy(added)
		}
	}
	l.sendFromNearest([]int{l.victim}, l.reserves[stage]...)
	l.sendFromNearest(l.honest, l.forgeForAll(prevote)...)
	l.sendHooks = append(l.sendHooks, func(author *node, message *ceremony.Message) {
		isFirstPrevote := message.Kind == ceremony.KindPrevote && message.Stage == stage && message.View == 0
		if author.member == l.victim && isFirstPrevote && message.Subject != prevote.Subject {
			l.reportViolation("the victim has prevoted %s, expected the malicious members' value %s", message.Subject, prevote.Subject)
		}
	})
}

// hideDealings pauses the victim at the start, so that its dealing window ends after the others have prevoted.
func (l *lotteryAttack) hideDealings() {
	victim := l.getNode(l.victim)
	l.At(ceremonyStart.Add(-time.Millisecond), func() { victim.setPaused(true) })
	l.At(ceremonyStart.Add(2*time.Second), func() { victim.setPaused(false) })
	l.observeCount(ceremony.KindPrevote, len(l.honest)-1, func(prevote *ceremony.Message) {
		if prevote.Stage == ceremony.StageDealings && prevote.View == 0 {
			l.hideAmongVoters(prevote.Stage, l.dealerOrder)
		}
	})
}

func (l *lotteryAttack) hideComplaints() {
	l.observeCount(ceremony.KindPrecommit, l.faultLimit, func(precommit *ceremony.Message) {
		if precommit.Stage == ceremony.StageDealings {
			l.hideAmongVoters(ceremony.StageReports, l.faulty)
		}
	})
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
				if view := int(s.ledger.prevoteViews[stage]); result.violation == nil && (view == 0 || view > s.countLeaderlessViews()) {
					return fmt.Errorf("the agreement ended in view %d, expected 1 to %d", view, s.countLeaderlessViews())
				}
				return result.violation
			})
		})
	}
}

func newSilentVoterSimulation(seed uint64, stage ceremony.Stage, counters sim.Counters) *simulation {
	spec := committeeSpec{protocolVersion: cmp.Or(uint32(*versionFlag), chain.ProtocolVersion3), memberCount: max(*sizeFlag, fullSize), timeout: fullTimeout}
	timing := defaultTiming
	timing.burn, timing.dealingWindow = 0, 5*time.Second
	s := newTimedSimulation(seed, spec, timing, counters)
	setup := &planSetup{simulation: s, plan: plan{}, faulty: s.drawMembers(s.faultLimit)}
	setup.orderHonestMembers()
	setup.configureHonestMachines()
	if stage == ceremony.StageReports {
		setup.plan["split_views.stages"] = "second"
	}
	splitter := &viewSplitter{planSetup: setup, reserves: map[ceremony.Stage][]*ceremony.Message{}}
	for _, member := range setup.faulty {
		s.getNode(member).makeMalicious(withheldVotes, silentProposer, viewInflation, strategy{"view_splitter", splitter.installStrategy})
	}
	if attack := (&lotteryAttack{viewSplitter: splitter}); stage == ceremony.StageDealings {
		attack.hideDealings()
	} else {
		attack.hideComplaints()
	}
	return s
}
