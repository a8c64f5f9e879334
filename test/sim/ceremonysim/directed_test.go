package ceremonysim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// defaultTiming has the product's default windows and burn.
var defaultTiming = durations{
	dealingWindow: 30 * time.Second, complaintWindow: 10 * time.Second, burn: 2500 * time.Millisecond,
	commitLatency: 10 * time.Millisecond, leadTime: defaultLeadTime,
	minDelay: time.Millisecond, maxDelay: 5 * time.Millisecond, workerCount: 1,
}

// mediumTimeout lets a test pass the deadline in little CPU time.
const mediumTimeout = 3 * time.Minute

func newStableSimulation(seed uint64, memberCount int, counters sim.Counters) *simulation {
	return newTimedSimulation(seed, committeeSpec{memberCount: memberCount, timeout: fullTimeout}, defaultTiming, counters)
}

func newTimedSimulation(seed uint64, spec committeeSpec, timing durations, counters sim.Counters) *simulation {
	spec.protocolVersion = cmp.Or(spec.protocolVersion, uint32(*versionFlag))
	s := newSimulation(sim.NewScheduler(seed), getCommittee(spec), timing, counters)
	s.isStable, s.trace = true, selectTraceOutput()
	return s
}

func newRegionalSimulation(seed uint64) *simulation {
	memberCount := 13
	if *largeFlag {
		memberCount = 150
	}
	s := newStableSimulation(seed, memberCount, sim.Counters{})
	s.network.Conditions.ExtraDelay = sim.GetRegionDelay
	return s
}

func (s *simulation) listFirstProposers(stage ceremony.Stage) []int {
	return ceremony.ProposerOrder(s.ceremonyID, stage, s.memberCount)[:s.faultLimit]
}

func TestDealerOfOneBadShareIsDisqualifiedEverywhere(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 10}, func(seed uint64, counters sim.Counters) error {
		s := newStableSimulation(seed, selectSmallSize(seed), counters)
		members := s.drawMembers(2)
		dealer, victims, dealerID := members[0], members[1:], s.keys[members[0]].ID()
		s.getNode(dealer).makeMalicious(strategy{badShareForOne.name, func(a attack) { a.corruptShares(victims) }})
		s.requireSuccess()
		for _, n := range s.selectNodes((*node).isHonest) {
			status, evidence := n.getReport().Status, n.getMachine().Evidence()
			if !slices.Equal(status.Disqualified, []chain.ValidatorID{dealerID}) || len(status.Qualified) != s.memberCount-1 {
				s.reportViolation("member %d disqualified %v and qualified %d dealers, expected all but %s qualified",
					n.member, status.Disqualified, len(status.Qualified), dealerID)
			}
			if len(evidence) != 1 || evidence[0].Kind != "invalid_dealing" || evidence[0].Offender != dealerID {
				s.reportViolation("member %d holds %d proofs, expected one invalid_dealing of %s", n.member, len(evidence), dealerID)
			}
		}
		return s.violation
	})
}

func TestOutcomeWithOfflineMembers(t *testing.T) {
	for extraCount := range 2 {
		sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
			s := newStableSimulation(seed, selectSmallSize(seed), counters)
			for _, member := range s.drawMembers(s.faultLimit + extraCount) {
				s.getNode(member).takeOffline()
			}
			expected := api.StateSucceeded
			if runningCount := s.quorum - extraCount; runningCount < s.getMajority() {
				expected = api.StateTimedOut
			} else if runningCount < s.quorum {
				expected = api.StateFailed
			}
			s.requireState("offline members", expected, s.announcement.CeremonyDeadline.Add(time.Second))
			return s.violation
		})
	}
}

// The seed enumerates the members of the smallest committee and the crash points. One member deals a bad share and
// withholds its votes, so success needs every restarted member.
func TestCrashAtEveryPointOfEveryCommit(t *testing.T) {
	const memberCount, minCommitCount = 4, 8
	sim.RunSeeds(t, sim.SeedRange{Count: uint64(memberCount * len(crashPoints))}, func(seed uint64, _ sim.Counters) error {
		member, point := 1+int(seed%memberCount), crashPoints[int(seed/memberCount)%len(crashPoints)]
		for skipCount := 0; ; skipCount++ {
			s := newStableSimulation(seed, memberCount, sim.Counters{})
			s.getNode(member%memberCount+1).makeMalicious(badShareForMany, withheldVotes)
			s.getNode(member).plannedCrash = &plannedCrash{point: point, skipCount: skipCount}
			s.requireSuccess()
			isExhausted := s.counters[string(point)] == 0
			if isExhausted && skipCount < minCommitCount {
				s.reportViolation("member %d made %d commits, expected at least %d", member, skipCount, minCommitCount)
			}
			if isExhausted || s.violation != nil {
				return s.violation
			}
		}
	})
}

func TestFloodLeavesFewMessages(t *testing.T) {
	const batchCount, maxKeptCount = 300, 60
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, counters sim.Counters) error {
		s := newStableSimulation(seed, 4, counters)
		flooder := s.getNode(s.drawMember())
		flooder.makeMalicious(strategy{flood.name, func(a attack) { a.floodMembers(batchCount) }})
		s.requireSuccess()
		s.checkTranscripts()
		for _, n := range s.selectNodes((*node).isHonest) {
			kept := slices.DeleteFunc(n.readRecords(ceremonyrunner.BuildKey(1, messageKeyPrefix)), func(record store.Record) bool {
				return s.decodeRecord(record).Author != flooder.member
			})
			if len(kept) > maxKeptCount {
				s.reportViolation("member %d stored %d of %d forged messages, expected at most %d", n.member, len(kept), len(s.forgedPaths), maxKeptCount)
			}
		}
		return cmp.Or(s.violation, counters.RequireCoverage(1, strategyPathPrefix+flood.name))
	})
}

// After a flood, members advertise different violations of the blocked flooders, which the others never admit. Catch-up must
// finish even if fetching those takes longer than the fetch timeout.
func TestCatchUpAfterFloodOnSlowLinks(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 3}, func(seed uint64, counters sim.Counters) error {
		s := newStableSimulation(seed, 7, counters)
		s.network.Conditions = sim.Conditions{MinDelay: 1500 * time.Millisecond, MaxDelay: 2 * time.Second}
		s.makeCoalition(distinctViolations)
		s.At(ceremonyStart.Add(2*floodDuration), func() { crashAll(s.nodes[0], time.Second) })
		s.requireSuccess()
		return cmp.Or(s.violation, counters.RequireCoverage(1, pathCatchUp))
	})
}

func TestRestartRepeatsOnlyInterruptedBurn(t *testing.T) {
	const memberCount, finishedCount = 7, 4
	sim.RunSeeds(t, sim.SeedRange{Count: 1}, func(seed uint64, counters sim.Counters) error {
		s := newStableSimulation(seed, memberCount, counters)
		target := s.getNode(s.drawMember())
		s.At(ceremonyStart.Add(finishedCount*s.timing.burn+s.timing.burn/2), func() { target.restartAfter(0) })
		s.requireSuccess()
		if count := len(target.process.findParticipant(s.epoch).burnCounts); count != memberCount-finishedCount {
			s.reportViolation("member %d verified %d dealings after its restart, expected %d", target.member, count, memberCount-finishedCount)
		}
		return s.violation
	})
}
