package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	mebibyte = 1 << 20
	// ceremonyTimeout is long enough for a ceremony on a heavily loaded machine.
	ceremonyTimeout = 2 * time.Minute
)

var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "tuvara-discovery-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "tuvara")
	build := exec.Command("go", "build", "-o", binaryPath, "github.com/tuvara-chain/tuvara/cmd/tuvara")
	if output, err := build.CombinedOutput(); err != nil {
		panic(fmt.Errorf("build tuvara: %w\n%s", err, output))
	}
	m.Run()
}

// localNetwork is a generated network on loopback whose nodes are `tuvara run` processes.
type localNetwork struct {
	*observer.Observer
	launcher  *launcher.Launcher
	directory string
}

// runLocalNetwork calls drive with no node running. The test fails if drive returns an error, a node exits
// by itself, or the history violates a guarantee.
func runLocalNetwork(t *testing.T, config launcher.Config, drive func(context.Context, *localNetwork) error) {
	t.Helper()
	require.NoError(t, launcher.CheckLimits(config.NodeCount, min(config.NodeCount, maxCommitteeSize)))
	nodes, reservation, err := manifest.ReserveLoopback(config.NodeCount)
	require.NoError(t, err)
	defer reservation.Close()
	directory := t.TempDir()
	config.Manifest, err = manifest.Generate(directory, chain.Network{
		ChainID: "tuvara-discovery", AllowPrivateAddresses: true,
		DealingWindow: 2 * time.Second, ComplaintWindow: time.Second, BeaconPeriod: getBeaconPeriod(config.NodeCount),
	}, nodes)
	require.NoError(t, err)

	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	config.Binary, config.OnExit = binaryPath, cancel
	config.DataDirectory, config.LogDirectory = filepath.Join(directory, "data"), filepath.Join(directory, "logs")
	config.ExtraArguments = append(config.ExtraArguments, "--workers", "1")
	processes, err := launcher.New(config)
	require.NoError(t, err)
	defer processes.Close()
	err = runObserver(config.Manifest, directory, t.Output(), func(o *observer.Observer) error {
		return drive(ctx, &localNetwork{Observer: o, launcher: processes, directory: directory})
	})
	require.NoError(t, errors.Join(context.Cause(ctx), err))
}

// getBeaconPeriod gives small networks a round per second, and large ones the default period.
func getBeaconPeriod(nodeCount int) time.Duration {
	if nodeCount > maxCommitteeSize {
		return 0
	}
	return time.Second
}

// startNodes starts nodes, and returns the seconds from the last start until their tables were complete.
func (n *localNetwork) startNodes(ctx context.Context, nodes []manifest.Node) (float64, error) {
	if err := n.launcher.StartSeedsFirst(ctx, nodes); err != nil {
		return 0, err
	}
	return n.WaitForTables(ctx, nodes, discoveryTimeout)
}

// restartOnNewAddress kills node, starts it on its spare address, and waits for its API.
func (n *localNetwork) restartOnNewAddress(ctx context.Context, node manifest.Node) error {
	n.launcher.Kill(node)
	n.MoveNode(node)
	if err := n.launcher.Start(n.LocateNode(node)); err != nil {
		return err
	}
	return n.WaitUntil(ctx, time.Now().Add(discoveryTimeout), func() error { return n.Connect(node).CheckLive(ctx) })
}

func (n *localNetwork) listNonSeeds() []manifest.Node {
	return manifest.Subtract(n.Manifest.Nodes, n.Manifest.SelectSeeds())
}

// findProcesses returns the process of each of nodes, which its --data argument identifies.
func (n *localNetwork) findProcesses(nodes []manifest.Node) ([]procfs.Proc, error) {
	processes, err := procfs.AllProcs()
	processByDataPath := map[string]procfs.Proc{}
	for _, process := range processes {
		arguments, _ := process.CmdLine() // A process that has exited has no arguments.
		if index := slices.Index(arguments, "--data"); index >= 0 && index+1 < len(arguments) {
			processByDataPath[arguments[index+1]] = process
		}
	}
	var found []procfs.Proc
	for _, node := range nodes {
		process, isRunning := processByDataPath[n.launcher.DataPath(node)]
		if !isRunning {
			return nil, cmp.Or(err, fmt.Errorf("%s has no process", node.Name))
		}
		found = append(found, process)
	}
	return found, nil
}
