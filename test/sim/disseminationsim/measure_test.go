package disseminationsim

import (
	"flag"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/test/sim"
)

var partsFlag = flag.Bool("sim.parts", true, "let members fetch parts first")
var traceFlag = flag.Bool("sim.trace", false, "print the state of the slowest download every 200 ms")
var measureFlag = flag.Bool("sim.measure", false, "run TestMeasure, which prints the rows of journal/thin-links.md")

var (
	thinLinks   = limitLinks(4, 1, 25, 25)
	thinUplinks = limitLinks(4, 1, 10, fastMegabits)
	sharedLinks = limitLinks(4, 8, 25, 25)
	// The tunnels, the kernel and the usual steal time take the rest of a virtual machine's core.
	virtualCores = limitCores(0.6)
)

var measuredRows = []struct {
	name        string
	memberCount int
	scenarios   []scenario
}{
	{"150_healthy", 150, []scenario{useRegions}},
	{"150_loss", 150, []scenario{useRegions, losePackets}},
	{"150_far", 150, []scenario{separateAll}},
	{"150_stop", 150, []scenario{useRegions, stopThird(5 * time.Millisecond)}},
	{"150_uplinks_2", 150, []scenario{limitLinks(1, 1, 2, fastMegabits)}},
	{"150_links_2", 150, []scenario{useRegions, limitLinks(1, 1, 2, 2)}},
	{"150_few_links_2", 150, []scenario{useRegions, limitLinks(10, 1, 2, 2)}},
	{"150_closed_ports", 150, []scenario{closePorts}},
	{"512_healthy", 512, []scenario{useRegions}},
	{"512_thin_links", 512, []scenario{useRegions, thinLinks}},
	{"512_links_5", 512, []scenario{useRegions, limitLinks(1, 1, 5, 5)}},
	{"512_thin_links_shared", 512, []scenario{useRegions, sharedLinks}},
	{"512_thin_links_far", 512, []scenario{separateAll, thinLinks}},
	{"512_thin_links_stop", 512, []scenario{useRegions, thinLinks, stopThird(300 * time.Millisecond)}},
	{"512_thin_links_restart", 512, []scenario{useRegions, thinLinks, restartAll}},
	{"512_cpu", 512, []scenario{useRegions, sharedLinks, virtualCores}},
	{"512_thin_steal", 512, []scenario{useRegions, sharedLinks, limitCores(1), stealFromThinMembers}},
	{"512_late_dealer", 512, []scenario{useRegions, virtualCores, delayOneDealer}},
	{"512_steal", 512, []scenario{useRegions, sharedLinks, virtualCores, stealTime}},
	{"512_steal_stop", 512, []scenario{useRegions, sharedLinks, virtualCores, stealTime, stopThird(time.Second)}},
	{"512_thin_uplinks", 512, []scenario{useRegions, thinUplinks}},
	{"512_attack_silent", 512, []scenario{useRegions, thinUplinks, silentSources}},
	{"512_attack_refusing", 512, []scenario{useRegions, thinUplinks, refusingSources}},
	{"512_attack_slow", 512, []scenario{useRegions, thinUplinks, slowSources}},
	{"512_attack_betraying", 512, []scenario{useRegions, thinUplinks, betrayingSources}},
	{"512_attack_trickling", 512, []scenario{useRegions, thinUplinks, tricklingSources}},
	{"512_attack_trickling_thin", 512, []scenario{useRegions, thinLinks, tricklingSources}},
	{"512_attack_idle_delays", 512, []scenario{useRegions, thinLinks, reportFalseDelays(0)}},
	{"512_attack_long_delays", 512, []scenario{useRegions, thinLinks, reportFalseDelays(time.Second)}},
	{"512_attack_greedy", 512, []scenario{useRegions, thinUplinks, greedyPeers(true)}},
	{"512_attack_unacknowledged", 512, []scenario{useRegions, thinUplinks, greedyPeers(false)}},
	{"1000_healthy", 1000, []scenario{useRegions}},
	{"1000_cpu", 1000, []scenario{useRegions, virtualCores}},
	{"1000_steal_stop", 1000, []scenario{useRegions, virtualCores, stealTime, stopThird(2 * time.Second)}},
	{"1000_restart", 1000, []scenario{useRegions, restartAll}},
}

func TestMeasure(t *testing.T) {
	if !*measureFlag {
		t.Skip("needs -sim.measure")
	}
	for _, row := range measuredRows {
		t.Run(row.name, func(t *testing.T) {
			t.Parallel()
			sim.RunSeeds(t, sim.SeedRange{Count: 1}, func(seed uint64, _ sim.Counters) error {
				t.Logf("%-26s seed %d: %s", row.name, seed, newSimulation(seed, row.memberCount, row.scenarios...).run())
				return nil
			})
		})
	}
}
