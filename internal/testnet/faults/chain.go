package faults

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	// faultBlockCount is the number of blocks for which a fault of a chain node lasts, and by which one lags.
	faultBlockCount = 4
	// deadLag is the lag of a chain node that makes no call.
	deadLag = math.MaxInt
	// haltDuration exceeds the delay of the condition beacon_stalled.
	haltDuration  = 20 * time.Second
	mistakenRound = 1_000_000_000_000
)

// EpochRunner runs the ceremony of the next committee. If that is chain-paced, the chain then adopts it.
type EpochRunner func(ctx context.Context, period chain.BeaconPeriod) (*chain.Announcement, error)

// chainScript is the state of a scenario whose faults are those of the chain. Its steps run in order.
type chainScript struct {
	*Injector
	chain    *observer.Chain
	runEpoch EpochRunner
}

type chainStep func(*chainScript, context.Context) error

var (
	laggingSteps = []chainStep{
		(*chainScript).lagAllButThreshold, (*chainScript).expectRounds, (*chainScript).lagOneMemberTooMany,
		lagMinority(faultBlockCount), (*chainScript).handOver, (*chainScript).expectRounds,
	}
	deadSteps   = []chainStep{lagMinority(deadLag), (*chainScript).expectRounds, (*chainScript).handOver, (*chainScript).expectRounds}
	replaySteps = []chainStep{(*chainScript).expectRounds, (*chainScript).handOver, (*chainScript).replayToEmptyDisks, (*chainScript).expectRounds}
	haltSteps   = []chainStep{
		(*chainScript).expectRounds, (*chainScript).haltAndRestartAll, (*chainScript).expectHealthyHalt, (*chainScript).handOver, (*chainScript).expectRounds,
	}
	mistakenReleaseSteps = []chainStep{
		(*chainScript).releaseTooFarOnMinority, (*chainScript).expectRounds, (*chainScript).haltAndExpectNoFurtherRound,
		(*chainScript).releaseTooFarEverywhere, (*chainScript).handOver, (*chainScript).expectRounds,
	}
	pacingChangeSteps = []chainStep{
		(*chainScript).expectRounds, (*chainScript).haltAndExpectNoFurtherRound, (*chainScript).handOverToClock,
		(*chainScript).restartMinority, (*chainScript).handOver, (*chainScript).expectRounds,
	}
)

// IsChainPaced reports whether the scenario's faults are those of the chain. [Scenario.RunChainFaults] injects them.
func (s *Scenario) IsChainPaced() bool { return len(s.chainSteps) > 0 }

// RunChainFaults runs a chain-paced scenario after blocks has adopted the first epoch.
func (s *Scenario) RunChainFaults(ctx context.Context, injector *Injector, blocks *observer.Chain, runEpoch EpochRunner) error {
	state := &chainScript{injector, blocks, runEpoch}
	defer blocks.SetLag(state.listNodes(), 0)
	for index, step := range s.chainSteps {
		if err := step(state, ctx); err != nil {
			return fmt.Errorf("scenario %s, step %d: %w", s.Name, index+1, err)
		}
	}
	return nil
}

func (s *chainScript) listNodes() []manifest.Node { return s.observer.Manifest.Nodes }

func (s *chainScript) getHead() observer.Block {
	blocks := s.chain.ListBlocks()
	return blocks[len(blocks)-1]
}

func (s *chainScript) listMembers() []manifest.Node {
	announcement := s.getHead().Announcement
	return slices.DeleteFunc(slices.Clone(s.listNodes()), func(node manifest.Node) bool { return announcement.ShareIndex(node.ID()) == 0 })
}

func (s *chainScript) collectWeights() manifest.Weights {
	return manifest.CollectWeights(s.getHead().Announcement)
}

// selectMinority returns members of weight f and half of the other validators.
func (s *chainScript) selectMinority() []manifest.Node {
	members := s.listMembers()
	others := manifest.Subtract(s.listNodes(), members)
	return slices.Concat(s.collectWeights().SelectAtMost(s.shuffleNodes(members), s.getHead().Announcement.FaultLimit()), s.selectRandom(others, len(others)/2))
}

func (s *chainScript) setLag(nodes []manifest.Node, blockCount int) {
	s.chain.SetLag(nodes, blockCount)
	s.chain.SetLag(manifest.Subtract(s.listNodes(), nodes), 0)
	s.observer.Progress.Printf("%d chain nodes fall behind", len(nodes))
}

func lagMinority(blockCount int) chainStep {
	return func(s *chainScript, _ context.Context) error {
		s.setLag(s.selectMinority(), blockCount)
		return nil
	}
}

func (s *chainScript) lagAllButThreshold(context.Context) error {
	current := s.collectWeights().SelectAtLeast(s.shuffleNodes(s.listMembers()), s.getHead().Announcement.Threshold)
	s.setLag(manifest.Subtract(s.listNodes(), current), deadLag)
	return nil
}

// lagOneMemberTooMany expects that fewer than t shares and all other validators cannot produce the newest block's round.
func (s *chainScript) lagOneMemberTooMany(ctx context.Context) error {
	announcement := s.getHead().Announcement
	s.setLag(s.collectWeights().SelectAtLeast(s.shuffleNodes(s.listMembers()), announcement.TotalWeight()-announcement.Threshold+1), faultBlockCount)
	if err := s.chain.WaitForBlocks(ctx, faultBlockCount); err != nil {
		return err
	}
	s.chain.SetHalted(true)
	defer s.chain.SetHalted(false)
	return s.expectLatestRound(ctx, s.getHead().Round-faultBlockCount)
}

// expectRounds waits for further blocks, and expects the round of every block so far on every node.
func (s *chainScript) expectRounds(ctx context.Context) error {
	if err := s.chain.WaitForBlocks(ctx, faultBlockCount); err != nil {
		return err
	}
	for blocks := s.chain.ListBlocks(); len(blocks) > 0; {
		last := blocks[len(blocks)-1]
		if err := s.readRounds(ctx, last.Announcement.Epoch, 1, last.Round); err != nil {
			return err
		}
		blocks = blocks[:len(blocks)-int(last.Round)]
	}
	return nil
}

func (s *chainScript) readRounds(ctx context.Context, epoch, firstRound, lastRound uint64) error {
	return s.observer.ReadReleasedRounds(ctx, epoch, firstRound, lastRound, s.listNodes(), func(api.BeaconRound) {})
}

// expectLatestRound expects that the latest round of every node becomes expected, and is still that a second later.
func (s *chainScript) expectLatestRound(ctx context.Context, expected uint64) error {
	epoch := s.getHead().Announcement.Epoch
	check := func(node manifest.Node) error {
		round, err := s.observer.Connect(node).GetLatestRound(ctx)
		if err == nil && (round.Epoch != epoch || round.Round != expected) {
			return fmt.Errorf("the latest round is %d of epoch %d, expected %d of epoch %d", round.Round, round.Epoch, expected, epoch)
		}
		return err
	}
	if err := s.observer.WaitForEach(ctx, s.listNodes(), time.Now().Add(history.GossipTimeLimit), check); err != nil {
		return err
	}
	return errors.Join(observer.Sleep(ctx, time.Second), s.observer.WaitForEach(ctx, s.listNodes(), time.Time{}, check))
}

func (s *chainScript) haltAndExpectNoFurtherRound(ctx context.Context) error {
	s.chain.SetHalted(true)
	s.observer.Progress.Printf("the chain halts")
	return s.expectLatestRound(ctx, s.getHead().Round)
}

// haltAndRestartAll makes every node lose its release and the rounds that it has not synced.
func (s *chainScript) haltAndRestartAll(ctx context.Context) error {
	s.chain.SetHalted(true)
	s.Kill(s.listNodes())
	return s.Restart(ctx, s.listNodes())
}

func (s *chainScript) expectHealthyHalt(ctx context.Context) error {
	if err := s.haltAndExpectNoFurtherRound(ctx); err != nil {
		return err
	}
	if err := observer.Sleep(ctx, haltDuration); err != nil {
		return err
	}
	return errors.Join(s.expectLatestRound(ctx, s.getHead().Round), observer.ForEach(s.listNodes(), func(_ int, node manifest.Node) error {
		status, err := s.observer.Connect(node).GetStatus(ctx)
		if slices.ContainsFunc(status.Conditions, func(condition api.Condition) bool { return condition.Code == api.ConditionBeaconStalled }) {
			return fmt.Errorf("a halted chain raises %s", api.ConditionBeaconStalled)
		}
		return err
	}))
}

func (s *chainScript) restartMinority(ctx context.Context) error {
	victims := s.selectMinority()
	s.Kill(victims)
	return s.Restart(ctx, victims)
}

// replayToEmptyDisks replays the chain on all chain nodes, a minority of whose nodes have lost their disks. It expects
// the members to obtain the shares of the active epoch.
func (s *chainScript) replayToEmptyDisks(ctx context.Context) error {
	victims := s.selectMinority()
	s.setLag(victims, deadLag)
	if err := errors.Join(s.EraseDisks(victims), s.Restart(ctx, victims)); err != nil {
		return err
	}
	s.chain.ReplayBlocks(s.listNodes())
	s.chain.SetLag(victims, 0)
	announcement := s.getHead().Announcement
	deadline := time.Now().Add(history.GossipTimeLimit + announcement.CeremonyDeadline.Sub(announcement.CeremonyStart))
	return s.observer.WaitForEach(ctx, s.listMembers(), deadline, func(member manifest.Node) error {
		view, err := s.observer.Connect(member).GetEpoch(ctx, announcement.Epoch)
		if err == nil && view.State != api.StateSucceeded {
			return fmt.Errorf("the active epoch %d has state %q, expected succeeded", announcement.Epoch, view.State)
		}
		return err
	})
}

func (s *chainScript) releaseTooFar(ctx context.Context, nodes []manifest.Node) error {
	s.observer.Progress.Printf("%d chain nodes release round %d", len(nodes), mistakenRound)
	return observer.ForEach(nodes, func(_ int, node manifest.Node) error {
		_, err := s.observer.Connect(node).ReleaseRound(ctx, s.getHead().Announcement.Epoch, mistakenRound)
		return err
	})
}

func (s *chainScript) releaseTooFarOnMinority(ctx context.Context) error {
	return s.releaseTooFar(ctx, s.selectMinority())
}

func (s *chainScript) releaseTooFarEverywhere(ctx context.Context) error {
	s.chain.SetHalted(false)
	if err := s.releaseTooFar(ctx, s.listNodes()); err != nil {
		return err
	}
	return s.readRounds(ctx, s.getHead().Announcement.Epoch, mistakenRound, mistakenRound)
}

func (s *chainScript) handOver(ctx context.Context) error {
	return s.activateNextEpoch(ctx, chain.ChainPaced)
}

func (s *chainScript) handOverToClock(ctx context.Context) error {
	return s.activateNextEpoch(ctx, chain.BeaconPeriod(time.Second))
}

func (s *chainScript) activateNextEpoch(ctx context.Context, period chain.BeaconPeriod) error {
	announcement, err := s.runEpoch(ctx, period)
	if err != nil {
		return err
	}
	if !announcement.IsChainPaced() {
		if err := observer.Sleep(ctx, time.Until(announcement.EpochStart)); err != nil {
			return err
		}
	}
	return s.observer.WaitForEach(ctx, s.listNodes(), time.Now().Add(history.GossipTimeLimit), func(node manifest.Node) error {
		round, err := s.observer.Connect(node).GetLatestRound(ctx)
		if err == nil && round.Epoch != announcement.Epoch {
			return fmt.Errorf("the latest round belongs to epoch %d, expected %d", round.Epoch, announcement.Epoch)
		}
		return err
	})
}
