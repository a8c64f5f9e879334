//go:build e2e

package ceremonysim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/test/sim"
)

var (
	loadSizeFlag  = flag.Int("sim.load-size", 0, "committee size of TestMeasureLoad")
	loadLimitFlag = flag.Duration("sim.load-limit", 7*time.Minute, "simulated time after ceremony_start at which TestMeasureLoad gives up")
)

const fastLinkMegabits = 1000

// loadScenario changes a run without a burn, in which each member has one core and fast links.
type loadScenario func(*simulation)

var loadScenarios = map[string]loadScenario{
	"healthy":              func(*simulation) {},
	"one_core":             shareCores(1),
	"two_cores":            shareCores(2),
	"four_cores":           shareCores(4),
	"uplinks_2":            limitLinks(1, 2, fastLinkMegabits),
	"uplinks_5":            limitLinks(1, 5, fastLinkMegabits),
	"thin_links":           combineScenarios(useSeparateMachines, limitLinks(4, 25, 25)),
	"thin_uplinks":         combineScenarios(useSeparateMachines, limitLinks(4, 10, fastLinkMegabits)),
	"thin_links_stop":      combineScenarios(useSeparateMachines, limitLinks(4, 25, 25), stopThird),
	"links_1":              combineScenarios(useSeparateMachines, limitLinks(1, 1, 1)),
	"thin_links_1_stop":    combineScenarios(useSeparateMachines, limitLinks(4, 1, 1), stopThird),
	"shared_links":         combineScenarios(useSeparateMachines, shareThinLinks),
	"shared_links_stop":    combineScenarios(useSeparateMachines, shareThinLinks, stopThird),
	"shared_links_restart": combineScenarios(useSeparateMachines, shareThinLinks, cutPower),
	"steal":                combineScenarios(useSeparateMachines, shareThinLinks, stealTime),
	"steal_stop":           combineScenarios(useSeparateMachines, shareThinLinks, stealTime, stopThird),
	"steal_restart":        combineScenarios(useSeparateMachines, shareThinLinks, stealTime, cutPower),
	"packet_loss":          combineScenarios(useSeparateMachines, losePackets),
	"packet_loss_stop":     combineScenarios(useSeparateMachines, losePackets, stopThird),
	"regions":              useSeparateMachines,
	"power_loss":           combineScenarios(useSeparateMachines, cutPower),
	"power_loss_slow":      combineScenarios(useSeparateMachines, limitCores(1.0/3), cutPower),
	"closed_ports":         closePorts,
	"closed_ports_slow":    combineScenarios(closePorts, shareCores(4)),
}

func combineScenarios(scenarios ...loadScenario) loadScenario {
	return func(s *simulation) {
		for _, scenario := range scenarios {
			scenario(s)
		}
	}
}

// useSeparateMachines models virtual machines in three regions, whose tunnels, kernel and steal time take the rest of each core.
func useSeparateMachines(s *simulation) {
	const usableCoreFraction = 0.6
	s.network.Conditions.ExtraDelay = sim.GetRegionDelay
	limitCores(usableCoreFraction)(s)
}

// limitCores gives each member a fraction of a core of its own.
func limitCores(fraction float64) loadScenario {
	return func(s *simulation) {
		for _, n := range s.nodes {
			n.hardware.cores = sim.NewCores(s.Scheduler, fraction)
		}
	}
}

// stealTime makes one member in 32 lose 50 to 80% of its time, in bursts of 10 ms to 500 ms. The tunnels and the kernel take a fifth
// of the rest.
func stealTime(s *simulation) {
	const interval, usableCoreFraction = 32, 0.8
	for _, member := range s.drawMembers(max(1, s.memberCount/interval)) {
		n := s.getNode(member)
		n.hardware.cores = sim.NewCores(s.Scheduler, usableCoreFraction)
		stolenFraction, maxBurst := float64(50+s.Rand.IntN(31))/100, s.DrawDuration(50*time.Millisecond, 500*time.Millisecond)
		s.traceEvent("member %d loses %.2f of its time in bursts of up to %v", member, stolenFraction, maxBurst)
		n.hardware.cores.StealInBursts(stolenFraction, 10*time.Millisecond, maxBurst, func() {
			if n.process != nil {
				n.process.runBacklog()
			}
		})
	}
}

func shareCores(coreCount float64) loadScenario {
	return func(s *simulation) {
		cores := sim.NewCores(s.Scheduler, coreCount)
		for _, n := range s.nodes {
			n.hardware.cores = cores
		}
	}
}

// limitLinks affects one of every interval members.
func limitLinks(interval, uplinkMegabits, downlinkMegabits int) loadScenario {
	return func(s *simulation) {
		for _, member := range s.drawMembers(s.memberCount / interval) {
			hardware := s.getNode(member).hardware
			hardware.Uplink, hardware.Downlink = sim.NewLink(s.Scheduler, uplinkMegabits), sim.NewLink(s.Scheduler, downlinkMegabits)
		}
	}
}

// shareThinLinks puts a quarter of the members on machines where eight share 200 Mbit/s each way.
func shareThinLinks(s *simulation) {
	const membersPerMachine, megabitsPerMember = 8, 25
	for machine := range slices.Chunk(s.drawMembers(s.memberCount/4), membersPerMachine) {
		megabits := len(machine) * megabitsPerMember
		uplink, downlink := sim.NewLink(s.Scheduler, megabits), sim.NewLink(s.Scheduler, megabits)
		for _, member := range machine {
			hardware := s.getNode(member).hardware
			hardware.Uplink, hardware.Downlink = uplink, downlink
		}
	}
}

func losePackets(s *simulation) { s.network.Conditions.LossRate = 0.01 }

// closePorts leaves a tenth of the members an inbound port, so the others have no links to each other.
func closePorts(s *simulation) {
	closed := s.drawMembers(s.memberCount * 9 / 10)
	for _, from := range closed {
		for _, to := range closed {
			if from != to {
				s.network.BlockLink(s.getNode(from).address, s.getNode(to).address)
			}
		}
	}
}

// runAmidDealings calls inject when the members have read half of the dealings, on average.
func (s *simulation) runAmidDealings(inject func()) {
	receivedSize := 0
	for _, n := range s.nodes {
		receivedSize += n.receivedByteCount
	}
	if s.Now().After(ceremonyStart) && receivedSize >= s.memberCount*s.memberCount/2*s.session.DealingSize() {
		s.traceEvent("the fault begins")
		inject()
		return
	}
	s.After(5*time.Millisecond, func() { s.runAmidDealings(inject) })
}

func stopThird(s *simulation) {
	s.runAmidDealings(func() {
		for _, member := range s.drawMembers(s.faultLimit) {
			s.getNode(member).isOffline = true
			s.getNode(member).setPaused(true)
		}
	})
}

func cutPower(s *simulation) {
	s.runAmidDealings(func() {
		for _, n := range s.nodes {
			n.restartAfter(s.DrawDuration(3*time.Second, 5*time.Second))
		}
	})
}

func newLoadSimulation(seed uint64, protocolVersion uint32, memberCount int, scenario loadScenario) *simulation {
	timing := defaultTiming
	timing.burn, timing.commitLatency, timing.leadTime = 0, 3*time.Millisecond, defaultLeadTime+time.Duration(memberCount)*meshTimePerMember
	spec := committeeSpec{protocolVersion: protocolVersion, memberCount: memberCount, timeout: fullTimeout}
	s := newTimedSimulation(seed, spec, timing, sim.Counters{})
	s.shareDealing()
	for _, n := range s.nodes {
		endpoint := sim.Endpoint{Address: n.address, Uplink: sim.NewLink(s.Scheduler, fastLinkMegabits), Downlink: sim.NewLink(s.Scheduler, fastLinkMegabits)}
		n.hardware = &hardware{endpoint, sim.NewCores(s.Scheduler, 1)}
	}
	scenario(s)
	return s
}

// loadResult holds one value for each live member, in ascending order.
type loadResult struct {
	// keySeconds omits the members without a key.
	keySeconds, cpuSeconds, sentMegabytes, receivedMegabytes, closedConnectionCounts []float64
}

// measureLoad runs until every live member has its key, or until limit. It calls showProgress every simulated second.
func (s *simulation) measureLoad(limit time.Duration, showProgress func()) (result loadResult) {
	const step = 50 * time.Millisecond
	keyTimes := map[*node]time.Duration{}
	for elapsed := step; elapsed <= limit && s.violation == nil && !s.hasState(api.StateSucceeded); elapsed += step {
		s.runUntil(ceremonyStart.Add(elapsed), func() bool { return false })
		for _, n := range s.nodes {
			if keyTimes[n] == 0 && n.getReport().Status.State == api.StateSucceeded {
				keyTimes[n] = elapsed
				result.keySeconds = append(result.keySeconds, elapsed.Seconds())
			}
		}
		if elapsed%time.Second == 0 {
			showProgress()
		}
	}
	collect := func(getValue func(*node) float64) (values []float64) {
		for _, n := range s.selectNodes(func(n *node) bool { return !n.isOffline }) {
			values = append(values, getValue(n))
		}
		slices.Sort(values)
		return values
	}
	result.cpuSeconds = collect(func(n *node) float64 { return n.cpuTime.Seconds() })
	result.sentMegabytes = collect(func(n *node) float64 { return float64(n.sentByteCount) / 1e6 })
	result.receivedMegabytes = collect(func(n *node) float64 { return float64(n.receivedByteCount) / 1e6 })
	result.closedConnectionCounts = collect(func(n *node) float64 { return float64(n.closedConnectionCount) })
	return result
}

func (r loadResult) String() string {
	count := len(r.cpuSeconds)
	format := func(values []float64) (text string) {
		for _, index := range []int{count / 2, count * 9 / 10, count - 1} {
			if index < len(values) {
				text += fmt.Sprintf(" / %.1f", values[index])
			} else {
				text += " / none"
			}
		}
		return text[len(" / "):]
	}
	return fmt.Sprintf("half / 90%% / last: key %s s; CPU %s s; sent %s MB; received %s MB; closed connections %s",
		format(r.keySeconds), format(r.cpuSeconds), format(r.sentMegabytes), format(r.receivedMegabytes), format(r.closedConnectionCounts))
}

func (s *simulation) describeProgress() string {
	phaseCounts := map[api.Phase]int{}
	var unreadBytes, frameCount, closedCount int
	for _, n := range s.nodes {
		frameCount, closedCount = frameCount+n.sentFrameCount, closedCount+n.closedConnectionCount
		if p := n.process.findParticipant(s.epoch); p != nil {
			phaseCounts[p.machine.Phase()]++
			for _, connection := range p.connections {
				unreadBytes += connection.byteCount
			}
		}
	}
	return fmt.Sprintf("%v: %v, highest view %d; per member %d frames sent, %d kB unread, %d connections closed; longest wait of a frame %v",
		s.Now().Sub(ceremonyStart), phaseCounts, s.ledger.highestView, frameCount/s.memberCount, unreadBytes/s.memberCount/1000, closedCount/s.memberCount,
		s.longestHonestWait.Round(time.Millisecond))
}

func (s *simulation) describeTraffic() string {
	text := "frames and kB that the mean member sent:"
	for _, kind := range slices.Sorted(maps.Keys(s.trafficByKind)) {
		traffic := s.trafficByKind[kind]
		text += fmt.Sprintf(" %s %d, %d;", kind, traffic.frameCount/s.memberCount, traffic.byteCount/s.memberCount/1000)
	}
	return text
}

func TestMeasureLoad(t *testing.T) {
	if *loadSizeFlag == 0 {
		t.Skip("needs -sim.load-size")
	}
	for _, name := range slices.Sorted(maps.Keys(loadScenarios)) {
		t.Run(name, func(t *testing.T) {
			sim.RunSeeds(t, sim.SeedRange{Count: 1}, func(seed uint64, _ sim.Counters) error {
				s := newLoadSimulation(seed, cmp.Or(uint32(*versionFlag), chain.ProtocolVersion3), *loadSizeFlag, loadScenarios[name])
				steps := recordTimeline(s)
				result := s.measureLoad(*loadLimitFlag, func() { t.Log(s.describeProgress()) })
				t.Log(steps)
				t.Log(s.describeTraffic())
				t.Logf("seed %d, highest view %d, %s", seed, s.ledger.highestView, result)
				return s.violation
			})
		})
	}
}

// The limits are those of the links and cores, which no run may beat.
func TestHardwareLimitsTimeToKey(t *testing.T) {
	const memberCount = 31
	for name, scenario := range map[string]loadScenario{"uplinks": limitLinks(1, 1, fastLinkMegabits), "cores": shareCores(1)} {
		t.Run(name, func(t *testing.T) {
			sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, _ sim.Counters) error {
				s := newLoadSimulation(seed, chain.ProtocolVersion2, memberCount, scenario)
				limit := time.Duration(s.quorum*s.quorum) * checkCost
				if name == "uplinks" {
					limit = time.Duration((s.quorum-1)*s.session.DealingSize()*8) * time.Microsecond
				}
				result := s.measureLoad(time.Minute, func() {})
				if len(result.keySeconds) != memberCount || result.keySeconds[0] < limit.Seconds() {
					s.reportViolation("expected every key, and none before %v; %s", limit, result)
				}
				return s.violation
			})
		})
	}
}

func TestPowerLossOfAllMembersEndsInKey(t *testing.T) {
	memberCount := 31
	if *largeFlag {
		memberCount = 150
	}
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, _ sim.Counters) error {
		s := newLoadSimulation(seed, chain.ProtocolVersion2, memberCount, loadScenarios["power_loss"])
		s.requireSuccess()
		return cmp.Or(s.violation, s.counters.RequireCoverage(1, pathCatchUp))
	})
}
