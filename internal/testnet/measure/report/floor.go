package report

import (
	"slices"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/committee"
)

// computeTimeAboveFloor returns how much later than its floor each live member had its key, or no samples without a burn. A member's
// floor is its bare burn for the agreed dealings and its core's steal time until it had verified them. Nobody has a key before a
// quorum has burned, so the floor of the slowest member that a quorum needs counts if it is greater.
func (c *ceremony) computeTimeAboveFloor() Quantiles {
	results, burn := c.listResults(), c.run.header.Plan.Burn
	if len(results) == 0 || burn == 0 {
		return computeQuantiles(nil)
	}
	verifying := slices.IndexFunc(phases, func(step phase) bool { return step.phase == api.PhaseVerifying })
	getFloor := func(n *node) Number {
		return Number(results[0].DealerCount)*Number(burn.Seconds()) + n.measureCoreUse(c.StartAt, c.findFinishTime(n, verifying)).Steal
	}
	var weights []committee.Weight
	var negatedFloors []committee.Sample[Number]
	for index, member := range slices.Concat(c.live, c.paused) {
		weights = append(weights, committee.Weight(max(1, member.Weight)))
		if index < len(c.live) {
			negatedFloors = append(negatedFloors, committee.Sample[Number]{Value: -getFloor(member), Weight: weights[index]})
		}
	}
	negatedQuorumFloor, _ := committee.FindHighestReached(negatedFloors, committee.New(weights, 0).GetQuorum())
	return collectQuantiles(c.live, func(n *node) Number {
		return getSecondsBetween(c.StartAt, c.findKeyTime(n)) - max(getFloor(n), -negatedQuorumFloor)
	})
}
