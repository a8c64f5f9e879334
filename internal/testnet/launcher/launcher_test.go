//go:build e2e

package launcher

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.uber.org/goleak"

	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

var testNode = manifest.Node{Name: "node", PeerAddress: "alpha:7400", APIAddress: "alpha:7401"}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// startScript starts testNode with a shell script in place of the binary.
func startScript(t *testing.T, script string) (*Launcher, <-chan error) {
	directory := t.TempDir()
	binary := filepath.Join(directory, "script")
	if err := os.WriteFile(binary, []byte("#!/bin/sh\n"+script), 0o700); err != nil {
		t.Fatal(err)
	}
	exits := make(chan error, 1)
	l, err := New(Config{
		Binary: binary, Manifest: &manifest.Manifest{}, DataDirectory: directory, LogDirectory: directory,
		NodeCount: 2000, BindHost: "127.0.0.1", OnExit: func(err error) { exits <- err },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	if err := l.Start(testNode); err != nil {
		t.Fatal(err)
	}
	return l, exits
}

func TestUnexpectedExitIsReportedWithLog(t *testing.T) {
	t.Setenv("TUVARA_SEED", "production")
	_, exits := startScript(t, `echo "procs=$GOMAXPROCS seed=[$TUVARA_SEED] $*" >&2; exit 7`)
	message := (<-exits).Error()
	for _, expected := range []string{"exit status 7", "procs=1 seed=[]", "--listen 127.0.0.1:7400 --advertise alpha:7400"} {
		if !strings.Contains(message, expected) {
			t.Errorf("error %q lacks %q", message, expected)
		}
	}
}

func TestKillIsNotReported(t *testing.T) {
	l, exits := startScript(t, "exec sleep 60")
	l.Kill(testNode)
	if l.IsRunning(testNode) {
		t.Error("the node runs after Kill")
	}
	l.Close()
	if len(exits) > 0 {
		t.Errorf("reported %v", <-exits)
	}
	if l.Start(testNode) == nil {
		t.Error("a closed launcher started a node")
	}
}

// The exit is reported only at the end of standard output, which the node's child process also holds.
func TestWatchdogKillsPausedNodeAndItsChildren(t *testing.T) {
	l, exits := startScript(t, "sleep 600 & wait")
	l.Pause(testNode)
	l.group.Kill()
	if err := <-exits; !strings.Contains(err.Error(), "killed") {
		t.Errorf("exit is %v, expected SIGKILL", err)
	}
}

func TestLimitErrorNamesEachExceededLimit(t *testing.T) {
	required := estimateResources(2000, 200)
	if err := compareResources(2000, required, required); err != nil {
		t.Fatal(err)
	}
	err := compareResources(2000, required, resources{descriptorCount: 1024, memoryBytes: 1 << 30, processCount: 500, threadCount: 4096})
	for _, expected := range []string{"file descriptors, but 1024", "MiB of memory, but 1024", "processes, but 500", "threads, but 4096"} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v lacks %q", err, expected)
		}
	}
	if err := CheckLimits(4, 4); err != nil {
		t.Errorf("4 nodes were refused: %v", err)
	}
	if err := CheckLimits(10_000_000, 4); err == nil || !strings.Contains(err.Error(), "memory") {
		t.Errorf("error for 10 million nodes is %v", err)
	}
}

func TestGivenFlagsReplaceTheDefaults(t *testing.T) {
	defaults := strings.Fields("--data a --api b --api-token-file c --advertise d")
	actual := strings.Join(replaceFlags(defaults, strings.Fields("--data x --api-token-file= --advertise y")), " ")
	if expected := "--api b --advertise d --data x --api-token-file= --advertise y"; actual != expected {
		t.Errorf("arguments are %q, expected %q", actual, expected)
	}
}
