package faults

import (
	"context"
	"os"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	randomStepCount = 16
	maxRandomDelay  = 2 * time.Second
)

// runRandomSchedule applies overlapping faults to any number of nodes, and empties the disks of at most f
// members. It then removes all faults, and expects success by the deadline. The schedule ends early if it
// has used a third of the ceremony timeout.
func (s *script) runRandomSchedule(ctx context.Context) error {
	s.victims = selectRandomMinority(s)
	nodes := s.observer.Manifest.Nodes
	endTime := time.Now().Add(s.getCeremonyTimeout() / 3)
	for step := 0; step < randomStepCount && time.Now().Before(endTime); step++ {
		// The first steps add faults, so that the ceremony does not finish before the schedule affects it.
		applyStep := s.addRandomFault
		if step >= 2 && s.random.IntN(2) == 0 {
			applyStep = s.removeRandomFault
		}
		if err := applyStep(ctx, s.selectRandom(nodes, 1+s.random.IntN(len(nodes)-1))); err != nil {
			return err
		}
		if err := observer.Sleep(ctx, s.drawDuration(0, maxRandomDelay*time.Duration(min(step, 1)))); err != nil {
			return err
		}
	}
	s.Resume(nodes)
	if err := s.Heal(ctx); err != nil {
		return err
	}
	if err := s.Restart(ctx, nodes); err != nil {
		return err
	}
	return s.expectTimelySuccess(ctx, nil)
}

func (s *script) addRandomFault(ctx context.Context, nodes []manifest.Node) error {
	switch s.random.IntN(6) {
	case 0:
		s.Kill(nodes)
		s.moveAddresses(nodes[:len(nodes)/3])
	case 1:
		s.Pause(nodes)
	case 2:
		return s.loseDisks(s.selectRandom(s.victims, 1+s.random.IntN(len(s.victims))), os.RemoveAll)
	case 3:
		if err := s.Heal(ctx); err != nil {
			return err
		}
		return s.CutOff(ctx, nodes)
	default:
		if err := s.Heal(ctx); err != nil {
			return err
		}
		sizings := []sizeFunc{sizeWithQuorum, sizeBelowQuorum, sizeEqually(2), sizeEqually(3), sizeEqually(4)}
		_, err := s.split(ctx, sizings[s.random.IntN(len(sizings))])
		return err
	}
	return nil
}

func (s *script) removeRandomFault(ctx context.Context, nodes []manifest.Node) error {
	if s.random.IntN(2) == 0 {
		nodes = s.observer.Manifest.Nodes
	}
	switch s.random.IntN(3) {
	case 0:
		return s.Restart(ctx, nodes)
	case 1:
		s.Resume(nodes)
		return nil
	default:
		return s.Heal(ctx)
	}
}
