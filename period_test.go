package tuvara_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func TestNodeRefusesChangedNetworkPeriod(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 1)
	require.NoError(t, network.Nodes[0].Stop())
	network.File.BeaconPeriod = 30 * time.Second
	if _, err := tuvara.Open(network.Configs[0]); err == nil || !strings.Contains(err.Error(), "beacon_period 30s") {
		t.Fatalf("error is %v, expected one that names the period", err)
	}
	network.File.BeaconPeriod = time.Second
	require.NoError(t, network.StartNode(t, 0).CheckReady())
}

// Members 0 and 1 are enough for a round. Their network file has a shorter period than the epoch, and member 0 receives
// the announcement late.
func TestShorterNetworkPeriodRevealsNoFutureRound(t *testing.T) {
	require.E2E(t)
	t.Parallel()
	const period, futureRound = time.Hour, 2
	network := nodetest.NewNetwork(t, 4)
	shortened := *network.File
	network.File.BeaconPeriod = period
	network.Configs[0].Network = &shortened
	network.Configs[1].Network = &shortened
	for index := 1; index < 4; index++ {
		network.StartNode(t, index)
	}
	announcement := network.NewVersion2Announcement(1, 4, time.Hour, chain.BeaconPeriod(period))
	nodetest.AnnounceEpoch(t, announcement, network.Nodes[1:]...)
	for _, member := range network.Nodes[1:] {
		member.WaitForState(t, 1, api.StateSucceeded)
	}

	network.SetWallClock(announcement.EpochStart.Add(period / 2))
	nodetest.AnnounceEpoch(t, announcement, network.StartNode(t, 0))
	network.Nodes[0].WaitForState(t, 1, api.StateSucceeded)
	for _, member := range network.Nodes[:2] {
		nodetest.WaitUntil(t, "the member has a round", func() bool { return member.GetStatus().LatestRound != nil })
		_, err := member.Client.GetBeaconRound(t.Context(), 1, futureRound)
		expectKind(t, err, api.ErrNotFound)
	}
}

// Member 0 alone cannot complete a round. Its network file has a shorter period, which version 1 takes.
func TestWrongPeriodOfOneMemberRevealsNoFutureRound(t *testing.T) {
	require.E2E(t)
	t.Parallel()
	const period = time.Hour
	network := nodetest.NewNetwork(t, 4)
	shortened := *network.File
	network.File.BeaconPeriod = period
	network.Configs[0].Network = &shortened
	for index := range network.Nodes {
		network.StartNode(t, index)
	}
	announcement := network.NewAnnouncement(1, 4, time.Hour)
	nodetest.AnnounceEpoch(t, announcement, network.Nodes...)
	for _, member := range network.Nodes {
		member.WaitForState(t, 1, api.StateSucceeded)
		nodetest.WaitUntil(t, "the mesh is complete", func() bool { return member.GetStatus().MeshPeerCount == 3 })
	}

	for expected := uint64(1); expected <= 2; expected++ {
		network.SetWallClock(announcement.EpochStart.Add(time.Duration(expected)*period - period/2))
		for _, member := range network.Nodes {
			var latest *api.RoundSummary
			nodetest.WaitUntil(t, "the member has the round", func() bool {
				latest = member.GetStatus().LatestRound
				return latest != nil && latest.Round >= expected
			})
			if latest.Round != expected {
				t.Fatalf("the latest round is %d, expected %d", latest.Round, expected)
			}
		}
	}
}

func TestWrongPeriodIsAConditionAndIsCorrectedWithAnEmptyDirectory(t *testing.T) {
	require.E2E(t)
	t.Parallel()
	network := nodetest.NewNetwork(t, 5)
	lengthened := *network.File
	lengthened.BeaconPeriod = 3 * time.Second
	network.Configs[4].Network = &lengthened
	for index := range network.Nodes {
		network.StartNode(t, index)
	}
	node := network.Nodes[4]
	announcement := network.NewAnnouncement(1, 4, time.Hour)
	nodetest.AnnounceEpoch(t, announcement, network.Nodes...)
	node.WaitForState(t, 1, api.StateCertified)
	nodetest.WaitUntil(t, "the node reports the mismatch", func() bool {
		return slices.ContainsFunc(node.GetHealth().Conditions, func(condition api.Condition) bool { return condition.Code == api.ConditionNetworkMismatch })
	})
	if info, err := node.GetBeaconInfo(1); info.Period != 3 {
		t.Errorf("the period is %d s with error %v, expected the network file's 3 s", info.Period, err)
	}

	require.NoError(t, node.Stop())
	network.Configs[4].Network = network.File
	network.Configs[4].DataDirectory = t.TempDir()
	node = network.StartNode(t, 4)
	nodetest.AnnounceEpoch(t, announcement, node)
	node.WaitForState(t, 1, api.StateCertified)
	if info, err := node.GetBeaconInfo(1); info.Period != 1 {
		t.Errorf("the period is %d s with error %v after the correction, expected 1 s", info.Period, err)
	}
}
