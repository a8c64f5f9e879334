package follower

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	backfillWindowSize = 16
	// backfillPause follows each window, and leaves about half of one core to the clients.
	backfillPause = 25 * time.Millisecond

	initialBackfillBackoff = time.Second
	maxBackfillBackoff     = 30 * time.Second
)

// sweep walks down one epoch's missing rounds, and then starts again. So rounds that no upstream has block no others.
type sweep struct {
	// seenRound is the highest round at the last selection. A gap above it is new, and restarts the sweep.
	seenRound uint64
	// cursor is the highest round of the next window.
	cursor       uint64
	failureCount int
	retryAt      time.Time
}

// backfiller fetches the missing rounds below each retained epoch's highest, newest first.
type backfiller struct {
	archive *archive
	fetcher *fetcher
	sweeps  map[uint64]*sweep
}

func newBackfiller(archive *archive, fetcher *fetcher) *backfiller {
	return &backfiller{archive: archive, fetcher: fetcher, sweeps: map[uint64]*sweep{}}
}

func (b *backfiller) run(ctx context.Context) {
	for ctx.Err() == nil {
		if b.fetchNextWindow() {
			sleep(ctx, backfillPause, nil)
		} else {
			sleep(ctx, initialBackfillBackoff, b.archive.gapSignal)
		}
	}
}

func (b *backfiller) fetchNextWindow() (hasWork bool) {
	for _, epoch := range b.archive.listRetainedEpochs() {
		if b.sweeps[epoch.number] == nil {
			b.sweeps[epoch.number] = &sweep{}
		}
		progress := b.sweeps[epoch.number]
		window := progress.selectWindow(b.archive.directory.rounds.ListRanges(epoch.number), epoch.highestRound)
		if len(window) == 0 {
			continue
		}
		if b.fetchWindow(epoch.number, window) {
			progress.failureCount = 0
		} else {
			progress.retryAt = time.Now().Add(timing.ComputeBackoff(initialBackfillBackoff, maxBackfillBackoff, progress.failureCount))
			progress.failureCount++
		}
		return true
	}
	return false
}

func (s *sweep) selectWindow(held []roundfile.Range, highestRound uint64) []uint64 {
	window := listMissingRounds(held, highestRound)
	if len(window) > 0 && window[0] > s.seenRound {
		*s = sweep{}
	}
	s.seenRound = highestRound
	if len(window) == 0 || time.Now().Before(s.retryAt) {
		return nil
	}
	if lower := listMissingRounds(held, s.cursor); len(lower) > 0 {
		window = lower
	}
	s.cursor = window[len(window)-1] - 1
	return window
}

// listMissingRounds returns the highest backfillWindowSize rounds up to lastRound that are not held, in descending order.
func listMissingRounds(held []roundfile.Range, lastRound uint64) (missing []uint64) {
	round := lastRound
	// The first range ends the last gap at round 1.
	for _, rounds := range slices.Backward(append([]roundfile.Range{{First: 1, Last: 0}}, held...)) {
		for ; round > rounds.Last && len(missing) < backfillWindowSize; round-- {
			missing = append(missing, round)
		}
		round = min(round, rounds.First-1)
	}
	return missing
}

func (b *backfiller) fetchWindow(epoch uint64, window []uint64) (hasProgress bool) {
	var fetches sync.WaitGroup
	var fetchedCount atomic.Int64
	for _, round := range window {
		fetches.Go(func() {
			err := b.fetcher.fetchItem(func(ctx context.Context, client *api.Client) error {
				return copyRound(ctx, client, b.archive, roundKey{epoch, round})
			})
			if err == nil {
				fetchedCount.Add(1)
			}
		})
	}
	fetches.Wait()
	return fetchedCount.Load() > 0
}
