package epochs

import (
	"reflect"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

func TestPruningKeepsShareCertificateAndParticipants(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		first := network.runEpoch(1, network.nodes[:3])
		before, keyBefore := expectState(t, node, 1, api.StateSucceeded), requireValue(node.GetSigningKey(1))
		network.announceToMajority(network.newAnnouncement(2))
		advanceClock(2 * time.Minute)
		for epoch := range uint64(testRetainEpochs) {
			network.runEpoch(3+epoch, network.nodes)
		}
		if count := node.countRunners(); count != 1 {
			t.Errorf("%d transcripts are in memory, expected only the active one", count)
		}
		network.restartNode(node)
		requireValue(node.Announce(first))
		after, keyAfter := expectState(t, node, 1, api.StateSucceeded), requireValue(node.GetSigningKey(1))
		if !after.IsTranscriptPruned || after.AreRoundsPruned || after.Status.DealingHash != before.Status.DealingHash || !reflect.DeepEqual(keyAfter, keyBefore) {
			t.Errorf("view after pruning is %+v, expected the result of %+v", after, before)
		}
		failed := expectState(t, node, 2, api.StateFailed)
		for index, member := range first.Members {
			expected := api.MemberProgress{ID: member.ID, Connected: index == 0, Dealt: index < 3, Reported: index < 3, Confirmed: index < 3}
			expectedInFailed := api.MemberProgress{ID: member.ID, Connected: index == 0, Dealt: index < 3, Aborted: index < 3}
			if after.Status.Members[index] != expected || failed.Status.Members[index] != expectedInFailed {
				t.Errorf("member %d is %+v in epoch 1 and %+v in epoch 2", index+1, after.Status.Members[index], failed.Status.Members[index])
			}
		}
		for epoch := range uint64(2) {
			_, err := node.ListTranscript(t.Context(), 1+epoch)
			expectKind(t, err, api.ErrPruned)
		}
		if len(requireValue(node.ListTranscript(t.Context(), 3))) == 0 {
			t.Error("the transcript of epoch 3 is empty, expected it to be retained")
		}
		network.runEpoch(5, network.nodes)
		if _, isDeleted := node.deletedRounds.Load(uint64(1)); !isDeleted || !requireValue(node.GetRecord(1)).AreRoundsPruned {
			t.Error("the rounds of epoch 1 are kept after three later epochs")
		}
	})
}

func TestWrongClockPrunesNothing(t *testing.T) {
	require.E2E(t)
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.runEpoch(1, network.nodes)
		for epoch := range uint64(handover.GossipWindowSize + 1) {
			announcement := network.newAnnouncement(2 + epoch)
			announcement.EpochStart = announcement.EpochStart.Add(time.Hour)
			announceTo(network.nodes, announcement)
			advanceClock(3 * time.Second)
		}
		for _, isIsolated := range []bool{false, true} {
			node.isIsolated.Store(isIsolated)
			node.clockOffset.Store(int64(2 * time.Hour))
			advanceClock(time.Minute)
			node.clockOffset.Store(0)
			advanceClock(2 * lifecycle.PollInterval)
			expectActive(t, node, 1)
			if record := requireValue(node.GetRecord(1)); record.IsTranscriptPruned || record.AreRoundsPruned {
				t.Fatalf("isolated %t: the active epoch is %+v after the clock was ahead", isIsolated, record)
			}
		}
		node.isIsolated.Store(false)
		node.clockOffset.Store(int64(2 * time.Hour))
		for _, other := range network.nodes[1:] {
			other.stop()
		}
		advanceClock(time.Hour)
		if record := requireValue(node.GetRecord(1)); !record.IsTranscriptPruned || !record.AreRoundsPruned {
			t.Errorf("epoch 1 is %+v after the peers' clocks agree, expected it to be pruned", record)
		}
	})
}

func TestFirstPeerCannotConfirmWrongClockForPruning(t *testing.T) {
	require.E2E(t)
	expectNoPruningByFirstPeers(t, 1)
}

func TestThirdOfValidatorsCannotConfirmWrongClockForPruning(t *testing.T) {
	require.E2E(t)
	expectNoPruningByFirstPeers(t, 20)
}

func expectNoPruningByFirstPeers(t *testing.T, peerCount int) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.runEpoch(1, network.nodes)
		for epoch := range uint64(testRetainEpochs + 1) {
			announcement := network.newAnnouncement(2 + epoch)
			announcement.EpochStart = announcement.EpochStart.Add(time.Hour)
			announceTo(network.nodes, announcement)
			advanceClock(10 * time.Second)
		}
		node.stop()
		node.clockOffset.Store(int64(2 * time.Hour))
		offsets := make([]time.Duration, peerCount)
		node.peerOffsets.Store(&offsets)
		node.addedValidatorCount.Store(int64(3 * (peerCount - 1)))
		network.restartNode(node)
		advanceClock(timing.RedialTime / 2)
		node.peerOffsets.Store(nil)
		advanceClock(time.Minute)
		if record := requireValue(node.GetRecord(1)); record.IsTranscriptPruned || record.AreRoundsPruned {
			t.Errorf("the active epoch is %+v, expected nothing to be pruned", record)
		}
	})
}
