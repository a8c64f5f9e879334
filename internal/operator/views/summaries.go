package views

import (
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
)

// summaryKey holds what the summary of a finished ceremony depends on, apart from the changes that cause an event.
type summaryKey struct {
	epochs.Record
	isBeforeDeadline bool
}

// SummaryCache answers for finished ceremonies, which otherwise must be decoded from disk on every poll of the status
// page (journal/operator-interfaces.md). Every epoch event replaces it, which bounds it by the longest listing.
type SummaryCache struct {
	mutex sync.Mutex
	byKey map[summaryKey]api.EpochSummary
}

// ListSummaries returns the summary of each record, from the cache or else from readEpoch.
func (c *SummaryCache) ListSummaries(records []epochs.Record, now time.Time, readEpoch func(uint64) (api.Epoch, error)) (summaries []api.EpochSummary, err error) {
	summaries = make([]api.EpochSummary, len(records))
	for index, record := range records {
		summaries[index], err = c.getSummary(summaryKey{record, now.Before(record.CeremonyDeadline)}, readEpoch)
		if err != nil {
			return nil, err
		}
	}
	return summaries, nil
}

func (c *SummaryCache) reset() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byKey = nil
}

func (c *SummaryCache) getSummary(key summaryKey, readEpoch func(uint64) (api.Epoch, error)) (api.EpochSummary, error) {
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
