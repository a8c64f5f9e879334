package beaconsim

import (
	"errors"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// chainPaced is the period of a chain-paced epoch.
	chainPaced    = time.Duration(chain.ChainPaced)
	mistakenRound = 1_000_000_000_000
	// comparisonTimeout is G9's limit for a node without a release. It may learn of a round only by comparisons with one
	// link at a time, on each hop.
	comparisonTimeout = time.Minute
)

// startChainPacedEpoch announces an epoch that succeeds, and adopts it when every running node has its key and its mesh.
func (w *world) startChainPacedEpoch(members []*node) *chainEpoch {
	w.adopted = w.startEpoch(members, chainPaced)
	return w.adopted
}

// finalizeBlocks adds blockCount blocks to the adopted epoch at once.
func (w *world) finalizeBlocks(blockCount int) {
	epoch := w.adopted
	epoch.blockTimes = append(epoch.blockTimes, slices.Repeat([]time.Time{w.Now()}, blockCount)...)
	round := uint64(len(epoch.blockTimes))
	for _, n := range w.nodes {
		w.After(n.chainLag, func() {
			if !n.isChainDown {
				n.releaseRound(epoch, round)
			}
		})
	}
}

func (w *world) runBlocks(blockCount int, interval time.Duration) error {
	for range blockCount {
		w.finalizeBlocks(1)
		_ = w.run(interval)
	}
	return w.err
}

// releaseRound makes the call of the node's chain node, and checks the reply.
func (n *node) releaseRound(epoch *chainEpoch, round uint64) {
	p := n.process
	if p == nil {
		return
	}
	record, isKnown := n.disk.epochs[epoch.Number]
	var expectedError error
	switch {
	case !isKnown:
		expectedError = api.ErrNotFound
	case record.IsCancelled:
		expectedError = api.ErrConflict
	default:
		p.releases[epoch.Number] = max(p.releases[epoch.Number], round)
		if !n.isMalicious && slices.Contains(epoch.members, n) {
			epoch.honestRelease = max(epoch.honestRelease, round)
		}
	}
	mark, err := p.service.ReleaseRound(epoch.Number, round)
	released := p.releases[epoch.Number]
	if !errors.Is(err, expectedError) || (err == nil && (mark < released || mark > max(released, n.highestRounds[epoch.Number]))) {
		n.world.reportViolation(n, "the release of %v gave mark %d and error %v, expected error %v", epoch.getKey(round), mark, err, expectedError)
	}
}

// repeatReleases releases the last round of each epoch that the chain node has reached.
func (n *node) repeatReleases() {
	for _, epoch := range n.world.epochs {
		if round := epoch.countDueRounds(n.world.Now().Add(-n.chainLag)); epoch.IsChainPaced() && round > 0 {
			n.releaseRound(epoch, round)
		}
	}
}

// replayBlocks releases every round again from genesis, at 20 blocks per second.
func (n *node) replayBlocks() {
	var delay time.Duration
	for _, epoch := range n.world.epochs {
		for index := range epoch.blockTimes {
			delay += 50 * time.Millisecond
			n.world.After(delay, func() { n.releaseRound(epoch, uint64(index+1)) })
		}
	}
}

// releaseByMistake releases mistakenRound on nodes. The rounds of the blocks may then be current nowhere, so from then on
// one client requests them, as a chain's proposer does.
func (w *world) releaseByMistake(epoch *chainEpoch, nodes []*node) {
	for _, n := range nodes {
		n.releaseRound(epoch, mistakenRound)
	}
	if epoch.hasMistakenRelease {
		return
	}
	epoch.hasMistakenRelease = true
	w.repeatEvery(time.Second, func() {
		if p := w.drawNodes(1)[0].process; p != nil {
			for round := range uint64(len(epoch.blockTimes)) {
				p.service.FetchRound(epoch.getKey(round + 1))
			}
		}
	})
}

// checkReleasedSignature checks G11. With at most f malicious members, every round needs an honest partial signature.
func (w *world) checkReleasedSignature(n *node, epoch *chainEpoch, round uint64) {
	released := n.process.releases[epoch.Number]
	switch {
	case round > epoch.honestRelease:
		w.reportViolation(n, "G11: round %v is signed, but honest members have releases only up to %d", epoch.getKey(round), epoch.honestRelease)
	case round > max(released, n.highestRounds[epoch.Number]):
		w.reportViolation(n, "G11: round %v is signed above the node's release mark", epoch.getKey(round))
	case round > released:
		w.counters["round signed below a verified one"]++
	}
	if n.clock.Skew().Abs() > time.Hour {
		w.counters["released round signed with a wrong clock"]++
	}
	if !n.hasMesh(n.disk.epochs[epoch.Number].Epoch) {
		w.counters["released round signed after the epoch's end"]++
	}
}

// watchBlock checks G9 for the round of the block that has just become final.
func (w *world) watchBlock(epoch *chainEpoch) {
	key := epoch.getKey(uint64(len(epoch.blockTimes)))
	settledAt := w.Now().Add(-settleTime)
	expectsRound := func(n *node) bool {
		planned, _ := n.process.plan.FindEpoch(epoch.Number)
		return planned.IsEligible() && planned.KeepsRounds && !n.disk.epochs[epoch.Number].AreRoundsPruned &&
			n.disturbedAt.Before(settledAt) && n.certifiedAt[epoch.Number].Before(settledAt)
	}
	w.After(settleTime, func() {
		released := filterNodes(w.listHonestRunningNodes(), func(n *node) bool { return n.process.releases[epoch.Number] >= key.Round })
		for _, timeout := range []time.Duration{deliveryTimeout, comparisonTimeout} {
			w.After(timeout-settleTime, func() {
				nodes := filterNodes(w.listHonestRunningNodes(), func(n *node) bool {
					return expectsRound(n) && (timeout == comparisonTimeout || slices.Contains(released, n))
				})
				signers := w.findLargestComponent(filterNodes(nodes, func(n *node) bool {
					return !n.isStandby && slices.Contains(epoch.members, n) && slices.Contains(released, n)
				}))
				if epoch.weighNodes(signers) >= epoch.announcement.Threshold && w.networkFaultAt.Before(settledAt) && !epoch.hasMistakenRelease {
					w.counters["block delivery checked"]++
					w.checkSpread(key, timeout, signers, nodes)
				}
			})
		}
	})
}

// findLargestComponent returns the largest subset of nodes that mesh connections among them can join.
func (w *world) findLargestComponent(nodes []*node) (largest []*node) {
	for len(nodes) > 0 {
		component := []*node{nodes[0]}
		nodes = nodes[1:]
		for index := 0; index < len(component); index++ {
			n := component[index]
			isNeighbour := func(peer *node) bool {
				return peer.side == n.side && !w.getMeshConnection(n.index, peer.index).isBlocked
			}
			component = append(component, filterNodes(nodes, isNeighbour)...)
			nodes = slices.DeleteFunc(nodes, isNeighbour)
		}
		if len(component) > len(largest) {
			largest = component
		}
	}
	return largest
}

// blockConnections blocks the mesh connection of each pair of nodes for which isBlocked holds, by their indexes in nodes.
func (w *world) blockConnections(nodes []*node, isBlocked func(lower, higher int) bool) {
	for higher := range nodes {
		for lower := range higher {
			w.getMeshConnection(nodes[lower].index, nodes[higher].index).isBlocked = isBlocked(lower, higher)
		}
	}
	w.networkFaultAt = w.Now()
}

// blockLinksBetween blocks the gossip links whose two ends are among nodes, and returns their number.
func (w *world) blockLinksBetween(nodes []*node) (count int) {
	for _, link := range w.links {
		if slices.Contains(nodes, link.ends[0]) && slices.Contains(nodes, link.ends[1]) {
			link.isBlocked = true
			count++
		}
	}
	return count
}
