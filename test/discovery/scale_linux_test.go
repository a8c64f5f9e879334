//go:build e2e

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var (
	scaleNodeCount = flag.Int("discovery.nodes", 40, "number of processes in TestDiscoveryAtScale")
	churnDuration  = flag.Duration("discovery.churn", 2*time.Second, "duration of the address changes in TestDiscoveryAtScale")
)

const (
	maxCommitteeSize   = 150
	churnRate          = 10
	movedNodeCount     = 3
	seedSampleInterval = 50 * time.Millisecond
)

// TestDiscoveryAtScale checks the seeds' connection bound, G7 and G8. It logs times and memory, and sets no limit on them.
func TestDiscoveryAtScale(t *testing.T) {
	t.Parallel()
	var check checkCommand
	runLocalNetwork(t, localnet.Options{NodeCount: *scaleNodeCount, StartsStopped: true, PollInterval: sampleInterval}, func(ctx context.Context, n *localNetwork) error {
		check.Out = n.Directory
		for _, step := range []func(context.Context) error{n.measureColdStart, n.measureEpochMemory, n.measureChanges} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		return n.logMemory("after address changes and table reads")
	})
	require.NoError(t, check.Run(t.Output()))
}

func (n *localNetwork) measureColdStart(ctx context.Context) error {
	seeds := n.Manifest.SelectSeeds()
	if _, err := n.StartNodes(ctx, seeds); err != nil {
		return err
	}
	processes, err := n.findProcesses(seeds)
	if err != nil {
		return err
	}
	var maxLinkCount, maxDescriptorCount int
	sampler := observer.NewBackground(ctx)
	sampler.Go(func(ctx context.Context) {
		for observer.Sleep(ctx, seedSampleInterval) == nil {
			for index, seed := range seeds {
				// A failed sample reads as 0.
				status, _ := n.Connect(seed).GetStatus(ctx)
				descriptorCount, _ := processes[index].FileDescriptorsLen()
				maxLinkCount, maxDescriptorCount = max(maxLinkCount, status.GossipPeerCount), max(maxDescriptorCount, descriptorCount)
			}
		}
	})
	seconds, err := n.StartNodes(ctx, n.Manifest.Nodes)
	sampler.Stop()
	if err != nil {
		return err
	}
	n.Progress.Printf("cold start: full tables %.1f s after the last start; each of %d seeds had at most %d gossip connections and %d descriptors",
		seconds, len(seeds), maxLinkCount, maxDescriptorCount)
	if maxLinkCount == 0 || maxLinkCount > gossip.MaxLinkCount {
		return fmt.Errorf("the busiest seed had %d gossip connections, expected 1 to %d", maxLinkCount, gossip.MaxLinkCount)
	}
	return nil
}

func (n *localNetwork) selectMembers() ([]manifest.Node, error) {
	return n.Manifest.SelectCommittee(min(maxCommitteeSize, len(n.Manifest.Nodes)/4), 0)
}

func (n *localNetwork) measureEpochMemory(ctx context.Context) error {
	members, err := n.selectMembers()
	if err != nil {
		return err
	}
	leadTime := time.Duration(len(members)) * 40 * time.Millisecond
	if _, err := runEpoch(ctx, n.Observer, observer.Plan{Epoch: 1, Members: members, LeadTime: leadTime, CeremonyTimeout: ceremonyTimeout}); err != nil {
		return err
	}
	return n.logMemory("after the ceremony")
}

func (n *localNetwork) logMemory(stage string) error {
	members, err := n.selectMembers()
	memberSizes, memberErr := n.summarizePSS(members)
	otherSizes, otherErr := n.summarizePSS(manifest.Subtract(n.Manifest.Nodes, members))
	n.Progress.Printf("PSS %s: members %s; non-members %s", stage, memberSizes, otherSizes)
	return errors.Join(err, memberErr, otherErr)
}

func (n *localNetwork) summarizePSS(nodes []manifest.Node) (string, error) {
	processes, err := n.findProcesses(nodes)
	if err != nil || len(processes) == 0 {
		return "", err
	}
	var sizes []float64
	for _, process := range processes {
		memory, err := process.ProcSMapsRollup()
		if err != nil {
			return "", err
		}
		sizes = append(sizes, float64(memory.Pss)/mebibyte)
	}
	slices.Sort(sizes)
	return fmt.Sprintf("median %.1f MiB, worst %.1f MiB", sizes[len(sizes)/2], sizes[len(sizes)-1]), nil
}

// measureChanges follows every table during address changes, and then during restarts on new addresses.
func (n *localNetwork) measureChanges(ctx context.Context) error {
	f := startFollower(ctx, n.Observer, n.Nodes, nil)
	defer f.stop()
	churnCtx, cancel := context.WithTimeout(ctx, *churnDuration)
	defer cancel()
	if churn := n.Churn(churnCtx, churnRate, 1); churn.FailedCount > 0 {
		return fmt.Errorf("%d address changes failed, expected 0", churn.FailedCount)
	}
	err := observer.Sleep(ctx, drainDuration)
	nonSeeds := n.listNonSeeds()
	for _, node := range nonSeeds[len(nonSeeds)-movedNodeCount:] {
		n.Recorder.BeginFault(history.FaultDown, []chain.ValidatorID{node.ID()}) // G7 counts from here.
		err = errors.Join(err, n.restartOnNewAddress(ctx, node))
		n.Recorder.EndFault(history.FaultDown, []chain.ValidatorID{node.ID()})
		err = errors.Join(err, observer.Sleep(ctx, drainDuration))
	}
	return errors.Join(err, finishRecording(ctx, n.Observer, f, nil))
}
