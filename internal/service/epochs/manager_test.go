package epochs

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

func TestAnnouncementIsIdempotentAndImmutable(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		announcement := network.announceEpoch(1, network.nodes)
		node.stop()
		network.startNode(node)
		requireValue(node.Announce(t.Context(), announcement))
		announcement.Threshold = 3
		if _, err := node.Announce(t.Context(), announcement); !errors.Is(err, api.ErrConflict) {
			t.Errorf("error for other content is %v, expected a conflict", err)
		}
		announcement.Epoch, announcement.Threshold = 2, 4
		if _, err := node.Announce(t.Context(), announcement); !errors.Is(err, api.ErrInvalid) || len(node.EpochNumbers()) != 1 {
			t.Errorf("error for threshold 4 is %v with epochs %v, expected invalid input and epoch 1 only", err, node.EpochNumbers())
		}
	})
}

func TestPruningKeepsShareAndCertificate(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		first := network.announceEpoch(1, network.nodes)
		advancePastEpochStart()
		before, keyBefore := expectState(t, node, 1, api.StateSucceeded), requireValue(node.SigningKey(1))
		for epoch := range uint64(testRetainEpochs) {
			network.announceEpoch(2+epoch, network.nodes)
			advancePastEpochStart()
		}
		if count := len(node.listRunners()); count != 1 {
			t.Errorf("%d epochs are in memory, expected only the active one", count)
		}
		node.stop()
		network.startNode(node)
		requireValue(node.Announce(t.Context(), first))
		after, keyAfter := expectState(t, node, 1, api.StateSucceeded), requireValue(node.SigningKey(1))
		if !after.Pruned || after.GroupKey != before.GroupKey || after.DealingHash != before.DealingHash || keyAfter.Share != keyBefore.Share {
			t.Errorf("status after pruning is %+v, expected the result of %+v", after, before)
		}
		if _, err := node.Transcript(t.Context(), 1); !errors.Is(err, api.ErrPruned) {
			t.Errorf("error for the transcript of epoch 1 is %v, expected pruned", err)
		}
		if messages, err := node.Transcript(t.Context(), 2); err != nil || len(messages) == 0 {
			t.Errorf("transcript of epoch 2 has %d messages with error %v, expected it to be retained", len(messages), err)
		}
	})
}

func TestMemberObtainsShareOfRetiredEpoch(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		absent := network.nodes[0]
		network.announceEpoch(1, network.nodes)
		absent.stop()
		advancePastEpochStart()
		second := network.announceEpoch(2, network.nodes[1:])
		advancePastEpochStart()
		network.startNode(absent)
		requireValue(absent.Announce(t.Context(), second))
		advancePastEpochStart()
		for _, epoch := range absent.EpochNumbers() {
			status := expectState(t, absent, epoch, api.StateSucceeded)
			if expected := expectState(t, network.nodes[1], epoch, api.StateSucceeded); status.GroupKey != expected.GroupKey {
				t.Errorf("key of epoch %d is %s, expected %s", epoch, status.GroupKey, expected.GroupKey)
			}
		}
	})
}

func TestNonMemberAdoptsOnlyValidCertificate(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		observer := network.nodes[testMemberCount]
		network.announceEpoch(1, network.nodes)
		advancePastEpochStart()
		certificate := requireValue(network.nodes[0].Certificate(1))
		forged := *certificate
		forged.TranscriptHash[0]++
		if observer.AcceptCertificate(&forged) == nil {
			t.Error("a certificate with another transcript hash was accepted")
		}
		expectState(t, observer, 1, api.StateTimedOut)
		if err := observer.AcceptCertificate(certificate); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		observer.stop()
		network.startNode(observer)
		expectState(t, observer, 1, api.StateCertified)
		if _, err := observer.SigningKey(1); !errors.Is(err, api.ErrConflict) || observer.Outcomes()[1] != chain.OutcomeSuccess {
			t.Errorf("signing error is %v with outcomes %v, expected a conflict and success", err, observer.Outcomes())
		}
	})
}
