//go:build e2e

package process_test

import (
	"encoding/json"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

func TestDevnetSucceedsWithFaultLimitOffline(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	report := runForReport(t, directory, "devnet --validators 9 --committee 7 --epochs 2 --burn 0s --offline 2 --dealing-window 200ms", 0, 2)
	for _, epoch := range report.Epochs {
		if epoch.Outcome != api.StateSucceeded || epoch.SucceededCount != 5 || epoch.QualifiedCount != 5 || epoch.InformedCount != 2 || !epoch.SignatureVerified {
			t.Errorf("unexpected result %+v", epoch)
		}
	}
	requireEmptyDirectory(t, directory)
}

func TestDevnetFailsCleanlyAboveFaultLimit(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	epoch := runForReport(t, directory, "devnet --validators 7 --epochs 1 --burn 0s --offline 3 --ceremony-timeout 2s --lead-time 3s --dir run", 3, 1).Epochs[0]
	if epoch.Outcome != api.StateFailed || epoch.FailedCount != 4 || epoch.SucceededCount != 0 || epoch.SignatureVerified {
		t.Errorf("unexpected result %+v", epoch)
	}
	runCommand(t, directory, "testnet check run/history.jsonl.gz", 0)
}

func TestDevnetRunsFaultScenario(t *testing.T) {
	t.Parallel()
	report := runForReport(t, t.TempDir(), "devnet --validators 7 --epochs 1 --burn 0s --faults kill:dealing --dealing-window 200ms", 0, 1)
	if report.Epochs[0].SucceededCount != 7 || len(report.History.AssertionCounts) != 8 {
		t.Errorf("result is %+v with assertions %v, expected 7 successes and all 8 guarantees", report.Epochs[0], report.History.AssertionCounts)
	}
}

func TestDevnetLeavesNoProcessBehind(t *testing.T) {
	t.Parallel()
	for signal, expectedExitCode := range map[syscall.Signal]int{syscall.SIGINT: 0, syscall.SIGKILL: -1} {
		t.Run(signal.String(), func(t *testing.T) {
			command := newCommand(t, t.TempDir(), "devnet --validators 4 --epochs 1 --burn 0s --keep --json")
			stdout, err := command.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, command.Start())
			var kept manifest.Manifest
			require.NoError(t, json.NewDecoder(stdout).Decode(&kept))
			if listeningCount := countListening(kept.Nodes); listeningCount != 4 {
				t.Fatalf("%d nodes listen with --keep, expected 4", listeningCount)
			}

			require.NoError(t, command.Process.Signal(signal))
			if err := command.Wait(); command.ProcessState.ExitCode() != expectedExitCode {
				t.Errorf("devnet ended with %v, expected exit code %d", err, expectedExitCode)
			}
			waitUntilStopped(t, kept.Nodes)
		})
	}
}

func countListening(nodes []manifest.Node) (count int) {
	for _, node := range nodes {
		if connection, err := net.Dial("tcp", node.APIAddress); err == nil {
			connection.Close()
			count++
		}
	}
	return count
}

func waitUntilStopped(t *testing.T, nodes []manifest.Node) {
	t.Helper()
	for deadline := time.Now().Add(localnet.Timeout); countListening(nodes) > 0; {
		if time.Now().After(deadline) {
			t.Fatalf("%d nodes still listen", countListening(nodes))
		}
		require.NoError(t, observer.Sleep(t.Context(), localnet.DefaultPollInterval))
	}
}
