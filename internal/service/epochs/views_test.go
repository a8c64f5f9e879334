package epochs

import (
	"reflect"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

func TestReadOfRetiredEpochChangesNothing(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.runEpoch(1, network.nodes)
		network.runEpoch(2, network.nodes)
		before, eventCount := expectState(t, node, 1, api.StateSucceeded), node.eventCount.Load()
		defer node.blockWrites()()
		requireValue(node.ListEvidence(t.Context(), 1))
		requireValue(node.ListTranscript(t.Context(), 1))
		synctest.Wait()
		if after := requireValue(node.GetView(1)); !reflect.DeepEqual(before, after) || node.eventCount.Load() != eventCount || node.countRunners() != 1 {
			t.Errorf("reads changed the view from %+v to %+v, with %d events and %d runners", before, after, node.eventCount.Load()-eventCount, node.countRunners())
		}
	})
}

// An API client can publish a signed message, so an export is a send.
func TestTranscriptWaitsUntilSignedMessagesAreSynced(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		announcement := announceTo(network.nodes[:1], network.newAnnouncement(1))
		unblock := node.blockWrites()
		advanceClock(time.Until(announcement.CeremonyStart))
		var exportedCount atomic.Int64
		go func() { exportedCount.Store(int64(len(requireValue(node.ListTranscript(t.Context(), 1))))) }()
		synctest.Wait()
		if count := exportedCount.Load(); count != 0 {
			t.Errorf("%d signed messages were exported before their commit, expected 0", count)
		}
		unblock()
		synctest.Wait()
		if count := exportedCount.Load(); count != 1 {
			t.Errorf("%d signed messages were exported after the commit, expected the dealing", count)
		}
	})
}
