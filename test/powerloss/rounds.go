package main

import (
	"context"
	"fmt"

	"github.com/tuvara-chain/tuvara/api"
)

// servedRounds counts the rounds of an epoch that one member has served. The history's checker verifies their values.
type servedRounds struct{ epoch, count uint64 }

// recordNewRounds reads the rounds that the member has obtained since the last call. Errors are expected before the
// first round and after the power loss.
func (s *servedRounds) recordNewRounds(ctx context.Context, client *api.Client) {
	latest, err := client.GetLatestRound(ctx)
	if err != nil || latest.Epoch != s.epoch {
		return
	}
	for number := s.count + 1; number <= latest.Round; number++ {
		if _, err := client.GetBeaconRound(ctx, s.epoch, number); err != nil {
			return
		}
		s.count = number
	}
}

// checkSyncedRounds requires the restarted member to serve them again, and to know that their epoch has started.
func (s *servedRounds) checkSyncedRounds(ctx context.Context, client *api.Client) error {
	if s.count == 0 {
		return nil
	}
	for number := uint64(1); number <= s.count; number++ {
		if _, err := client.GetBeaconRound(ctx, s.epoch, number); err != nil {
			return fmt.Errorf("round %d of %d synced rounds is lost: %w", number, s.count, err)
		}
	}
	status, err := client.GetStatus(ctx)
	if err == nil && (status.ActiveEpoch == nil || *status.ActiveEpoch != s.epoch) {
		return fmt.Errorf("epoch %d has %d synced rounds, but is not the active_epoch", s.epoch, s.count)
	}
	return err
}
