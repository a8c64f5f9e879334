package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// moveHandoverCount is the number of handovers of the scenario "moves".
const moveHandoverCount = 10

// move lists the members that move before one announcement, by the disk that they have afterwards.
type move struct{ emptyDisk, oldDisk, keptDisk []manifest.Node }

// moveBeforeEachHandover moves a third of each next committee, with no operator's step. It expects every member to get
// its share, and every node each epoch's rounds. An old disk is from before the previous announcement.
func (s *chainScript) moveBeforeEachHandover(ctx context.Context) error {
	var emptied []manifest.Node
	next, err := s.prepareMove(s.getHead().Announcement.Epoch+1, emptied)
	if err != nil {
		return err
	}
	for range moveHandoverCount {
		if err := s.expectActiveRounds(ctx); err != nil {
			return err
		}
		if err := s.applyMove(ctx, next); err != nil {
			return err
		}
		emptied = append(emptied, next.emptyDisk...)
		if next, err = s.prepareMove(s.getHead().Announcement.Epoch+2, emptied); err != nil {
			return err
		}
		if err := s.handOver(ctx); err != nil {
			return err
		}
	}
	return s.expectActiveRounds(ctx)
}

// prepareMove selects a third of the members of epoch, and backs up the disks that will be restored. Empty disks go
// to members that are not in emptied, so that any lasting harm adds up as fast as it can.
func (s *chainScript) prepareMove(epoch uint64, emptied []manifest.Node) (move, error) {
	members, err := s.observer.Manifest.SelectCommittee(len(s.getHead().Announcement.Members), uint(epoch-1))
	if err != nil {
		return move{}, err
	}
	// Seeds keep their addresses, because a node with an empty disk knows no other.
	movable := manifest.Subtract(members, s.observer.Manifest.SelectSeeds())
	movable = s.selectRandom(movable, len(movable))
	neverEmptied := manifest.Subtract(movable, emptied)
	movable = slices.Concat(neverEmptied, manifest.Subtract(movable, neverEmptied))
	var selected move
	for index, node := range movable[:min(len(movable), len(members)/3)] {
		// The epoch's parity gives a committee with only two moves an old and a kept disk in turn.
		switch {
		case 3*index < len(members)/3:
			selected.emptyDisk = append(selected.emptyDisk, node)
		case (index+int(epoch))%2 == 0:
			selected.oldDisk = append(selected.oldDisk, node)
		default:
			selected.keptDisk = append(selected.keptDisk, node)
		}
	}
	s.Pause(selected.oldDisk)
	defer s.Resume(selected.oldDisk)
	return selected, s.BackUpDisks(selected.oldDisk)
}

// applyMove returns when each moved node is active, because one that becomes active after an announcement does not vote.
func (s *chainScript) applyMove(ctx context.Context, selected move) error {
	moved := slices.Concat(selected.emptyDisk, selected.oldDisk, selected.keptDisk)
	s.observer.Progress.Printf("members move: %d with an empty disk, %d with an old one, %d with their own",
		len(selected.emptyDisk), len(selected.oldDisk), len(selected.keptDisk))
	s.Kill(selected.keptDisk)
	if err := errors.Join(s.EraseDisks(selected.emptyDisk), s.RestoreDisks(selected.oldDisk)); err != nil {
		return err
	}
	for _, node := range moved {
		s.observer.MoveNodeToUnusedAddress(node)
	}
	if err := s.Restart(ctx, moved); err != nil {
		return err
	}
	return s.observer.WaitForEach(ctx, moved, time.Now().Add(history.GossipTimeLimit), func(node manifest.Node) error {
		status, err := s.observer.Connect(node).GetStatus(ctx)
		address := s.observer.LocateNode(node).PeerAddress
		if err == nil && (status.Standby || status.GossipPeerCount == 0 || !slices.Contains(status.Addresses, address)) {
			return fmt.Errorf("standby is %t, with %d gossip peers and addresses %q; expected an active node at %s",
				status.Standby, status.GossipPeerCount, status.Addresses, address)
		}
		return err
	})
}

// expectActiveRounds waits for further blocks, and expects their rounds on every node.
func (s *chainScript) expectActiveRounds(ctx context.Context) error {
	first := s.getHead()
	if err := s.chain.WaitForBlocks(ctx, faultBlockCount); err != nil {
		return err
	}
	return s.readRounds(ctx, first.Announcement.Epoch, first.Round, first.Round+faultBlockCount)
}
