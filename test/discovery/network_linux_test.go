//go:build e2e

package main

import (
	"context"
	"flag"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	mebibyte = 1 << 20
	// ceremonyTimeout is long enough for a ceremony on a heavily loaded machine.
	ceremonyTimeout = 2 * time.Minute
)

var nodeBinary = flag.String("discovery.binary", "", "absolute path of an executable to run in place of this checkout's")

func TestMain(m *testing.M) { localnet.Main(m) }

// localNetwork adds the steps of this package's tests to a network of `tuvara run` processes.
type localNetwork struct{ *localnet.Network }

// runLocalNetwork is localnet.Run with short ceremony windows.
func runLocalNetwork(t *testing.T, options localnet.Options, drive func(context.Context, *localNetwork) error) {
	t.Helper()
	options.Binary = *nodeBinary
	options.Network = chain.Network{DealingWindow: 2 * time.Second, ComplaintWindow: time.Second, BeaconPeriod: getBeaconPeriod(options.NodeCount)}
	localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error { return drive(ctx, &localNetwork{network}) })
}

// getBeaconPeriod gives small networks a round per second, and large ones the default period.
func getBeaconPeriod(nodeCount int) time.Duration {
	if nodeCount > maxCommitteeSize {
		return 0
	}
	return time.Second
}

// restartOnNewAddress kills node, starts it on its spare address, and waits for its API.
func (n *localNetwork) restartOnNewAddress(ctx context.Context, node manifest.Node) error {
	n.Launcher.Kill(node)
	n.MoveNode(node)
	if err := n.Launcher.Start(n.LocateNode(node)); err != nil {
		return err
	}
	return n.WaitUntil(ctx, time.Now().Add(discoveryTimeout), func() error { return n.Connect(node).CheckLive(ctx) })
}

func (n *localNetwork) listNonSeeds() []manifest.Node {
	return manifest.Subtract(n.Manifest.Nodes, n.Manifest.SelectSeeds())
}

func (n *localNetwork) findProcesses(nodes []manifest.Node) ([]procfs.Proc, error) {
	processes := make([]procfs.Proc, len(nodes))
	return processes, observer.ForEach(nodes, func(index int, node manifest.Node) (err error) {
		processes[index], err = procfs.NewProc(n.Launcher.GetProcessID(node))
		return err
	})
}
