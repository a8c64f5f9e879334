//go:build e2e

package manifest

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestDrawnCommitteesAreUnevenAndFaultsStayWithinTheirWeight(t *testing.T) {
	for _, size := range [][2]int{{4, 13}, {16, 40}, {16, 512}, {700, 512}} {
		candidates, totalWeight := make([]Node, size[0]), size[1]
		for index := range candidates {
			candidates[index] = Node{Name: fmt.Sprint(index), Validator: chain.Validator{ID: chain.ValidatorID{byte(index), byte(index >> 8)}}}
		}
		protocol := Protocol{ProtocolVersion: chain.ProtocolVersion3, TotalWeight: totalWeight}
		members, weights, err := protocol.DrawCommittee(candidates, 1, 1)
		require.NoError(t, err)
		if _, again, _ := protocol.DrawCommittee(candidates, 1, 1); !maps.Equal(weights, again) {
			t.Errorf("%v: one seed gives two draws", size)
		}
		sorted, faultLimit := weights.SortLightestFirst(members), (totalWeight-1)/3
		lightest, heaviest := weights.GetWeight(sorted[0]), weights.GetWeight(sorted[len(sorted)-1])
		if weights.SumWeights(members) != totalWeight || lightest == heaviest || heaviest > faultLimit {
			t.Errorf("%v: the weights are %d to %d and sum to %d", size, lightest, heaviest, weights.SumWeights(members))
		}
		slices.Reverse(sorted)
		if weight := weights.SumWeights(weights.SelectAtMost(sorted, faultLimit)); weight > faultLimit || weight < heaviest {
			t.Errorf("%v: the heaviest minority has weight %d, expected up to f = %d", size, weight, faultLimit)
		}
		blocking := weights.SelectAtLeast(members, faultLimit+1)
		if weights.SumWeights(blocking) <= faultLimit || weights.SumWeights(blocking[:len(blocking)-1]) > faultLimit {
			t.Errorf("%v: %d members have weight %d, expected the fewest above f = %d", size, len(blocking), weights.SumWeights(blocking), faultLimit)
		}
	}
}
