package epochs

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// recordLastEvent calls beforeStore with each event before it becomes the last one.
func (node *testNode) recordLastEvent(epoch uint64, beforeStore func(View)) *atomic.Pointer[View] {
	var last atomic.Pointer[View]
	hook := func(view View) {
		if view.Number == epoch {
			beforeStore(view)
			last.Store(&view)
		}
	}
	node.onEvent.Store(&hook)
	return &last
}

func TestSlowEventDoesNotOvertakeLaterOne(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		observer := network.nodes[testMemberCount]
		network.runEpoch(1, network.nodes)
		certificate := requireValue(network.nodes[0].GetCertificate(1))
		var callers sync.WaitGroup
		last := observer.recordLastEvent(1, func(view View) {
			if view.HasKey() {
				return
			}
			callers.Go(func() { _ = observer.AcceptCertificate(certificate) }) // The loop below needs its success.
			// The bubble's clock does not advance while a goroutine waits for a mutex, so this yields instead.
			for yieldCount := 0; yieldCount < 10_000; runtime.Gosched() {
				if requireValue(observer.GetRecord(1)).HasKey() {
					yieldCount++
				}
			}
		})
		// Without a runner, the cancellation's is the only event that is under way.
		network.runChainPacedEpoch(2, network.nodes[:testMemberCount])
		requireValue(observer.Announce(requireValue(network.nodes[0].GetAnnouncement(2))))
		require.NoError(t, observer.PutCertificate(t.Context(), requireValue(network.nodes[0].GetCertificate(2))))
		observer.MarkStarted(2)
		advanceClock(time.Minute)
		require.NoError(t, observer.Cancel(t.Context(), 1))
		callers.Wait()
		synctest.Wait()
		if view := last.Load(); view.Status.State != api.StateCertified || !view.IsCancelled {
			t.Errorf("the last event has state %s and IsCancelled %t, expected certified and true", view.Status.State, view.IsCancelled)
		}
	})
}

func TestDeadlineOfEpochWithoutRunnerCausesEvent(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		last := node.recordLastEvent(1, func(View) {})
		network.certifyChainPacedEpoch(1, network.nodes[:1])
		require.NoError(t, node.Cancel(t.Context(), 1))
		for epoch := range uint64(testRetainEpochs + 1) {
			network.runChainPacedEpoch(2+epoch, network.nodes[:testMemberCount])
		}
		advanceClock(time.Hour)
		if expectState(t, node, 1, api.StateTimedOut); last.Load().Status.State != api.StateTimedOut {
			t.Errorf("the last event has state %s, expected timed_out", last.Load().Status.State)
		}
	})
}

// A member that gets the announcement late records its progress after the last change of state and phase.
func TestProgressAtEndCausesEvent(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		last := node.recordLastEvent(1, func(View) {})
		announcement := network.newAnnouncement(1)
		advanceClock(time.Hour)
		requireValue(node.Announce(announcement))
		advanceClock(time.Minute)
		if status := last.Load().Status; status.ProgressAtEnd == nil {
			t.Errorf("the last event has state %s and no ProgressAtEnd, expected one", status.State)
		}
	})
}
