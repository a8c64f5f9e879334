package ceremonysim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

func delayFrames(target *node, duration time.Duration) {
	conditions := &target.network.Conditions
	conditions.MaxDelay = target.DrawDuration(500*time.Millisecond, 6*time.Second)
	target.After(duration, func() { conditions.MaxDelay = target.timing.maxDelay })
}

func loseFrames(target *node, duration time.Duration) {
	target.network.Conditions.LossRate = 0.8 * target.Rand.Float64()
	target.After(duration, func() { target.network.Conditions.LossRate = 0 })
}

func duplicateFrames(target *node, _ time.Duration) {
	target.network.Conditions.DuplicateRate = 0.3
}

// partitionNetwork makes two to four random sides, or cuts off exactly f or f+1 members.
func partitionNetwork(target *node, duration time.Duration) {
	addresses := target.Rand.Perm(len(target.nodes))
	minoritySize := target.maxFaultyCount + target.Rand.IntN(2)
	sides := [][]int{addresses[:minoritySize], addresses[minoritySize:]}
	if sideCount := 1 + target.Rand.IntN(4); sideCount > 1 {
		sides = slices.Collect(slices.Chunk(addresses, (len(addresses)+sideCount-1)/sideCount))
	}
	target.network.Partition(sides...)
	target.scheduleHeal(duration)
}

// blockOneWay drops what a random set of members sends to the others.
func blockOneWay(target *node, duration time.Duration) {
	addresses := target.Rand.Perm(len(target.nodes))
	senderCount := 1 + target.Rand.IntN(len(addresses)-1)
	for _, from := range addresses[:senderCount] {
		for _, to := range addresses[senderCount:] {
			target.network.BlockLink(from, to)
		}
	}
	target.scheduleHeal(duration)
}

func blockRandomPairs(target *node, duration time.Duration) {
	probability := 0.7 * target.Rand.Float64()
	for first := range target.nodes {
		for second := range first {
			if target.DrawBool(probability) {
				target.network.BlockLink(first, second)
				target.network.BlockLink(second, first)
			}
		}
	}
	target.scheduleHeal(duration)
}

// removeLinks blocks random pairs of correct, online members permanently. It keeps a path through all of them, and for
// each the links of weight f+1 that catch-up needs.
func (s *simulation) removeLinks() {
	nodes := s.selectNodes(func(n *node) bool { return n.isCorrect() && !n.isOffline })
	// surplusWeights holds the weight of each node's peers beyond f+1.
	surplusWeights := make([]int, len(nodes))
	for index, n := range nodes {
		surplusWeights[index] = s.sumNodeWeights(nodes) - s.weights[n.member] - (s.faultLimit + 1)
	}
	for first := range nodes {
		for second := first + 2; second < len(nodes); second++ {
			firstWeight, secondWeight := s.weights[nodes[first].member], s.weights[nodes[second].member]
			if surplusWeights[first] >= secondWeight && surplusWeights[second] >= firstWeight && s.DrawBool(0.6) {
				s.markReached(pathMissingLinks)
				s.network.BlockLink(nodes[first].address, nodes[second].address)
				surplusWeights[first] -= secondWeight
				surplusWeights[second] -= firstWeight
			}
		}
	}
}

func (s *simulation) scheduleHeal(delay time.Duration) {
	s.refreshAllConnections()
	s.scheduleWhileUnstable(delay, func() {
		s.network.Heal()
		s.refreshAllConnections()
	})
}

// loseOneKind lets one kind of message reach only the target.
func loseOneKind(target *node, duration time.Duration) {
	kind, end := target.drawKind(), target.Elapsed()+duration
	target.dropRules = append(target.dropRules, func(recipient int, message *ceremony.Message) bool {
		return message.Kind == kind && recipient != target.member && target.Elapsed() < end
	})
}

func (s *simulation) drawKind() ceremony.Kind {
	return ceremony.KindDealing + ceremony.Kind(s.Rand.IntN(int(ceremony.KindAbort)))
}
