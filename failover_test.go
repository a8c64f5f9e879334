package tuvara_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func isTakeoverUnconfirmed(node *nodetest.Node) bool {
	status := node.GetStatus()
	return slices.ContainsFunc(slices.Concat(status.Conditions, status.PendingConditions), func(condition api.Condition) bool {
		return condition.Code == api.ConditionTakeoverUnconfirmed
	})
}

func createTakeoverFile(t *testing.T, directory string) string {
	t.Helper()
	path := filepath.Join(directory, "confirm-takeover")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	return path
}

// startVotingNetwork returns four nodes that have the voting right and all addresses.
func startVotingNetwork(t *testing.T) *nodetest.Network {
	t.Helper()
	network := nodetest.StartNetwork(t, 4)
	for _, node := range network.Nodes {
		nodetest.WaitUntil(t, "the table is full", func() bool { return len(node.GetAddresses()) == 4 && node.GetVotingRight().State == standby.RightHeld })
	}
	return network
}

func TestUnusedKeysVoteAmongFewValidatorsAndDeclaredSpareDoesNot(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 16)
	directory := network.Configs[3].DataDirectory
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "spare"), nil, 0o600))
	for index := range 4 {
		network.StartNode(t, index)
	}
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(1, 4, time.Hour), network.Nodes[:4]...)
	network.Nodes[0].WaitForState(t, 1, api.StateSucceeded)
	nodetest.WaitUntil(t, "the spare lacks the voting right", func() bool { return isTakeoverUnconfirmed(network.Nodes[3]) })
}

func TestReplacementVotesOnlyWhenPredecessorIsKnownToBeOff(t *testing.T) {
	t.Parallel()
	for name, replaceNode := range map[string]func(t *testing.T, network *nodetest.Network){
		"confirmed before the start": func(t *testing.T, network *nodetest.Network) {
			createTakeoverFile(t, network.Configs[3].DataDirectory)
			require.NoError(t, network.StartNode(t, 3).Stop())
			network.StartNode(t, 3)
		},
		"confirmed later": func(t *testing.T, network *nodetest.Network) {
			spare := network.StartNode(t, 3)
			nodetest.AnnounceEpoch(t, network.NewAnnouncement(1, 4, time.Hour), network.Nodes...)
			spare.WaitForState(t, 1, api.StateSucceeded)
			transcript, err := spare.GetTranscript(1)
			require.NoError(t, err)
			for _, message := range transcript {
				if message.Author == spare.ID() && !slices.Contains([]string{"dealing", "report"}, message.Kind) {
					t.Errorf("the spare signed a %s before the takeover was confirmed", message.Kind)
				}
			}
			later := network.NewAnnouncement(3, 4, 3*time.Hour)
			later.CeremonyStart = later.CeremonyStart.Add(150 * time.Minute)
			nodetest.AnnounceEpoch(t, later, network.Nodes...)
			nodetest.WaitUntil(t, "another member shows the spare's problem", func() bool {
				view, err := network.Nodes[0].GetEpoch(3)
				return err == nil && view.Members[3].Problem == api.ProblemTakeoverUnconfirmed
			})
			path := createTakeoverFile(t, network.Configs[3].DataDirectory)
			nodetest.WaitUntil(t, "the node has taken the confirmation", func() bool {
				_, err := os.Stat(path)
				return err != nil && !isTakeoverUnconfirmed(spare)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startVotingNetwork(t)
			require.NoError(t, network.Nodes[3].Stop())
			network.Configs[3].DataDirectory = t.TempDir()
			replaceNode(t, network)

			require.NoError(t, network.Nodes[0].Stop()) // the quorum needs the replacement
			nodetest.AnnounceEpoch(t, network.NewAnnouncement(2, 4, 2*time.Hour), network.Nodes[1:]...)
			network.Nodes[3].WaitForState(t, 2, api.StateSucceeded)
		})
	}
}

func TestRightFromSlowClockHasPeersTimeAfterRestart(t *testing.T) {
	t.Parallel()
	network := startVotingNetwork(t)
	require.NoError(t, network.Nodes[3].Stop())
	readWallClock := network.Configs[3].WallClock
	network.Configs[3].WallClock = func() time.Time { return readWallClock().Add(-30 * time.Minute) }
	node := network.StartNode(t, 3)
	nodetest.WaitUntil(t, "the node knows all peers' clocks", func() bool { return node.CountPeerClocks() == 3 })
	confirmedAt := time.Now()
	createTakeoverFile(t, network.Configs[3].DataDirectory)
	nodetest.WaitUntil(t, "the node has stored the right's time", func() bool {
		right, err := node.LoadVotingRight()
		return err == nil && !right.PeerSince.IsZero()
	})
	require.NoError(t, node.Stop())
	network.Configs[3].WallClock = readWallClock
	if right := network.StartNode(t, 3).GetVotingRight(); right.State != standby.RightHeld || right.Since.Before(confirmedAt.Add(-time.Minute)) {
		t.Errorf("the right is %+v, expected that it is held since about %v", right, confirmedAt)
	}
}

// A release without the voting right neither reads nor deletes the takeover file of a restore.
func TestUpgradeIgnoresTakeoverFileOfEarlierRestore(t *testing.T) {
	t.Parallel()
	network := startVotingNetwork(t)
	restoredAt := time.Now()
	unreadPath := createTakeoverFile(t, t.TempDir())
	require.NoError(t, network.Nodes[3].Stop())
	network.StartNode(t, 3)
	announcement := network.NewAnnouncement(1, 4, time.Hour)
	nodetest.AnnounceEpoch(t, announcement, network.Nodes[3])
	key := []byte("right")
	writeToStoppedNode(t, network, 3, store.Record{Bucket: gossipservice.RightBucket, Key: key}, store.Record{Bucket: gossipservice.RightTimeBucket, Key: key})
	require.NoError(t, os.Rename(unreadPath, filepath.Join(network.Configs[3].DataDirectory, filepath.Base(unreadPath))))

	right := network.StartNode(t, 3).GetVotingRight()
	if right.State != standby.RightHeld || right.Since.Before(restoredAt) {
		t.Fatalf("the right is %+v, expected that it is held since the restore at %v or later", right, restoredAt)
	}
	var violation error
	if !right.Since.Before(announcement.CeremonyStart) {
		violation = fmt.Errorf("the right counts from %v, which is after ceremony_start %v", right.Since, announcement.CeremonyStart)
	}
	require.KnownBug(t, "rollback-2", violation)
}
