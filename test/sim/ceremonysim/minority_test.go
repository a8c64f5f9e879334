//go:build e2e

package ceremonysim

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// Just before the first prevotes of the second stage, up to four honest members each receive a complaint that no other holds,
// and so require it. The malicious members prevote those values too, and answer no fetch of them.
func TestDecoyVotersDoNotHideWhatOneMemberRequires(t *testing.T) {
	runVersions(t, selectProtocolVersions(2, 3), []int{16}, func(t *testing.T, base trial) {
		if base.protocolVersion < chain.ProtocolVersion2 {
			t.Skip("version 1 has no lottery")
		}
		sim.RunSeeds(t, sim.SeedRange{Count: 6}, func(seed uint64, counters sim.Counters) error {
			spec := committeeSpec{protocolVersion: base.protocolVersion, memberCount: base.memberCount, timeout: fullTimeout + time.Duration(seed)*time.Second}
			s := newTimedSimulation(seed, spec, defaultTiming, counters)
			s.network.Conditions.ExtraDelay = sim.GetRegionDelay
			splitter := &viewSplitter{planSetup: &planSetup{simulation: s, plan: plan{}}, reserves: map[ceremony.Stage][]*ceremony.Message{}}
			splitter.faulty = s.listFirstProposers(ceremony.StageReports)
			splitter.orderHonestMembers()
			for _, member := range splitter.faulty {
				s.getNode(member).makeMalicious(withheldVotes, withheldFetchReplies, strategy{"view_splitter", splitter.installStrategy})
			}
			holders := splitter.honest[:min(4, s.faultLimit/4)]
			reportCount := 0
			s.sendHooks = append(s.sendHooks, func(author *node, message *ceremony.Message) {
				switch {
				case !author.isHonest():
				case message.Kind == ceremony.KindReport:
					reportCount++
					for index, holder := range holders {
						if reportCount == s.quorum {
							s.After(150*time.Millisecond, func() {
								splitter.attacks[0].sendMessages([]int{holder}, splitter.reserves[ceremony.StageReports][index])
							})
						}
					}
				case message.Kind == ceremony.KindPrevote && message.Stage == ceremony.StageReports:
					for _, a := range splitter.attacks {
						if message.View == 0 && slices.Contains(holders, author.member) {
							a.broadcastMessages(a.forgeMessage(*message))
						}
					}
				}
			})
			result := s.measureRun()
			lastView := int(s.ledger.prevoteViews[ceremony.StageReports])
			limit := s.findFirstHonestWin(ceremony.StageReports)
			t.Logf("seed %d: delay %v, view %d, limit %d", seed, result.getDelay(), lastView, limit)
			if lastView > limit {
				t.Errorf("seed %d: the second stage reached view %d, expected at most view %d", seed, lastView, limit)
			}
			return result.violation
		})
	})
}
