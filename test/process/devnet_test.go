package process_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// newCommand returns a tuvara command that runs in directory and is killed when the test ends.
func newCommand(t *testing.T, directory, arguments string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), localnet.Timeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, localnet.BuildBinary(t), strings.Fields(arguments)...)
	command.Dir, command.Env = directory, append(os.Environ(), "TMPDIR="+directory)
	return command
}

func runCommand(t *testing.T, directory, arguments string, expectedExitCode int) (stdout []byte, stderr string) {
	t.Helper()
	var errorOutput bytes.Buffer
	command := newCommand(t, directory, arguments)
	command.Stderr = &errorOutput
	stdout, err := command.Output()
	if command.ProcessState.ExitCode() != expectedExitCode {
		t.Fatalf("tuvara %s: %v, expected exit code %d\n%s%s", arguments, err, expectedExitCode, stdout, &errorOutput)
	}
	return stdout, errorOutput.String()
}

func runForReport(t *testing.T, directory, arguments string, expectedExitCode, expectedEpochCount int) (report observer.Report) {
	t.Helper()
	stdout, _ := runCommand(t, directory, arguments+" --json", expectedExitCode)
	require.NoError(t, json.Unmarshal(stdout, &report))
	if len(report.Epochs) != expectedEpochCount {
		t.Fatalf("report has %d epochs, expected %d", len(report.Epochs), expectedEpochCount)
	}
	return report
}

func requireEmptyDirectory(t *testing.T, directory string) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Fatalf("directory has entries %v (error %v), expected none", entries, err)
	}
}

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

func TestDevnetRejectsBadFlags(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for arguments, expected := range map[string]string{
		"--validators 3":                    "--validators is 3",
		"--validators 9999999999":           "--validators is 9999999999",
		"--validators 5 --committee 6":      "--committee is 6",
		"--committee 3":                     "--committee is 3",
		"--committee 99999":                 "--committee is 99999",
		"--epochs 0":                        "--epochs is 0",
		"--burn -1s":                        "--burn is -1s",
		"--offline 10":                      "--offline is 10",
		"--ceremony-timeout -1s":            "--ceremony-timeout is -1s",
		"--churn NaN":                       "--churn is NaN",
		"--beacon-period 1500ms":            "beacon_period",
		"--faults flood":                    `scenario "flood" is unknown`,
		"--faults kill:never":               `phase is "never"`,
		"--faults kill --offline 1":         "--offline is 1",
		"--faults seeds-gone --committee 7": "--committee is 7",
	} {
		if _, stderr := runCommand(t, directory, "devnet "+arguments, 1); !strings.Contains(stderr, expected) {
			t.Errorf("devnet %s printed %q, expected %q", arguments, stderr, expected)
		}
	}
	requireEmptyDirectory(t, directory)

	require.NoError(t, os.WriteFile(filepath.Join(directory, "notes"), nil, 0o600))
	if _, stderr := runCommand(t, directory, "devnet --dir .", 1); !strings.Contains(stderr, "is not empty") {
		t.Errorf("devnet printed %q for a directory in use", stderr)
	}
}
