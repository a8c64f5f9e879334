//go:build e2e

package process_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/report"
)

// readMeasurement requires the report of epochCount epochs in which every node has every key and round.
func readMeasurement(t *testing.T, stdout []byte, outputDirectory string, epochCount, memberCount int) (measured report.Report) {
	t.Helper()
	require.NoError(t, json.Unmarshal(stdout, &measured))
	roundCount := 0
	for _, epoch := range measured.Plan.ListEpochs() {
		roundCount += int(epoch.CountRounds())
	}
	checks := measured.Checks
	if checks.KeyCount != epochCount*measured.NodeCount || checks.ShareCount != epochCount*memberCount ||
		checks.RoundCount != roundCount*measured.NodeCount || checks.AddressChangeCount == 0 {
		t.Errorf("checks are %+v, expected those of %d epochs, %d rounds and %d nodes", checks, epochCount, roundCount, measured.NodeCount)
	}
	for _, h := range measured.Handovers {
		if h.TimeToKey.Max <= h.Limit.CPU || h.Limit.CPU <= 0 || h.Cost.CPUSeconds.Max <= 0 || h.Cost.PeakMemoryMiB.Max <= 0 || len(h.Cost.Kinds) == 0 {
			t.Errorf("epoch %d has time to key %+v, limit %+v and cost %+v", h.Epoch, h.TimeToKey, h.Limit, h.Cost)
		}
	}
	for _, name := range []string{"report.md", "report.svg", "report.json"} {
		_, err := os.Stat(filepath.Join(outputDirectory, name))
		require.NoError(t, err)
	}
	return measured
}

func TestDevnetReportsHandoversWithFaults(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	stdout, _ := runCommand(t, directory, "devnet --validators 6 --committee 4 --burn 50ms --dealing-window 1s --complaint-window 1s --report output --json "+
		"--handovers stop,kill-all --lead-time 2s --adoption-delay 5s --idle-time 2s --fault-delay 50ms --outage 500ms", 0)
	measured := readMeasurement(t, stdout, filepath.Join(directory, "output"), 3, 4)
	if stopped, killed := measured.Handovers[1], measured.Handovers[2]; stopped.LiveMemberCount != 3 || killed.LastRestart < 0.5 {
		t.Errorf("the stop left %d members, and the last restart was at %v s; expected 3, and at least 0.5", stopped.LiveMemberCount, killed.LastRestart)
	}
}

func TestDevnetReportsARunOnThinLinksWithClosedPorts(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	stdout, _ := runCommand(t, directory, "devnet --validators 8 --committee 8 --epochs 1 --burn 20ms --report output --json "+
		"--upload-mbit 2 --download-mbit 4 --limited-percent 50 --closed-percent 13 --cores 2 --lead-time 2s --adoption-delay 5s --idle-time 2s", 0)
	measured := readMeasurement(t, stdout, filepath.Join(directory, "output"), 1, 8)
	if limit := measured.Handovers[0].Limit; limit.Link <= 0 || !strings.Contains(limit.Explanation[0], "4 live members on a core") {
		t.Errorf("the limit is %+v, expected one for the link, and 4 members on a core", limit)
	}
}

func TestTestnetHostResumesItsRunAfterAKill(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	hosts := localnet.ReserveNodes(t, 3)
	hostsFile := fmt.Sprintf("%s 2 link_mbit=25\n%s 2\n%s 2\n", hosts[0].Host, hosts[1].Host, hosts[2].Host)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "hosts"), []byte(hostsFile), 0o600))
	runCommand(t, directory, "testnet generate --hosts hosts --dir network --base-port 17400", 0)
	start := time.Now().Add(5 * time.Second).Truncate(time.Second)
	startHost := func(index int) *exec.Cmd {
		command := newCommand(t, directory, fmt.Sprintf("testnet run --dir network --data data --records records --host %s --start %d "+
			"--committee 4 --burn 300ms --lead-time 2s --adoption-delay 6s --idle-time 2s", hosts[index].Host, start.Unix()))
		command.Stderr = t.Output()
		require.NoError(t, command.Start())
		return command
	}
	commands := []*exec.Cmd{startHost(0), startHost(1), startHost(2)}
	// The first host has two members of the second ceremony, which starts at 12 s and burns for at least 1.2 s.
	<-time.After(time.Until(start.Add(12500 * time.Millisecond)))
	require.NoError(t, commands[0].Process.Kill())
	_ = commands[0].Wait()
	commands[0] = startHost(0)
	for _, command := range commands {
		require.NoError(t, command.Wait())
	}

	stdout, _ := runCommand(t, directory, "testnet report --output output --json records", 0)
	second := readMeasurement(t, stdout, filepath.Join(directory, "output"), 2, 4).Handovers[1]
	if second.LastRestart < 0.5 || second.Limit.Link <= 0 {
		t.Errorf("the last restart is at %v s and the link's limit is %v s, expected at least 0.5 and a positive one", second.LastRestart, second.Limit.Link)
	}
}

func TestMeasurementRejectsBadFlags(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for arguments, expected := range map[string]string{
		"devnet --handovers stop":                             "need --report",
		"devnet --upload-mbit 2":                              "need --report",
		"devnet --report output --limited-percent 5":          "needs --upload-mbit",
		"devnet --report output --cores=-1":                   "--cores is -1",
		"devnet --report output --faults kill":                "--report excludes",
		"devnet --report output --handovers flood":            `fault "flood"`,
		"devnet --report output --handovers kill-all:1s":      "adoption delay of kill-all is 1s",
		"devnet --report output --epochs 102":                 "more than 100 handovers",
		"devnet --report output --protocol-version 1":         "needs --protocol-version",
		"devnet --report output --binary ./missing":           "--binary",
		"devnet --report output --committee 5 --validators 4": "--committee is 5",
		"testnet report --output output .":                    "no file",
	} {
		if _, stderr := runCommand(t, directory, arguments, 1); !strings.Contains(stderr, expected) {
			t.Errorf("%s printed %q, expected %q", arguments, stderr, expected)
		}
	}
	requireEmptyDirectory(t, directory)
}
