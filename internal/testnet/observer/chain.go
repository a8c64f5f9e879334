package observer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// Block is a final block, with the round that it releases.
type Block struct {
	Announcement *chain.Announcement
	Round        uint64
}

// Chain simulates a chain whose blocks pace the beacon, and one chain node for each validator. It only releases rounds.
// It is safe for concurrent use.
type Chain struct {
	nodes         []manifest.Node
	blockInterval time.Duration

	mutex    sync.Mutex
	blocks   []Block
	isHalted bool
	// heights holds the number of blocks that each chain node has processed, and lags how many it stays behind.
	heights, lags map[chain.ValidatorID]int
	// changed is closed and replaced in every block interval, and on each other change.
	changed chan struct{}
}

// NewChain returns a chain that makes no block before [Chain.AdoptEpoch].
func NewChain(nodes []manifest.Node, blockInterval time.Duration) *Chain {
	return &Chain{
		nodes: nodes, blockInterval: blockInterval, isHalted: true,
		heights: map[chain.ValidatorID]int{}, lags: map[chain.ValidatorID]int{}, changed: make(chan struct{}),
	}
}

// Run makes blocks, and releases them through the clients of connect, until ctx ends. A later call continues the chain.
func (c *Chain) Run(ctx context.Context, connect func(manifest.Node) *api.Client) {
	var chainNodes sync.WaitGroup
	defer chainNodes.Wait()
	for _, node := range c.nodes {
		chainNodes.Go(func() { c.runChainNode(ctx, node.ID(), connect(node)) })
	}
	for Sleep(ctx, c.blockInterval) == nil {
		c.applyChange(func() {
			if !c.isHalted {
				head := c.blocks[len(c.blocks)-1]
				c.blocks = append(c.blocks, Block{head.Announcement, head.Round + 1})
			}
		})
	}
}

func (c *Chain) applyChange(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	close(c.changed)
	c.changed = make(chan struct{})
}

// AdoptEpoch adds the block with round 1 of a chain-paced epoch, and ends a halt.
func (c *Chain) AdoptEpoch(announcement *chain.Announcement) {
	c.applyChange(func() {
		c.blocks = append(c.blocks, Block{announcement, 1})
		c.isHalted = false
	})
}

// AdoptResult adopts the epoch of result if it is chain-paced and has a key.
func (c *Chain) AdoptResult(result *EpochResult) {
	if result.Announcement.IsChainPaced() && result.Report.Outcome == api.StateSucceeded {
		c.AdoptEpoch(result.Announcement)
	}
}

// SetHalted stops or resumes the blocks of the adopted epoch. The chain nodes keep repeating their releases.
func (c *Chain) SetHalted(isHalted bool) {
	c.applyChange(func() { c.isHalted = isHalted || len(c.blocks) == 0 })
}

// SetLag keeps the chain nodes of nodes blockCount blocks behind. One that is ahead of that makes no call.
func (c *Chain) SetLag(nodes []manifest.Node, blockCount int) {
	c.applyChange(func() {
		for _, node := range nodes {
			c.lags[node.ID()] = blockCount
		}
	})
}

// ReplayBlocks makes the chain nodes of nodes process every block again, as fast as they can.
func (c *Chain) ReplayBlocks(nodes []manifest.Node) {
	c.applyChange(func() {
		for _, node := range nodes {
			delete(c.heights, node.ID())
		}
	})
}

// ListBlocks returns the blocks so far, which the caller must not modify.
func (c *Chain) ListBlocks() []Block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clip(c.blocks)
}

// WaitForBlocks waits for blockCount further blocks, unless the chain has adopted no epoch.
func (c *Chain) WaitForBlocks(ctx context.Context, blockCount int) error {
	for height := len(c.ListBlocks()); height > 0 && len(c.ListBlocks()) < height+blockCount; {
		if err := Sleep(ctx, min(viewCheckInterval, c.blockInterval)); err != nil {
			return err
		}
	}
	return nil
}

// CountRounds returns the number of an epoch's rounds that have a block.
func (c *Chain) CountRounds(epoch uint64) uint64 {
	for _, block := range slices.Backward(c.ListBlocks()) {
		if block.Announcement.Epoch == epoch {
			return block.Round
		}
	}
	return 0
}

// runChainNode releases the round of each block, and repeats the last one of the previous epoch, which a restart loses.
// Once the node has lost an epoch, it continues with all older ones, because a restored disk can lack any of them.
func (c *Chain) runChainNode(ctx context.Context, id chain.ValidatorID, client *api.Client) {
	for mayLackEpochs := false; ctx.Err() == nil; {
		processed, changed := c.processBlock(id)
		isComplete := len(processed) > 0
		for epochCount := 1; len(processed) > 0 && (epochCount <= 2 || mayLackEpochs); epochCount++ {
			last := processed[len(processed)-1]
			wasLost, err := releaseBlock(ctx, client, last)
			mayLackEpochs = mayLackEpochs || wasLost
			isComplete = isComplete && !isUnreachable(err)
			processed = processed[:len(processed)-int(last.Round)]
		}
		mayLackEpochs = mayLackEpochs && !isComplete
		if changed != nil {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}
}

// processBlock advances a chain node by at most one block, and returns its blocks. changed is nil if it can advance again.
func (c *Chain) processBlock(id chain.ValidatorID) (processed []Block, changed <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target := len(c.blocks) - c.lags[id]
	if c.heights[id] > target {
		return nil, c.changed
	}
	c.heights[id] = min(c.heights[id]+1, target)
	if c.heights[id] < target {
		return c.blocks[:c.heights[id]], nil
	}
	return c.blocks[:target], c.changed
}

// releaseBlock announces the block's epoch again if the node has lost it. The next block repeats a release that fails.
func releaseBlock(ctx context.Context, client *api.Client, block Block) (wasLost bool, err error) {
	_, err = client.ReleaseRound(ctx, block.Announcement.Epoch, block.Round)
	if !errors.Is(err, api.ErrNotFound) {
		return false, err
	}
	if _, err = client.AnnounceEpoch(ctx, block.Announcement); err == nil {
		_, err = client.ReleaseRound(ctx, block.Announcement.Epoch, block.Round)
	}
	return true, err
}
