package disseminationsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// pullMemberCount is just above the size of a committee whose dealers push.
const pullMemberCount = 190

// Shortage and faults may stretch a transfer, but must not multiply its bytes.
func TestEveryDealingReachesEveryLiveMemberAboutOnce(t *testing.T) {
	const maxReceivedRatio = 1.3
	for name, scenarios := range map[string][]scenario{
		"thin_links":     {useRegions, limitLinks(4, 1, 5, 5)},
		"shared_links":   {useRegions, limitLinks(4, 8, 5, 5)},
		"all_thin":       {limitLinks(1, 1, 2, fastMegabits)},
		"closed_ports":   {useRegions, closePorts},
		"stop":           {useRegions, thinUplinks, stopThird(150 * time.Millisecond)},
		"restart":        {useRegions, thinLinks, restartAll},
		"silent":         {useRegions, thinUplinks, silentSources},
		"refusing":       {useRegions, thinUplinks, refusingSources},
		"slow":           {useRegions, thinUplinks, slowSources},
		"betraying":      {useRegions, thinUplinks, betrayingSources},
		"trickling":      {useRegions, thinUplinks, tricklingSources},
		"steal_stop":     {useRegions, limitLinks(4, 8, 5, 5), virtualCores, stealTime, stopThird(300 * time.Millisecond)},
		"idle_delays":    {useRegions, thinLinks, reportFalseDelays(0)},
		"long_delays":    {useRegions, thinLinks, reportFalseDelays(time.Second)},
		"unacknowledged": {useRegions, thinUplinks, greedyPeers(false)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.RunSeeds(t, sim.SeedRange{Count: 1}, func(seed uint64, _ sim.Counters) error {
				r := newSimulation(seed, pullMemberCount, scenarios...).run()
				if !r.isComplete || r.receivedRatio.getQuantile(0.9) > maxReceivedRatio || r.closedCount > 0 {
					return fmt.Errorf("expected all dealings, at most %v times the bytes for 90%% of the members, and no closed connection: %s", maxReceivedRatio, r)
				}
				return nil
			})
		})
	}
}

// One such dealing takes longer than hedgeDelay on any link.
func TestLargestDealingsAreNotMistakenForLate(t *testing.T) {
	const memberCount, maxReceivedRatio = 40, 1.3
	for name, links := range map[string]scenario{"fast_links": func(*simulation) {}, "all_thin": limitLinks(1, 1, 10, 10), "thin_links": limitLinks(4, 1, 3, 3)} {
		t.Run(name, func(t *testing.T) {
			sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, _ sim.Counters) error {
				r := newSimulationWithSeats(seed, memberCount, chain.MaxTotalWeight, useRegions, links).run()
				if !r.isComplete || r.receivedRatio.getQuantile(0.9) > maxReceivedRatio {
					return fmt.Errorf("expected all dealings, and at most %v times the bytes for 90%% of the members: %s", maxReceivedRatio, r)
				}
				return nil
			})
		})
	}
}

func TestThinDealerUploadsLessThanOneCopyForEachMember(t *testing.T) {
	s := newSimulation(0, pullMemberCount, useRegions, limitLinks(4, 1, 2, fastMegabits))
	if r := s.run(); !r.isComplete {
		t.Fatalf("expected all dealings: %s", r)
	}
	limit := pullMemberCount / 2 * s.bodySizes[0]
	for _, m := range s.members {
		if m.isThin && m.sentSize > limit {
			t.Errorf("member %d sent %d bytes, expected at most %d", m.position, m.sentSize, limit)
		}
	}
}
