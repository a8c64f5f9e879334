package ceremonysim

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// weightProfile selects the weights of a version 3 committee.
type weightProfile uint8

const (
	equalWeights weightProfile = iota
	// mildWeights are 1 to 3.
	mildWeights
	// skewedWeights fall with the inverse of the rank, like stakes.
	skewedWeights
	// threeHeavyMembers weigh up to f each, so that all other members together may be faulty.
	threeHeavyMembers
	weightProfileCount
)

// listWeights returns the same weights for the same arguments, in a shuffled order and none above f.
func (profile weightProfile) listWeights(memberCount int) []int {
	random := rand.New(rand.NewPCG(uint64(profile), uint64(memberCount)))
	weights := slices.Repeat([]int{1}, memberCount)
	for index := range weights {
		switch {
		case profile == mildWeights:
			weights[index] += random.IntN(3)
		case profile == skewedWeights:
			weights[index] = max(1, memberCount/(index+1))
		case profile == threeHeavyMembers && index < 3:
			weights[index] = max(2, memberCount-3)
		}
	}
	for slices.Max(weights) > (sumIntegers(weights)-1)/3 {
		weights[slices.Index(weights, slices.Max(weights))]--
	}
	random.Shuffle(memberCount, func(a, b int) { weights[a], weights[b] = weights[b], weights[a] })
	return weights
}

func sumIntegers(values []int) (sum int) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// drawVersion3Fields draws nothing in an earlier version, so that its seeds keep their scenarios.
func (spec *committeeSpec) drawVersion3Fields(scheduler *sim.Scheduler) {
	if spec.protocolVersion >= chain.ProtocolVersion3 {
		spec.weightProfile = weightProfile(scheduler.Rand.IntN(int(weightProfileCount)))
		spec.dealers = drawElement(scheduler, chain.DealersAll, chain.DealersThreshold)
	}
}

// weightTable is the simulator's own arithmetic, so that the checks do not inherit a mistake of the product.
type weightTable struct {
	// weights and firstShares are indexed by position.
	weights, firstShares            []int
	totalWeight, faultLimit, quorum int
	// maxFaultyCount is the number of the lightest members that weigh at most faultLimit.
	maxFaultyCount int
}

func newWeightTable(announcement *chain.Announcement) weightTable {
	t := weightTable{weights: slices.Repeat([]int{1}, len(announcement.Members)+1), firstShares: []int{0}}
	copy(t.weights[1:], announcement.Weights)
	for _, weight := range t.weights[1:] {
		t.firstShares = append(t.firstShares, t.totalWeight+1)
		t.totalWeight += weight
	}
	t.faultLimit = (t.totalWeight - 1) / 3
	t.quorum = t.totalWeight - t.faultLimit
	t.maxFaultyCount = len(t.selectTolerated(t.sortLightestFirst()))
	return t
}

func (t *weightTable) getMajority() int { return t.totalWeight/2 + 1 }

func (t *weightTable) sumWeights(members []int) (sum int) {
	for _, member := range members {
		sum += t.weights[member]
	}
	return sum
}

func (t *weightTable) sumNodeWeights(nodes []*node) (sum int) {
	for _, n := range nodes {
		sum += t.weights[n.member]
	}
	return sum
}

// findSigner returns the member whose first share has the index, or -1.
func (t *weightTable) findSigner(shareIndex int) int { return slices.Index(t.firstShares, shareIndex) }

func (t *weightTable) sortLightestFirst() []int {
	members := make([]int, len(t.weights)-1)
	for index := range members {
		members[index] = index + 1
	}
	slices.SortStableFunc(members, func(a, b int) int { return cmp.Compare(t.weights[a], t.weights[b]) })
	return members
}

// selectTolerated takes each of the members, in order, that still fits into the fault limit.
func (t *weightTable) selectTolerated(members []int) []int {
	return t.selectWithin(members, t.faultLimit)
}

func (t *weightTable) selectWithin(members []int, weightLimit int) (selected []int) {
	for _, member := range members {
		if t.weights[member] <= weightLimit {
			weightLimit -= t.weights[member]
			selected = append(selected, member)
		}
	}
	return selected
}

// countToReach returns how many of the members, in order, reach weight, or the number of all.
func (t *weightTable) countToReach(members []int, weight int) (count int) {
	for ; count < len(members) && weight > 0; count++ {
		weight -= t.weights[members[count]]
	}
	return count
}

func (c *committee) hasThresholdDealers() bool {
	return c.announcement.Dealers == chain.DealersThreshold
}

// getEntryWeight returns the least weight of the dealings or reports in a value.
func (c *committee) getEntryWeight(stage ceremony.Stage) int {
	if stage == ceremony.StageDealings && c.hasThresholdDealers() {
		return c.announcement.Threshold
	}
	return c.quorum
}

// selectFirstDealers returns the highest-ranked selected members that reach the weight t, or with all dealers every one.
func (c *committee) selectFirstDealers(isSelected func(member int) bool) []int {
	members := slices.DeleteFunc(slices.Clone(c.dealerOrder), func(member int) bool { return !isSelected(member) })
	if !c.hasThresholdDealers() {
		return members
	}
	return members[:c.countToReach(members, c.announcement.Threshold)]
}

func (c *committee) listPrimaryDealers() []int {
	return c.selectFirstDealers(func(int) bool { return true })
}
