package epochs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestEmptyDiskKeepsActiveEpochUntilItsCertificateArrives(t *testing.T) {
	require.E2E(t)
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		active := network.runEpoch(1, network.nodes[1:])
		for epoch := range uint64(2 * handover.GossipWindowSize) {
			announceTo(network.nodes[:1], network.newAnnouncement(2+epoch))
		}
		advanceClock(2 * time.Minute)
		requireValue(node.Announce(active))
		advanceClock(time.Minute)
		if _, isInMemory := node.findEpoch(1); !node.LacksSuccessCertificate(1) || node.LacksSuccessCertificate(999) || isInMemory {
			t.Fatal("expected epoch 1 to lack its certificate outside the window, and the unknown epoch not to")
		}
		require.NoError(t, node.AcceptCertificate(requireValue(network.nodes[1].GetCertificate(1))))
		advanceClock(time.Minute)
		expectActive(t, node, 1)
		expectState(t, node, 1, api.StateSucceeded)
	})
}

func TestOnlyValidCertificateIsStoredAlsoBeforeRun(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		observer := network.nodes[testMemberCount]
		network.runEpoch(1, network.nodes)
		require.NoError(t, network.openNode(observer))
		certificate := requireValue(network.nodes[0].GetCertificate(1))
		forged := *certificate
		forged.TranscriptHash[0]++
		expectKind(t, observer.PutCertificate(t.Context(), &forged), api.ErrInvalid)
		forged.Epoch++
		expectKind(t, observer.PutCertificate(t.Context(), &forged), api.ErrNotFound)
		expectState(t, observer, 1, api.StateTimedOut)

		unblock, stored := observer.blockWrites(), make(chan error, 1)
		go func() { stored <- observer.PutCertificate(t.Context(), certificate) }()
		synctest.Wait()
		if expectState(t, observer, 1, api.StateTimedOut); len(stored) > 0 {
			t.Error("PutCertificate returned before the commit")
		}
		unblock()
		require.NoError(t, <-stored)
		expectActive(t, observer, 1)
		network.restartNode(observer)
		expectState(t, observer, 1, api.StateCertified)
		_, err := observer.GetSigningKey(1)
		expectKind(t, err, api.ErrConflict)
	})
}

func TestNonMemberShowsNoDealersOfUnsyncedCertificate(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		observer := network.nodes[testMemberCount]
		network.certifyChainPacedEpoch(1, network.nodes)
		defer observer.blockWrites()()
		require.NoError(t, observer.AcceptCertificate(requireValue(network.nodes[0].GetCertificate(1))))
		synctest.Wait()
		if status := expectState(t, observer, 1, api.StateRunning).Status; len(status.Qualified) > 0 {
			t.Errorf("qualified is %v before the commit, expected none", status.Qualified)
		}
	})
}
