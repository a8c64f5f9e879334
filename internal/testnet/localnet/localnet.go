// Package localnet runs a Go test against `tuvara run` processes on this machine, and checks the history of its calls.
package localnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/faults"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	// Timeout only ends a wait that would hang. It is not a target.
	Timeout = 2 * time.Minute

	// DefaultPollInterval suits a few dozen nodes.
	DefaultPollInterval = 50 * time.Millisecond
	// A failed test prints the last maxPrintedLogSize bytes of the first maxPrintedLogCount logs.
	maxPrintedLogCount = 12
	maxPrintedLogSize  = 16 << 10
)

// Options describes a network. Only NodeCount or Nodes is required.
type Options struct {
	NodeCount int
	// Nodes replaces NodeCount nodes with loopback addresses.
	Nodes []manifest.Node
	// Network sets the durations and the schedule of the network file.
	Network chain.Network
	// HasPublicAddresses leaves allow_private_addresses off.
	HasPublicAddresses bool
	// Binary defaults to the result of BuildBinary.
	Binary string
	Burn   time.Duration
	// ExtraArguments follow "--workers 1" in every `tuvara run` command.
	ExtraArguments []string
	PollInterval   time.Duration
	// StartsStopped leaves the start of the nodes to the test.
	StartsStopped bool
}

// Network is a generated network whose API calls and faults are recorded.
type Network struct {
	*observer.Observer
	*faults.Injector
	Launcher  *launcher.Launcher
	Nodes     []manifest.Node
	Directory string
}

// Run starts the nodes and calls test when their address tables are complete. The test fails if that returns an error,
// a node exits by itself, or the history violates a guarantee.
func Run(t testing.TB, options Options, test func(context.Context, *Network) error) *observer.Report {
	t.Helper()
	directory := t.TempDir()
	generated := generateManifest(t, directory, options)
	if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	processes, err := launcher.New(launcher.Config{
		Binary: options.Binary, Manifest: generated, Burn: options.Burn, NodeCount: len(generated.Nodes), OnExit: cancel,
		DataDirectory: filepath.Join(directory, "data"), LogDirectory: filepath.Join(directory, "logs"),
		ExtraArguments: append([]string{"--workers", "1"}, options.ExtraArguments...),
	})
	require.NoError(t, err)
	defer func() {
		processes.Close()
		for _, node := range generated.Nodes[:min(len(generated.Nodes), maxPrintedLogCount)] {
			if t.Failed() {
				t.Logf("log of %s:\n%s", node.Name, processes.ReadLogTail(node, maxPrintedLogSize))
			}
		}
	}()

	config := observer.Config{Manifest: generated, Progress: observer.NewProgress(t.Output()), PollInterval: cmp.Or(options.PollInterval, DefaultPollInterval)}
	report, err := observer.RunSession(config, filepath.Join(directory, "history.jsonl.gz"), false, func(o *observer.Observer, _ *observer.Report) error {
		network := &Network{Observer: o, Injector: faults.NewInjector(o, processes, 1), Launcher: processes, Nodes: generated.Nodes, Directory: directory}
		if !options.StartsStopped {
			if _, err := network.StartNodes(ctx, network.Nodes); err != nil {
				return err
			}
		}
		return test(ctx, network)
	})
	require.NoError(t, errors.Join(context.Cause(ctx), err))
	return report
}

func generateManifest(t testing.TB, directory string, options Options) *manifest.Manifest {
	t.Helper()
	if options.Nodes == nil {
		options.Nodes = ReserveNodes(t, options.NodeCount)
	}
	require.NoError(t, launcher.CheckLimits(len(options.Nodes), min(len(options.Nodes), chain.DefaultCommitteeSize)))
	options.Network.ChainID = cmp.Or(options.Network.ChainID, "tuvara-localnet")
	options.Network.AllowPrivateAddresses = !options.HasPublicAddresses
	generated, err := manifest.Generate(directory, options.Network, options.Nodes)
	require.NoError(t, err)
	return generated
}

// ReserveNodes returns nodes with loopback addresses that stay unused by others until the test ends.
func ReserveNodes(t testing.TB, nodeCount int) []manifest.Node {
	t.Helper()
	nodes, reservation, err := manifest.ReserveLoopback(nodeCount)
	require.NoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	return nodes
}

// StartNodes starts nodes, and returns the seconds from the last start until their address tables were complete.
func (n *Network) StartNodes(ctx context.Context, nodes []manifest.Node) (float64, error) {
	if err := n.Launcher.StartSeedsFirst(ctx, nodes); err != nil {
		return 0, err
	}
	return n.WaitForTables(ctx, nodes, Timeout)
}

// WaitForEpoch polls node until its view of the epoch satisfies condition, and returns that view.
func (n *Network) WaitForEpoch(ctx context.Context, node manifest.Node, number uint64, condition func(api.Epoch) bool) (epoch api.Epoch, err error) {
	err = n.WaitUntil(ctx, time.Now().Add(Timeout), func() (err error) {
		epoch, err = n.Connect(node).GetEpoch(ctx, number)
		if err == nil && !condition(epoch) {
			return fmt.Errorf("epoch %d on %s: state %q, phase %q, reason %q", number, node.Name, epoch.State, epoch.Phase, epoch.Reason)
		}
		return err
	})
	return epoch, err
}

// RunInNamespaces runs the calling test again in a process with private network and mount namespaces, and calls test
// there. Where those cannot be created the test is skipped, unless the variable CI is set.
func RunInNamespaces(t *testing.T, test func()) {
	t.Helper()
	if namespace.IsInside() {
		require.NoError(t, namespace.Enter())
		test()
		return
	}
	// A second process must not write the log by which `go test` caches results.
	arguments := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(argument string) bool { return strings.HasPrefix(argument, "-test.testlogfile") })
	arguments = append(arguments, "-test.count=1", "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	exitCode, err := namespace.Rerun(t.Context(), arguments, t.Output(), t.Output())
	if errors.Is(err, namespace.ErrUnavailable) && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	if err != nil || exitCode != 0 {
		t.Fatalf("the test in the namespaces ended with exit code %d and error %v", exitCode, err)
	}
}
