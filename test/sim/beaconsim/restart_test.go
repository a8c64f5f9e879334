//go:build e2e

package beaconsim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// Asking every new connection for every epoch and every missed round takes 59 frames per connection.
func TestRestartOfAllMembersCausesFewFramesPerConnection(t *testing.T) {
	t.Parallel()
	const memberCount, epochCount, blockInterval, maxFramesPerConnection = 150, 4, 400 * time.Millisecond, 45
	w, members := newLinkedWorld(memberCount, memberCount)
	for range epochCount {
		w.startChainPacedEpoch(members)
		require.NoError(t, w.runBlocks(2, blockInterval))
	}
	applyToEach(members, (*node).crash, nil)
	require.NoError(t, w.runBlocks(8, blockInterval))
	for _, n := range members {
		n.usage = usage{}
		n.start()
		n.repeatReleases()
	}
	require.NoError(t, w.run(time.Millisecond))
	for _, c := range w.mesh {
		c.isBlocked = true
		w.After(w.DrawDuration(0, 3*time.Second), func() { c.isBlocked = false })
	}
	restartedAt := w.Now()
	require.NoError(t, w.waitForAllRounds(4*time.Second))
	recoveryTime := w.Now().Sub(restartedAt)
	require.NoError(t, w.run(5*time.Second))
	frameCount := 0
	for _, n := range members {
		frameCount += n.usage.frameCount
	}
	perConnection := float64(frameCount) / memberCount / (memberCount - 1)
	t.Logf("all rounds after %s, with %.1f frames per connection", recoveryTime, perConnection)
	if perConnection > maxFramesPerConnection {
		t.Errorf("a member sent and received %.1f frames per connection, expected at most %d", perConnection, maxFramesPerConnection)
	}
}
