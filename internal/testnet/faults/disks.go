package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	backupSuffix = ".backup"
	// A small disk has baseDiskSize, and diskSizePerMemberPair for each share of each dealing.
	baseDiskSize          = 8 << 20
	diskSizePerMemberPair = 2 << 10
)

// forEachDisk calls change with the data directory of each of nodes, in order.
func (i *Injector) forEachDisk(nodes []manifest.Node, change func(directory string) error) error {
	for _, node := range nodes {
		if err := change(i.launcher.DataPath(node)); err != nil {
			return fmt.Errorf("data directory of %s: %w", node.Name, err)
		}
	}
	return nil
}

// loseDisks kills nodes and applies change to their data directories. The fault ends with their restart.
func (i *Injector) loseDisks(nodes []manifest.Node, change func(directory string) error) error {
	i.Kill(nodes)
	i.beginFault(history.FaultDiskLost, nodes)
	return i.forEachDisk(nodes, change)
}

// EraseDisks kills nodes and deletes their data directories. The fault ends with their restart.
func (i *Injector) EraseDisks(nodes []manifest.Node) error { return i.loseDisks(nodes, os.RemoveAll) }

// BackUpDisks copies the data directories of nodes, which must be stopped or paused.
func (i *Injector) BackUpDisks(nodes []manifest.Node) error {
	return i.forEachDisk(nodes, backUpDirectory)
}

// RestoreDisks kills nodes and rolls their data directories back to the copies of BackUpDisks.
func (i *Injector) RestoreDisks(nodes []manifest.Node) error {
	return i.loseDisks(nodes, restoreDirectory)
}

// replaceDisks restarts f members with empty disks, during the ceremony and again after their success.
func (s *script) replaceDisks(ctx context.Context) error { return s.loseDisksTwice(ctx, os.RemoveAll) }

// restoreOldDisks backs up the disks of f members, lets them continue, and rolls them back twice: when the
// first member is confirming, and after their success.
func (s *script) restoreOldDisks(ctx context.Context) error {
	s.Pause(s.victims)
	if err := s.BackUpDisks(s.victims); err != nil {
		return err
	}
	s.Resume(s.victims)
	if err := s.watch.WaitForPhase(ctx, s.members, api.PhaseConfirming); err != nil {
		return err
	}
	return s.loseDisksTwice(ctx, restoreDirectory)
}

func (s *script) loseDisksTwice(ctx context.Context, change func(directory string) error) error {
	for range 2 {
		if err := s.loseDisks(s.victims, change); err != nil {
			return err
		}
		if err := s.Restart(ctx, s.victims); err != nil {
			return err
		}
		if err := errors.Join(s.expectTimelySuccess(ctx, s.victims), s.expectCatchUp(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// corruptDisks restarts f members with flipped bits in their files. Each must either succeed or exit with
// an error, and must recover with an empty disk.
func (s *script) corruptDisks(ctx context.Context) error {
	if err := s.loseDisks(s.victims, func(directory string) error { return corruptDirectory(directory, s.random) }); err != nil {
		return err
	}
	if err := s.startProcesses(s.victims, true); err != nil {
		return err
	}
	exited, err := s.waitForSuccessOrExit(ctx)
	if err != nil {
		return err
	}
	// A member that succeeded may still hold a corrupt record that it has not read, so all disks are replaced.
	s.observer.Progress.Printf("%d of %d members detected the corruption and exited", len(exited), len(s.victims))
	if err := s.loseDisks(s.victims, os.RemoveAll); err != nil {
		return err
	}
	return s.restartAndExpectCatchUp(ctx)
}

// waitForSuccessOrExit expects the members other than the victims to succeed in time, and each victim to
// succeed or to exit without a panic. It returns the victims that exited.
func (s *script) waitForSuccessOrExit(ctx context.Context) ([]manifest.Node, error) {
	if err := s.expectTimelySuccess(ctx, s.victims); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(history.GossipTimeLimit + s.getCeremonyTimeout())
	err := s.observer.WaitForEach(ctx, s.victims, deadline, func(victim manifest.Node) error {
		if !s.launcher.IsRunning(victim) {
			return nil
		}
		epoch, err := s.observer.Connect(victim).GetEpoch(ctx, s.watch.Announcement.Epoch)
		if err == nil && epoch.State != api.StateSucceeded {
			return fmt.Errorf("state %q, phase %q, reason %q", epoch.State, epoch.Phase, epoch.Reason)
		}
		return err
	})
	if err == nil {
		err = observer.ForEach(s.victims, func(_ int, victim manifest.Node) error { return checkNoPanic(s.launcher.LogPath(victim)) })
	}
	if err != nil {
		return nil, fmt.Errorf("expected success or a clean exit on %w", err)
	}
	return slices.DeleteFunc(slices.Clone(s.victims), s.launcher.IsRunning), nil
}

func checkNoPanic(logPath string) error {
	log, err := os.ReadFile(logPath)
	if bytes.Contains(log, []byte("\ngoroutine ")) {
		return fmt.Errorf("log %q has a stack trace", logPath)
	}
	return err
}

// mountSmallDisks moves the data of f members to file systems that fillDisks can fill quickly.
func (s *script) mountSmallDisks(ctx context.Context) error {
	s.victims = selectRandomMinority(s)
	sizeBytes := baseDiskSize + diskSizePerMemberPair*len(s.members)*len(s.members)
	if err := s.moveVictimData(func(directory string) error { return namespace.MountSmallDisk(directory, sizeBytes) }); err != nil {
		return err
	}
	if err := s.startProcesses(s.victims, true); err != nil {
		return err
	}
	defer s.endFault(history.FaultDown, s.victims)
	return s.waitForAPIs(ctx, s.victims)
}

// moveVictimData kills the victims, and preserves their files while remount changes the file system of each.
func (s *script) moveVictimData(remount func(directory string) error) error {
	s.Kill(s.victims)
	for _, step := range []func(string) error{removeFiller, backUpDirectory, remount, restoreDirectory} {
		if err := s.forEachDisk(s.victims, step); err != nil {
			return err
		}
	}
	return nil
}

// fillDisks fills the victims' file systems. Each must either succeed or exit with an error, and must then
// resume from the same files, with nothing lost, on a larger disk.
func (s *script) fillDisks(ctx context.Context) error {
	s.beginFault(history.FaultDiskFull, s.victims)
	s.Pause(s.victims) // The victims stay in their phase until all disks are full.
	if err := observer.ForEach(s.victims, func(_ int, victim manifest.Node) error { return fillDirectory(s.launcher.DataPath(victim)) }); err != nil {
		return fmt.Errorf("fill the disk of %w", err)
	}
	s.Resume(s.victims)
	exited, err := s.waitForSuccessOrExit(ctx)
	if err != nil {
		return err
	}
	s.observer.Progress.Printf("%d of %d members could not write and exited", len(exited), len(s.victims))
	if err := s.moveVictimData(namespace.UnmountSmallDisk); err != nil {
		return err
	}
	s.endFault(history.FaultDiskFull, s.victims)
	return s.restartAndExpectCatchUp(ctx)
}
