//go:build e2e

package beaconsim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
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

// restartAmidHandover restarts all nodes while the next committee, which replaces a third, has its mesh. The connections open
// within meshTime, under new blocks. It returns the time until every node has the rounds of the outage.
func (w *world) restartAmidHandover(current, next []*node, meshTime time.Duration) (recoveryTime time.Duration, _ error) {
	const blockInterval, outageBlockCount = 400 * time.Millisecond, 8
	w.startChainPacedEpoch(current)
	w.announceEpoch(2, next, w.Now().Add(time.Hour), chainPaced)
	_ = w.runBlocks(4, blockInterval)
	applyToEach(w.nodes, (*node).crash, nil)
	_ = w.runBlocks(outageBlockCount, blockInterval)
	for _, n := range w.nodes {
		n.usage = usage{}
		n.start()
		n.repeatReleases()
	}
	_ = w.run(time.Millisecond)
	for _, c := range w.mesh {
		c.isBlocked = true
		w.After(w.DrawDuration(0, meshTime), func() { c.isBlocked = false })
	}
	restartedAt := w.Now()
	for w.Now().Sub(restartedAt) < 2*meshTime && w.runBlocks(1, blockInterval) == nil {
		if n, _ := w.findMissingRound(restartedAt); n != nil {
			recoveryTime = w.Now().Sub(restartedAt) + blockInterval
		}
	}
	return recoveryTime, w.err
}

func computeMeanFrameCount(nodes []*node) (mean float64) {
	for _, n := range nodes {
		mean += float64(n.usage.frameCount) / float64(len(nodes))
	}
	return mean
}

// BenchmarkRestartAmidHandover reports the frames that the mean member of the current committee, and the mean joining one,
// sends and receives in the 12 s after a restart of all.
func BenchmarkRestartAmidHandover(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		joiningCount := *committeeSize / 3
		w := newWorld(seed, sim.Counters{}, *committeeSize+joiningCount)
		nodes := w.drawNodes(len(w.nodes))
		current, next := nodes[:*committeeSize], nodes[joiningCount:]
		w.drawLinks(randomLinkCount, nil)
		recoveryTime, err := w.restartAmidHandover(current, next, 6*time.Second)
		require.NoError(b, err)
		b.Logf("seed %d: all rounds after %s; %.0f frames per member, %.0f per joining member",
			seed, recoveryTime, computeMeanFrameCount(current), computeMeanFrameCount(nodes[*committeeSize:]))
	}
}
