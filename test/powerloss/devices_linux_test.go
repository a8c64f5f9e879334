//go:build e2e

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/diskio"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

func runWithLoopDevices(t *testing.T, test func()) {
	if *memberCount == 0 {
		t.Skip("needs -powerloss.members")
	}
	localnet.RunInNamespaces(t, test)
}

func TestServedRoundsAreOnDiskAfterPowerLoss(t *testing.T) {
	// These fill two data pages and part of a head.
	const nodeCount, roundCount = 4, 70
	runWithLoopDevices(t, func() {
		localnet.Run(t, localnet.Options{NodeCount: nodeCount, StartsStopped: true}, func(ctx context.Context, network *localnet.Network) error {
			for _, node := range network.Nodes {
				createDisk(t, network.Launcher.DataPath(node))
			}
			_, err := network.StartNodes(ctx, network.Nodes)
			require.NoError(t, err)
			_, err = network.RunEpoch(ctx, observer.Plan{Epoch: 1, Members: network.Nodes, CeremonyTimeout: time.Minute, BeaconPeriod: chain.ChainPaced})
			require.NoError(t, err)
			for round := uint64(1); round <= roundCount; round++ {
				require.NoError(t, observer.ForEach(network.Nodes, func(_ int, node manifest.Node) error {
					_, releaseError := network.Connect(node).ReleaseRound(ctx, 1, round)
					_, err := network.Connect(node).GetBeaconRound(ctx, 1, round)
					return errors.Join(releaseError, err)
				}))
			}
			network.Recorder.BeginFault(history.FaultExternal, manifest.CollectIDs(network.Nodes))
			network.Launcher.Kill(network.Nodes...)
			for _, node := range network.Nodes {
				dropUnsyncedWrites(t, network.Launcher.DataPath(node))
			}
			// Each node restarts alone, so it can fetch nothing back. The history's checker verifies the values.
			for _, node := range network.Nodes {
				require.NoError(t, network.Launcher.Start(node))
				client := api.NewClient(node.APIAddress, network.Manifest.Token)
				require.NoError(t, network.WaitUntil(ctx, time.Now().Add(localnet.Timeout), func() error { return client.CheckLive(ctx) }))
				for round := uint64(1); round <= roundCount; round++ {
					if _, err := network.Connect(node).GetBeaconRound(ctx, 1, round); err != nil {
						return fmt.Errorf("%s has lost round %d: %w", node.Name, round, err)
					}
				}
				network.Launcher.Kill(node)
			}
			return nil
		})
	})
}

// logSignal receives when a line is logged.
type logSignal chan struct{}

func (s logSignal) Write(line []byte) (int, error) {
	select {
	case s <- struct{}{}:
	default:
	}
	return len(line), nil
}

// The delay between the upgrade's first log line and the power loss grows until the upgrade finishes before it.
func TestUpgradeKeepsEveryRecordAfterPowerLoss(t *testing.T) {
	runWithLoopDevices(t, func() {
		older, mountPoint := readOlderDatabase(t, olderReleases[len(olderReleases)-1]), filepath.Join(t.TempDir(), "disk")
		createDisk(t, mountPoint)
		for delay, isFinished := 200*time.Microsecond, false; !isFinished; delay += delay / 2 {
			directory := filepath.Join(mountPoint, "data")
			path := filepath.Join(directory, store.FileName)
			require.NoError(t, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700), os.WriteFile(path, older.content, 0o600),
				diskio.SyncPath(path), diskio.SyncPath(directory), diskio.SyncPath(mountPoint)))
			started, result := make(logSignal, 1), make(chan error)
			go func() {
				database, err := store.Open(t.Context(), slog.New(slog.NewTextHandler(started, nil)), directory, older.id, older.chainID)
				if err == nil {
					_ = database.Close() // Fails after the shutdown.
				}
				result <- err
			}()
			select {
			case <-started:
			case err := <-result:
				t.Fatalf("Open returned %v before the test saw the upgrade begin", err)
			}
			time.Sleep(delay)
			shutDownFileSystem(t, mountPoint)
			err := <-result
			t.Logf("with a power loss after %s, Open returned %v", delay, err)
			isFinished = err == nil
			remountDisk(t, mountPoint)
			require.NoError(t, older.checkUpgrade(directory))
		}
	})
}
