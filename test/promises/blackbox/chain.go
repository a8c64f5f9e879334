package blackbox

import (
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

const blockInterval = time.Second

// blockProducer releases one round per block on every node whose chain node runs, and repeats earlier epochs' releases.
type blockProducer struct {
	mutex sync.Mutex
	// epoch signs the next block. It is 0 while the chain is halted.
	epoch      int
	lastRounds map[int]int // By epoch.
}

func (s *scenario) startBlocks() (_ *blockProducer, stop func()) {
	b := &blockProducer{lastRounds: map[int]int{}}
	return b, s.startWorkers(1, blockInterval, func(*rand.Rand) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.epoch != 0 {
			b.lastRounds[b.epoch]++
		}
		for epoch, round := range b.lastRounds {
			s.releaseRound(s.order, epoch, round)
		}
	})
}

func (b *blockProducer) setEpoch(epoch int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.epoch = epoch
}

func (b *blockProducer) getLastRound(epoch int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.lastRounds[epoch]
}

func (n *network) releaseRound(nodes []int, epoch, round int) {
	runParallel(nodes, func(node int) {
		if !n.machines[node].isChainDown.Load() {
			n.callNode(Entry{Node: node, Method: http.MethodPut, Path: formatEpochPath(epoch, "/release"), Request: encodeRelease(round)})
		}
	})
}

func (n *network) setChainDown(nodes []int, isDown bool) {
	for _, node := range nodes {
		n.machines[node].isChainDown.Store(isDown)
	}
}

// waitForReleasedRounds expects the rounds from first to last on all nodes.
func (n *network) waitForReleasedRounds(p promise, nodes []int, epoch, first, last int) {
	deadline := time.Now().Add(recoveryTimeout)
	for round := first; round <= last; round++ {
		n.waitForGoal(goal{Promise: p, Nodes: nodes, Path: formatRoundPath(epoch, round)}, deadline)
	}
}
