package main

import (
	"context"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

// roundSyncDelay is the 10 s for which rounds wait for their shared commit, plus 2 s for a slow disk.
const roundSyncDelay = 12 * time.Second

// servedRounds holds when one member served the rounds of an epoch. The history's checker verifies their values.
type servedRounds struct {
	epoch uint64
	// servedAt is indexed by the round number minus 1.
	servedAt []time.Time
	// lastRunningAt is the start of the last request that the member answered.
	lastRunningAt time.Time
}

// recordNewRounds reads the rounds that the member has obtained since the last call. Errors are expected before the
// first round and after the power loss.
func (s *servedRounds) recordNewRounds(ctx context.Context, client *api.Client) {
	requestedAt := time.Now()
	latest, err := client.GetLatestRound(ctx)
	if err != nil || latest.Epoch != s.epoch {
		return
	}
	s.lastRunningAt = requestedAt
	for number := uint64(len(s.servedAt)) + 1; number <= latest.Round; number++ {
		if _, err := client.GetBeaconRound(ctx, s.epoch, number); err != nil {
			return
		}
		s.servedAt = append(s.servedAt, time.Now())
	}
}

// countSyncedRounds returns the number of rounds that had to be on disk at the power loss.
func (s *servedRounds) countSyncedRounds() (count uint64) {
	for _, servedAt := range s.servedAt {
		if s.lastRunningAt.Sub(servedAt) > roundSyncDelay {
			count++
		}
	}
	return count
}

// checkSyncedRounds requires the restarted member to serve its synced rounds, and to know that their epoch has started.
func (s *servedRounds) checkSyncedRounds(ctx context.Context, client *api.Client) error {
	syncedCount := s.countSyncedRounds()
	if syncedCount == 0 {
		return nil
	}
	for number := uint64(1); number <= syncedCount; number++ {
		if _, err := client.GetBeaconRound(ctx, s.epoch, number); err != nil {
			return fmt.Errorf("round %d of %d synced rounds is lost: %w", number, syncedCount, err)
		}
	}
	status, err := client.GetStatus(ctx)
	if err == nil && (status.ActiveEpoch == nil || *status.ActiveEpoch != s.epoch) {
		return fmt.Errorf("epoch %d has %d synced rounds, but is not the active_epoch", s.epoch, syncedCount)
	}
	return err
}
