package beaconsim

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// localTime covers the cryptography, the frames inside a region and a commit.
const localTime = 30 * time.Millisecond

func TestRoundTakesOneWideAreaHop(t *testing.T) {
	w, members := newLinkedWorld(90, 60)
	w.startChainPacedEpoch(members)
	// No region has the threshold. The farthest one gets the rest of it in 80 ms.
	w.requireBlockDelay(t, 50, 400*time.Millisecond, members, 80*time.Millisecond+localTime)
}

func TestRegionalCollectorsOutlastLossAndOneSilentMemberPerRegion(t *testing.T) {
	w, members := newLinkedWorld(90, 60)
	for _, n := range members[:3] {
		w.corruptNode(n, silence, time.Hour)
	}
	epoch := w.startChainPacedEpoch(members)
	w.lossRate = 0.01
	require.NoError(t, w.runBlocks(100, 400*time.Millisecond))
	require.NoError(t, w.waitForAllRounds(time.Second))
	lateCount := 0
	for _, n := range members[3:] {
		for key, servedAt := range n.served {
			if servedAt.Sub(epoch.getDueTime(key.Round)) > 80*time.Millisecond+localTime {
				lateCount++
			}
		}
	}
	// With one copy per member, 57 of the 5,700 would be late.
	if lateCount > 10 {
		t.Errorf("%d rounds of members took more than one hop, expected at most 10", lateCount)
	}
}

func TestSmallCommitteeWithoutRegionsTakesOneHop(t *testing.T) {
	w, members := newLinkedWorld(20, 16)
	require.NoError(t, w.setTopology("uniform"))
	w.startChainPacedEpoch(members)
	w.requireBlockDelay(t, 20, 400*time.Millisecond, members, 40*time.Millisecond+localTime)
}

// Each member counts itself as a regional collector there. Without gossip links, only a collector's push is in time.
func TestReserveCollectorsServeACommitteeWithoutRegions(t *testing.T) {
	const reserveDelay, roundTrip = 250 * time.Millisecond, 80 * time.Millisecond
	w := newWorld(1, sim.Counters{}, 40)
	require.NoError(t, w.setTopology("uniform"))
	for _, n := range w.nodes[27:] {
		w.corruptNode(n, silence, time.Hour)
	}
	w.startChainPacedEpoch(w.nodes)
	w.requireBlockDelay(t, 100, time.Second, w.nodes[:27], reserveDelay+roundTrip+localTime)
}

func TestShortcutsPassASilentParent(t *testing.T) {
	w := newWorld(1, sim.Counters{}, 7)
	reader, parent, neighbour, members := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3:]
	w.getRegionDelay = func(int, int) time.Duration { return 0 }
	w.addLink(reader, parent, true)
	w.addLink(neighbour, members[0], true)
	w.addLink(reader, neighbour, false)
	w.corruptNode(parent, silence, time.Hour)
	w.startChainPacedEpoch(members)
	w.requireBlockDelay(t, 20, time.Second, []*node{reader}, localTime)
}

// setTopology replaces the three equal regions. A topology is "uniform" for 80 ms between all nodes, "cities" for nodes
// around seven places, or the percentages of the three regions, such as "60:30:10".
func (w *world) setTopology(topology string) error {
	switch topology {
	case "uniform":
		w.getRegionDelay = func(int, int) time.Duration { return 40 * time.Millisecond }
		return nil
	case "cities":
		w.placeInCities()
		return nil
	}
	var regions []int
	for region, field := range strings.Split(topology, ":") {
		percent, err := strconv.Atoi(field)
		if err != nil || percent < 1 || region > 2 {
			return fmt.Errorf("topology is %q, expected uniform, cities or up to three percentages", topology)
		}
		regions = append(regions, slices.Repeat([]int{region}, percent)...)
	}
	nodeRegions := make([]int, len(w.nodes))
	for index := range nodeRegions {
		nodeRegions[index] = regions[w.Rand.IntN(len(regions))]
	}
	w.getRegionDelay = func(from, to int) time.Duration { return getThreeRegionDelay(nodeRegions[from], nodeRegions[to]) }
	return nil
}

// placeInCities scatters the nodes on a plane whose unit is 1 ms of round trip, so that no two distances are equal.
func (w *world) placeInCities() {
	const scatterRadius = 8
	type point struct{ x, y float64 }
	var cities []point
	for _, city := range []struct {
		point
		percent int
	}{{point{0, 0}, 30}, {point{-15, 10}, 20}, {point{-90, 0}, 20}, {point{-150, 20}, 10}, {point{-120, -110}, 4}, {point{-30, 160}, 8}, {point{-100, 160}, 8}} {
		cities = append(cities, slices.Repeat([]point{city.point}, city.percent)...)
	}
	positions := make([]point, len(w.nodes))
	for index := range positions {
		city := cities[w.Rand.IntN(len(cities))]
		positions[index] = point{city.x + scatterRadius*w.Rand.NormFloat64(), city.y + scatterRadius*w.Rand.NormFloat64()}
	}
	w.getRegionDelay = func(from, to int) time.Duration {
		return time.Duration(math.Hypot(positions[from].x-positions[to].x, positions[from].y-positions[to].y) * float64(time.Millisecond) / 2)
	}
}
