//go:build e2e

package ceremonysim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// roundSplitter fails every round of version 2 that malicious members can fail. They withhold their votes, and keep dealings
// and complaints in reserve. One splits round 0, and one more reaches half of the members just before each lottery. Their
// proposals name entries that do not exist.
type roundSplitter struct {
	*planSetup
	attacks  []attack
	reserves map[ceremony.Stage][]*ceremony.Message
	// releasedCounts is also the next round to disturb.
	releasedCounts map[ceremony.Stage]int
}

func (r *roundSplitter) installStrategy(a attack) {
	r.attacks = append(r.attacks, a)
	reserve := func(stage ceremony.Stage) func(int, *ceremony.Message) *ceremony.Message {
		return func(_ int, message *ceremony.Message) *ceremony.Message {
			if known := r.ledger.bySignature[message.Signature]; !slices.Contains(r.reserves[stage], known) {
				r.reserves[stage] = append(r.reserves[stage], known)
			}
			return nil
		}
	}
	if len(r.attacks)%2 == 0 {
		a.rewriteKind(ceremony.KindDealing, reserve(ceremony.StageDealings))
	} else {
		a.corruptShares([]int{a.member})
		a.rewriteKind(ceremony.KindComplaint, reserve(ceremony.StageReports))
	}
	a.rewriteKind(ceremony.KindReport, func(_ int, report *ceremony.Message) *ceremony.Message {
		// With a valid report, the member is not skipped as a scheduled proposer.
		return a.forgeMessage(ceremony.Message{Kind: ceremony.KindReport, Subject: report.Subject})
	})
	a.rewriteKind(ceremony.KindProposal, func(_ int, proposal *ceremony.Message) *ceremony.Message {
		return a.forgeProposal(proposal, [][]byte{make([]byte, a.quorum*hashSize)})
	})
}

func (r *roundSplitter) disturbRound(author *node, message *ceremony.Message) {
	round := int(message.Round)
	isTrigger := message.Kind == ceremony.KindRoundChange || (message.Kind == ceremony.KindPrevote && round == 0)
	if !author.isHonest() || !isTrigger || round != r.releasedCounts[message.Stage] || round >= len(r.reserves[message.Stage]) {
		return
	}
	r.releasedCounts[message.Stage]++
	recipients, delay := r.honest, time.Duration(0)
	if round > 0 {
		recipients = r.honest[:len(r.honest)/2]
		delay = 400 * time.Millisecond
	}
	r.After(delay, func() {
		for _, a := range r.attacks {
			a.sendMessages(recipients, r.reserves[message.Stage][round])
		}
	})
}

// findFirstHonestWin returns the first lottery round of a stage in which an honest member has the lowest rank, or 2f+1.
func (r *roundSplitter) findFirstHonestWin(stage ceremony.Stage) uint32 {
	for round := uint32(1); r.isLotteryRound(round); round++ {
		ranks := make([]uint64, r.memberCount)
		for index := range ranks {
			ranks[index] = r.drawTicket(index+1, stage, round).ComputeRank()
		}
		if r.getNode(1 + slices.Index(ranks, slices.Min(ranks))).isHonest() {
			return round
		}
	}
	return uint32(2*r.faultLimit + 1)
}

// With -sim.size=150 -sim.seeds=0-99 -v the test prints the distribution of the delay at full size.
func TestFirstLotteryWithHonestWinnerDecides(t *testing.T) {
	runSettings(t, []int{1, 16}, func(t *testing.T, base trial) {
		if base.protocolVersion != chain.ProtocolVersion2 {
			t.Skip("version 1 has no lottery")
		}
		var mutex sync.Mutex
		var delays []time.Duration
		sim.RunSeeds(t, sim.SeedRange{Count: 6}, func(seed uint64, counters sim.Counters) error {
			timing := defaultTiming
			timing.workerCount = max(1, (base.workerCount*base.memberCount+fullSize/2)/fullSize)
			// The timeout is part of the ceremony ID, so each seed draws other tickets.
			spec := committeeSpec{protocolVersion: base.protocolVersion, memberCount: base.memberCount, timeout: fullTimeout + time.Duration(seed)*time.Second}
			s := newTimedSimulation(seed, spec, timing, counters)
			s.network.Conditions.ExtraDelay = getRegionDelay
			splitter := &roundSplitter{
				planSetup: &planSetup{simulation: s, plan: plan{"missing_links": "2"}},
				reserves:  map[ceremony.Stage][]*ceremony.Message{}, releasedCounts: map[ceremony.Stage]int{},
			}
			splitter.faulty = s.listFirstProposers(ceremony.StageReports)
			splitter.orderHonestMembers()
			splitter.removeHonestLinks()
			for _, member := range splitter.faulty {
				s.getNode(member).makeMalicious(withheldVotes, withheldFetchReplies, strategy{"round_splitter", splitter.installStrategy})
			}
			prevoteRounds := map[ceremony.Stage]uint32{}
			s.sendHooks = append(s.sendHooks, splitter.disturbRound, func(author *node, message *ceremony.Message) {
				if author.isHonest() && message.Kind == ceremony.KindPrevote {
					prevoteRounds[message.Stage] = max(prevoteRounds[message.Stage], message.Round)
				}
			})
			result := s.measureRun()
			t.Logf("seed %d: delay %.2f s, excess %.2f s, rounds %v", seed, result.getDelay().Seconds(), result.excess.Seconds(), prevoteRounds)
			mutex.Lock()
			delays = append(delays, result.getDelay())
			mutex.Unlock()
			for _, stage := range stages {
				if limit := splitter.findFirstHonestWin(stage); prevoteRounds[stage] > limit || result.omittedDealerCount > 0 {
					return fmt.Errorf("stage %d reached round %d and %d healthy dealers are absent, expected at most round %d and none",
						stage, prevoteRounds[stage], result.omittedDealerCount, limit)
				}
			}
			return result.violation
		})
		t.Logf("delay of %d seeds: p50 %v, p99 %v, maximum %v", len(delays), computePercentile(delays, 50), computePercentile(delays, 99), slices.Max(delays))
	})
}
