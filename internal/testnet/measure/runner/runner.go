// Package runner carries out a plan on one host: it runs that host's nodes, each pinned to a core, stands in for their
// chain nodes, injects their faults and records what they do.
//
// It listens on no port, and calls only the APIs of its own nodes. It uses only routes that commit 32be1b4 has, so that
// runs of an old and a new executable can alternate.
package runner

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/record"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	portTimeout = 5 * time.Second
	// drainTime follows the last block, so that no host stops its nodes while others still need them for it.
	drainTime = 3 * time.Second
)

// Config describes one host's part of a run.
type Config struct {
	Plan plan.Plan
	// Launcher needs no Burn, NodeCount and OnExit. Its directories get a subdirectory for each Plan.Start, so every run
	// begins with empty disks, and a restart of the same run does not.
	Launcher        launcher.Config
	Host            string
	RecordDirectory string
	Progress        *observer.Progress
}

type runner struct {
	Config
	epochs []plan.Epoch
	// announcements[i] belongs to epochs[i].
	announcements []*chain.Announcement
	nodes         []*node
	processes     *launcher.Launcher
	output        *record.Writer
	signatures    signatureSet
}

// Run returns at the end of the plan. What the nodes got wrong is in the record, and is not an error.
func Run(ctx context.Context, config Config) (err error) {
	r := &runner{Config: config, epochs: config.Plan.ListEpochs()}
	header, err := r.prepareNodes()
	if err != nil {
		return err
	}
	endAt := r.epochs[len(r.epochs)-1].EndAt + drainTime
	if r.getTime() > endAt {
		return fmt.Errorf("--start is %d, and that run has ended %s ago", r.Plan.Start.Unix(), (r.getTime() - endAt).Round(time.Second))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.Launcher.OnExit = cancel
	if r.processes, err = launcher.New(r.Launcher); err != nil {
		return err
	}
	defer r.processes.Close()
	if r.output, err = record.Create(r.RecordDirectory, r.getTime(), header); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.output.Close()) }()
	defer r.endSessions(r.nodes)
	for _, n := range r.nodes {
		r.processes.WaitForPorts(ctx, []manifest.Node{n.Node}, portTimeout)
		r.processes.SetOverrides(n.Node, launcher.Overrides{CommandPrefix: getPinningCommand(n.core), Environment: []string{"GOMAXPROCS="}})
	}
	if err := r.startNodes(ctx, r.nodes); err != nil {
		return err
	}
	r.Progress.Printf("started %d nodes; the run ends in %s", len(r.nodes), (endAt - r.getTime()).Round(time.Second))

	background := observer.NewBackground(ctx)
	defer background.Stop()
	background.Go(r.sampleUsage)
	background.Go(r.changeAddresses)
	background.Go(r.recordUnitCosts)
	for _, epoch := range r.epochs {
		if err := r.injectFault(ctx, epoch); err != nil {
			return err
		}
	}
	if err := r.sleepUntil(ctx, endAt); err != nil {
		return err
	}
	background.Stop()
	r.Progress.Printf("verifying every key, share and round")
	r.addEntry(record.Entry{UnitCosts: measureUnitCosts()})
	r.verifyNodes(ctx)
	if ctx.Err() == nil {
		r.addEntry(record.Entry{IsEnd: true})
	}
	return context.Cause(ctx)
}

func (r *runner) prepareNodes() (*record.Header, error) {
	network := r.Launcher.Manifest
	local, err := network.SelectByHost(r.Host)
	if err != nil {
		return nil, err
	}
	placements, err := r.Plan.PlaceNodes(network.Nodes)
	if err != nil {
		return nil, err
	}
	for _, epoch := range r.epochs {
		announcement, err := r.Plan.BuildAnnouncement(epoch, placements, network)
		if err != nil {
			return nil, err
		}
		r.announcements = append(r.announcements, announcement)
	}
	executable, readErr := os.ReadFile(r.Launcher.Binary)
	cores, coresErr := listCores()
	if err := errors.Join(readErr, coresErr, launcher.CheckLimits(len(local), 0)); err != nil {
		return nil, err
	}
	if count := r.Plan.Shortage.CoreCount; count > 0 {
		cores = cores[max(0, len(cores)-count):]
	}
	header := &record.Header{
		Plan: r.Plan, Host: local[0].Host, NetworkID: network.Nodes[0].ID(), NodeCount: len(network.Nodes),
		Executable: fmt.Sprintf("%.6x", sha256.Sum256(executable)),
		Placements: slices.DeleteFunc(placements, func(placement plan.Placement) bool { return placement.Host != local[0].Host }),
	}
	header.Cores = plan.AssignCores(header.Placements, cores)
	// A proxy from the environment would add to every round's delay.
	httpClient := &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{KeepAlive: -1}).DialContext, MaxIdleConnsPerHost: 4, DisableCompression: true}}
	for index, placement := range header.Placements {
		client := api.NewClient(local[index].APIAddress, network.Token)
		client.HTTPClient = httpClient
		r.nodes = append(r.nodes, &node{runner: r, Node: local[index], placement: placement, core: header.Cores[index], client: client})
	}
	runName := strconv.FormatInt(r.Plan.Start.Unix(), 10)
	r.Launcher.DataDirectory = filepath.Join(r.Launcher.DataDirectory, runName)
	r.Launcher.LogDirectory = filepath.Join(r.Launcher.LogDirectory, runName)
	r.Launcher.Burn = r.Plan.Burn
	r.Launcher.ExtraArguments = slices.Concat([]string{"--workers", "1"}, r.Launcher.ExtraArguments)
	return header, nil
}

// getTime returns the time since the plan's start, on the wall clock, which is all that the hosts share.
func (r *runner) getTime() time.Duration { return time.Now().Round(0).Sub(r.Plan.Start) }

func (r *runner) sleepUntil(ctx context.Context, at time.Duration) error {
	return observer.Sleep(ctx, at-r.getTime())
}

func (r *runner) addEntry(entry record.Entry) {
	entry.At = r.getTime()
	r.output.Add(entry)
}

func (r *runner) startNodes(ctx context.Context, nodes []*node) error {
	for _, n := range nodes {
		if err := r.processes.Start(n.Node); err != nil {
			return err
		}
		n.beginSession(ctx)
	}
	return nil
}

func (r *runner) endSessions(nodes []*node) {
	for _, n := range nodes {
		if n.session != nil {
			n.session.Stop()
		}
	}
}

// injectFault returns when the fault of epoch has ended. A host that starts after the fault's time skips it.
func (r *runner) injectFault(ctx context.Context, epoch plan.Epoch) error {
	faultAt := r.Plan.GetFaultTime(epoch)
	if r.getTime() > faultAt {
		return nil
	}
	if err := r.sleepUntil(ctx, faultAt); err != nil {
		return err
	}
	victims := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return !slices.Contains(n.placement.Faults, epoch.Fault) })
	r.Progress.Printf("epoch %d: fault %s on %d nodes of this host", epoch.Number, epoch.Fault, len(victims))
	if epoch.Fault.IsPause() {
		signalNodes(victims, record.ProcessPaused, r.processes.Pause)
		defer signalNodes(victims, record.ProcessResumed, r.processes.Resume)
		return r.sleepUntil(ctx, epoch.AdoptAt)
	}
	if len(victims) == 0 {
		return nil
	}
	signalNodes(victims, record.ProcessKilled, r.processes.Kill)
	r.endSessions(victims)
	if err := r.sleepUntil(ctx, faultAt+r.Plan.Outage); err != nil {
		return err
	}
	return r.startNodes(ctx, victims)
}

func signalNodes(nodes []*node, event record.ProcessEvent, signal func(...manifest.Node)) {
	var signaled []manifest.Node
	for _, n := range nodes {
		n.addEntry(record.Entry{Process: event})
		signaled = append(signaled, n.Node)
	}
	signal(signaled...)
}

// changeAddresses draws the same sequence of nodes on every host, and makes the changes of this host's nodes. A node
// skips its turn while its previous change is in flight.
func (r *runner) changeAddresses(ctx context.Context) {
	if r.Plan.ChurnRate == 0 {
		return
	}
	byIndex := map[int]*node{}
	for _, n := range r.nodes {
		byIndex[n.placement.Index] = n
	}
	changes := observer.NewBackground(ctx)
	defer changes.Stop()
	nodeIndexes, ranks := observer.RankForChurn(len(r.Launcher.Manifest.Nodes), r.Plan.Seed)
	interval := time.Duration(float64(time.Second) / r.Plan.ChurnRate)
	for at, startedAt := time.Duration(0), r.getTime(); at < r.epochs[len(r.epochs)-1].EndAt; at += interval {
		n := byIndex[nodeIndexes[ranks.Uint64()]]
		if n == nil || at < startedAt {
			continue
		}
		if r.sleepUntil(ctx, at) != nil {
			return
		}
		changes.Go(n.toggleSpareAddress)
	}
}
