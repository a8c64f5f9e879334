package epochs

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// ReadTranscript counts the dealings' bodies, and hides them while node.losesBodies is set.
func (s hookedStore) ReadTranscript(epoch uint64, selectKey func(string) store.Selection) (store.Transcript, error) {
	return s.Store.ReadTranscript(epoch, func(key string) store.Selection {
		if strings.HasPrefix(key, ceremony.DealingPrefix) && selectKey(key) == store.SelectRecord {
			s.node.bodyReadCount.Add(1)
			if s.node.losesBodies.Load() {
				return store.SelectNothing
			}
		}
		return selectKey(key)
	})
}

func countBodyReads(nodes []*testNode) (count int64) {
	for _, node := range nodes {
		count += node.bodyReadCount.Swap(0)
	}
	return count
}

func TestDealingsOfFinishedCeremonyAreReadOnlyOnDemand(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runWithNetwork(t, func(t *testing.T, network *testNetwork) {
				late, holders := network.nodes[0], network.nodes[1:]
				announcement := network.runChainPacedEpoch(1, holders)
				expected := requireValue(holders[0].ListTranscript(t.Context(), 1))
				advanceClock(time.Minute)
				for _, holder := range holders {
					if isRestarted {
						network.restartNode(holder)
					}
				}
				countBodyReads(holders)
				advanceClock(2 * time.Minute)
				if count := countBodyReads(holders); count != 0 {
					t.Errorf("idle members have read %d dealings, expected none", count)
				}
				if transcript := requireValue(holders[0].ListTranscript(t.Context(), 1)); !reflect.DeepEqual(transcript, expected) || countBodyReads(holders) == 0 {
					t.Errorf("the transcript has %d messages, expected the same %d, with the dealings from the disk", len(transcript), len(expected))
				}
				advanceClock(time.Minute)

				requireValue(late.Announce(announcement))
				advanceClock(2 * time.Second)
				expectState(t, late, 1, api.StateSucceeded)
				if countBodyReads(holders) == 0 {
					t.Error("the late member's dealings came from memory, expected the disk")
				}
			})
		})
	}
}

func TestLateMemberGetsItsShareBesideHoldersWithDamagedDealings(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		late, damaged := network.nodes[0], network.nodes[2:]
		announcement := network.runChainPacedEpoch(1, network.nodes[1:])
		advanceClock(time.Minute)
		for _, node := range damaged {
			node.losesBodies.Store(true)
		}
		requireValue(late.Announce(announcement))
		advanceClock(time.Minute)
		expectState(t, late, 1, api.StateSucceeded)
		if evidence := requireValue(late.ListEvidence(t.Context(), 1)); len(evidence) > 0 {
			t.Errorf("the late member has the evidence %v, expected none", evidence)
		}
		if _, err := damaged[0].ListTranscript(t.Context(), 1); err == nil {
			t.Error("ListTranscript has returned a transcript without its dealings")
		}
	})
}

func TestHolderWithDamagedDealingsListsItsEvidence(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		late, holders := network.nodes[0], network.nodes[1:]
		announcement := network.runChainPacedEpoch(1, holders)
		advanceClock(time.Minute)
		for _, holder := range holders {
			holder.losesBodies.Store(true)
		}
		requireValue(late.Announce(announcement))
		advanceClock(time.Minute)
		for _, holder := range holders {
			if evidence, err := holder.ListEvidence(t.Context(), 1); err != nil || len(evidence) > 0 {
				t.Errorf("a holder has the evidence %v and the error %v, expected neither", evidence, err)
			}
		}
	})
}

func TestMemberWithDamagedTranscriptKeepsItsShareAndFetchesTheRest(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.runChainPacedEpoch(1, network.nodes)
		countDealings := func() (count int) {
			for _, message := range requireValue(node.ListTranscript(t.Context(), 1)) {
				if message.Kind == ceremony.KindDealing.String() && len(message.Body) > 0 {
					count++
				}
			}
			return count
		}
		key := requireValue(node.GetSigningKey(1))
		node.stop()
		path := filepath.Join(node.directory, store.TranscriptDirectoryName, "1.transcript")
		require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte{0xa5}, len(requireValue(os.ReadFile(path)))), 0o600))
		network.restartNode(node)
		advanceClock(time.Minute)
		if restored := requireValue(node.GetSigningKey(1)); !reflect.DeepEqual(restored.Shares, key.Shares) || countDealings() != testMemberCount {
			t.Errorf("the member has %d dealings, expected its share and %d", countDealings(), testMemberCount)
		}
	})
}
