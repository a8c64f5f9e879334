package tuvara_test

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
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

// Members 0 and 1 are enough for a round. They start with empty disks and a shorter period, which version 1 takes from
// the network file.
func TestWrongPeriodOnEmptyDiskRevealsNoFutureRound(t *testing.T) {
	require.E2E(t)
	t.Parallel()
	const period = time.Hour
	network := nodetest.NewNetwork(t, 4)
	shortened := *network.File
	network.File.BeaconPeriod = period
	network.Configs[0].Network = &shortened
	network.Configs[1].Network = &shortened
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
		for _, member := range network.Nodes[:2] {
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

func TestWrongPeriodOnEmptyDiskServesNoDueTimeAndCanBeCorrected(t *testing.T) {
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
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(1, 4, time.Hour), network.Nodes...)
	node.WaitForState(t, 1, api.StateCertified)
	nodetest.WaitUntil(t, "the node reports the mismatch", func() bool {
		return slices.ContainsFunc(node.GetHealth().Conditions, func(condition api.Condition) bool { return condition.Code == api.ConditionNetworkMismatch })
	})
	_, err := node.GetBeaconInfo(1)
	expectKind(t, err, api.ErrUnavailable)

	require.NoError(t, node.Stop())
	network.Configs[4].Network = network.File
	if info, err := network.StartNode(t, 4).GetBeaconInfo(1); info.Period != 1 {
		t.Errorf("the period is %d s with error %v after the correction, expected 1 s", info.Period, err)
	}
}

// deletePeriodPin stops a node, and leaves its epochs' periods as the second release stores them.
func deletePeriodPin(t *testing.T, network *nodetest.Network, index int) {
	t.Helper()
	writeToStoppedNode(t, network, index, store.Record{Bucket: "network", Key: []byte("beacon_period")}, store.Record{Bucket: "network", Key: []byte("provisional_beacon_period")})
}

// writeToStoppedNode stops a node and writes records to its store. A record without a value is a deletion.
func writeToStoppedNode(t *testing.T, network *nodetest.Network, index int, records ...store.Record) {
	t.Helper()
	node := network.Nodes[index]
	require.NoError(t, node.Stop())
	database, err := store.Open(t.Context(), slog.Default(), network.Configs[index].DataDirectory, node.ID(), network.File.ChainID)
	require.NoError(t, err)
	err = database.Write(records...)
	require.NoError(t, errors.Join(err, database.Close()))
}

func waitForDisputedPeriod(t *testing.T, node *nodetest.Node, epoch uint64) {
	t.Helper()
	nodetest.WaitUntil(t, "the node refuses to serve the wrong period", func() bool { return isPeriodWithheld(node, epoch) })
}

func isPeriodWithheld(node *nodetest.Node, epoch uint64) bool {
	_, err := node.GetBeaconInfo(epoch)
	return errors.Is(err, api.ErrUnavailable)
}

// The network's period changed under the second release. The five new validators outnumber the members.
func TestNewValidatorsNeitherServeNorSpreadGuessedPeriod(t *testing.T) {
	require.E2E(t)
	t.Parallel()
	t.Run("active epoch", func(t *testing.T) { checkGuessedPeriod(t, 1) })
	t.Run("ended epoch", func(t *testing.T) { checkGuessedPeriod(t, 2) })
}

// checkGuessedPeriod reads the first of epochCount epochs that have started.
func checkGuessedPeriod(t *testing.T, epochCount uint64) {
	const memberCount = 4
	network := nodetest.NewNetwork(t, 9)
	for index := range memberCount {
		network.StartNode(t, index)
	}
	var announcements []*chain.Announcement
	for index := range epochCount {
		announcements = append(announcements, network.NewAnnouncement(index+1, memberCount, time.Hour+time.Duration(index)*time.Minute))
		nodetest.AnnounceEpoch(t, announcements[index], network.Nodes[:memberCount]...)
		for _, member := range network.Nodes[:memberCount] {
			member.WaitForState(t, index+1, api.StateSucceeded)
		}
	}
	for index := range memberCount {
		deletePeriodPin(t, network, index)
	}
	network.File.BeaconPeriod = 3 * time.Second
	network.SetWallClock(announcements[epochCount-1].EpochStart.Add(time.Second))
	for index := range network.Nodes {
		node := network.StartNode(t, index)
		for _, announcement := range announcements {
			nodetest.AnnounceEpoch(t, announcement, node)
		}
	}
	for _, node := range network.Nodes {
		nodetest.WaitUntil(t, "the node has three peers", func() bool { return node.GetStatus().GossipPeerCount >= 3 })
	}
	for _, node := range network.Nodes[memberCount:] {
		node.WaitForState(t, 1, api.StateCertified)
		waitForDisputedPeriod(t, node, 1)
	}
	for index, member := range network.Nodes[:memberCount] {
		nodetest.WaitUntil(t, "most members have confirmed the period", func() bool { return !isPeriodWithheld(member, 1) })
		if info, err := member.GetBeaconInfo(1); info.Period != 1 {
			t.Errorf("member %d has period %d s with error %v, expected 1 s", index, info.Period, err)
		}
	}
}

func TestMistakenPeriodOfEndedEpochIsNotServed(t *testing.T) {
	require.E2E(t)
	t.Parallel()
	network := nodetest.NewNetwork(t, 5)
	mistaken := *network.File
	mistaken.BeaconPeriod = 30 * time.Minute
	network.File.BeaconPeriod = time.Hour
	for index := range 4 {
		network.StartNode(t, index)
	}
	announcements := []*chain.Announcement{network.NewAnnouncement(1, 4, time.Hour), network.NewAnnouncement(2, 4, 2*time.Hour)}
	for _, announcement := range announcements {
		nodetest.AnnounceEpoch(t, announcement, network.Nodes[:4]...)
		for _, member := range network.Nodes[:4] {
			member.WaitForState(t, announcement.Epoch, api.StateSucceeded)
		}
	}
	// Without peers the node stores no verdict, like the second release.
	for _, member := range network.Nodes[:4] {
		require.NoError(t, member.Stop())
	}
	network.Configs[4].Network = &mistaken
	nodetest.AnnounceEpoch(t, announcements[0], network.StartNode(t, 4))
	deletePeriodPin(t, network, 4)

	network.Configs[4].Network = network.File
	network.SetWallClock(announcements[1].EpochStart.Add(time.Second))
	for index := range network.Nodes {
		nodetest.AnnounceEpoch(t, announcements[1], network.StartNode(t, index))
	}
	node := network.Nodes[4]
	node.WaitForState(t, 1, api.StateCertified)
	node.WaitForState(t, 2, api.StateCertified)
	waitForDisputedPeriod(t, node, 1)
	if info, err := node.GetBeaconInfo(2); info.Period != 3600 {
		t.Errorf("epoch 2 has period %d s with error %v, expected 3600 s", info.Period, err)
	}
}

// Validator 4 meets one witness, which confirms nothing. Validator 5 meets only validator 4.
func TestGuessedPeriodIsServedAfterRelayedAttestation(t *testing.T) {
	require.E2E(t)
	t.Parallel()
	network := nodetest.NewNetwork(t, 6)
	for index := range 4 {
		network.StartNode(t, index)
	}
	announcement := network.NewAnnouncement(1, 4, time.Hour)
	nodetest.AnnounceEpoch(t, announcement, network.Nodes[:4]...)
	network.Nodes[3].WaitForState(t, 1, api.StateSucceeded)
	certificate, err := network.Nodes[3].GetCertificate(1)
	require.NoError(t, err)
	for _, member := range network.Nodes[:4] {
		require.NoError(t, member.Stop())
	}
	clear(network.Nodes) // StartNode takes its seeds from Nodes.
	network.SetWallClock(announcement.EpochStart.Add(time.Second))
	for index := 4; index < 6; index++ {
		node := network.StartNode(t, index)
		nodetest.AnnounceEpoch(t, announcement, node)
		require.NoError(t, node.PutCertificate(t.Context(), certificate))
		_, err := node.GetBeaconInfo(1)
		expectKind(t, err, api.ErrUnavailable)
		require.NoError(t, node.Stop())
		clear(network.Nodes)
	}
	source := network.StartNode(t, 3)
	for index := 4; index < 6; index++ {
		node := network.StartNode(t, index)
		nodetest.WaitUntil(t, "the node has stored the attestation", func() bool { return node.HasAttestedPeriod(1) })
		require.NoError(t, source.Stop())
		network.Nodes[index-1], source = nil, node
		_, err := node.GetBeaconInfo(1)
		require.NoError(t, err)
	}
}
