package beaconsim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// Fewer than t members remain after a fraction of the released rounds has been signed.
func TestPermanentGapsBlockNoHeldRound(t *testing.T) {
	const releasedCount = 2000
	w, members := newLinkedWorld(8, 4)
	epoch, returning := w.startChainPacedEpoch(members), w.nodes[0]
	returning.crash()
	w.finalizeBlocks(releasedCount)
	if !w.RunUntil(w.Now().Add(time.Minute), func() bool { return len(w.produced) >= releasedCount/10 }) {
		t.Fatalf("%d rounds exist, expected %d", len(w.produced), releasedCount/10)
	}
	applyToEach(members[1:], (*node).crash, nil)
	returning.start()
	require.NoError(t, w.run(time.Minute))
	nodes := w.listHonestRunningNodes()
	for round := uint64(1); round <= releasedCount; round++ {
		if count := countNodes(nodes, func(n *node) bool { return n.hasRound(epoch.getKey(round)) }); count > 0 && count < len(nodes) {
			t.Fatalf("%d of %d nodes hold round %d", count, len(nodes), round)
		}
	}
}
