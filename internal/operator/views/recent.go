package views

import (
	"errors"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// maxRecentViewCount exceeds the number of epochs that health and metrics read at one time.
const maxRecentViewCount = 2 * health.MaxReportedEpochs

// newViewTimeout is how long a reply waits for a newer view than the last.
const newViewTimeout = 200 * time.Millisecond

// RecentViews lets health, status and metrics reply while the disk stalls. The view of an epoch without a loaded
// ceremony, as on a non-member, is read from the disk. That of a loaded one waits for its running event, and computing a dealing
// for 1,000 members takes a large part of a second.
type RecentViews struct {
	guard store.StallGuard

	mutex       sync.Mutex
	lastByEpoch map[uint64]*api.Epoch
}

// FindView returns the last view if readView stalls, and nil if it fails.
func (r *RecentViews) FindView(epoch uint64, readView func(uint64) (api.Epoch, error)) *api.Epoch {
	timeout := store.StallTimeout
	if r.getLastView(epoch) != nil {
		timeout = newViewTimeout
	}
	view, err := store.CallWithin(&r.guard, timeout, func() (*api.Epoch, error) {
		view, err := readView(epoch)
		if err != nil {
			return nil, err
		}
		// A view that comes too late still serves the next reply.
		r.setLastView(epoch, &view)
		return &view, nil
	})
	if errors.Is(err, store.ErrStalled) {
		return r.getLastView(epoch)
	}
	return view
}

func (r *RecentViews) getLastView(epoch uint64) *api.Epoch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastByEpoch[epoch]
}

func (r *RecentViews) setLastView(epoch uint64, view *api.Epoch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastByEpoch == nil || len(r.lastByEpoch) > maxRecentViewCount {
		r.lastByEpoch = map[uint64]*api.Epoch{}
	}
	r.lastByEpoch[epoch] = view
}
