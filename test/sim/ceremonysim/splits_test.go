package ceremonysim

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

func newBurnlessSimulation(seed uint64, memberCount int, counters sim.Counters) *simulation {
	timing := defaultTiming
	timing.burn = 0
	s := newTimedSimulation(seed, committeeSpec{protocolVersion: chain.ProtocolVersion3, memberCount: memberCount, timeout: fullTimeout}, timing, counters)
	s.network.Conditions.ExtraDelay = sim.GetRegionDelay
	return s
}

// The dealer's own prevote has the weight f.
func TestDealingThatNobodyHoldsWholeIsNotAgreed(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, counters sim.Counters) error {
		s := newBurnlessSimulation(seed, 4, counters)
		s.getNode(s.drawMember()).makeMalicious(partsOnlyDealer)
		s.requireSuccess()
		if count := s.countAgreedDealings(); count != s.quorum {
			s.reportViolation("%d dealings are agreed, expected %d", count, s.quorum)
		}
		return s.violation
	})
}

// f members stop after their dealings, except that one dealing reaches a single member just before that one prevotes.
func TestSplitOfViewZeroIsHealedWithoutProposer(t *testing.T) {
	const maxDelay = 1500 * time.Millisecond
	sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
		s := newBurnlessSimulation(seed, 13, counters)
		members := s.drawMembers(s.memberCount)
		stopped, dealer := members[:s.faultLimit], members[0]
		var firstPrevoteAt, firstReportAt time.Time
		s.dropRules = append(s.dropRules, func(_ int, message *ceremony.Message) bool {
			return message.Author == dealer && firstPrevoteAt.IsZero()
		})
		s.At(ceremonyStart.Add(100*time.Millisecond), func() {
			for _, member := range stopped {
				s.getNode(member).isOffline = true
				s.getNode(member).setPaused(true)
			}
		})
		s.sendHooks = append(s.sendHooks, func(author *node, message *ceremony.Message) {
			if message.Kind == ceremony.KindPrevote && !slices.Contains(stopped, author.member) && firstPrevoteAt.IsZero() {
				firstPrevoteAt = s.Now()
				holder := s.selectNodes(func(n *node) bool { return !n.isOffline && n.getMachine().Phase() == api.PhaseDealing })[0]
				late := holder.process.findParticipant(s.epoch)
				late.runAction(func() { late.handlePacket(author, s.buildPacket(s.ledger.dealings[dealer], 0)) })
			}
			if message.Kind == ceremony.KindReport && firstReportAt.IsZero() {
				firstReportAt = s.Now()
			}
		})
		s.requireSuccess()
		delay := firstReportAt.Sub(firstPrevoteAt)
		t.Logf("seed %d: the first agreement took %v and reached view %d", seed, delay, s.ledger.highestView)
		if s.ledger.highestView != 1 || delay > maxDelay {
			s.reportViolation("the first agreement took %v and reached view %d, expected at most %v and view 1", delay, s.ledger.highestView, maxDelay)
		}
		return s.violation
	})
}

// With f members stopped, the quorum needs a member that has received no dealing.
func TestMemberWithoutDealingsCompletesTheFirstQuorum(t *testing.T) {
	const downloadTime = 8 * time.Second
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, counters sim.Counters) error {
		s := newBurnlessSimulation(seed, 13, counters)
		members := s.drawMembers(s.faultLimit + 1)
		slow := s.getNode(members[0])
		slow.receivePartsUntil(downloadTime)
		slow.losesParts = true
		for _, member := range members[1:] {
			s.After(0, s.getNode(member).takeOffline)
		}
		s.RunFor(ceremonyStart.Add(downloadTime - time.Second).Sub(s.Now()))
		if _, isDecided := s.ledger.decisions[ceremony.StageDealings]; !isDecided {
			s.reportViolation("the dealings are undecided before the end of the download")
		}
		prevote := statement{kind: ceremony.KindPrevote, stage: ceremony.StageReports, subject: sha256.Sum256(nil)}
		if weight := s.ledger.sentWeights[prevote]; weight != s.quorum-1 {
			s.reportViolation("%d members have prevoted in the second stage, expected all %d that have reported", weight, s.quorum-1)
		}
		s.requireSuccess()
		return s.violation
	})
}
