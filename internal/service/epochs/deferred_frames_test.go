package epochs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func (s hookedStore) Scan(bucket store.Bucket, prefix []byte, visit func(key, value []byte) error) error {
	if stall := s.node.scanStall.Load(); stall != nil {
		<-*stall
	}
	return s.Store.Scan(bucket, prefix, visit)
}

// expectDeferredAnswers sends node more liveness checks than it can defer, while its disk stalls until endStall.
func (n *testNetwork) expectDeferredAnswers(node *testNode, announcement *chain.Announcement, endStall func()) {
	id := requireValue(announcement.Normalize()).CeremonyID(n.file.ChainID)
	check := &wire.CeremonyFrame{CeremonyId: id[:], Payload: &wire.CeremonyFrame_LivenessCheck{LivenessCheck: &wire.LivenessCheck{}}}
	const maxFrameCount = maxDeferredBytes / deferredFrameOverhead
	results := make(chan error, 2*maxFrameCount)
	go func() {
		for range cap(results) {
			results <- node.HandleFrame(n.t.Context(), n.nodes[1].key.ID(), check)
		}
	}()
	synctest.Wait()
	if len(results) < cap(results) {
		n.t.Errorf("the reader waits for the disk after %d frames", len(results))
	}
	sentCount := node.sentCount.Load()
	endStall()
	synctest.Wait()
	if count := node.sentCount.Load() - sentCount; count < maxFrameCount/2 || count > maxFrameCount {
		n.t.Errorf("the node sent %d answers after the stall, expected %d to %d", count, maxFrameCount/2, maxFrameCount)
	}
}

func TestFullCommitQueueDoesNotStopMeshReader(t *testing.T) {
	runWithNetwork(t, func(_ *testing.T, network *testNetwork) {
		node := network.nodes[0]
		announcement := network.runEpoch(1, network.nodes)
		unblock := node.blockWrites()
		node.queue.Submit([]store.Record{{Bucket: "test", Key: []byte{1}}}, true, nil)
		advanceClock(time.Millisecond)
		for !node.queue.IsFull() {
			node.queue.Submit(nil, false, func() {})
		}
		network.expectDeferredAnswers(node, announcement, unblock)
	})
}

func TestLoadingRetiredCeremonyDoesNotStopMeshReader(t *testing.T) {
	runWithNetwork(t, func(_ *testing.T, network *testNetwork) {
		retired := network.runEpoch(1, network.nodes)
		network.runEpoch(2, network.nodes)
		stall := make(chan struct{})
		network.nodes[0].scanStall.Store(&stall)
		network.expectDeferredAnswers(network.nodes[0], retired, func() { close(stall) })
	})
}
