//go:build e2e

package beacon_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

// reader records the round events of one node. Its fields may be read after stop.
type reader struct {
	rounds []api.Round
	// maxInterval is the longest time between two events.
	maxInterval time.Duration
	stop        func()
}

func startReader(ctx context.Context, client *api.Client) (*reader, error) {
	stream, err := client.StreamEvents(ctx, api.EventRound)
	if err != nil {
		return nil, err
	}
	done := make(chan struct{})
	r := &reader{stop: func() {
		_ = stream.Close()
		<-done
	}}
	go func() {
		defer close(done)
		var receivedAt time.Time
		for event, err := stream.Next(); err == nil; event, err = stream.Next() {
			if len(r.rounds) > 0 {
				r.maxInterval = max(r.maxInterval, time.Since(receivedAt))
			}
			r.rounds, receivedAt = append(r.rounds, *event.Round), time.Now()
		}
	}()
	return r, nil
}

// checkRounds requires that each of expectedEpochs had one event per round from round 1 until the next one's start, and
// that the node still serves each round.
func (r *reader) checkRounds(ctx context.Context, client *api.Client, expectedEpochs []uint64) error {
	byEpoch := map[uint64][]api.Round{}
	for _, round := range slices.SortedFunc(slices.Values(r.rounds), func(a, b api.Round) int { return cmp.Compare(a.Round, b.Round) }) {
		byEpoch[round.Epoch] = append(byEpoch[round.Epoch], round)
	}
	if epochs := slices.Sorted(maps.Keys(byEpoch)); !slices.Equal(epochs, expectedEpochs) {
		return fmt.Errorf("epochs %v have rounds, expected %v", epochs, expectedEpochs)
	}
	var nextStart time.Time
	for _, number := range slices.Backward(expectedEpochs) {
		epoch, err := client.GetEpoch(ctx, number)
		if err != nil {
			return err
		}
		dueAt := epoch.EpochStart
		for index, round := range byEpoch[number] {
			if round.Round != uint64(index+1) || !round.Time.Equal(dueAt) {
				return fmt.Errorf("epoch %d has round %d at %s, expected round %d at %s", number, round.Round, round.Time, index+1, dueAt)
			}
			served, err := client.GetBeaconRound(ctx, number, round.Round)
			if err := cmp.Or(err, round.Verify(epoch.GroupKey)); err != nil {
				return err
			}
			if served.Signature != round.Signature {
				return fmt.Errorf("round %d of epoch %d has changed", round.Round, number)
			}
			dueAt = dueAt.Add(*period)
		}
		if epoch.Cancelled {
			continue
		}
		if dueAt.Before(nextStart) {
			return fmt.Errorf("epoch %d has no round at %s, before the next epoch's start at %s", number, dueAt, nextStart)
		}
		nextStart = epoch.EpochStart
	}
	return nil
}
