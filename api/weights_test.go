package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// newWeightedEpoch returns the view of the third member. The quorum is 11, and the threshold 6.
func newWeightedEpoch(unreachablePositions ...int) api.Epoch {
	epoch := api.Epoch{State: api.StateRunning, MemberCount: 7, TotalWeight: 16, Threshold: 6, ShareIndex: 7}
	for _, weight := range []int{5, 1, 5, 1, 2, 1, 1} {
		epoch.Members = append(epoch.Members, api.MemberProgress{Weight: weight, Connected: true})
	}
	for _, position := range unreachablePositions {
		epoch.Members[position-1].Connected = false
		epoch.Members[position-1].Problem = api.ProblemUnreachable
	}
	return epoch
}

func TestQuorumCountsWeight(t *testing.T) {
	if epoch := newWeightedEpoch(2, 4, 5, 6); epoch.LacksQuorum() || epoch.IsQuorumAtRisk() {
		t.Error("three members of weight 11 are no quorum")
	}
	epoch := newWeightedEpoch(1, 2)
	_, sentence := epoch.AssessProgress(time.Time{})
	if expected := "only 10 of a quorum of 11 shares"; !epoch.LacksQuorum() || !epoch.IsQuorumAtRisk() || !strings.Contains(sentence, expected) {
		t.Errorf("five members of weight 10 give %q, expected %q and a quorum at risk", sentence, expected)
	}
}

func TestPositionAndDealerCountFollowTheWeights(t *testing.T) {
	epoch := newWeightedEpoch()
	allCount := epoch.CountDealers()
	epoch.Dealers = chain.DealersThreshold
	if epoch.FindPosition() != 3 || allCount != 7 || epoch.CountDealers() != 2 {
		t.Errorf("the position is %d, and %d or %d members deal; expected 3, 7 and 2", epoch.FindPosition(), allCount, epoch.CountDealers())
	}
}
