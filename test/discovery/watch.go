package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	discoveryTimeout = 3 * time.Minute
	// maxConcurrentTableReads keeps the final check from saturating the observer's link.
	maxConcurrentTableReads = 48
	// drainDuration lets the events and mesh samples in flight reach the recording.
	drainDuration = 3 * sampleInterval
)

type watchCommand struct {
	Dir             string        `required:"" help:"Directory of the test network."`
	Out             string        `required:"" help:"Output directory. It must hold no earlier record."`
	Duration        time.Duration `default:"4m" help:"Length of the window in which addresses change and faults may occur."`
	Churn           float64       `default:"10" help:"Address changes per second."`
	Sample          uint          `default:"200" help:"Number of nodes whose tables are followed. Each costs about 300 bytes per change."`
	Committee       int           `default:"150" help:"Committee size."`
	FirstEpoch      uint64        `default:"1" help:"Number of the epoch before the window. The next epoch follows the window."`
	LeadTime        time.Duration `default:"10s" help:"Time from an announcement to its ceremony."`
	CeremonyTimeout time.Duration `default:"45s" help:"Time from the start of a ceremony to its deadline, at which the epoch starts."`
	Seed            uint64        `default:"1" help:"Random seed of the changes and of the sample."`
}

// Run records one epoch, the fault window, and a second epoch with a third of the committee replaced.
func (w *watchCommand) Run(ctx context.Context, output io.Writer) error {
	network, err := manifest.Load(w.Dir)
	if err != nil {
		return err
	}
	if w.FirstEpoch == 0 || w.Sample == 0 {
		return fmt.Errorf("--first-epoch is %d and --sample is %d, expected at least 1", w.FirstEpoch, w.Sample)
	}
	members, firstErr := network.SelectCommittee(w.Committee, uint(w.FirstEpoch-1))
	nextMembers, nextErr := network.SelectCommittee(w.Committee, uint(w.FirstEpoch))
	if err := errors.Join(firstErr, nextErr, observer.ValidateChurnRate("--churn", w.Churn)); err != nil {
		return err
	}
	if err := os.MkdirAll(w.Out, 0o755); err != nil {
		return err
	}
	config := observer.Config{Manifest: network, Progress: observer.NewProgress(output), PollInterval: sampleInterval}
	_, err = observer.RunSession(config, filepath.Join(w.Out, historyFileName), false,
		func(o *observer.Observer, _ *observer.Report) error {
			return w.recordEpochs(ctx, o, members, nextMembers)
		})
	return err
}

func (w *watchCommand) recordEpochs(ctx context.Context, o *observer.Observer, members, nextMembers []manifest.Node) error {
	if _, err := o.WaitForTables(ctx, o.Manifest.Nodes, discoveryTimeout); err != nil {
		return err
	}
	plan := observer.Plan{Epoch: w.FirstEpoch, Members: members, LeadTime: w.LeadTime, CeremonyTimeout: w.CeremonyTimeout}
	if _, err := runEpoch(ctx, o, plan); err != nil {
		return err
	}
	if err := w.recordFaultWindow(ctx, o, members); err != nil {
		return err
	}
	plan.Epoch, plan.Members = plan.Epoch+1, nextMembers
	announcement, err := runEpoch(ctx, o, plan)
	if err != nil {
		return err
	}
	return o.RecordHandover(ctx, announcement, slices.Concat(nextMembers, manifest.Subtract(members, nextMembers)))
}

// runEpoch runs plan, and returns an error unless the epoch succeeds.
func runEpoch(ctx context.Context, o *observer.Observer, plan observer.Plan) (*chain.Announcement, error) {
	result, err := o.RunEpoch(ctx, plan)
	if err != nil {
		return nil, err
	}
	report := result.Report
	if report.Outcome != api.StateSucceeded {
		return nil, fmt.Errorf("epoch %d has outcome %q, expected %q", plan.Epoch, report.Outcome, api.StateSucceeded)
	}
	o.Progress.Printf("epoch %d: mesh in %.2f s with %d dials, key in %.2f s", plan.Epoch, report.TimeToMeshSeconds, report.DialCount, report.TimeToKeySeconds)
	return result.Announcement, nil
}

func (w *watchCommand) recordFaultWindow(ctx context.Context, o *observer.Observer, members []manifest.Node) error {
	nodes := slices.Clone(o.Manifest.Nodes)
	rand.New(rand.NewPCG(w.Seed, 1)).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	f := startFollower(ctx, o, nodes[:min(w.Sample, uint(len(nodes)))], members)

	o.Recorder.BeginFault(history.FaultExternal, manifest.CollectIDs(nodes))
	o.Progress.Printf("fault window open: end all faults before Unix time %d", time.Now().Add(w.Duration).Unix())
	churnCtx, cancel := context.WithTimeout(ctx, w.Duration)
	defer cancel()
	churn := o.Churn(churnCtx, w.Churn, w.Seed)
	o.Recorder.EndFault(history.FaultExternal, manifest.CollectIDs(nodes))
	o.Progress.Printf("fault window closed: %d address changes, %d failed attempts", churn.ChangeCount, churn.FailedCount)

	return finishRecording(ctx, o, f, members)
}

// finishRecording waits until every table is current and the mesh of members is complete, then stops f.
func finishRecording(ctx context.Context, o *observer.Observer, f *follower, members []manifest.Node) error {
	defer f.stop()
	meshDeadline := time.Now().Add(history.MeshTimeLimit)
	return errors.Join(
		observer.Sleep(ctx, drainDuration),
		waitForAllTables(ctx, o, f),
		o.WaitForEach(ctx, members, meshDeadline, func(member manifest.Node) error { return f.checkMeshComplete(ctx, member) }),
		observer.Sleep(ctx, drainDuration),
	)
}

// waitForAllTables waits until every node, followed or not, holds the version that each owner reports.
func waitForAllTables(ctx context.Context, o *observer.Observer, f *follower) error {
	nodes, deadline := o.Manifest.Nodes, time.Now().Add(history.GossipTimeLimit)
	expected := make([]uint64, len(nodes))
	err := o.WaitForEach(ctx, nodes, deadline, func(node manifest.Node) error {
		own, err := o.Connect(node).GetAddress(ctx, node.ID())
		expected[f.ownerByID[node.ID()]] = own.Version
		return err
	})
	if err != nil {
		return fmt.Errorf("read the own address record of %w", err)
	}
	readSlots := make(chan struct{}, maxConcurrentTableReads)
	err = o.WaitForEach(ctx, nodes, deadline, func(node manifest.Node) error {
		readSlots <- struct{}{}
		defer func() { <-readSlots }()
		versions, _, err := f.readVersions(ctx, node)
		for owner, version := range versions {
			if err == nil && version < expected[owner] {
				return fmt.Errorf("record of %s has version %d, expected %d", nodes[owner].Name, version, expected[owner])
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("G7: address tables are stale on %w", err)
	}
	o.Progress.Printf("all %d tables hold the newest record of every node", len(nodes))
	return nil
}
