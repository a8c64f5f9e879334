// Package process_test tests the tuvara binary as real processes with real sockets and disks.
package process_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	// The test cache cannot see the sources of the built binary. This import makes a change of the node rerun the tests.
	_ "github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/faults"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	// testTimeout only ends a test that would hang. It is not a target.
	testTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// binaryPath is the tuvara executable that TestMain builds.
var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "tuvara-process-test-")
	if err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "tuvara")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binaryPath, "../../cmd/tuvara").CombinedOutput(); err != nil {
		log.Panicf("build tuvara: %v\n%s", err, output)
	}
	m.Run()
}

// testNetwork is a running network whose API calls are recorded.
type testNetwork struct {
	*observer.Observer
	*faults.Injector
	nodes []manifest.Node
}

func reserveNodes(t *testing.T, nodeCount int) []manifest.Node {
	t.Helper()
	nodes, reservation, err := manifest.ReserveLoopback(nodeCount)
	require.NoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	return nodes
}

// runNetwork starts nodeCount nodes, calls test when their address tables are complete, and then checks the history.
func runNetwork(t *testing.T, nodeCount int, burn time.Duration, schedule *chain.Schedule, test func(context.Context, *testNetwork) error) {
	t.Helper()
	directory := t.TempDir()
	generated, err := manifest.Generate(directory, chain.Network{ChainID: "process-test", AllowPrivateAddresses: true, Schedule: schedule}, reserveNodes(t, nodeCount))
	require.NoError(t, err)
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	processes, err := launcher.New(launcher.Config{
		Binary: binaryPath, Manifest: generated, DataDirectory: directory, LogDirectory: directory,
		Burn: burn, NodeCount: nodeCount, ExtraArguments: []string{"--workers", "1"}, OnExit: cancel,
	})
	require.NoError(t, err)
	defer processes.Close()
	require.NoError(t, processes.Start(generated.Nodes...))

	config := observer.Config{Manifest: generated, Progress: observer.NewProgress(t.Output()), PollInterval: pollInterval}
	_, err = observer.RunSession(config, filepath.Join(directory, "history.jsonl.gz"), false, func(o *observer.Observer, _ *observer.Report) error {
		if _, err := o.WaitForTables(ctx, generated.Nodes, testTimeout); err != nil {
			return err
		}
		return test(ctx, &testNetwork{Observer: o, Injector: faults.NewInjector(o, processes, 1), nodes: generated.Nodes})
	})
	if err != nil {
		for _, node := range generated.Nodes {
			nodeLog, _ := os.ReadFile(processes.LogPath(node))
			t.Logf("log of %s:\n%s", node.Name, nodeLog)
		}
		t.Fatal(err)
	}
}

// waitForEpoch polls node until its view of the epoch satisfies condition, and returns that view.
func (n *testNetwork) waitForEpoch(ctx context.Context, node manifest.Node, number uint64, condition func(api.Epoch) bool) (epoch api.Epoch, err error) {
	err = n.WaitUntil(ctx, time.Now().Add(testTimeout), func() (err error) {
		if epoch, err = n.Connect(node).GetEpoch(ctx, number); err == nil && !condition(epoch) {
			return fmt.Errorf("epoch %d on %s: state %q, phase %q, reason %q", number, node.Name, epoch.State, epoch.Phase, epoch.Reason)
		}
		return err
	})
	return epoch, err
}

func (n *testNetwork) planFirstEpoch() observer.Plan {
	return observer.Plan{Epoch: 1, Members: n.nodes, LeadTime: time.Second, CeremonyTimeout: testTimeout / 2, TranscriptCount: len(n.nodes)}
}
