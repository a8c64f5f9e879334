package epochs

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// replayEpoch gives node the announcement, the certificate and the first round of a chain-paced epoch of source.
func replayEpoch(t *testing.T, node, source *testNode, announcement *chain.Announcement) {
	requireValue(node.Announce(announcement))
	require.NoError(t, node.PutCertificate(t.Context(), requireValue(source.GetCertificate(announcement.Epoch))))
	node.MarkStarted(announcement.Epoch)
	node.WaitForStarts(t.Context())
}

func TestShareOfEndedEpochIsObtainedOnlyWhenNeeded(t *testing.T) {
	require.E2E(t)
	for name, createNeed := range map[string]func(*testing.T, *testNode){
		"round is overdue": func(_ *testing.T, node *testNode) { node.overdueEpoch.Store(1) },
		"client signs": func(t *testing.T, node *testNode) {
			_, err := node.RequestSigningKey(1)
			expectKind(t, err, api.ErrConflict)
		},
		"successor is cancelled": func(t *testing.T, node *testNode) { require.NoError(t, node.Cancel(t.Context(), 2)) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithNetwork(t, func(t *testing.T, network *testNetwork) {
				replaying, peers := network.nodes[0], network.nodes[1:]
				missed := []*chain.Announcement{network.runChainPacedEpoch(1, peers), network.runChainPacedEpoch(2, peers)}
				// Frames and burns take no time here, so a running node would get its share while epoch 1 is its active one.
				require.NoError(t, network.openNode(replaying))
				for _, announcement := range missed {
					replayEpoch(t, replaying, peers[0], announcement)
				}
				network.restartNode(replaying)
				advanceClock(time.Minute)
				expectState(t, replaying, 2, api.StateSucceeded)
				status := expectState(t, replaying, 1, api.StateCertified).Status
				if status.VerifiedCount != 0 || status.Reason != deferredShareReason || len(status.Qualified) != 3 || len(status.Absent) != 1 {
					t.Fatalf("the ended epoch has status %+v, expected no verified dealing and the certificate's lists", status)
				}

				createNeed(t, replaying)
				advanceClock(time.Minute)
				_, err := replaying.RequestSigningKey(1)
				require.NoError(t, err)
			})
		})
	}
}

// The sidecar runs during the replay, so it begins to deal between the announcement and the certificate.
func TestReplayBeforeTheDeadlineDefersShareOfEndedEpoch(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		replaying, peers := network.nodes[0], network.nodes[1:]
		missed := network.runChainPacedEpoch(1, peers)
		certificate := requireValue(peers[0].GetCertificate(1))
		successor := network.runChainPacedEpoch(2, peers)
		for _, peer := range peers {
			peer.stop()
		}
		requireValue(replaying.Announce(missed))
		advanceClock(time.Second)
		if status := expectState(t, replaying, 1, api.StateRunning).Status; status.Phase != api.PhaseDealing {
			t.Fatalf("the phase is %s before the certificate, expected one of a participant", status.Phase)
		}
		require.NoError(t, replaying.PutCertificate(t.Context(), certificate))
		replayEpoch(t, replaying, peers[0], successor)
		advanceClock(time.Minute)
		if status := expectState(t, replaying, 1, api.StateCertified).Status; status.Reason != deferredShareReason {
			t.Errorf("the reason is %q, expected %q", status.Reason, deferredShareReason)
		}
	})
}

func TestMemberWithDeferredShareServesItsTranscript(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		returning, holder := network.nodes[0], network.nodes[1]
		missed := network.runChainPacedEpoch(1, network.nodes[1:])
		network.runChainPacedEpoch(2, network.nodes[1:])
		for _, peer := range network.nodes[2:] {
			peer.stop()
		}
		// This leaves the disk of a member that was stopped before its first burn.
		var kept []store.Record
		isKept := func(key string) bool { return key != ceremony.ProgressKey && !strings.HasPrefix(key, "tv") }
		for _, record := range requireValue(holder.config.Store.ReadTranscript(1, store.SelectRecords(isKept))).Records {
			kept = append(kept, store.Record{Bucket: store.TranscriptBucket, Key: ceremonyrunner.BuildKey(1, record.Key), Value: record.Value})
		}
		holder.stop()
		database := requireValue(store.Open(t.Context(), slog.Default(), holder.directory, holder.key.ID(), network.file.ChainID))
		summaryDeletion := store.Record{Bucket: ceremonyrunner.Bucket, Key: ceremonyrunner.BuildKey(1, "rs")}
		require.NoError(t, errors.Join(database.DeleteTranscript(1, summaryDeletion), database.Write(kept...), database.Close()))
		network.restartNode(holder)

		requireValue(returning.Announce(missed))
		advanceClock(time.Minute)
		expectState(t, returning, 1, api.StateSucceeded)
		if status := expectState(t, holder, 1, api.StateCertified).Status; status.VerifiedCount != 0 || status.Phase != api.PhaseDone {
			t.Errorf("the holder has verified %d dealings and is in phase %s, expected 0 and done", status.VerifiedCount, status.Phase)
		}
	})
}
