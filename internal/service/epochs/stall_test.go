package epochs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestStalledCommitDoesNotPostponeLaterRetries(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		absent, peers := network.nodes[0], network.nodes[1:]
		missed := network.runEpoch(1, peers)
		for _, peer := range peers {
			peer.stop()
		}
		requireValue(absent.Announce(missed))
		advanceClock(time.Second)
		unblock := absent.blockWrites()
		require.NoError(t, absent.AcceptCertificate(requireValue(peers[0].GetCertificate(1))))
		advanceClock(610 * time.Second)
		unblock()
		synctest.Wait()
		// The member reconnects as it does after a pause, and its first requests get no answer.
		for _, peer := range peers {
			absent.PeerConnected(peer.key.ID())
		}
		advanceClock(time.Second)

		// The peers answer again, and the member sees no new connection.
		network.connectsOnRequest.Store(true)
		for _, peer := range peers {
			network.restartNode(peer)
			peer.PeerConnected(absent.key.ID())
		}
		advanceClock(time.Minute)
		expectState(t, absent, 1, api.StateSucceeded)
	})
}

func TestResumptionWaitsUntilOverdueDealingIsOnDisk(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		announceTo(network.nodes[:1], network.newAnnouncement(1))
		node.stop()
		advanceClock(2 * time.Second)
		unblock := node.blockWrites()
		network.restartNode(node)
		select {
		case <-node.GetResumed():
			t.Error("GetResumed is closed before the dealing's commit")
		default:
		}
		unblock()
		<-node.GetResumed()
		if phase := expectState(t, node, 1, api.StateRunning).Status.Phase; phase != api.PhaseCatchingUp {
			t.Errorf("the phase is %s after the resumption, expected %s", phase, api.PhaseCatchingUp)
		}
	})
}
