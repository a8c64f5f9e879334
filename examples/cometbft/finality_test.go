//go:build e2e

package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// roundLog holds the time at which any sidecar first reported each round.
type roundLog struct {
	mutex      sync.Mutex
	firstTimes map[chainstate.RoundID]time.Time
}

// recordRounds follows the round events of all sidecars, across their restarts, until stop is called.
func (s *scenario) recordRounds() (stop func() map[chainstate.RoundID]time.Time) {
	log := &roundLog{firstTimes: map[chainstate.RoundID]time.Time{}}
	ctx, cancel := context.WithCancel(s.t.Context())
	var group sync.WaitGroup
	for _, validator := range s.validators {
		group.Go(func() {
			for ticks := time.Tick(pollInterval); ctx.Err() == nil; <-ticks {
				log.followStream(ctx, newSidecarClient(validator))
			}
		})
	}
	return func() map[chainstate.RoundID]time.Time {
		cancel()
		group.Wait()
		return log.firstTimes
	}
}

func (l *roundLog) followStream(ctx context.Context, client *api.Client) {
	stream, err := client.StreamEvents(ctx, api.EventRound)
	if err != nil {
		return
	}
	defer stream.Close()
	for {
		event, err := stream.Next()
		if err != nil {
			return
		}
		l.addRound(chainstate.RoundID{Epoch: event.Round.Epoch, Round: event.Round.Round})
	}
}

func (l *roundLog) addRound(id chainstate.RoundID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isKnown := l.firstTimes[id]; !isKnown {
		l.firstTimes[id] = time.Now()
	}
}

func (s *scenario) checkEachRoundFollowedItsBlock(blocks []chainstate.BlockRandomness, roundTimes map[chainstate.RoundID]time.Time) {
	var delays []time.Duration
	for _, block := range blocks {
		reportedAt, finalAt := roundTimes[block.RoundID], s.getEarliestFinalityTime(block.Height)
		if !reportedAt.After(finalAt) {
			s.t.Errorf("%+v was first reported at %s, expected after the precommit quorum of block %d at %s", block.RoundID, reportedAt, block.Height, finalAt)
		}
		delays = append(delays, reportedAt.Sub(finalAt))
	}
	slices.Sort(delays)
	s.t.Logf("a round followed its block's precommit quorum by at least %s, and by %s in the median", delays[0], delays[len(delays)/2])
}

// getEarliestFinalityTime returns a time before which no node had a precommit quorum for the block. All validators have
// this machine's clock and equal voting power. A precommit that the commit lacks has the zero time.
func (s *scenario) getEarliestFinalityTime(height int64) time.Time {
	result, err := s.validators[0].chainClient.Commit(s.t.Context(), &height)
	require.NoError(s.t, err)
	if result.Commit.Round > 0 {
		return result.Time // Another node may have decided in an earlier round.
	}
	var times []time.Time
	for _, precommit := range result.Commit.Signatures {
		times = append(times, precommit.Timestamp)
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[2*len(times)/3]
}
