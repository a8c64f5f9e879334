// Package devnet runs a whole network on one machine, one `tuvara run` process per validator.
//
// It only starts processes, announces epochs, releases rounds, injects faults and observes: it forwards no message and takes
// no decision for the nodes. Its subpackages are shared with the multi-host testnet.
package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/faults"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	chainID          = "tuvara-devnet"
	historyFileName  = "history.jsonl.gz"
	discoveryTimeout = 3 * time.Minute
	// sampledTranscriptCount is the number of transcripts read per epoch unless a scenario runs; then all are read.
	sampledTranscriptCount = 2
	// tableSamplePeriod limits the reads of address tables during churn to one record per period.
	tableSamplePeriod = 250 * time.Microsecond
)

// KeepFunc is called after the last epoch, while the nodes still run. They stop when it returns.
// ctx ends if a node exits.
type KeepFunc func(ctx context.Context, network *manifest.Manifest, report *observer.Report) error

// Run runs the network that config, which must be normalized, describes. keep may be nil. The report is nil
// if no node was started. Broken guarantees are errors; an epoch that fails cleanly is not.
func Run(ctx context.Context, config Config, progress *observer.Progress, keep KeepFunc) (report *observer.Report, err error) {
	if err := config.checkLimits(); err != nil {
		return nil, err
	}
	isTemporary := config.Directory == ""
	if isTemporary {
		config.Directory, err = os.MkdirTemp("", "tuvara-devnet-")
		if err != nil {
			return nil, err
		}
	}
	report, err = (&run{Config: config, progress: progress}).execute(ctx, keep)
	if err != nil && report != nil && ctx.Err() == nil {
		return report, fmt.Errorf("%w\nlogs and history are in %s", err, config.Directory)
	}
	if isTemporary {
		err = errors.Join(err, os.RemoveAll(config.Directory))
	}
	return report, err
}

type run struct {
	Config
	progress *observer.Progress
	network  *manifest.Manifest
	launcher *launcher.Launcher
	chain    *observer.Chain
	// epochs[i] belongs to the report's epoch i.
	epochs []finishedEpoch
	// pastMembers lists the members of all committees so far.
	pastMembers []manifest.Node
	// pastOffline lists the nodes that were down for a whole epoch, and may lack its announcement.
	pastOffline []manifest.Node
}

// finishedEpoch is an epoch whose ceremony has ended.
type finishedEpoch struct {
	announcement *chain.Announcement
	// start is epoch_start, or when the chain adopted a chain-paced epoch.
	start time.Time
}

func (r *run) execute(ctx context.Context, keep KeepFunc) (*observer.Report, error) {
	nodes, reservation, err := manifest.ReserveLoopback(r.ValidatorCount)
	if err != nil {
		return nil, err
	}
	defer reservation.Close()
	r.network, err = manifest.Generate(r.Directory, chain.Network{
		ChainID: chainID, AllowPrivateAddresses: true,
		DealingWindow: r.DealingWindow, ComplaintWindow: r.ComplaintWindow, BeaconPeriod: max(0, time.Duration(r.BeaconPeriod)),
	}, nodes)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.launcher, err = launcher.New(launcher.Config{
		Binary: r.Binary, Manifest: r.network, Burn: r.Burn, NodeCount: r.ValidatorCount, OnExit: cancel,
		DataDirectory: filepath.Join(r.Directory, "data"), LogDirectory: filepath.Join(r.Directory, "logs"),
		ExtraArguments: []string{"--workers", "1"},
	})
	if err != nil {
		return nil, err
	}
	defer r.launcher.Close()
	r.progress.Printf("starting %d nodes in %s", r.ValidatorCount, r.Directory)
	if err := r.launcher.StartSeedsFirst(ctx, r.network.Nodes); err != nil {
		return nil, err
	}

	r.chain = observer.NewChain(r.network.Nodes, r.BlockInterval)
	observerConfig := observer.Config{Manifest: r.network, Progress: r.progress, PollInterval: r.getPollInterval()}
	report, err := observer.RunSession(observerConfig, filepath.Join(r.Directory, historyFileName), false,
		func(o *observer.Observer, report *observer.Report) error { return r.drive(ctx, o, report) })
	if err == nil && keep != nil {
		blocks := r.startChain(ctx, func(node manifest.Node) *api.Client { return api.NewClient(node.APIAddress, r.network.Token) })
		defer blocks.Stop()
		return report, keep(ctx, r.network, report)
	}
	r.launcher.Close()
	report.MemberCPUSeconds = r.summarizeMemberCPU()
	return report, err
}

func (r *run) drive(ctx context.Context, o *observer.Observer, report *observer.Report) (err error) {
	report.TimeToTablesSeconds, err = o.WaitForTables(ctx, r.network.Nodes, discoveryTimeout)
	if err != nil {
		return err
	}
	churn := observer.NewBackground(ctx)
	defer churn.Stop()
	if r.ChurnRate > 0 {
		churn.Go(func(ctx context.Context) { o.Churn(ctx, r.ChurnRate, r.Seed) })
		interval := max(time.Second, tableSamplePeriod*time.Duration(r.ValidatorCount*r.ValidatorCount))
		churn.Go(func(ctx context.Context) { o.SampleTables(ctx, r.network.Nodes, interval) })
	}
	defer r.startChain(ctx, o.Connect).Stop()
	if err := r.runEpochs(ctx, o, report); err != nil {
		return err
	}
	if err := r.followBeacon(ctx, o, report); err != nil {
		return err
	}
	running := slices.DeleteFunc(slices.Clone(r.network.Nodes), r.isStopped)
	if r.Scenario != nil && r.Scenario.ChecksHandover {
		if err := o.RecordHandover(ctx, r.epochs[len(r.epochs)-1].announcement, running); err != nil {
			return err
		}
	}
	churn.Stop()
	if r.ChurnRate > 0 {
		return cmp.Or(o.WaitForNewestRecords(ctx, running), context.Cause(ctx))
	}
	return context.Cause(ctx)
}

func (r *run) startChain(ctx context.Context, connect func(manifest.Node) *api.Client) *observer.Background {
	blocks := observer.NewBackground(ctx)
	blocks.Go(func(ctx context.Context) { r.chain.Run(ctx, connect) })
	return blocks
}

// runEpochs runs at least EpochCount epochs. A chain-paced scenario can add more.
func (r *run) runEpochs(ctx context.Context, o *observer.Observer, report *observer.Report) error {
	injector := faults.NewInjector(o, r.launcher, r.Seed)
	runEpoch := func(ctx context.Context, period chain.BeaconPeriod) (*chain.Announcement, error) {
		plan, err := r.prepareEpoch(ctx, injector, len(r.epochs))
		if err != nil {
			return nil, err
		}
		plan.BeaconPeriod = period
		return r.runEpoch(ctx, o, plan, report)
	}
	for len(r.epochs) < r.EpochCount {
		_, err := runEpoch(ctx, r.announcedPeriod)
		if err == nil && len(r.epochs) == 1 && r.hasChainScenario() && hasKey(report.Epochs[0]) {
			err = r.Scenario.RunChainFaults(ctx, injector, r.chain, runEpoch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) runEpoch(ctx context.Context, o *observer.Observer, plan observer.Plan, report *observer.Report) (*chain.Announcement, error) {
	result, err := o.RunEpoch(ctx, plan)
	if result != nil {
		report.Epochs = append(report.Epochs, result.Report)
	}
	if err != nil {
		return nil, err
	}
	finished := finishedEpoch{result.Announcement, result.Announcement.EpochStart}
	if result.Announcement.IsChainPaced() {
		finished.start = time.Now()
	}
	r.chain.AdoptResult(result)
	r.epochs = append(r.epochs, finished)
	return result.Announcement, nil
}

func (r *run) isStopped(node manifest.Node) bool { return !r.launcher.IsRunning(node) }

func (r *run) prepareEpoch(ctx context.Context, injector *faults.Injector, epochIndex int) (observer.Plan, error) {
	candidates, err := r.network.SelectCommittee(r.CommitteeSize, uint(epochIndex))
	if err != nil {
		return observer.Plan{}, err
	}
	members, weights, err := r.Protocol.DrawCommittee(candidates, r.Seed, uint64(epochIndex+1))
	if err != nil {
		return observer.Plan{}, err
	}
	plan := observer.Plan{
		Epoch: uint64(epochIndex + 1), Members: members, LeadTime: r.LeadTime, CeremonyTimeout: r.CeremonyTimeout,
		TranscriptCount: sampledTranscriptCount, Protocol: r.Protocol, Weights: weights,
	}
	r.pastMembers = append(r.pastMembers, manifest.Subtract(members, r.pastMembers)...)
	switch {
	case r.Scenario != nil && epochIndex == 0 && !r.hasChainScenario():
		plan.TranscriptCount = len(members)
		plan.InjectFaults, err = r.Scenario.Prepare(ctx, injector, members, weights)
	case r.OfflineWeight > 0:
		plan.Down = r.selectOffline(members, weights)
		injector.Kill(plan.Down)
		r.pastOffline = append(r.pastOffline, plan.Down...)
		err = injector.Restart(ctx, manifest.Subtract(r.network.Nodes, plan.Down))
	}
	return plan, err
}

// selectOffline prefers members that are already down, then those that stay longest, to minimize restarts.
func (r *run) selectOffline(members []manifest.Node, weights manifest.Weights) []manifest.Node {
	running := slices.DeleteFunc(slices.Clone(members), r.isStopped)
	preferred := slices.Concat(running, manifest.Subtract(members, running))
	slices.Reverse(preferred)
	return weights.SelectAtMost(preferred, r.OfflineWeight)
}

func (r *run) summarizeMemberCPU() *observer.Range {
	var seconds []float64
	for _, member := range r.pastMembers {
		seconds = append(seconds, observer.ToSeconds(r.launcher.CPUTime(member)))
	}
	if len(seconds) == 0 {
		return nil
	}
	return &observer.Range{Min: slices.Min(seconds), Max: slices.Max(seconds)}
}
