package main

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// tick is the resolution of delays and CPU time.
	tick = 20 * time.Millisecond
	// timerInterval is that of timers and refills. It equals the shortest wait of a throttled reader.
	timerInterval = 100 * time.Millisecond
	// slotCount exceeds the ticks of the longest round trip.
	slotCount = 16
)

// network runs all nodes, one tick at a time. The first memberCount nodes are the members. A third as many belong to the
// previous committee, and only keep the mesh.
type network struct {
	config
	faultLimit int
	random     *rand.Rand
	now        time.Duration
	nodes      []*node
	// inTransit holds the packets by tick of arrival and recipient.
	inTransit [slotCount][][]packet
}

func newNetwork(config config) *network {
	nodeCount := config.memberCount + config.memberCount/3
	n := &network{config: config, faultLimit: (config.memberCount - 1) / 3, random: rand.New(rand.NewPCG(config.seed, 0))}
	for slot := range n.inTransit {
		n.inTransit[slot] = make([][]packet, nodeCount)
	}
	var host machine
	for index := range nodeCount {
		if index%membersPerMachine == 0 {
			host = machine{
				coreShare: 1 - tunnelShare - min(maxStealShare, meanStealShare*n.random.ExpFloat64()),
				startAt:   n.drawDuration(config.startSpread),
			}
		}
		n.nodes = append(n.nodes, newNode(n, index, nodeCount, host))
	}
	return n
}

func (n *network) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(n.random.Float64() * float64(limit))
}

func (n *network) getSlot(at time.Duration) [][]packet { return n.inTransit[at/tick%slotCount] }

func getDelay(sender, recipient int) time.Duration {
	return delays[sender/membersPerMachine%len(delays)][recipient/membersPerMachine%len(delays)]
}

// transmit delivers a packet after tripCount one-way delays, and after what its sender has computed beyond this tick.
func (n *network) transmit(sender *node, recipient, tripCount int, sent packet) {
	delay := time.Duration(tripCount)*getDelay(sender.index, recipient) - min(0, sender.cpuCredit)
	slot := n.getSlot(n.now + min(max(tick, delay+tick/2), (slotCount-1)*tick))
	slot[recipient] = append(slot[recipient], sent)
}

func (n *network) runUntil(end time.Duration) {
	for ; n.now < end; n.now += tick {
		slot := n.getSlot(n.now)
		for index, node := range n.nodes {
			for _, arrived := range slot[index] {
				node.receivePacket(arrived)
			}
			clear(slot[index])
			slot[index] = slot[index][:0]
			if n.now >= node.startAt {
				node.runTick()
			}
		}
	}
}

// counters describe one node.
type counters struct {
	linkCount, dialCount, timeoutCount, throttledCount int
	sentFrameCount, readFrameCount                     int
	unreadBytes, readBytes                             int
	cpuTime                                            time.Duration
}

// report holds the number of members in each state, and the median of each counter.
type report struct {
	catchingUpCount, fullMeshCount, certificateCount, keyCount int
	counters
}

func (n *network) buildReport() report {
	members := n.nodes[:n.memberCount]
	countMembers := func(isSelected func(*node) bool) int {
		return len(slices.DeleteFunc(slices.Clone(members), func(member *node) bool { return !isSelected(member) }))
	}
	computeMedian := func(getValue func(*node) int) int {
		var values []int
		for _, member := range members {
			values = append(values, getValue(member))
		}
		slices.Sort(values)
		return values[len(values)/2]
	}
	return report{
		catchingUpCount:  countMembers(func(m *node) bool { return m.ceremony.isCatchingUp() }),
		fullMeshCount:    countMembers(func(m *node) bool { return m.linkCount == len(n.nodes)-1 }),
		certificateCount: countMembers(func(m *node) bool { return m.ceremony.hasCertificate() }),
		keyCount:         len(n.listKeyTimes()),
		counters: counters{
			linkCount:      computeMedian(func(m *node) int { return m.linkCount }),
			dialCount:      computeMedian(func(m *node) int { return m.dialCount }),
			timeoutCount:   computeMedian(func(m *node) int { return m.timeoutCount }),
			throttledCount: computeMedian(func(m *node) int { return m.throttledCount }),
			sentFrameCount: computeMedian(func(m *node) int { return m.sentFrameCount }),
			readFrameCount: computeMedian(func(m *node) int { return m.readFrameCount }),
			unreadBytes:    computeMedian(func(m *node) int { return m.unreadBytes }),
			readBytes:      computeMedian(func(m *node) int { return m.readBytes }),
			cpuTime:        time.Duration(computeMedian(func(m *node) int { return int(m.cpuTime) })),
		},
	}
}

// listKeyTimes returns the times at which members got the key, in ascending order.
func (n *network) listKeyTimes() (times []time.Duration) {
	for _, member := range n.nodes[:n.memberCount] {
		if member.ceremony.keyAt > 0 {
			times = append(times, member.ceremony.keyAt)
		}
	}
	slices.Sort(times)
	return times
}
