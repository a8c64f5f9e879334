package faults

import (
	"context"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	minCrashCount = 8
	// maxCrashLoopUptime is the longest time from a start to the next kill in a crash loop.
	maxCrashLoopUptime = 2 * time.Second
)

// outage is one way to make nodes unavailable. A node that end leaves down is restarted.
type outage struct {
	begin, end func(context.Context, *Injector, []manifest.Node) error
}

var (
	killOutage = outage{
		begin: func(_ context.Context, i *Injector, nodes []manifest.Node) error { i.Kill(nodes); return nil },
		end: func(_ context.Context, i *Injector, nodes []manifest.Node) error {
			i.moveAddresses(nodes[:(len(nodes)+2)/3])
			return nil
		},
	}
	pauseOutage = outage{
		begin: func(_ context.Context, i *Injector, nodes []manifest.Node) error { i.Pause(nodes); return nil },
		end:   func(_ context.Context, i *Injector, nodes []manifest.Node) error { i.Resume(nodes); return nil },
	}
	cutOffOutage = outage{
		begin: func(ctx context.Context, i *Injector, nodes []manifest.Node) error { return i.CutOff(ctx, nodes) },
		end:   func(ctx context.Context, i *Injector, _ []manifest.Node) error { return i.Heal(ctx) },
	}
)

// failMinority keeps f members unavailable until all others have succeeded, and then expects them to catch up.
func failMinority(fault outage, selectVictims func(*script) []manifest.Node) func(*script, context.Context) error {
	return func(s *script, ctx context.Context) error {
		victims := selectVictims(s)
		if err := fault.begin(ctx, s.Injector, victims); err != nil {
			return err
		}
		if err := s.expectTimelySuccess(ctx, victims); err != nil {
			return err
		}
		if err := fault.end(ctx, s.Injector, victims); err != nil {
			return err
		}
		return s.restartAndExpectCatchUp(ctx)
	}
}

// killMembers kills percent of the weight, and at least f+1.
func killMembers(percent int) func(*script, context.Context) error {
	return func(s *script, _ context.Context) error {
		s.victims = s.weights.SelectAtLeast(s.shuffleNodes(s.members), max(s.faultLimit+1, s.totalWeight*percent/100))
		s.Kill(s.victims)
		return nil
	}
}

// expectCleanFailure expects failed from the running members at the deadline, or timed_out if they are no majority. It
// expects failed from all when the victims return.
func (s *script) expectCleanFailure(ctx context.Context) error {
	running := manifest.Subtract(s.members, s.victims)
	expected := api.StateTimedOut
	if isMajority(s.weights.SumWeights(running), s.totalWeight) {
		expected = api.StateFailed
	}
	if err := s.watch.WaitForStates(ctx, running, s.getDeadline().Add(history.ReactionTimeLimit), expected); err != nil {
		return err
	}
	if err := s.Restart(ctx, s.victims); err != nil {
		return err
	}
	return s.expectFailureEverywhere(ctx)
}

// killAllMembers restarts the whole committee twice, a third of it on new addresses: during the ceremony,
// which must still succeed in time, and after it.
func (s *script) killAllMembers(ctx context.Context) error {
	for range 2 {
		s.Kill(s.members)
		s.moveAddresses(s.selectRandom(s.members, len(s.members)/3))
		if err := s.Restart(ctx, s.members); err != nil {
			return err
		}
		if err := s.expectTimelySuccess(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}

// moveMinority restarts f members on new addresses.
func (s *script) moveMinority(ctx context.Context) error {
	if err := s.restartOnNewAddresses(ctx, selectRandomMinority(s)); err != nil {
		return err
	}
	return s.expectTimelySuccess(ctx, nil)
}

func (s *script) restartOnNewAddresses(ctx context.Context, nodes []manifest.Node) error {
	s.Kill(nodes)
	s.moveAddresses(nodes)
	return s.Restart(ctx, nodes)
}

// runCrashLoop kills and starts f members at random intervals, which also hit their start-up, until all
// others have succeeded and at least minCrashCount times.
func (s *script) runCrashLoop(ctx context.Context) error {
	victims := selectRandomMinority(s)
	waiter := observer.NewBackground(ctx)
	defer waiter.Stop()
	outcome := make(chan error, 1)
	waiter.Go(func(ctx context.Context) { outcome <- s.expectTimelySuccess(ctx, victims) })
	s.Kill(victims)
	for crashCount := 1; crashCount < minCrashCount || len(outcome) == 0; crashCount++ {
		if err := s.startProcesses(s.selectRandom(victims, len(victims)), false); err != nil {
			return err
		}
		if err := observer.Sleep(ctx, s.drawDuration(0, maxCrashLoopUptime)); err != nil {
			return err
		}
		s.Kill(victims)
	}
	if err := <-outcome; err != nil {
		return err
	}
	return s.restartAndExpectCatchUp(ctx)
}
