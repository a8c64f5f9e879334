package epochs

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestFailedEpochsKeepActiveEpochAndItsMesh(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		departing := network.nodes[0]
		network.runEpoch(900_000, network.nodes)
		for epoch := range uint64(2 * handover.GossipWindowSize) {
			announcement := network.newAnnouncement(epoch)
			announcement.Members = network.file.Validators[1:]
			announceTo(network.nodes[:1], announcement)
		}
		advanceClock(2 * time.Minute)
		network.restartNode(departing)
		expectActive(t, departing, 900_000)
		requireValue(departing.ListTranscript(t.Context(), 900_000))
		if peers, outcomes := departing.members.Load().MeshPeers, departing.GetOutcomes(); len(peers) != 3 || outcomes[900_000] != chain.OutcomeSuccess {
			t.Errorf("%d mesh peers and outcomes %v, expected 3 and the active epoch's success", len(peers), outcomes)
		}

		retry := network.newAnnouncement(100)
		retry.Members = network.file.Validators[1:]
		announceTo(network.nodes, retry)
		advanceClock(10 * time.Second)
		require.NoError(t, departing.PutCertificate(t.Context(), requireValue(network.nodes[1].GetCertificate(100))))
		unblock := departing.blockWrites()
		defer unblock()
		go func() { _, _ = departing.Announce(network.newAnnouncement(101)) }()
		advanceClock(time.Until(retry.EpochStart))
		if members := departing.members.Load(); len(members.MeshPeers) != 0 || len(members.Former) != 3 {
			t.Errorf("member sets at the handover, with a stalled disk, are %+v, expected only 3 former members", members)
		}
	})
}

func TestNoCeremonyRunsBeforeRun(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		require.NoError(t, network.openNode(node))
		network.runEpoch(1, network.nodes)
		require.NoError(t, node.PutCertificate(t.Context(), requireValue(network.nodes[1].GetCertificate(1))))
		advanceClock(time.Minute)
		if status := expectState(t, node, 1, api.StateCertified).Status; status.DealingHash != (chain.Hash{}) || node.sentCount.Load() != 0 {
			t.Errorf("the manager has dealing %s and sent %d frames before Run", status.DealingHash, node.sentCount.Load())
		}
	})
}
