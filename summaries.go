package tuvara

import (
	"context"
	"sync"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
)

// ListEpochs returns up to limit epochs in descending order of epoch_start, then of number. The limit is from 1 to 1000.
func (n *Node) ListEpochs(limit int) ([]api.EpochSummary, error) {
	if limit < 1 || limit > api.MaxListedEpochs {
		return nil, api.Errorf(api.ErrInvalid, "limit is %d, expected 1 to %d", limit, api.MaxListedEpochs)
	}
	records, err := callService(n.lifetime, n, func(context.Context) ([]epochs.Record, error) { return n.epochs.ListRecords(limit) })
	if err != nil {
		return nil, err
	}
	summaries, now := make([]api.EpochSummary, len(records)), n.clock.Now().Wall
	for index, record := range records {
		key := summaryKey{record, now.Before(record.CeremonyDeadline)}
		summaries[index], err = n.summaries.getSummary(key, n.GetEpoch)
		if err != nil {
			return nil, err
		}
	}
	return summaries, nil
}

// summaryKey holds what the summary of a finished ceremony depends on, apart from the changes that cause an event.
type summaryKey struct {
	epochs.Record
	isBeforeDeadline bool
}

// summaryCache answers for finished ceremonies, which otherwise must be decoded from disk on every poll of the status
// page (journal/operator-interfaces.md). Every epoch event replaces it, which bounds it by the longest listing.
type summaryCache struct {
	mutex sync.Mutex
	byKey map[summaryKey]api.EpochSummary
}

func (c *summaryCache) reset() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byKey = nil
}

func (c *summaryCache) getSummary(key summaryKey, readEpoch func(uint64) (api.Epoch, error)) (api.EpochSummary, error) {
	c.mutex.Lock()
	if c.byKey == nil {
		c.byKey = map[summaryKey]api.EpochSummary{}
	}
	// After a reset during the read, the result goes to the discarded map.
	byKey := c.byKey
	cached, isCached := byKey[key]
	c.mutex.Unlock()
	if isCached {
		return cached, nil
	}
	epoch, err := readEpoch(key.Number)
	// A failure gets its missing members without an event if the epoch retires by the clock.
	isUnexplained := epoch.State == api.StateFailed && epoch.CountMembers().Dealt > 0 && len(epoch.Missing) == 0
	if err == nil && epoch.Phase == api.PhaseDone && !isUnexplained {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		byKey[key] = epoch.Summary()
	}
	return epoch.Summary(), err
}
