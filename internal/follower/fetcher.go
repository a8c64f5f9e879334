package follower

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

const (
	// hedgeDelay is the most that one slow upstream delays the request to the next.
	hedgeDelay = 200 * time.Millisecond
	// maxFlights bounds the distinct items that are fetched for clients at a time.
	maxFlights = 64
	// failureLifetime is how long a failed flight answers further requests. With maxFlights, it bounds the requests that
	// clients can cause at a validator for items that do not exist.
	failureLifetime = 100 * time.Millisecond
)

// The results of a failed fetch.
var (
	errAbsent       = errors.New("no upstream has it")
	errNotDelivered = errors.New("no upstream has delivered it")
	errTooManyItems = fmt.Errorf("%d other items are being fetched", maxFlights)
)

// copyFunc copies one item from an upstream to the archive.
type copyFunc func(context.Context, *api.Client) error

// itemKey identifies a round or a message.
type itemKey struct {
	kind          api.EventKind
	epoch, number uint64
}

// flight is one fetch that all clients of an item share.
type flight struct {
	done chan struct{}
	err  error
}

// fetcher obtains single items from whichever upstream delivers them.
type fetcher struct {
	lifetime  context.Context
	upstreams []*upstream
	// preferredIndex is the upstream that delivered last.
	preferredIndex atomic.Int64
	running        sync.WaitGroup

	mutex   sync.Mutex
	flights map[itemKey]*flight
}

func newFetcher(lifetime context.Context, upstreams []*upstream) *fetcher {
	return &fetcher{lifetime: lifetime, upstreams: upstreams, flights: map[itemKey]*flight{}}
}

// fetchShared is fetchItem for a client.
func (f *fetcher) fetchShared(ctx context.Context, key itemKey, copyItem copyFunc) error {
	joined, err := f.joinFlight(key, copyItem)
	if err != nil {
		return err
	}
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return errNotDelivered
	}
}

func (f *fetcher) joinFlight(key itemKey, copyItem copyFunc) (*flight, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case f.flights[key] != nil:
		return f.flights[key], nil
	case f.lifetime.Err() != nil:
		return nil, errNotDelivered
	case len(f.flights) == maxFlights:
		return nil, errTooManyItems
	}
	started := &flight{done: make(chan struct{})}
	f.flights[key] = started
	f.running.Go(func() {
		started.err = f.fetchItem(copyItem)
		close(started.done)
		if started.err != nil {
			sleep(f.lifetime, failureLifetime, nil)
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.flights, key)
	})
	return started, nil
}

// waitForFlights requires that the lifetime has ended.
func (f *fetcher) waitForFlights() {
	f.mutex.Lock()
	clear(f.flights) // The lock orders every joinFlight that saw an active lifetime before Wait.
	f.mutex.Unlock()
	f.running.Wait()
}

// fetchItem asks one upstream after another, the next one after a failure or hedgeDelay. It returns errAbsent only if all
// synced upstreams reply 404, so one honest upstream outweighs any number of others.
func (f *fetcher) fetchItem(copyItem copyFunc) error {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithTimeout(f.lifetime, requestTimeout)
	defer cancel()
	remaining, failure := f.listCandidates()
	results := make(chan error, len(remaining))
	for pendingCount := 0; pendingCount+len(remaining) > 0; {
		var hedge <-chan time.Time
		if len(remaining) > 0 {
			source := remaining[0]
			remaining = remaining[1:]
			pendingCount++
			attempts.Go(func() { results <- f.askUpstream(ctx, source, copyItem) })
			hedge = time.After(hedgeDelay)
		}
		select {
		case <-hedge:
		case err := <-results:
			pendingCount--
			if err == nil {
				return nil
			}
			if !errors.Is(err, api.ErrNotFound) {
				failure = errNotDelivered
			}
		}
	}
	return failure
}

func (f *fetcher) askUpstream(ctx context.Context, source *upstream, copyItem copyFunc) error {
	err := copyItem(ctx, source.client)
	source.recordIfInvalid(err)
	if err == nil {
		f.preferredIndex.Store(int64(source.position - 1))
	}
	return err
}

// listCandidates returns the upstreams that are not failing, or else all, and what it means if each of them replies 404.
func (f *fetcher) listCandidates() (candidates []*upstream, failure error) {
	preferredIndex := f.preferredIndex.Load()
	all := slices.Concat(f.upstreams[preferredIndex:], f.upstreams[:preferredIndex])
	failure = errNotDelivered
	for _, source := range all {
		switch source.getStatus().state {
		case stateSynced:
			failure = errAbsent
			candidates = append(candidates, source)
		case stateConnecting, stateDiverged:
			candidates = append(candidates, source)
		case stateOverdue, stateUnreachable, stateInvalid:
		}
	}
	if len(candidates) == 0 {
		return all, failure
	}
	return candidates, failure
}
