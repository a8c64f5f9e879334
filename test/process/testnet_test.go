//go:build e2e

package process_test

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/multihost"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

func TestTestnetRunsEpochsOnSeveralHosts(t *testing.T) {
	t.Parallel()
	var hosts []string
	for _, node := range localnet.ReserveNodes(t, 6) {
		hosts = append(hosts, node.Host)
	}
	if hosts[0] == hosts[1] {
		t.Skip("this system has only one loopback IP")
	}
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "hosts"), []byte(strings.Join(hosts, "\n")+" 2\n"), 0o600))
	runCommand(t, directory, "testnet generate --hosts hosts --dir network --base-port 17400 --dedicated-members --dealing-window 200ms", 0)
	// After a SIGKILL of the previous start, its nodes hold their ports for a moment.
	previous, err := net.Listen("tcp", net.JoinHostPort(hosts[2], "17400"))
	require.NoError(t, err)
	time.AfterFunc(2*time.Second, func() { _ = previous.Close() })
	downHost := hosts[1]
	for _, host := range hosts {
		if host == downHost {
			continue
		}
		command := newCommand(t, directory, "testnet start --dir network --data data --burn 0s --host "+host)
		command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
	}

	observe := "testnet observe --dir network --committee 4 --lead-time 1s --poll-interval 100ms --first-epoch 7 --down " + downHost
	report := runForReport(t, directory, observe+" --output output --epochs 2 --rotate", 0, 2)
	for index, epoch := range report.Epochs {
		if epoch.Epoch != uint64(7+index) || epoch.SucceededCount != 3 || epoch.InformedCount != 3 || !epoch.SignatureVerified {
			t.Errorf("unexpected result %+v", epoch)
		}
		readOutput := func(suffix string) []byte {
			content, err := os.ReadFile(filepath.Join(directory, "output", fmt.Sprintf("epoch-%d-%s", epoch.Epoch, suffix)))
			require.NoError(t, err)
			return content
		}
		if members, expected := string(readOutput("member-hosts.txt")), strings.Join(hosts[index:index+4], "\n")+"\n"; members != expected {
			t.Errorf("member hosts are %q, expected %q", members, expected)
		}
		if failing := string(readOutput("failing-hosts.txt")); failing != downHost+"\n" {
			t.Errorf("failing hosts are %q, expected %s", failing, downHost)
		}
		var result observer.EpochResult
		require.NoError(t, json.Unmarshal(readOutput("result.json"), &result))
		if version := result.Announcement.ProtocolVersion; version != 3 {
			t.Errorf("protocol_version is %d, expected 3", version)
		}
		member := result.Members[3]
		if member.Epoch.State != api.StateSucceeded || len(member.Epoch.Timeline) == 0 || member.Before.Metrics == "" || member.After.Metrics == "" {
			t.Errorf("result of %s is incomplete: %+v", member.Name, member)
		}
	}

	if _, stderr := runCommand(t, directory, observe+" --output repeated", 1); !strings.Contains(stderr, "already holds epoch 8") {
		t.Errorf("observe printed %q for a used epoch number", stderr)
	}
	if _, stderr := runCommand(t, directory, observe+" --output early --first-epoch 9 --ceremony-timeout 20s", 1); !strings.Contains(stderr, "--ceremony-timeout") {
		t.Errorf("observe printed %q for an epoch that would precede epoch 8", stderr)
	}
	chainPaced := runForReport(t, directory, observe+" --output chain --first-epoch 9 --beacon-period chain --block-interval 100ms", 0, 1)
	if chainPaced.Epochs[0].RoundCount < 3 {
		t.Errorf("the chain-paced epoch has result %+v, expected at least 3 rounds", chainPaced.Epochs[0])
	}
	stdout, _ := runCommand(t, directory, "testnet churn --dir network --history churn.jsonl.gz --rate 20 --duration 3s", 0)
	var churn multihost.ChurnReport
	require.NoError(t, json.Unmarshal(stdout, &churn))
	if churn.ChangeCount == 0 {
		t.Errorf("churn changed no address: %s", stdout)
	}
	runCommand(t, directory, "testnet check output/epoch-7-history.jsonl.gz churn.jsonl.gz", 0)
}
