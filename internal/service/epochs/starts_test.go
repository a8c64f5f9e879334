package epochs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// certifyChainPacedEpoch runs a ceremony, and returns long before its deadline.
func (n *testNetwork) certifyChainPacedEpoch(epoch uint64, recipients []*testNode) *chain.Announcement {
	defer advanceClock(20 * time.Second)
	announcement := n.newVersion2Announcement(epoch, chain.ChainPaced)
	announcement.CeremonyDeadline = announcement.CeremonyStart.Add(time.Hour)
	announcement.EpochStart = announcement.CeremonyDeadline
	return announceTo(recipients, announcement)
}

func (n *testNetwork) runChainPacedEpoch(epoch uint64, recipients []*testNode) *chain.Announcement {
	announcement := n.certifyChainPacedEpoch(epoch, recipients)
	for _, node := range recipients {
		node.MarkStarted(epoch)
	}
	synctest.Wait()
	return announcement
}

func TestChainPacedEpochStartsOnlyByStoredMarker(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.runEpoch(1, network.nodes)
		network.certifyChainPacedEpoch(2, network.nodes)
		node.clockOffset.Store(int64(24 * time.Hour))
		advanceClock(2 * lifecycle.PollInterval)
		if active, _ := node.GetSnapshot().ComputePlan(node.readClock().Wall).FindActive(); active.Number != 1 || node.countRunners() != 2 {
			t.Fatalf("epoch %d is active and %d ceremonies run after epoch_start, expected 1 and 2", active.Number, node.countRunners())
		}
		node.clockOffset.Store(0)

		unblock := node.blockWrites()
		node.MarkStarted(2)
		synctest.Wait()
		expectActive(t, node, 1)
		if count := node.syncCount.Load(); count != 1 {
			t.Errorf("rounds were synced %d times before the marker, expected 1", count)
		}
		unblock()
		node.WaitForStarts(t.Context())
		expectActive(t, node, 2)
		network.restartNode(node)
		expectActive(t, node, 2)

		require.NoError(t, node.Cancel(t.Context(), 2))
		expectActive(t, node, 1)
		if count := node.syncCount.Load(); count != 2 {
			t.Errorf("rounds were synced %d times after the cancellation, expected 2", count)
		}
	})
}

func TestChainPacedRetentionNeedsNoClock(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		node.isIsolated.Store(true)
		for epoch := range uint64(testRetainEpochs + 2) {
			network.runChainPacedEpoch(1+epoch, network.nodes)
		}
		for range 2 {
			first, second := requireValue(node.GetRecord(1)), requireValue(node.GetRecord(2))
			planned, _ := node.GetSnapshot().ComputePlan(time.Now()).FindEpoch(2)
			if !first.AreRoundsPruned || !second.IsTranscriptPruned || second.AreRoundsPruned || !planned.KeepsRounds {
				t.Errorf("epoch 1 is %+v and epoch 2 %+v with role %+v, expected only the rounds of 2 to be kept", first, second, planned)
			}
			network.restartNode(node)
		}
	})
}
