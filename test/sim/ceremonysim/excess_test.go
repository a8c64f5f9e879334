package ceremonysim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

var excessSizeFlag = flag.Int("sim.excess-size", 13, "committee size of TestExcessScenariosSucceed")

// excessScenario is a cause of delay or of omitted items. prepare runs before the nodes start.
type excessScenario struct {
	name    string
	prepare func(*simulation)
}

// listLastProposers returns members whose failure changes no view of the first agreement.
func (s *simulation) listLastProposers(count int) []*node {
	var nodes []*node
	for _, member := range ceremony.ProposerOrder(s.ceremonyID, ceremony.StageDealings, s.memberCount)[s.memberCount-count:] {
		nodes = append(nodes, s.getNode(member))
	}
	return nodes
}

// affectMembers applies a fault to one member, or to f.
func affectMembers(isSingle bool, apply func(index int, n *node)) func(*simulation) {
	return func(s *simulation) {
		count := s.faultLimit
		if isSingle {
			count = 1
		}
		for index, n := range s.listLastProposers(count) {
			apply(index, n)
		}
	}
}

// cheatLastProposer lets a dealer cheat only a member that affectMembers selects, to see whether its complaint counts.
func (s *simulation) cheatLastProposer(dealer int) {
	victim := s.listLastProposers(1)[0].member
	s.getNode(dealer).makeMalicious(strategy{badShareForOne.name, func(a attack) { a.corruptShares([]int{victim}) }})
}

// cheatSlowMember adds a cheating dealer to a scenario: the first in the order of the burns that no fault affects.
func cheatSlowMember(prepare func(*simulation)) func(*simulation) {
	return func(s *simulation) {
		prepare(s)
		s.cheatLastProposer(slices.Min(ceremony.ProposerOrder(s.ceremonyID, ceremony.StageDealings, s.memberCount)[:s.quorum]))
	}
}

func takeOffline(_ int, n *node) { n.takeOffline() }

// takeFirstProposersOffline takes f members offline, among them the first proposer of each agreement.
func takeFirstProposersOffline(s *simulation) {
	members := s.listFirstProposers(ceremony.StageDealings)
	if proposer := s.listFirstProposers(ceremony.StageReports)[0]; !slices.Contains(members, proposer) {
		members[len(members)-1] = proposer
	}
	for _, member := range members {
		s.getNode(member).takeOffline()
	}
}

// pauseAt leaves the member's connections open for a heartbeat timeout.
func pauseAt(computeDelay func(*simulation) time.Duration) func(int, *node) {
	return func(_ int, n *node) {
		n.At(ceremonyStart.Add(computeDelay(n.simulation)), func() {
			n.setPaused(true)
			n.isOffline = true
		})
	}
}

var (
	pauseBeforeDealing = pauseAt(func(*simulation) time.Duration { return -time.Millisecond })
	pauseBeforeReport  = pauseAt(func(s *simulation) time.Duration { return s.computeFloor(s.memberCount, s.timing.burn) - time.Second })
)

// delayAnnouncement spreads the announcements of the affected members evenly up to maxDelay after ceremony_start.
func delayAnnouncement(isSingle bool, maxDelay time.Duration) func(*simulation) {
	return affectMembers(isSingle, func(index int, n *node) {
		if isSingle {
			index = n.faultLimit - 1
		}
		lateAnnouncement.inject(n, maxDelay*time.Duration(index+1)/time.Duration(n.faultLimit))
	})
}

// starve lets a member run only in bursts, as on an overloaded machine.
func starve(index int, n *node) {
	n.After(n.DrawDuration(0, 100*time.Millisecond), func() {
		n.setPaused(true)
		n.After(n.DrawDuration(0, 2*time.Second), func() {
			n.setPaused(false)
			starve(index, n)
		})
	})
}

// spreadSpeeds slows f members down by up to 8%, most of them by much less, as measured on separate machines.
var spreadSpeeds = affectMembers(false, func(index int, n *node) {
	n.burn += n.burn * time.Duration(8*(index+1)*(index+1)) / time.Duration(100*n.faultLimit*n.faultLimit)
})

var excessScenarios = []excessScenario{
	{"faults/none", func(*simulation) {}},
	{"faults/one_offline", affectMembers(true, takeOffline)},
	{"faults/f_offline", affectMembers(false, takeOffline)},
	{"faults/f_offline_with_first_proposers", takeFirstProposersOffline},
	{"faults/f_paused_before_dealing", affectMembers(false, pauseBeforeDealing)},
	{"faults/one_paused_before_report", affectMembers(true, pauseBeforeReport)},
	{"faults/f_paused_before_report", affectMembers(false, pauseBeforeReport)},
	{"faults/f_at_half_speed", affectMembers(false, func(_ int, n *node) { n.burn *= 2 })},
	{"attacks/two_dealings", affectMembers(false, func(_ int, n *node) { n.makeMalicious(twoDealings) })},
	{"attacks/wasteful_proposer", func(s *simulation) {
		order := ceremony.ProposerOrder(s.ceremonyID, ceremony.StageDealings, s.memberCount)
		s.planWastedBurns(append(order[:1], order[s.quorum+1:]...), 0)
	}},
	{"attacks/f_wasteful_proposers", func(s *simulation) { s.planWastedBurns(s.listFirstProposers(ceremony.StageDealings), 0) }},
	{"attacks/wasteful_after_silent_proposers", func(s *simulation) {
		s.planWastedBurns(s.listFirstProposers(ceremony.StageDealings), s.faultLimit-2)
	}},
	{"attacks/answers_but_withholds", affectMembers(true, func(_ int, n *node) {
		n.makeMalicious(strategy{withheldDealing.name, func(a attack) {
			a.withholdKind(ceremony.KindDealing)
			a.withholdKind(ceremony.KindReport)
		}})
	})},
	{"healthy/spread_speeds", cheatSlowMember(spreadSpeeds)},
	{"healthy/spread_speeds_last_dealer_cheats", func(s *simulation) {
		spreadSpeeds(s)
		s.cheatLastProposer(s.memberCount)
	}},
	{"healthy/spread_speeds_slow_proposer", func(s *simulation) {
		spreadSpeeds(s)
		s.getNode(s.listFirstProposers(ceremony.StageReports)[0]).burn = s.timing.burn * 110 / 100
	}},
	{"healthy/slow_disks", cheatSlowMember(affectMembers(false, func(_ int, n *node) { n.commitLatency = 3 * time.Second }))},
	{"healthy/f_overloaded", cheatSlowMember(affectMembers(false, starve))},
	{"healthy/one_overloaded", cheatSlowMember(affectMembers(true, starve))},
	{"healthy/announced_over_5s", cheatSlowMember(delayAnnouncement(false, 5*time.Second))},
	{"healthy/one_announced_5s_late", cheatSlowMember(delayAnnouncement(true, 5*time.Second))},
	{"healthy/no_lead_time", cheatSlowMember(func(s *simulation) {
		for _, n := range s.nodes {
			n.takeOffline()
			s.At(ceremonyStart.Add(s.DrawDuration(0, time.Second)), n.bringOnline)
		}
	})},
}

func measureExcess(t *testing.T, scenario excessScenario, workerCount int, burn time.Duration) measurement {
	s := newStableSimulation(0, *excessSizeFlag, sim.Counters{})
	s.network.Conditions.ExtraDelay = sim.GetRegionDelay
	s.timing.workerCount, s.timing.burn = workerCount, burn
	for _, n := range s.nodes {
		n.burn = burn
	}
	scenario.prepare(s)
	result := s.measureRun()
	require.NoError(t, result.violation)
	var frameCounts, byteCounts []int
	for _, n := range s.selectNodes(func(n *node) bool { return n.isHonest() && !n.isOffline }) {
		frameCounts = append(frameCounts, n.sentFrameCount)
		byteCounts = append(byteCounts, n.sentByteCount)
	}
	t.Logf("%s: excess %.1f s, omitted %d dealers and %d complaints, view %d, median %d frames and %.1f MB, most %.1f MB", t.Name(),
		result.excess.Seconds(), result.omittedDealerCount, result.omittedComplaintCount, result.highestView,
		computePercentile(frameCounts, 50), float64(computePercentile(byteCounts, 50))/1e6, float64(slices.Max(byteCounts))/1e6)
	return result
}

func findExcessScenario(name string) excessScenario {
	return excessScenarios[slices.IndexFunc(excessScenarios, func(scenario excessScenario) bool { return scenario.name == name })]
}

func TestFailedMembersCostLessThanEitherWindow(t *testing.T) {
	for _, name := range []string{"faults/one_offline", "faults/f_paused_before_dealing", "faults/one_paused_before_report"} {
		if excess, limit := measureExcess(t, findExcessScenario(name), 16, defaultTiming.burn).excess, defaultTiming.complaintWindow/2; excess > limit {
			t.Errorf("%s: excess is %v, expected at most %v", name, excess, limit)
		}
	}
}

func TestDealingsOfSlowMembersThatAnswerAreIncluded(t *testing.T) {
	for _, name := range []string{"healthy/slow_disks", "healthy/no_lead_time", "healthy/one_announced_5s_late"} {
		if count := measureExcess(t, findExcessScenario(name), 1, 0).omittedDealerCount; count > 0 {
			t.Errorf("%s: omitted %d dealers, expected none", name, count)
		}
	}
}

func TestOnlyComplainersReportIsAwaitedForTheWindow(t *testing.T) {
	const lag = 6 * time.Second
	slowDown := affectMembers(true, func(_ int, n *node) { n.burn += lag / time.Duration(n.memberCount) })
	if excess := measureExcess(t, excessScenario{prepare: slowDown}, 1, defaultTiming.burn).excess; excess > lag/2 {
		t.Errorf("excess without a complaint is %v, expected at most %v", excess, lag/2)
	}
	if measureExcess(t, excessScenario{prepare: cheatSlowMember(slowDown)}, 1, defaultTiming.burn).omittedComplaintCount > 0 {
		t.Errorf("the dealer that cheated a member with a lag of %v is qualified", lag)
	}
}

func TestReportWithoutComplaintIsAwaitedLongerAfterShortBurn(t *testing.T) {
	withholdReport := affectMembers(true, func(_ int, n *node) {
		n.makeMalicious(strategy{"withheld_report", func(a attack) { a.withholdKind(ceremony.KindReport) }})
	})
	afterShortBurn := measureExcess(t, excessScenario{prepare: withholdReport}, 1, defaultTiming.burn/50).excess
	afterLongBurn := measureExcess(t, excessScenario{prepare: withholdReport}, 1, defaultTiming.burn).excess
	if afterShortBurn-afterLongBurn < 500*time.Millisecond {
		t.Errorf("excess is %v after a short burn and %v after a long one, expected at least 500 ms less", afterShortBurn, afterLongBurn)
	}
}

func TestFirstAgreementOverlapsWithBurns(t *testing.T) {
	s := newRegionalSimulation(0)
	takeFirstProposersOffline(s)
	s.RunFor(ceremonyStart.Sub(s.Now()) + s.computeFloor(s.quorum, s.timing.burn)*2/3)
	if _, isDecided := s.ledger.decisions[ceremony.StageDealings]; !isDecided || s.violation != nil {
		t.Errorf("after two thirds of the burns, isDecided is %t and the violation is %v; expected a decision", isDecided, s.violation)
	}
}

// Without the objection to its value, the proposer wastes at least f burns.
func TestWastefulProposerCostsOneViewAndNoBurn(t *testing.T) {
	if excess, limit := measureExcess(t, findExcessScenario("attacks/wasteful_proposer"), 1, defaultTiming.burn).excess, 2*defaultTiming.burn; excess > limit {
		t.Errorf("excess is %v, expected at most %v", excess, limit)
	}
}

// The victim finishes its burns more than the complaint window after the others, and the cheater's dealing is its last.
func TestDealerThatCheatsSlowMemberIsDisqualified(t *testing.T) {
	for _, version := range listProtocolVersions() {
		timing := defaultTiming
		timing.burn *= fullSize / 15
		s := newTimedSimulation(0, committeeSpec{protocolVersion: version, memberCount: 15, timeout: fullTimeout}, timing, sim.Counters{})
		s.getNode(1).burn = timing.burn * 108 / 100
		s.getNode(s.memberCount).makeMalicious(strategy{badShareForOne.name, func(a attack) { a.corruptShares([]int{1}) }})
		result := s.measureRun()
		require.NoError(t, result.violation)
		var err error
		if result.omittedComplaintCount > 0 {
			err = fmt.Errorf("in version %d, the dealer that cheated the slow member is qualified", version)
		}
		if s.hasLottery() {
			require.NoError(t, err)
		} else {
			require.KnownBug(t, "K7", err)
		}
	}
}
