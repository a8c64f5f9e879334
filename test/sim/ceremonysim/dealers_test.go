package ceremonysim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// dealerFaults act on the first f of the weight, in the order of the dealers' ranks.
var dealerFaults = []struct {
	name    string
	install func(n *node)
	// maxExcess bounds the time to key beyond the burns of the decision.
	maxExcess time.Duration
	// maxSurplusBurnCount bounds one member's burns for dealings that the decision lacks.
	maxSurplusBurnCount int
}{
	{"none", func(*node) {}, 3 * time.Second, 0},
	{"down", func(n *node) { n.After(0, n.takeOffline) }, 4 * time.Second, 0},
	{"invalid", func(n *node) { n.makeMalicious(badShareForMany) }, 4 * time.Second, 0},
	{"silent", func(n *node) { n.makeMalicious(silentDealer) }, defaultTiming.dealingWindow + 6*time.Second, 0},
	{"late", func(n *node) { n.makeMalicious(lateDealer) }, defaultTiming.dealingWindow + 8*time.Second, 0},
	{"two_dealings", func(n *node) { n.makeMalicious(alternatingDealings, wastefulProposer) }, 15 * time.Second, 2},
	{"light_proposer", func(n *node) { n.makeMalicious(alternatingDealings, lightProposer) }, 15 * time.Second, 2},
}

// Each run also checks that a qualified dealer is honest. With -sim.large -v the test prints the figures at 150 members.
func TestThresholdDealersCostFewBurnsBeyondTheDecision(t *testing.T) {
	memberCount := 25
	if *largeFlag {
		memberCount = fullSize
	}
	for _, profile := range []weightProfile{equalWeights, skewedWeights} {
		for _, fault := range dealerFaults {
			t.Run(fmt.Sprintf("weights_%d/%s", profile, fault.name), func(t *testing.T) {
				sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, counters sim.Counters) error {
					s := newThresholdSimulation(seed, memberCount, profile, counters)
					for _, member := range s.selectTolerated(s.dealerOrder) {
						fault.install(s.getNode(member))
					}
					result := s.measureRun()
					t.Logf("%d dealings, %d surplus burns, key %v, excess %v, view %d", s.countAgreedDealings(),
						result.surplusBurnCount, result.timeToKey, result.excess, result.highestView)
					if result.surplusBurnCount > fault.maxSurplusBurnCount || result.excess > fault.maxExcess || result.omittedDealerCount > 0 {
						s.reportViolation("%d surplus burns, an excess of %v and %d absent healthy members, expected at most %d, %v and 0",
							result.surplusBurnCount, result.excess, result.omittedDealerCount, fault.maxSurplusBurnCount, fault.maxExcess)
					}
					return s.violation
				})
			})
		}
	}
}

func newThresholdSimulation(seed uint64, memberCount int, profile weightProfile, counters sim.Counters) *simulation {
	// The timeout is part of the ceremony ID, so each seed has other ranks and tickets.
	spec := committeeSpec{
		protocolVersion: chain.ProtocolVersion3, memberCount: memberCount, weightProfile: profile, dealers: chain.DealersThreshold,
		timeout: fullTimeout + time.Duration(seed)*time.Second,
	}
	s := newTimedSimulation(seed, spec, defaultTiming, counters)
	s.network.Conditions.ExtraDelay = sim.GetRegionDelay
	return s
}

func TestUnaskedDealingsAddNoBurn(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, counters sim.Counters) error {
		s := newThresholdSimulation(seed, 25, skewedWeights, counters)
		primaryDealers, faulty := s.listPrimaryDealers(), s.selectTolerated(s.sortLightestFirst())
		for _, member := range faulty {
			s.getNode(member).makeMalicious(unaskedDealing, lightProposer)
		}
		s.requireSuccess()
		for _, n := range s.selectNodes((*node).isHonest) {
			burnCount, hasDealt := len(n.process.findParticipant(s.epoch).burnedDealings), len(s.ledger.dealings[n.member]) > 0
			if isPrimary := slices.Contains(primaryDealers, n.member); burnCount != len(primaryDealers) || hasDealt != isPrimary {
				s.reportViolation("member %d burned %d times and has dealt: %t, expected %d and %t", n.member, burnCount, hasDealt, len(primaryDealers), isPrimary)
			}
		}
		return s.violation
	})
}

func TestOneInvalidShareAndCancellingErrorsDisqualify(t *testing.T) {
	for _, cheat := range []strategy{cancellingErrors, {badShareForOne.name, func(a attack) { a.corruptShares([]int{a.victim}) }}} {
		sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
			s := newThresholdSimulation(seed, 10, skewedWeights, counters)
			dealer := s.dealerOrder[1]
			s.victim = s.dealerOrder[0]
			s.getNode(dealer).makeMalicious(cheat)
			s.requireSuccess()
			if disqualified := s.listPositions(s.getNode(s.victim).getReport().Status.Disqualified); !slices.Equal(disqualified, []int{dealer}) {
				s.reportViolation("%s: members %v are disqualified, expected %d", cheat.name, disqualified, dealer)
			}
			return s.violation
		})
	}
}

// The honest candidates weigh exactly t, and one of them starts only on dealings of weight f+1.
func TestCandidateWithSlowClockDoesNotStopTheKey(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, counters sim.Counters) error {
		s := newThresholdSimulation(seed, 10, equalWeights, counters)
		for _, member := range s.dealerOrder[:s.faultLimit] {
			s.getNode(member).makeMalicious(silentDealer)
		}
		s.getNode(s.dealerOrder[s.faultLimit]).clock.Step(-time.Hour)
		s.requireSuccess()
		return s.violation
	})
}

// Every quorum needs the heavy honest member, whose clock and the false ones weigh more than half.
func TestHeavyMemberWithFastClockTakesPart(t *testing.T) {
	spec := committeeSpec{protocolVersion: chain.ProtocolVersion3, memberCount: 7, weightProfile: threeHeavyMembers, timeout: fullTimeout}
	timing := defaultTiming
	timing.leadTime = trialLeadTime
	s := newTimedSimulation(0, spec, timing, sim.Counters{})
	for _, member := range s.selectTolerated(s.dealerOrder) {
		s.getNode(member).makeMalicious(withheldVotes)
		s.getNode(member).attacker.clockError = 2 * time.Hour
	}
	s.getNode(s.dealerOrder[1]).clock.Step(time.Hour)
	s.requireSuccess()
	if s.violation != nil {
		t.Error(s.violation)
	}
}
