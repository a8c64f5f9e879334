package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const seedsGoneName = "seeds-gone"

// sizeFunc returns the weight of each side of a split, largest first.
type sizeFunc func(totalWeight, faultLimit int) []int

func sizeWithQuorum(totalWeight, faultLimit int) []int {
	return []int{totalWeight - faultLimit, faultLimit}
}

func sizeBelowQuorum(totalWeight, faultLimit int) []int {
	return sizeWithQuorum(totalWeight, faultLimit+1)
}

func sizeEqually(sideCount int) sizeFunc {
	return func(totalWeight, _ int) []int {
		sizes := make([]int, sideCount)
		for index := range totalWeight {
			sizes[index%sideCount]++
		}
		return sizes
	}
}

// split partitions the network, with the non-members spread evenly, and returns the members of each side.
func (s *script) split(ctx context.Context, sizeSides sizeFunc) ([][]manifest.Node, error) {
	sizes := sizeSides(s.totalWeight, s.faultLimit)
	unassigned := s.shuffleNodes(s.members)
	var memberSides, sides [][]manifest.Node
	for index, size := range sizes {
		// Uneven weights may not add up to size. A side then still has a quorum exactly if its size has.
		side := s.weights.SelectAtMost(unassigned, size)
		switch {
		case index == len(sizes)-1:
			side = unassigned
		case size >= s.totalWeight-s.faultLimit:
			side = s.weights.SelectAtLeast(unassigned, size)
		}
		unassigned = manifest.Subtract(unassigned, side)
		sizes[index] = s.weights.SumWeights(side)
		memberSides = append(memberSides, side)
		sides = append(sides, slices.Clone(side))
	}
	for index, node := range manifest.Subtract(s.observer.Manifest.Nodes, s.members) {
		sides[index%len(sides)] = append(sides[index%len(sides)], node)
	}
	s.observer.Progress.Printf("splitting the committee into weights %v", sizes)
	return memberSides, s.Partition(ctx, sides...)
}

// splitBriefly holds a split for a random eighth to third of the ceremony timeout.
func (s *script) splitBriefly(ctx context.Context, sizeSides sizeFunc) error {
	if _, err := s.split(ctx, sizeSides); err != nil {
		return err
	}
	if err := observer.Sleep(ctx, s.drawDuration(s.getCeremonyTimeout()/8, s.getCeremonyTimeout()/3)); err != nil {
		return err
	}
	return s.Heal(ctx)
}

// splitAndHealEarly expects every member to succeed by the deadline after a split that heals well before it.
func splitAndHealEarly(sizeSides sizeFunc) func(*script, context.Context) error {
	return func(s *script, ctx context.Context) error {
		if err := s.splitBriefly(ctx, sizeSides); err != nil {
			return err
		}
		return s.expectTimelySuccess(ctx, nil)
	}
}

// splitAndHealLate holds a split until after the deadline. A side with a quorum must succeed in time. The
// other expectations follow from who signed what, which depends on how far the ceremony had advanced.
func splitAndHealLate(sizeSides sizeFunc) func(*script, context.Context) error {
	return func(s *script, ctx context.Context) error {
		sides, err := s.split(ctx, sizeSides)
		if err != nil {
			return err
		}
		if s.weights.SumWeights(sides[0]) >= s.watch.Announcement.Quorum() {
			if err := s.expectTimelySuccess(ctx, slices.Concat(sides[1:]...)); err != nil {
				return err
			}
		}
		if err := observer.Sleep(ctx, time.Until(s.getDeadline())+history.ReactionTimeLimit); err != nil {
			return err
		}
		err = s.watch.WaitForStates(ctx, s.members, time.Now(), api.StateSucceeded, api.StateCertified, api.StateFailed, api.StateTimedOut)
		if err != nil {
			return err
		}
		total := countSignatures(s.watch, s.members)
		for _, side := range sides {
			counts := countSignatures(s.watch, side)
			// A member aborts only after it has synced with members that form a majority with it.
			if canAbort := isMajority(s.weights.SumWeights(side), s.totalWeight); (canAbort && counts.undecidedCount > 0) || (!canAbort && counts.abortedCount > 0) {
				return fmt.Errorf("on a side with %d of %d members, weight %d has aborted and weight %d is undecided after the deadline",
					len(side), len(s.members), counts.abortedCount, counts.undecidedCount)
			}
			expected := selectStatesDuringSplit(counts, total, s.totalWeight, s.faultLimit)
			s.observer.Progress.Printf("side of %d: %d confirmed, %d aborted; expecting %v", len(side), counts.confirmedCount, counts.abortedCount, expected)
			if err := s.watch.WaitForStates(ctx, side, time.Now(), expected...); err != nil {
				return err
			}
		}
		if err := s.Heal(ctx); err != nil {
			return err
		}
		return s.expectOutcomeAfterHeal(ctx, total)
	}
}

func isMajority(weight, totalWeight int) bool { return 2*weight > totalWeight }

// signatureCounts sums the members' weights by the last message of a ceremony that they signed.
type signatureCounts struct {
	confirmedCount, abortedCount int
	// undecidedCount counts members that signed neither message and hold no certificate.
	undecidedCount int
}

func countSignatures(watch *observer.Watch, members []manifest.Node) (counts signatureCounts) {
	for _, member := range members {
		epoch := watch.GetView(member).Epoch
		var own api.MemberProgress
		position := watch.Announcement.Position(member.ID())
		if position <= len(epoch.Members) {
			own = epoch.Members[position-1]
		}
		weight := watch.Announcement.Weight(position)
		switch {
		case own.Confirmed:
			counts.confirmedCount += weight
		case own.Aborted:
			counts.abortedCount += weight
		case epoch.State == api.StateTimedOut:
			counts.undecidedCount += weight
		}
	}
	return counts
}

// selectStatesDuringSplit returns the states that G4 allows on a side after the deadline. Aborts are signed
// during the split, so only those of the side meet. Confirmations may have crossed before it began.
func selectStatesDuringSplit(side, total signatureCounts, totalWeight, faultLimit int) []api.State {
	switch quorum := totalWeight - faultLimit; {
	case isMajority(side.abortedCount, totalWeight):
		return []api.State{api.StateFailed}
	case side.confirmedCount >= quorum:
		return []api.State{api.StateSucceeded}
	case total.confirmedCount >= quorum:
		return []api.State{api.StateSucceeded, api.StateCertified, api.StateTimedOut}
	default:
		return []api.State{api.StateTimedOut}
	}
}

func (s *script) expectOutcomeAfterHeal(ctx context.Context, total signatureCounts) error {
	switch {
	case total.confirmedCount >= s.watch.Announcement.Quorum():
		return s.expectCatchUp(ctx)
	case isMajority(total.abortedCount+total.undecidedCount, s.totalWeight):
		return s.expectFailureEverywhere(ctx)
	default:
		return s.watch.WaitForStates(ctx, s.members, time.Now(), api.StateTimedOut)
	}
}

func (s *script) killSeeds(context.Context) error {
	s.victims = s.observer.Manifest.SelectSeeds()
	if weight := s.weights.SumWeights(s.victims); weight > s.faultLimit {
		return fmt.Errorf("the seeds have weight %d, expected at most f = %d: raise --committee or select another --seed", weight, s.faultLimit)
	}
	s.Kill(s.victims)
	return nil
}

// recoverWithoutSeeds heals a split and restarts members on new addresses while every seed is down. The
// seeds return only after all other members have succeeded and all other tables are current.
func (s *script) recoverWithoutSeeds(ctx context.Context) error {
	if err := s.splitBriefly(ctx, sizeEqually(2)); err != nil {
		return err
	}
	moved := s.weights.SelectAtMost(s.shuffleNodes(manifest.Subtract(s.members, s.victims)), s.faultLimit-s.weights.SumWeights(s.victims))
	if err := s.restartOnNewAddresses(ctx, moved); err != nil {
		return err
	}
	if err := s.expectTimelySuccess(ctx, s.victims); err != nil {
		return err
	}
	if err := s.observer.WaitForNewestRecords(ctx, manifest.Subtract(s.observer.Manifest.Nodes, s.victims)); err != nil {
		return err
	}
	return s.restartAndExpectCatchUp(ctx)
}
