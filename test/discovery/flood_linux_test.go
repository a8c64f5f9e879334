package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var floodDuration = flag.Duration("discovery.flood", 0, "duration of each flood in TestFloodedNodeStaysBounded; 0 skips it")

const (
	// The CPU limit is the sum of a peer's gossip and mesh budgets, with a margin for TLS and garbage collection.
	floodCPUBurst    = 3 * time.Second
	floodCPUFraction = 0.25
	floodMemoryLimit = 100 * mebibyte
	floodDiskLimit   = 8 * mebibyte
)

// TestFloodedNodeStaysBounded floods one node from the fourth member of a committee of four. The flooding
// member casts no useful vote, so the ceremony, which starts halfway through the flood, needs the flooded node.
func TestFloodedNodeStaysBounded(t *testing.T) {
	if *floodDuration == 0 {
		t.Skip("set -discovery.flood=20s to run the flood test")
	}
	for _, pattern := range floodPatterns {
		t.Run(pattern.name, func(t *testing.T) {
			t.Parallel()
			runLocalNetwork(t, launcher.Config{NodeCount: 4}, func(ctx context.Context, n *localNetwork) error { return n.runFlood(ctx, pattern) })
		})
	}
}

func (n *localNetwork) runFlood(ctx context.Context, pattern floodPattern) error {
	honest, source := n.Manifest.Nodes[:3], n.Manifest.Nodes[3]
	if _, err := n.startNodes(ctx, honest); err != nil {
		return err
	}
	startedAt := time.Now()
	var peer *floodPeer
	floods := observer.NewBackground(ctx)
	defer floods.Stop()
	// With this fault kind, the history checker allows the conflicting signatures of source.
	n.Recorder.BeginFault(history.FaultDuplicate, []chain.ValidatorID{source.ID()})
	_, err := runEpoch(ctx, n.Observer, observer.Plan{
		Epoch: 1, Members: n.Manifest.Nodes, Down: []manifest.Node{source}, LeadTime: *floodDuration / 2, CeremonyTimeout: ceremonyTimeout,
		InjectFaults: func(_ context.Context, watch *observer.Watch) (err error) {
			peer, err = startFloodPeer(floods, n.Manifest, source, honest[0], watch.Announcement, pattern)
			return err
		},
	})
	if err != nil {
		return err
	}
	_, publishErr := n.Connect(honest[1]).PutAddresses(ctx, []string{honest[1].PeerAddress, honest[1].SpareAddress})
	err = errors.Join(publishErr, n.WaitForNewestRecords(ctx, honest), observer.Sleep(ctx, time.Until(startedAt.Add(*floodDuration))))
	floods.Stop()
	n.Progress.Printf("offered on gossip: %+v; on mesh: %+v", peer.gossipLoad, peer.meshLoad)
	if peer.gossipLoad.frameCount == 0 || peer.meshLoad.frameCount == 0 {
		return errors.New("the flooding peer sent no frame on one kind of connection")
	}
	return errors.Join(err, n.checkFloodCost(honest[0], time.Since(startedAt)))
}

func (n *localNetwork) checkFloodCost(target manifest.Node, elapsed time.Duration) error {
	processes, err := n.findProcesses([]manifest.Node{target})
	if err != nil {
		return err
	}
	times, timesErr := processes[0].Stat()
	memory, memoryErr := processes[0].NewStatus()
	database, databaseErr := os.Stat(filepath.Join(n.launcher.DataPath(target), store.FileName))
	if err := errors.Join(timesErr, memoryErr, databaseErr); err != nil {
		return err
	}
	cost := fmt.Sprintf("in %.1f s the flooded node used %.1f CPU-seconds, a peak RSS of %d MiB and %d KiB of disk",
		elapsed.Seconds(), times.CPUTime(), memory.VmHWM/mebibyte, database.Size()>>10)
	cpuLimit := floodCPUBurst.Seconds() + floodCPUFraction*elapsed.Seconds()
	if times.CPUTime() > cpuLimit || memory.VmHWM > floodMemoryLimit || database.Size() > floodDiskLimit {
		return fmt.Errorf("%s, expected at most %.1f CPU-seconds, %d MiB and %d KiB", cost, cpuLimit, floodMemoryLimit/mebibyte, floodDiskLimit>>10)
	}
	n.Progress.Printf("%s", cost)
	return nil
}
