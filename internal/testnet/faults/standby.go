package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// startDuplicate starts a second instance of one member, with an empty disk on another address. Exactly one
// of the two must stand by and the other must succeed. Once the second is killed, the first must be active.
func (s *script) startDuplicate(ctx context.Context) error {
	victims := s.selectRandom(s.members, 1)
	original, duplicate := victims[0], describeDuplicate(victims[0])
	s.beginFault(history.FaultDuplicate, victims)
	if err := s.launcher.StartInstance(launcher.Instance{Node: duplicate, KeyPath: s.observer.Manifest.KeyPath(original)}); err != nil {
		return err
	}
	err := s.observer.WaitUntil(ctx, time.Now().Add(startTimeout), func() error {
		_, err := s.observer.Connect(duplicate).AnnounceEpoch(ctx, s.watch.Announcement)
		return err
	})
	if err != nil {
		return fmt.Errorf("announce to %s: %w", duplicate.Name, err)
	}
	if err := s.expectTimelySuccess(ctx, victims); err != nil {
		return err
	}
	deadline := time.Now().Add(history.GossipTimeLimit + s.getCeremonyTimeout())
	if err := s.observer.WaitUntil(ctx, deadline, func() error { return s.checkOneActive(ctx, original, duplicate) }); err != nil {
		return err
	}
	s.launcher.Kill(duplicate)
	s.observer.Progress.Printf("one instance of %s was active; killed the second", original.Name)
	deadline = time.Now().Add(history.GossipTimeLimit + s.getCeremonyTimeout())
	if err := s.observer.WaitUntil(ctx, deadline, func() error { return s.checkOneActive(ctx, original) }); err != nil {
		return err
	}
	s.endFault(history.FaultDuplicate, victims)
	return nil
}

// describeDuplicate uses two ports of node's spare IP that address churn never publishes.
func describeDuplicate(node manifest.Node) manifest.Node {
	spareIP := getIP(node.SpareAddress)
	node.Name += "-duplicate"
	node.PeerAddress, node.APIAddress = net.JoinHostPort(spareIP, "7400"), net.JoinHostPort(spareIP, "7401")
	return node
}

// checkOneActive returns nil if exactly one of instances is not in standby, and that one has succeeded.
func (s *script) checkOneActive(ctx context.Context, instances ...manifest.Node) error {
	var activeStates []api.State
	for _, instance := range instances {
		client := s.observer.Connect(instance)
		status, statusError := client.GetStatus(ctx)
		epoch, epochError := client.GetEpoch(ctx, s.watch.Announcement.Epoch)
		if err := errors.Join(statusError, epochError); err != nil {
			return fmt.Errorf("%s: %w", instance.Name, err)
		}
		if !status.Standby {
			activeStates = append(activeStates, epoch.State)
		}
	}
	if len(activeStates) != 1 || activeStates[0] != api.StateSucceeded {
		return fmt.Errorf("the active ones among %d instances of %s have states %q, expected one that succeeded", len(instances), instances[0].Name, activeStates)
	}
	return nil
}
