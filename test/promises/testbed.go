package main

import (
	"context"
	"encoding/json"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/testnet/faults"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
	"github.com/tuvara-chain/tuvara/test/malicious"
	"github.com/tuvara-chain/tuvara/test/promises/blackbox"
	"github.com/tuvara-chain/tuvara/test/sim/ceremonysim"
)

// testbed implements blackbox.Testbed on internal/testnet.
type testbed struct {
	network  chain.Network
	manifest *manifest.Manifest
	launcher *launcher.Launcher
	injector *faults.Injector
	recorder *history.Recorder
	keyPaths []string

	mutex sync.Mutex
	// nodes have the addresses of their last start.
	nodes []manifest.Node
}

// recordScenario runs one scenario in this process, which namespace.Rerun must have started.
func recordScenario(config blackbox.Config) error {
	if err := namespace.Enter(); err != nil {
		return err
	}
	t, err := generateTestbed(config.Directory, config.DescribeNetwork())
	if err != nil {
		return err
	}
	t.launcher, err = launcher.New(launcher.Config{
		Binary: config.Binary, Manifest: t.manifest,
		DataDirectory: filepath.Join(config.Directory, "data"), LogDirectory: filepath.Join(config.Directory, "logs"),
		OnExit: func(err error) { log.Print(err) }, // The scenario records the exit code when it stops the node.
	})
	if err != nil {
		return err
	}
	defer t.launcher.Close()
	t.recorder, err = history.NewRecorder(filepath.Join(config.Directory, historyFileName), history.Header{ChainID: t.network.ChainID})
	if err != nil {
		return err
	}
	observing := observer.New(observer.Config{Manifest: t.manifest, Recorder: t.recorder, Progress: observer.NewProgress(io.Discard)})
	defer observing.Close()
	t.injector = faults.NewInjector(observing, t.launcher, config.Seed)
	blackbox.RunScenario(config, t)
	return t.recorder.Close()
}

func generateTestbed(directory string, spec blackbox.NetworkSpec) (_ *testbed, err error) {
	t := &testbed{network: chain.Network{
		ChainID: spec.ChainID, AllowPrivateAddresses: true,
		DealingWindow: spec.DealingWindow, ComplaintWindow: spec.ComplaintWindow, BeaconPeriod: spec.BeaconPeriod,
	}}
	for _, endpoints := range spec.Machines {
		t.nodes = append(t.nodes, manifest.Node{PeerAddress: endpoints.Peer, SpareAddress: endpoints.NextPeer})
	}
	spare := len(t.nodes) - 1
	t.manifest, err = manifest.Generate(directory, t.network, slices.Clone(t.nodes[:spare]))
	if err != nil {
		return nil, err
	}
	copy(t.nodes, t.manifest.Nodes)
	for _, node := range t.manifest.Nodes {
		t.keyPaths = append(t.keyPaths, t.manifest.KeyPath(node))
	}
	t.nodes[spare].Name = "spare"
	t.nodes[spare].Validator = t.nodes[spec.FailoverNode].Validator
	t.keyPaths = append(t.keyPaths, t.keyPaths[spec.FailoverNode])
	return t, nil
}

func (t *testbed) getNode(node int) manifest.Node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nodes[node]
}

func (t *testbed) listNodes(indexes ...int) (nodes []manifest.Node) {
	for _, index := range indexes {
		nodes = append(nodes, t.getNode(index))
	}
	return nodes
}

func (t *testbed) GetFiles(node int) blackbox.Files {
	return blackbox.Files{
		Network: t.manifest.NetworkPath(), Key: t.keyPaths[node],
		Data: t.launcher.DataPath(t.getNode(node)), Log: t.launcher.LogPath(t.getNode(node)),
	}
}

func (t *testbed) StartNode(node int, endpoints blackbox.Endpoints, arguments ...string) error {
	t.mutex.Lock()
	t.nodes[node].PeerAddress = endpoints.Peer
	t.nodes[node].SpareAddress = endpoints.NextPeer
	t.nodes[node].APIAddress = endpoints.API
	t.mutex.Unlock()
	t.endFault(history.FaultDiskLost, node)
	t.endFault(history.FaultDown, node)
	t.launcher.SetOverrides(t.getNode(node), launcher.Overrides{Arguments: arguments, Environment: []string{"GOMAXPROCS=2"}})
	return t.launcher.StartInstance(launcher.Instance{Node: t.getNode(node), KeyPath: t.keyPaths[node]})
}

func (t *testbed) KillNode(node int) *os.ProcessState {
	t.injector.Kill(t.listNodes(node))
	return t.launcher.GetExitState(t.getNode(node))
}

func (t *testbed) TerminateNode(node int) *os.ProcessState {
	t.injector.Terminate(t.getNode(node))
	return t.launcher.GetExitState(t.getNode(node))
}

func (t *testbed) PauseNode(node int) { t.injector.Pause(t.listNodes(node)) }

func (t *testbed) ResumeNode(node int) { t.injector.Resume(t.listNodes(node)) }

func (t *testbed) BackUpDisk(node int) error { return t.injector.BackUpDisks(t.listNodes(node)) }

func (t *testbed) ReplaceDisk(node int, useBackup bool) error {
	if node == len(t.manifest.Nodes) {
		// The spare has no disk yet, and the other instance of its validator loses none.
		t.beginFault(history.FaultDuplicate, node)
		return nil
	}
	if useBackup {
		return t.injector.RestoreDisks(t.listNodes(node))
	}
	return t.injector.EraseDisks(t.listNodes(node))
}

func (t *testbed) InjectSyncFault(node int, isStall bool) (func(), error) {
	if isStall {
		return t.injector.InjectSyncFault(t.getNode(node), faults.SyncStalls)
	}
	return t.injector.InjectSyncFault(t.getNode(node), faults.SyncFails)
}

func (t *testbed) SetClockOffset(node int, offset time.Duration) error {
	return t.injector.SetClockOffset(t.listNodes(node), offset)
}

func (t *testbed) PartitionNodes(sides ...[]int) error {
	var nodes [][]manifest.Node
	for _, side := range sides {
		nodes = append(nodes, t.listNodes(side...))
	}
	return t.injector.Partition(context.Background(), nodes...)
}

func (t *testbed) CutLinks(pairs [][2]int) error {
	var nodes [][2]manifest.Node
	for _, pair := range pairs {
		nodes = append(nodes, [2]manifest.Node(t.listNodes(pair[:]...)))
	}
	return t.injector.CutLinks(context.Background(), nodes)
}

func (t *testbed) BlockInboundConnections(nodes []int) error {
	var rules []string
	for _, node := range t.listNodes(nodes...) {
		ip, _, _ := strings.Cut(node.PeerAddress, ":")
		rules = append(rules, "ip daddr "+ip+" tcp flags & (syn | ack) == syn drop")
	}
	return namespace.Root.SetInputRules(context.Background(), rules...)
}

func (t *testbed) HealNetwork() error { return t.injector.Heal(context.Background()) }

func (t *testbed) beginFault(kind history.FaultKind, node int) {
	t.recorder.BeginFault(kind, manifest.CollectIDs(t.listNodes(node)))
}

func (t *testbed) endFault(kind history.FaultKind, node int) {
	t.recorder.EndFault(kind, manifest.CollectIDs(t.listNodes(node)))
}

func (t *testbed) MarkMalicious(node int) { t.beginFault(history.FaultMalicious, node) }

func (t *testbed) MarkMisinformed(node int) func() {
	t.beginFault(history.FaultMisinformed, node)
	return func() { t.endFault(history.FaultMisinformed, node) }
}

func (t *testbed) StartCoalition(spec blackbox.CoalitionSpec) (func() ([]string, error), error) {
	config := ceremonysim.CoalitionConfig{Network: &t.network, Strategies: map[int][]string{}, Victim: len(spec.Members), Seed: spec.Seed}
	if err := json.Unmarshal([]byte(spec.Announcement), &config.Announcement); err != nil {
		return nil, err
	}
	for index, names := range spec.Strategies {
		config.Strategies[index+1] = names
	}
	for _, node := range spec.Members {
		key, err := keyfile.Load(t.keyPaths[node])
		if err != nil {
			return nil, err
		}
		config.Keys = append(config.Keys, key)
	}
	return malicious.Start(context.Background(), t.listNodes(spec.Members...), config)
}
