package beaconsim

import (
	"encoding/binary"
	"flag"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// Gossip's topology, as docs/design/gossip.md specifies it.
const (
	randomLinkCount      = 7
	parentRankDivisor    = 8
	parentCandidateCount = 3
)

// maxClockError bounds the error of a clock that counts as right.
const maxClockError = 10 * time.Millisecond

// minRetransmissionTimeout is what Linux adds to the round trip before it repeats a lone segment.
const minRetransmissionTimeout = 200 * time.Millisecond

var isTraced = flag.Bool("beaconsim.trace", false, "print epochs and faults; use it with a single seed")

// world is a network of nodes, of which node i is by default in region i%3, and has rank i in the push tree.
type world struct {
	*sim.Scheduler
	network       *sim.Network
	counters      sim.Counters
	retainCount   int
	maxCommitTime time.Duration
	// slowdown multiplies every CPU time.
	slowdown int
	// Until overloadedUntil the nodes lack the CPU time for G9's limit. No random scenario sets it.
	overloadedUntil time.Time
	// backlogRate is the probability that a request is not answered.
	backlogRate float64
	// weighting selects the weights of each new epoch.
	weighting weighting
	// fixedWeights, unless it is nil, replaces weighting.
	fixedWeights []int
	// getRegionDelay returns the one-way delay between two nodes.
	getRegionDelay func(from, to int) time.Duration
	// lossRate is the probability that a frame needs a retransmission, which also delays the later ones on its connection.
	lossRate float64
	// aggregatePartialTime is the CPU time of an aggregation, per share.
	aggregatePartialTime time.Duration

	nodes  []*node
	epochs []*chainEpoch
	links  []*connection
	// mesh holds a connection for each pair that has ever needed one.
	mesh       []*connection
	meshByPair map[[2]int]*connection
	// adopted is the chain-paced epoch whose rounds the blocks release, or nil. haltCount faults stop the blocks.
	adopted   *chainEpoch
	haltCount int
	// networkFaultAt is the last time at which the partition changed or a request was lost.
	networkFaultAt time.Time
	// produced holds every round that a node has served.
	produced map[beacon.Key]bool
	err      error
}

func getThreeRegionDelay(from, to int) time.Duration {
	roundTripsMilliseconds := [3][3]int{{0, 90, 160}, {90, 0, 240}, {160, 240, 0}}
	return time.Duration(roundTripsMilliseconds[from%3][to%3]) * time.Millisecond / 2
}

// newWorld returns a world of running nodes without gossip links.
func newWorld(seed uint64, counters sim.Counters, nodeCount int) *world {
	w := &world{
		Scheduler: sim.NewScheduler(seed), counters: counters, retainCount: 28, slowdown: 1, maxCommitTime: 10 * time.Millisecond,
		meshByPair: map[[2]int]*connection{}, produced: map[beacon.Key]bool{},
		getRegionDelay: getThreeRegionDelay, aggregatePartialTime: compressedAggregateTime,
	}
	w.network = sim.NewNetwork(w.Scheduler, sim.Conditions{
		MinDelay: 400 * time.Microsecond, MaxDelay: 600 * time.Microsecond, ExtraDelay: func(from, to int) time.Duration {
			delay := w.getRegionDelay(from, to)
			if w.lossRate > 0 && w.DrawBool(w.lossRate) {
				delay += 2*delay + minRetransmissionTimeout
			}
			return delay + w.nodes[from].getCPUBacklog()
		},
	})
	for index := range nodeCount {
		n := &node{
			world: w, index: index, disk: newDisk(), served: map[beacon.Key]time.Time{}, resumedAt: map[uint64]time.Time{},
			certifiedAt: map[uint64]time.Time{}, highestRounds: map[uint64]uint64{},
			clock: sim.NewClock(w.Scheduler, w.DrawDuration(-maxClockError, maxClockError)),
		}
		binary.BigEndian.PutUint32(n.id[:], uint32(index))
		w.nodes = append(w.nodes, n)
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.repeatEvery(reconcileInterval, w.reconcileConnections)
	return w
}

func (w *world) repeatEvery(interval time.Duration, run func()) {
	w.After(interval, func() {
		run()
		w.repeatEvery(interval, run)
	})
}

// drawLinks gives each node outboundCount random links and the nearest of three parents, which is not busy if possible.
func (w *world) drawLinks(outboundCount int, busy []*node) {
	for rank, n := range w.nodes {
		for range outboundCount {
			w.addLink(n, w.nodes[(rank+1+w.Rand.IntN(len(w.nodes)-1))%len(w.nodes)], false)
		}
		if rank == 0 {
			continue
		}
		var candidates []*node
		for attempt := 0; len(candidates) < parentCandidateCount; attempt++ {
			candidate := w.nodes[rank/parentRankDivisor+w.Rand.IntN(rank/parentRankDivisor+1)]
			if !slices.Contains(busy, candidate) || attempt >= 4*parentCandidateCount {
				candidates = append(candidates, candidate)
			}
		}
		w.addLink(n, slices.MinFunc(candidates, func(a, b *node) int {
			return int(w.getRegionDelay(rank, a.index) - w.getRegionDelay(rank, b.index))
		}), true)
	}
}

func (w *world) drawNodes(count int) (nodes []*node) {
	for _, index := range w.Rand.Perm(len(w.nodes))[:count] {
		nodes = append(nodes, w.nodes[index])
	}
	return nodes
}

func (w *world) findNode(id chain.ValidatorID) *node { return w.nodes[binary.BigEndian.Uint32(id[:])] }

func (w *world) listHonestRunningNodes() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.isMalicious || n.process == nil })
}

// partition separates isolated from all other nodes. An empty list heals the network.
func (w *world) partition(isolated []*node) {
	sides := make([][]int, 2)
	for _, n := range w.nodes {
		if n.side = 0; slices.Contains(isolated, n) {
			n.side = 1
		}
		sides[n.side] = append(sides[n.side], n.index)
	}
	w.network.Partition(sides...)
	w.networkFaultAt = w.Now()
}

// run advances the time by duration, or to the first violation.
func (w *world) run(duration time.Duration) error {
	w.RunUntil(w.Now().Add(duration), func() bool { return w.err != nil })
	return w.err
}

func (w *world) logEvent(description string, nodes []*node) {
	if *isTraced {
		fmt.Println(w.Elapsed(), description, nodes)
	}
}

func (w *world) reportError(n *node, err error) {
	if w.err == nil && err != nil {
		w.err = fmt.Errorf("at %v, node %d: %w", w.Elapsed(), n.index, err)
	}
}

func (w *world) reportViolation(n *node, format string, arguments ...any) {
	w.reportError(n, fmt.Errorf(format, arguments...))
}
