package faults

import (
	"context"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// script is the state of one running scenario.
type script struct {
	*Injector
	members                 []manifest.Node
	weights                 manifest.Weights
	totalWeight, faultLimit int
	// victims are the nodes that Scenario.setUp selected.
	victims []manifest.Node
	// watch is nil during Scenario.setUp.
	watch *observer.Watch
}

func (s *script) selectVictims(context.Context) error {
	s.victims = selectRandomMinority(s)
	return nil
}

func selectRandomMinority(s *script) []manifest.Node {
	return s.selectMinority(s.shuffleNodes(s.members))
}

func selectLightestMinority(s *script) []manifest.Node {
	return s.selectMinority(s.weights.SortLightestFirst(s.members))
}

func selectHeaviestMinority(s *script) []manifest.Node {
	members := s.weights.SortLightestFirst(s.members)
	slices.Reverse(members)
	return s.selectMinority(members)
}

// selectMinority returns members of a weight up to f, and prefers the first ones.
func (s *script) selectMinority(members []manifest.Node) []manifest.Node {
	selected := s.weights.SelectAtMost(members, s.faultLimit)
	s.observer.Progress.Printf("%d members of weight %d are faulty, and f is %d", len(selected), s.weights.SumWeights(selected), s.faultLimit)
	return selected
}

func selectFirstProposers(s *script) []manifest.Node {
	return s.selectMinority(s.observer.OrderByProposer(s.watch.Announcement, s.members))
}

func (s *script) getDeadline() time.Time { return s.watch.Announcement.CeremonyDeadline }

func (s *script) getCeremonyTimeout() time.Duration {
	return s.getDeadline().Sub(s.watch.Announcement.CeremonyStart)
}

// expectTimelySuccess expects all members except excluded to succeed by the deadline (G3).
func (s *script) expectTimelySuccess(ctx context.Context, excluded []manifest.Node) error {
	return s.watch.WaitForStates(ctx, manifest.Subtract(s.members, excluded), s.getDeadline(), api.StateSucceeded)
}

// expectCatchUp expects every member to obtain its share of a key that exists, also after the deadline (G6).
func (s *script) expectCatchUp(ctx context.Context) error {
	return s.watch.WaitForStates(ctx, s.members, time.Now().Add(history.GossipTimeLimit+s.getCeremonyTimeout()), api.StateSucceeded)
}

// restartAndExpectCatchUp starts the members that are down, and expects every member to succeed.
func (s *script) restartAndExpectCatchUp(ctx context.Context) error {
	if err := s.Restart(ctx, s.observer.Manifest.Nodes); err != nil {
		return err
	}
	return s.expectCatchUp(ctx)
}

// expectFailureEverywhere expects an existing failure certificate to reach every member.
func (s *script) expectFailureEverywhere(ctx context.Context) error {
	return s.watch.WaitForStates(ctx, s.members, time.Now().Add(history.GossipTimeLimit), api.StateFailed)
}
