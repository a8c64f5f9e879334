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

// sizeFunc returns the number of members on each side of a split, largest first.
type sizeFunc func(memberCount, faultLimit int) []int

func sizeWithQuorum(memberCount, faultLimit int) []int {
	return []int{memberCount - faultLimit, faultLimit}
}

func sizeBelowQuorum(memberCount, faultLimit int) []int {
	return sizeWithQuorum(memberCount, faultLimit+1)
}

func sizeEqually(sideCount int) sizeFunc {
	return func(memberCount, _ int) []int {
		sizes := make([]int, sideCount)
		for index := range memberCount {
			sizes[index%sideCount]++
		}
		return sizes
	}
}

// split partitions the network, with the non-members spread evenly, and returns the members of each side.
func (s *script) split(ctx context.Context, sizeSides sizeFunc) ([][]manifest.Node, error) {
	sizes := sizeSides(len(s.members), s.faultLimit)
	unassigned := s.selectRandom(s.members, len(s.members))
	var memberSides, sides [][]manifest.Node
	for _, size := range sizes {
		memberSides, sides = append(memberSides, unassigned[:size]), append(sides, slices.Clone(unassigned[:size]))
		unassigned = unassigned[size:]
	}
	for index, node := range manifest.Subtract(s.observer.Manifest.Nodes, s.members) {
		sides[index%len(sides)] = append(sides[index%len(sides)], node)
	}
	s.observer.Progress.Printf("splitting the committee into %v", sizes)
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
		if len(sides[0]) >= s.watch.Announcement.Quorum() {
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
			if canAbort := isMajority(len(side), len(s.members)); (canAbort && counts.undecidedCount > 0) || (!canAbort && counts.abortedCount > 0) {
				return fmt.Errorf("on a side with %d of %d members, %d have aborted and %d are undecided after the deadline",
					len(side), len(s.members), counts.abortedCount, counts.undecidedCount)
			}
			expected := selectStatesDuringSplit(counts, total, len(s.members), s.faultLimit)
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

func isMajority(count, memberCount int) bool { return 2*count > memberCount }

// signatureCounts counts members by the last message of a ceremony that they signed.
type signatureCounts struct {
	confirmedCount, abortedCount int
	// undecidedCount counts members that signed neither message and hold no certificate.
	undecidedCount int
}

func countSignatures(watch *observer.Watch, members []manifest.Node) (counts signatureCounts) {
	for _, member := range members {
		epoch := watch.GetView(member).Epoch
		var own api.MemberProgress
		if index := watch.Announcement.ShareIndex(member.ID()) - 1; index < len(epoch.Members) {
			own = epoch.Members[index]
		}
		switch {
		case own.Confirmed:
			counts.confirmedCount++
		case own.Aborted:
			counts.abortedCount++
		case epoch.State == api.StateTimedOut:
			counts.undecidedCount++
		}
	}
	return counts
}

// selectStatesDuringSplit returns the states that G4 allows on a side after the deadline. Aborts are signed
// during the split, so only those of the side meet. Confirmations may have crossed before it began.
func selectStatesDuringSplit(side, total signatureCounts, memberCount, faultLimit int) []api.State {
	switch quorum := memberCount - faultLimit; {
	case isMajority(side.abortedCount, memberCount):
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
	case isMajority(total.abortedCount+total.undecidedCount, len(s.members)):
		return s.expectFailureEverywhere(ctx)
	default:
		return s.watch.WaitForStates(ctx, s.members, time.Now(), api.StateTimedOut)
	}
}

func (s *script) killSeeds(context.Context) error {
	s.victims = s.observer.Manifest.SelectSeeds()
	s.Kill(s.victims)
	return nil
}

// recoverWithoutSeeds heals a split and restarts members on new addresses while every seed is down. The
// seeds return only after all other members have succeeded and all other tables are current.
func (s *script) recoverWithoutSeeds(ctx context.Context) error {
	if err := s.splitBriefly(ctx, sizeEqually(2)); err != nil {
		return err
	}
	moved := s.selectRandom(manifest.Subtract(s.members, s.victims), s.faultLimit-len(s.victims))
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
