package process_test

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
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

func TestDevnetHandsOverChainPacedEpochs(t *testing.T) {
	t.Parallel()
	report := runForReport(t, t.TempDir(), "devnet --validators 6 --committee 4 --epochs 2 --burn 0s --beacon-period chain --block-interval 200ms", 0, 2)
	for _, epoch := range report.Epochs {
		if epoch.SucceededCount != 4 || epoch.RoundCount < 3 {
			t.Errorf("result is %+v, expected 4 shares and at least 3 rounds", epoch)
		}
	}
	if report.History.AssertionCounts[history.ReleasedRounds] == 0 {
		t.Errorf("assertions are %v, expected some for G11", report.History.AssertionCounts)
	}
}

func TestDevnetRejectsBadFlags(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for arguments, expected := range map[string]string{
		"--validators 3":                             "--validators is 3",
		"--validators 9999999999":                    "--validators is 9999999999",
		"--validators 5 --committee 6":               "--committee is 6",
		"--committee 3":                              "--committee is 3",
		"--committee 99999":                          "--committee is 99999",
		"--epochs 0":                                 "--epochs is 0",
		"--burn -1s":                                 "--burn is -1s",
		"--offline 10":                               "--offline is 10",
		"--ceremony-timeout -1s":                     "--ceremony-timeout is -1s",
		"--churn NaN":                                "--churn is NaN",
		"--beacon-period 1500ms":                     "beacon_period",
		"--protocol-version 4":                       "--protocol-version is 4",
		"--protocol-version 2 --dealers threshold":   "need --protocol-version 3",
		"--total-weight 4097":                        "--total-weight is 4097",
		"--dealers some":                             `--dealers is "some"`,
		"--protocol-version 1 --beacon-period chain": "needs --protocol-version 2",
		"--faults chain-halt --beacon-period 2s":     "--beacon-period is 2s",
		"--block-interval -1s":                       "--block-interval is -1s",
		"--faults flood":                             `scenario "flood" is unknown`,
		"--faults kill:never":                        `phase is "never"`,
		"--faults kill --offline 1":                  "--offline is 1",
		"--faults seeds-gone --committee 7":          "--committee is 7",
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
