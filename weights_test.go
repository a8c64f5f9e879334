package tuvara_test

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func TestWeightedMembersSignWithEachShare(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 5)
	announcement, message := network.NewAnnouncement(1, 5, time.Hour), []byte("block 7")
	announcement.ProtocolVersion = chain.ProtocolVersion3
	announcement.BeaconPeriod = chain.ChainPaced
	announcement.Weights = []int{4, 1, 4, 2, 2} // The threshold is 5.
	nodetest.AnnounceEpoch(t, announcement, network.Nodes...)

	var view api.Epoch
	var partials []beacon.Partial
	for index, member := range network.Nodes {
		view = member.WaitForState(t, 1, api.StateSucceeded)
		own, err := member.Client.SignShares(t.Context(), 1, message)
		require.NoError(t, err)
		if firstIndex := len(partials) + 1; len(own) != announcement.Weights[index] || own[0].ShareIndex != firstIndex || view.ShareIndex != firstIndex {
			t.Errorf("member %d has share_index %d and the partials %v, expected %d from index %d", index+1, view.ShareIndex, own, announcement.Weights[index], firstIndex)
		}
		if view.TotalWeight != 13 || view.FindPosition() != index+1 || len(view.Qualified)+len(view.Absent) != 5 {
			t.Errorf("member %d has the view %+v, expected its position, a total weight of 13 and five asked dealers", index+1, view)
		}
		if conditions := member.GetHealth().Conditions; len(conditions) > 0 {
			t.Errorf("member %d has the conditions %+v", index+1, conditions)
		}
		partials = append(partials, own...)
	}
	for _, subset := range [][]beacon.Partial{partials[:5], partials[4:9], partials[8:]} {
		signature, err := beacon.Aggregate(subset)
		require.NoError(t, err)
		require.NoError(t, beacon.Verify(view.GroupKey, beacon.UserMessage(message), signature))
	}
}

func TestScheduleOfVersion3ProducesRounds(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 4)
	network.File.BeaconPeriod = time.Second
	network.File.Schedule = &chain.Schedule{
		GenesisTime: time.Now().Truncate(time.Second), Seed: "01", CommitteeSize: 4, EpochLength: 10 * time.Second, CeremonyTimeout: 8 * time.Second,
		ProtocolVersion: chain.ProtocolVersion3, Dealers: chain.DealersThreshold,
	}
	var last *nodetest.Node
	for index := range 4 {
		last = network.StartNode(t, index)
	}
	view := last.WaitForState(t, 1, api.StateSucceeded)
	if view.TotalWeight != 4 || view.Dealers != chain.DealersThreshold || len(view.Qualified) != 2 {
		t.Errorf("the view is %+v, expected a total weight of 4 and two threshold dealers", view)
	}
	nodetest.WaitUntil(t, "the node serves a valid round", func() bool {
		round, err := last.GetBeaconRound(t.Context(), 1, 1)
		return err == nil && round.Verify(view.GroupKey) == nil
	})
}
