//go:build e2e

package main

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var memberCount = flag.Int("powerloss.members", 0, "number of members on loop devices; needs root and mkfs.ext4")

func runCommand(t *testing.T, name string, arguments ...string) {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v: %s", name, arguments, err, output)
	}
}

func mountDisk(t *testing.T, directory string) {
	runCommand(t, "mount", "-o", "loop,commit=600", directory+".img", directory)
}

func createDisk(t *testing.T, directory string) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	runCommand(t, "mkfs.ext4", "-q", "-b", "4096", directory+".img", "64M")
	mountDisk(t, directory)
	t.Cleanup(func() { runCommand(t, "umount", "--lazy", directory) })
}

// dropUnsyncedWrites shuts the file system down without flushing its data or its journal, and mounts it again.
func dropUnsyncedWrites(t *testing.T, directory string) {
	shutDownFileSystem(t, directory)
	remountDisk(t, directory)
}

func shutDownFileSystem(t *testing.T, directory string) {
	const shutdownRequest, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	root, err := os.Open(directory)
	require.NoError(t, err)
	require.NoError(t, unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, noLogFlush))
	require.NoError(t, root.Close())
}

func remountDisk(t *testing.T, directory string) {
	runCommand(t, "umount", directory)
	mountDisk(t, directory)
}

func TestMembersKeepReportedStateAfterPowerLoss(t *testing.T) {
	if *memberCount == 0 {
		t.Skip("needs -powerloss.members")
	}
	for name, isDue := range map[string]func(api.Epoch) bool{
		"dealing": func(epoch api.Epoch) bool { return epoch.CountMembers().Dealt > 1 },
		"success": func(epoch api.Epoch) bool { return epoch.State == api.StateSucceeded },
	} {
		t.Run(name, func(t *testing.T) {
			localnet.RunInNamespaces(t, func() {
				options := localnet.Options{NodeCount: *memberCount, Burn: 20 * time.Millisecond, StartsStopped: true}
				localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error {
					return checkPowerLoss(ctx, t, network, isDue)
				})
			})
		})
	}
}

// checkPowerLoss records each member's state before and after the power loss. The history's checker compares them.
func checkPowerLoss(ctx context.Context, t *testing.T, network *localnet.Network, isDue func(api.Epoch) bool) error {
	start := time.Now().Truncate(time.Second)
	announcement := &chain.Announcement{Epoch: 1, CeremonyStart: start, CeremonyDeadline: start.Add(time.Hour), EpochStart: start.Add(time.Hour)}
	for _, node := range network.Nodes {
		createDisk(t, network.Launcher.DataPath(node))
		announcement.Members = append(announcement.Members, node.Validator)
	}
	_, err := network.StartNodes(ctx, network.Nodes)
	require.NoError(t, err)
	require.NoError(t, observer.ForEach(network.Nodes, func(_ int, node manifest.Node) error {
		if _, err := network.Connect(node).AnnounceEpoch(ctx, announcement); err != nil {
			return err
		}
		if _, err := network.WaitForEpoch(ctx, node, 1, isDue); err != nil {
			return err
		}
		return recordState(ctx, network.Connect(node), 1)
	}))
	network.Recorder.BeginFault(history.FaultExternal, manifest.CollectIDs(network.Nodes))
	network.Launcher.Kill(network.Nodes...)
	// Each member restarts alone, so it can fetch nothing back.
	for _, node := range network.Nodes {
		dropUnsyncedWrites(t, network.Launcher.DataPath(node))
		require.NoError(t, network.Launcher.Start(node))
		err := network.WaitUntil(ctx, time.Now().Add(20*time.Second), func() error { return recordState(ctx, network.Connect(node), 1) })
		if err != nil {
			return err
		}
		network.Launcher.Kill(node)
	}
	return nil
}
