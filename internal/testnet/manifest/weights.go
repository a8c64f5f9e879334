package manifest

import (
	"cmp"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// Weights holds the weights of a committee. A node without an entry has the weight 1, so nil stands for equal weights.
type Weights map[chain.ValidatorID]int

// CollectWeights returns the weights of announcement.
func CollectWeights(announcement *chain.Announcement) Weights {
	weights := Weights{}
	for index, member := range announcement.Members {
		weights[member.ID] = announcement.Weight(index + 1)
	}
	return weights
}

// GetWeight returns the weight of node.
func (w Weights) GetWeight(node Node) int { return max(1, w[node.ID()]) }

// SumWeights returns the weight of nodes.
func (w Weights) SumWeights(nodes []Node) (sum int) {
	for _, node := range nodes {
		sum += w.GetWeight(node)
	}
	return sum
}

// SelectAtMost goes through nodes in order, and returns each one that keeps the result's weight within limit.
func (w Weights) SelectAtMost(nodes []Node, limit int) (selected []Node) {
	for _, node := range nodes {
		if weight := w.GetWeight(node); weight <= limit {
			selected = append(selected, node)
			limit -= weight
		}
	}
	return selected
}

// SelectAtLeast returns the shortest prefix of nodes that has minWeight, or all of them.
func (w Weights) SelectAtLeast(nodes []Node, minWeight int) []Node {
	count := 0
	for ; count < len(nodes) && minWeight > 0; count++ {
		minWeight -= w.GetWeight(nodes[count])
	}
	return nodes[:count:count]
}

// SortLightestFirst returns a copy of nodes by ascending weight.
func (w Weights) SortLightestFirst(nodes []Node) []Node {
	return slices.SortedStableFunc(slices.Values(nodes), func(left, right Node) int { return cmp.Compare(w.GetWeight(left), w.GetWeight(right)) })
}
