package epochs

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestAnnouncementAndPeriodAreImmutable(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		announcement := announceTo(network.nodes, network.newAnnouncement(1))
		network.restartNode(node)
		requireValue(node.Announce(announcement))
		announcement.Threshold = 3
		_, err := node.Announce(announcement)
		expectKind(t, err, api.ErrConflict)
		announcement.Epoch, announcement.Threshold = 2, 4
		_, err = node.Announce(announcement)
		expectKind(t, err, api.ErrInvalid)
		requireValue(node.Announce(network.newVersion2Announcement(3, chain.BeaconPeriod(time.Hour))))
		if records := requireValue(node.ListRecords(9)); len(records) != 2 || records[0].BeaconPeriod != time.Hour || records[1].BeaconPeriod != time.Second {
			t.Errorf("records are %+v, expected epoch 3 with period 1h and epoch 1 with period 1s", records)
		}
	})
}

func TestOnlyOneOfConcurrentAnnouncementsIsStored(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		unblock, accepted := node.blockWrites(), make(chan chain.Hash, 2)
		for threshold := 2; threshold <= 3; threshold++ {
			announcement := network.newAnnouncement(1)
			announcement.Threshold = threshold
			go func() {
				if ceremonyID, err := node.Announce(announcement); err == nil {
					accepted <- ceremonyID
				}
			}()
		}
		synctest.Wait()
		_, err := node.GetView(1)
		expectKind(t, err, api.ErrNotFound)
		unblock()
		synctest.Wait()
		network.restartNode(node)
		if stored := requireValue(node.GetAnnouncement(1)).CeremonyID("test"); len(accepted) != 1 || <-accepted != stored {
			t.Errorf("expected exactly one accepted announcement, with the stored ceremony ID %s", stored)
		}
	})
}

func TestCancellationIsDurableAndResumesPredecessor(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		var last *chain.Announcement
		for epoch := range uint64(4) {
			last = network.runEpoch(1+epoch, network.nodes)
		}
		expectKind(t, node.Cancel(t.Context(), 9), api.ErrNotFound)
		eventCount := node.eventCount.Load()
		require.NoError(t, errors.Join(node.Cancel(t.Context(), 4), node.Cancel(t.Context(), 4)))
		if added := node.eventCount.Load() - eventCount; added != 1 {
			t.Errorf("two cancellations caused %d events, expected 1", added)
		}
		for range 2 {
			expectActive(t, node, 3)
			expectState(t, node, 4, api.StateSucceeded)
			_, err := node.GetSigningKey(4)
			expectKind(t, err, api.ErrConflict)
			network.restartNode(node)
			requireValue(node.Announce(last))
		}
		wasPruned := requireValue(node.GetRecord(1)).AreRoundsPruned
		require.NoError(t, errors.Join(node.Cancel(t.Context(), 3), node.Cancel(t.Context(), 2)))
		synctest.Wait()
		expectActive(t, node, 1)
		requireValue(node.GetSigningKey(1))
		if isPruned := !requireValue(node.GetRecord(1)).HoldsRounds(); !wasPruned || isPruned {
			t.Errorf("the rounds are pruned: %t before epoch 1 resumes and %t after, expected true and false", wasPruned, isPruned)
		}
	})
}

func TestCancelledCeremonySendsNothingButAdoptsCertificate(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		announceTo(network.nodes, network.newAnnouncement(1))
		synctest.Wait()
		require.NoError(t, node.Cancel(t.Context(), 1))
		node.sentCount.Store(0)
		advanceClock(2 * time.Second)
		network.restartNode(node)
		advanceClock(2 * time.Minute)
		require.NoError(t, node.PutCertificate(t.Context(), requireValue(network.nodes[1].GetCertificate(1))))
		view := expectState(t, node, 1, api.StateCertified)
		advanceClock(time.Minute)
		if node.sentCount.Load() != 0 || view.Status.VerifiedCount != 0 || len(node.members.Load().MeshPeers) != 0 || node.requestCount.Load() != 0 {
			t.Errorf("the cancelled epoch sent %d frames, verified %d dealings and has members %+v", node.sentCount.Load(), view.Status.VerifiedCount, node.members.Load())
		}
	})
}
