package tuvara_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func createTakeoverFile(t *testing.T, directory string) string {
	t.Helper()
	path := filepath.Join(directory, "confirm-takeover")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	return path
}

func createBackup(t *testing.T, directory string) string {
	t.Helper()
	backup := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, store.Backup(t.Context(), slog.Default(), directory, backup, gossipservice.EncodeBackupHistory()...))
	return backup
}

// startFullNetwork returns four nodes that have all addresses.
func startFullNetwork(t *testing.T) *nodetest.Network {
	t.Helper()
	network := nodetest.StartNetwork(t, 4)
	for _, node := range network.Nodes {
		nodetest.WaitUntil(t, "the table is full", func() bool { return len(node.GetAddresses()) == 4 })
	}
	return network
}

// waitForTakeover waits until an earlier node shows the address of node.
func waitForTakeover(t *testing.T, network *nodetest.Network, node *nodetest.Node) {
	t.Helper()
	nodetest.WaitUntil(t, "the node has taken over", func() bool {
		record, err := network.Nodes[1].GetAddress(node.ID())
		return err == nil && slices.Contains(record.Addresses, node.ListenAddress()) && !node.GetStatus().Standby
	})
}

// startWaitingProcess starts a second process of the last validator, and returns both.
func startWaitingProcess(t *testing.T, network *nodetest.Network) (first, second *nodetest.Node) {
	t.Helper()
	first, network.Configs[3].DataDirectory = network.Nodes[3], t.TempDir()
	second = network.StartNode(t, 3)
	nodetest.WaitUntil(t, "the first process knows of the second", func() bool { return first.GetStatus().SecondProcessIP != "" })
	if first.GetStatus().Standby || !second.GetStatus().Standby {
		t.Fatal("the second process is not the one in standby")
	}
	return first, second
}

func TestBackupOfRunningNodeHasItsShareAndWaitsForIt(t *testing.T) {
	t.Parallel()
	network := startFullNetwork(t)
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(1, 4, time.Hour), network.Nodes...)
	original := network.Nodes[3]
	expected := original.WaitForState(t, 1, api.StateSucceeded)
	network.Configs[3].DataDirectory = createBackup(t, network.Configs[3].DataDirectory)
	restored := network.StartNode(t, 3)
	nodetest.WaitUntil(t, "the original knows of the restored node", func() bool { return original.GetStatus().SecondProcessIP != "" })
	if original.GetStatus().Standby || !restored.GetStatus().Standby {
		t.Fatal("the restored node is not the one in standby")
	}
	for _, node := range append(network.Nodes[:3:3], original) {
		require.NoError(t, node.Stop())
	}
	if view := restored.WaitForState(t, 1, api.StateSucceeded); view.PublicShare != expected.PublicShare {
		t.Errorf("the restored public share is %s, expected %s", view.PublicShare, expected.PublicShare)
	}
}

func TestCopiedKeysVoteAmongFewValidators(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 8)
	announcement := network.NewAnnouncement(1, 4, time.Hour)
	for index := range 4 {
		content, err := os.ReadFile(network.Configs[index].KeyFile)
		require.NoError(t, err)
		network.Configs[index].KeyFile = filepath.Join(t.TempDir(), "key.json")
		require.NoError(t, os.WriteFile(network.Configs[index].KeyFile, content, 0o400))
		nodetest.AnnounceEpoch(t, announcement, network.StartNode(t, index))
	}
	network.Nodes[0].WaitForState(t, 1, api.StateSucceeded)
}

func TestReplacementVotesOnlyInLaterCeremonies(t *testing.T) {
	t.Parallel()
	for name, prepareDirectory := range map[string]func(t *testing.T, network *nodetest.Network){
		"empty directory": func(t *testing.T, network *nodetest.Network) { network.Configs[3].DataDirectory = t.TempDir() },
		"backup": func(t *testing.T, network *nodetest.Network) {
			network.Configs[3].DataDirectory = createBackup(t, network.Configs[3].DataDirectory)
		},
		"confirmed backup": func(t *testing.T, network *nodetest.Network) {
			createTakeoverFile(t, network.Configs[3].DataDirectory)
			require.NoError(t, network.StartNode(t, 3).Stop())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFullNetwork(t)
			require.NoError(t, network.Nodes[3].Stop())
			earlier := network.NewAnnouncement(1, 4, time.Hour)
			prepareDirectory(t, network)
			replacement := network.StartNode(t, 3)
			waitForTakeover(t, network, replacement)
			nodetest.AnnounceEpoch(t, earlier, network.Nodes...)
			replacement.WaitForState(t, 1, api.StateSucceeded)
			transcript, err := replacement.GetTranscript(1)
			require.NoError(t, err)
			for _, message := range transcript {
				if message.Author == replacement.ID() && !slices.Contains([]string{"dealing", "report"}, message.Kind) {
					t.Errorf("the replacement signed a %s in a ceremony from before its takeover", message.Kind)
				}
			}

			require.NoError(t, network.Nodes[0].Stop()) // the quorum needs the replacement
			nodetest.AnnounceEpoch(t, network.NewAnnouncement(2, 4, 2*time.Hour), network.Nodes[1:]...)
			replacement.WaitForState(t, 2, api.StateSucceeded)
		})
	}
}

func TestSecondProcessTakesOverWithoutStopOfFirst(t *testing.T) {
	t.Parallel()
	for name, causeTakeover := range map[string]func(t *testing.T, network *nodetest.Network, firstDirectory string){
		"confirmation": func(t *testing.T, network *nodetest.Network, _ string) {
			path := createTakeoverFile(t, network.Configs[3].DataDirectory)
			nodetest.WaitUntil(t, "the node has deleted the file", func() bool { _, err := os.Stat(path); return err != nil })
		},
		"first lacks an announcement": func(t *testing.T, network *nodetest.Network, _ string) {
			nodetest.AnnounceEpoch(t, network.NewAnnouncement(2, 4, 2*time.Hour), network.Nodes...)
		},
		"first lacks a release": func(t *testing.T, network *nodetest.Network, _ string) {
			_, err := network.Nodes[3].ReleaseRound(t.Context(), 1, 1)
			require.NoError(t, err)
		},
		"first has lost its database": func(t *testing.T, _ *nodetest.Network, firstDirectory string) {
			require.NoError(t, os.Remove(filepath.Join(firstDirectory, "tuvara.db")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFullNetwork(t)
			announcement := network.NewVersion2Announcement(1, 4, time.Hour, chain.ChainPaced)
			nodetest.AnnounceEpoch(t, announcement, network.Nodes...)
			network.Nodes[3].WaitForState(t, 1, api.StateSucceeded)
			firstDirectory := network.Configs[3].DataDirectory
			first, second := startWaitingProcess(t, network)
			nodetest.AnnounceEpoch(t, announcement, second)
			causeTakeover(t, network, firstDirectory)
			waitForTakeover(t, network, second)
			nodetest.WaitUntil(t, "the first process is in standby, or has stopped", func() bool { return first.CheckReady() != nil })
		})
	}
}

func TestVoterReturnsFromStandbyForItsCeremony(t *testing.T) {
	t.Parallel()
	network := startFullNetwork(t)
	first, second := startWaitingProcess(t, network)
	require.NoError(t, network.Nodes[0].Stop()) // the quorum needs the first process
	announcement := network.NewAnnouncement(1, 4, time.Hour)
	nodetest.AnnounceEpoch(t, announcement, network.Nodes[1], network.Nodes[2], second)
	nodetest.WaitUntil(t, "the process without the announcement is in standby", func() bool { return first.GetStatus().Standby })
	nodetest.AnnounceEpoch(t, announcement, first)
	first.WaitForState(t, 1, api.StateSucceeded)
}

func TestSummaryNamesSecondProcessBesideProblem(t *testing.T) {
	t.Parallel()
	network := startFullNetwork(t)
	first, _ := startWaitingProcess(t, network)
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(1, 4, time.Hour), first) // the other members lack it
	var status api.Status
	nodetest.WaitUntil(t, "the first process has a problem", func() bool {
		status = first.GetStatus()
		return len(status.Conditions)+len(status.PendingConditions) > 0
	})
	if expected := "this process is active, and a second one with the same identity runs at " + status.SecondProcessIP; !strings.HasSuffix(status.Summary, expected) {
		t.Errorf("the summary is %q, expected that it ends with %q", status.Summary, expected)
	}
}

// Two empty directories answer each other's lookups. The third member of their quorum has replaced their earlier records.
func TestEmptyDirectoriesLearnOfEarlierRecordsInSync(t *testing.T) {
	t.Parallel()
	network := startFullNetwork(t)
	for index, node := range network.Nodes {
		require.NoError(t, node.Stop())
		network.Nodes[index] = nil
	}
	earlier := network.NewAnnouncement(1, 4, time.Hour)
	network.Configs[1].DataDirectory, network.Configs[2].DataDirectory = t.TempDir(), t.TempDir()
	replacements := []*nodetest.Node{network.StartNode(t, 1), network.StartNode(t, 2)}
	waitForTenure := func(expected standby.Tenure) {
		t.Helper()
		for _, node := range replacements {
			nodetest.WaitUntil(t, fmt.Sprintf("the tenure is %d", expected), func() bool { return node.GetTenure(earlier.AnnouncementTime()) == expected })
		}
	}
	waitForTenure(standby.TenureFirst)
	member := network.StartNode(t, 3)
	for _, node := range replacements {
		nodetest.WaitUntil(t, "the member has stored the new record", func() bool {
			actual, _ := member.GetAddress(node.ID())
			expected, _ := node.GetAddress(node.ID())
			return actual.Version == expected.Version
		})
	}
	require.NoError(t, member.Stop())
	network.StartNode(t, 3)

	nodetest.AnnounceEpoch(t, earlier, network.Nodes[1:]...)
	waitForTenure(standby.TenureLater)
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(2, 4, 2*time.Hour), network.Nodes[1:]...)
	for _, node := range replacements {
		node.WaitForState(t, 2, api.StateSucceeded)
		transcript, err := node.GetTranscript(1)
		require.NoError(t, err)
		for _, message := range transcript {
			if message.Author == node.ID() && message.Kind != "dealing" {
				t.Errorf("the replacement signed a %s in a ceremony from before its creation", message.Kind)
			}
		}
	}
}
