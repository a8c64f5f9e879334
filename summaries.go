package tuvara

import (
	"slices"
	"sync"

	"github.com/tuvara-chain/tuvara/api"
)

const maxListedEpochs = 1000

// ListEpochs returns up to limit epochs, highest number first. The limit is from 1 to 1000.
func (n *Node) ListEpochs(limit int) ([]api.EpochSummary, error) {
	if limit < 1 || limit > maxListedEpochs {
		return nil, api.Errorf(api.ErrInvalid, "limit is %d, expected 1 to %d", limit, maxListedEpochs)
	}
	numbers := n.epochs.EpochNumbers()
	summaries := []api.EpochSummary{}
	for _, number := range slices.Backward(numbers[max(0, len(numbers)-limit):]) {
		summary, err := n.summaries.getSummary(number, n.epochs.Epoch)
		if err != nil {
			return nil, err
		}
		summaries = append(summaries, summary)
	}
	return summaries, nil
}

// summaryCache answers for finished ceremonies, which otherwise must be decoded from disk on every poll of the
// status page (journal/operator-interfaces.md). It holds one small entry per epoch.
type summaryCache struct {
	mutex   sync.Mutex
	byEpoch map[uint64]api.EpochSummary
}

func (c *summaryCache) recordChange(summary api.EpochSummary) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byEpoch[summary.Epoch] = summary
}

func (c *summaryCache) getSummary(number uint64, readEpoch func(uint64) (api.Epoch, error)) (api.EpochSummary, error) {
	c.mutex.Lock()
	cached := c.byEpoch[number]
	c.mutex.Unlock()
	if cached.Phase == api.PhaseDone {
		return cached, nil
	}
	epoch, err := readEpoch(number)
	if err != nil {
		return api.EpochSummary{}, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// An entry that recordChange wrote in the meantime may be newer than epoch.
	if _, exists := c.byEpoch[number]; !exists {
		c.byEpoch[number] = epoch.Summary()
	}
	return epoch.Summary(), nil
}
