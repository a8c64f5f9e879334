package tuvara_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func isTakeoverUnconfirmed(node *nodetest.Node) bool {
	status := node.GetStatus()
	return slices.ContainsFunc(slices.Concat(status.Conditions, status.PendingConditions), func(condition api.Condition) bool {
		return condition.Code == api.ConditionTakeoverUnconfirmed
	})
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
	createFile := func(t *testing.T, directory string) string {
		path := filepath.Join(directory, "confirm-takeover")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		return path
	}
	for name, replaceNode := range map[string]func(t *testing.T, network *nodetest.Network){
		"confirmed before the start": func(t *testing.T, network *nodetest.Network) {
			createFile(t, network.Configs[3].DataDirectory)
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
			path := createFile(t, network.Configs[3].DataDirectory)
			nodetest.WaitUntil(t, "the node has taken the confirmation", func() bool {
				_, err := os.Stat(path)
				return err != nil && !isTakeoverUnconfirmed(spare)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := nodetest.StartNetwork(t, 4)
			for _, node := range network.Nodes {
				nodetest.WaitUntil(t, "the table is full", func() bool { return len(node.GetAddresses()) == 4 })
			}
			require.NoError(t, network.Nodes[3].Stop())
			network.Configs[3].DataDirectory = t.TempDir()
			replaceNode(t, network)

			require.NoError(t, network.Nodes[0].Stop()) // the quorum needs the replacement
			nodetest.AnnounceEpoch(t, network.NewAnnouncement(2, 4, 2*time.Hour), network.Nodes[1:]...)
			network.Nodes[3].WaitForState(t, 2, api.StateSucceeded)
		})
	}
}
