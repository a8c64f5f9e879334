// Package faults injects process, network and disk faults into a devnet, and defines the named scenarios.
//
// Every fault is recorded in the history from before its injection until after its removal. A scenario
// states which outcome it expects of which members, and fails otherwise. Packet filters and mounts are
// created only in private namespaces.
package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// startTimeout limits the time from a process's start until its API replies.
const startTimeout = time.Minute

// stopTimeout is the time between SIGTERM and SIGKILL.
const stopTimeout = time.Minute

// Injector injects and removes faults. Its exported methods are safe for concurrent use.
type Injector struct {
	observer *observer.Observer
	launcher *launcher.Launcher
	random   *rand.Rand

	pauseMutex sync.Mutex
	paused     []manifest.Node
}

// NewInjector returns an injector whose random choices follow seed.
func NewInjector(o *observer.Observer, l *launcher.Launcher, seed uint64) *Injector {
	return &Injector{observer: o, launcher: l, random: rand.New(rand.NewPCG(seed, 1))}
}

func (i *Injector) beginFault(kind history.FaultKind, nodes []manifest.Node) {
	i.observer.Recorder.BeginFault(kind, manifest.CollectIDs(nodes))
	i.observer.Progress.Printf("fault %s begins on %d nodes", kind, len(nodes))
}

func (i *Injector) endFault(kind history.FaultKind, nodes []manifest.Node) {
	i.observer.Recorder.EndFault(kind, manifest.CollectIDs(nodes))
	i.observer.Progress.Printf("fault %s ends", kind)
}

// selectRandom returns count of nodes, in random order.
func (i *Injector) selectRandom(nodes []manifest.Node, count int) []manifest.Node {
	selected := make([]manifest.Node, count)
	for index, nodeIndex := range i.random.Perm(len(nodes))[:count] {
		selected[index] = nodes[nodeIndex]
	}
	return selected
}

func (i *Injector) shuffleNodes(nodes []manifest.Node) []manifest.Node {
	return i.selectRandom(nodes, len(nodes))
}

func (i *Injector) drawDuration(shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(i.random.Int64N(int64(longest-shortest)+1))
}

// Kill sends SIGKILL to nodes.
func (i *Injector) Kill(nodes []manifest.Node) {
	i.beginFault(history.FaultDown, nodes)
	i.launcher.Kill(nodes...)
	i.pauseMutex.Lock()
	defer i.pauseMutex.Unlock()
	i.paused = manifest.Subtract(i.paused, nodes)
	i.observer.Recorder.EndFault(history.FaultPaused, manifest.CollectIDs(nodes))
}

// Terminate stops node with SIGTERM.
func (i *Injector) Terminate(node manifest.Node) {
	i.beginFault(history.FaultDown, []manifest.Node{node})
	i.launcher.Terminate(node, stopTimeout)
}

// Restart starts those of nodes that are down, and waits until each has served its address table. The
// history thereby shows the table that the node read from its disk.
func (i *Injector) Restart(ctx context.Context, nodes []manifest.Node) error {
	stopped := slices.DeleteFunc(slices.Clone(nodes), i.launcher.IsRunning)
	if len(stopped) == 0 {
		return nil
	}
	if err := i.startProcesses(stopped, false); err != nil {
		return err
	}
	if err := i.waitForAPIs(ctx, stopped); err != nil {
		return err
	}
	i.observer.Recorder.EndFault(history.FaultDiskLost, manifest.CollectIDs(stopped))
	i.endFault(history.FaultDown, stopped)
	return nil
}

func (i *Injector) startProcesses(nodes []manifest.Node, mayExit bool) error {
	for _, node := range nodes {
		if err := i.launcher.StartInstance(launcher.Instance{Node: i.observer.LocateNode(node), MayExit: mayExit}); err != nil {
			return err
		}
	}
	return nil
}

func (i *Injector) waitForAPIs(ctx context.Context, nodes []manifest.Node) error {
	err := i.observer.WaitForEach(ctx, nodes, time.Now().Add(startTimeout), func(node manifest.Node) error {
		_, err := i.observer.Connect(node).GetAddresses(ctx)
		return err
	})
	if err != nil {
		return fmt.Errorf("no reply %s after the start of %w", startTimeout, err)
	}
	return nil
}

// moveAddresses makes stopped nodes listen on their other address from their next start. Seeds keep
// theirs, because a node with an empty disk knows no other.
func (i *Injector) moveAddresses(nodes []manifest.Node) {
	for _, node := range manifest.Subtract(nodes, i.observer.Manifest.SelectSeeds()) {
		i.observer.MoveNode(node)
	}
}

// Pause sends SIGSTOP to nodes.
func (i *Injector) Pause(nodes []manifest.Node) {
	i.pauseMutex.Lock()
	defer i.pauseMutex.Unlock()
	i.beginFault(history.FaultPaused, nodes)
	i.launcher.Pause(nodes...)
	i.paused = append(i.paused, nodes...)
}

// Resume sends SIGCONT to nodes.
func (i *Injector) Resume(nodes []manifest.Node) {
	i.pauseMutex.Lock()
	defer i.pauseMutex.Unlock()
	i.launcher.Resume(nodes...)
	i.paused = manifest.Subtract(i.paused, nodes)
	i.endFault(history.FaultPaused, nodes)
}

// Partition silently drops all packets between different sides. No partition may be in effect. The first
// side must hold the most members; only its nodes do not count as faulty.
func (i *Injector) Partition(ctx context.Context, sides ...[]manifest.Node) error {
	i.pauseMutex.Lock()
	defer i.pauseMutex.Unlock()
	// On a busy machine nft takes longer than an agreement, so the nodes are stopped until it has finished.
	// That is not recorded as a fault, and so excuses nothing.
	running := manifest.Subtract(i.observer.Manifest.Nodes, i.paused)
	i.launcher.Pause(running...)
	defer i.launcher.Resume(running...)
	i.beginFault(history.FaultCutOff, slices.Concat(sides[1:]...))
	// The observer's packets come from 127.0.0.1, which is on no side.
	ips := make([][]string, len(sides))
	for index, side := range sides {
		for _, node := range side {
			ips[index] = append(ips[index], getIP(node.PeerAddress), getIP(node.SpareAddress))
		}
	}
	// nft refuses an empty set.
	return namespace.Partition(ctx, slices.DeleteFunc(ips, func(side []string) bool { return len(side) == 0 })...)
}

// CutOff separates each of nodes from every other node.
func (i *Injector) CutOff(ctx context.Context, nodes []manifest.Node) error {
	others := manifest.Subtract(i.observer.Manifest.Nodes, nodes)
	return i.Partition(ctx, slices.AppendSeq([][]manifest.Node{others}, slices.Chunk(nodes, 1))...)
}

// CutLinks silently drops all packets between the peer addresses of each pair. It makes no node faulty, and replaces any partition.
func (i *Injector) CutLinks(ctx context.Context, pairs [][2]manifest.Node) error {
	ips := make([][2]string, len(pairs))
	for index, pair := range pairs {
		ips[index] = [2]string{getIP(pair[0].PeerAddress), getIP(pair[1].PeerAddress)}
	}
	return namespace.CutLinks(ctx, ips)
}

func getIP(address string) string {
	ip, _, _ := net.SplitHostPort(address) // Generated addresses are valid.
	return ip
}

// Heal ends the partition, and restores cut links.
func (i *Injector) Heal(ctx context.Context) error {
	if err := namespace.Heal(ctx); err != nil {
		return err
	}
	i.endFault(history.FaultCutOff, i.observer.Manifest.Nodes)
	return nil
}

// SetClockOffset steps the wall clocks of nodes, running or not, to the true time plus offset. 0 ends the fault. It has
// an effect only on the executable of localnet.BuildBinaryWithClockOffset.
func (i *Injector) SetClockOffset(nodes []manifest.Node, offset time.Duration) error {
	if offset != 0 {
		i.beginFault(history.FaultWrongClock, nodes)
	} else {
		defer i.endFault(history.FaultWrongClock, nodes)
	}
	return observer.ForEach(nodes, func(_ int, node manifest.Node) error { return i.launcher.SetClockOffset(node, offset) })
}
