package observer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

const (
	// zipfExponent gives the most active of 2,000 validators about a sixth of all address changes.
	zipfExponent = 1.1
	minChurnRate = 0.001
	maxChurnRate = 10_000
)

// WaitForTables waits until each of nodes holds at least len(nodes) address records, and returns the seconds that took.
func (o *Observer) WaitForTables(ctx context.Context, nodes []manifest.Node, timeout time.Duration) (float64, error) {
	startedAt := time.Now()
	var completeCount atomic.Int64
	err := o.WaitForEach(ctx, nodes, startedAt.Add(timeout), func(node manifest.Node) error {
		o.Progress.SetStatus(fmt.Sprintf("discovery: %d of %d nodes hold every address", completeCount.Load(), len(nodes)))
		status, err := o.Connect(node).GetStatus(ctx)
		if err != nil {
			return err
		}
		if status.ID != node.ID() {
			return fmt.Errorf("API address %s belongs to validator %s", node.APIAddress, status.ID)
		}
		if status.RecordCount < len(nodes) {
			return fmt.Errorf("record_count is %d, expected %d", status.RecordCount, len(nodes))
		}
		completeCount.Add(1)
		return nil
	})
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	if err != nil {
		return 0, fmt.Errorf("address tables are incomplete after %s on %w", timeout, err)
	}
	o.Progress.Printf("discovery: all %d nodes hold every address", len(nodes))
	return ToSeconds(time.Since(startedAt)), nil
}

// WaitForNewestRecords waits until each of nodes holds the current address record of all the others.
func (o *Observer) WaitForNewestRecords(ctx context.Context, nodes []manifest.Node) error {
	ownRecords := make([]api.AddressRecord, len(nodes))
	err := ForEach(nodes, func(index int, node manifest.Node) (err error) {
		ownRecords[index], err = o.Connect(node).GetAddress(ctx, node.ID())
		return err
	})
	if err != nil {
		return fmt.Errorf("read the own address record of %w", err)
	}
	err = o.WaitForEach(ctx, nodes, time.Now().Add(history.GossipTimeLimit), func(node manifest.Node) error {
		table, err := o.Connect(node).GetAddresses(ctx)
		if err != nil {
			return err
		}
		versions := make(map[chain.ValidatorID]uint64, len(table))
		for _, record := range table {
			versions[record.ID] = record.Version
		}
		for index, own := range ownRecords {
			if versions[own.ID] < own.Version {
				return fmt.Errorf("record of %s has version %d, expected %d", nodes[index].Name, versions[own.ID], own.Version)
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("address tables are stale after %s on %w", history.GossipTimeLimit, err)
	}
	return nil
}

// SampleTables reads the address table of each of nodes into the history once per interval, until ctx ends.
func (o *Observer) SampleTables(ctx context.Context, nodes []manifest.Node, interval time.Duration) {
	_ = ForEach(nodes, func(_ int, node manifest.Node) error {
		for delay := rand.N(interval); Sleep(ctx, delay) == nil; delay = interval {
			_, _ = o.Connect(node).GetAddresses(ctx) // The history holds the reply or the error.
		}
		return ctx.Err()
	})
}

// ChurnReport counts the address changes of one call of Churn.
type ChurnReport struct {
	ChangeCount int64 `json:"change_count"`
	// FailedCount counts attempts on nodes that were unreachable or in standby.
	FailedCount int64 `json:"failed_count"`
}

// ValidateChurnRate checks the rate for Churn. The error names flag.
func ValidateChurnRate(flag string, rate float64) error {
	if rate >= minChurnRate && rate <= maxChurnRate {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v changes per second", flag, rate, minChurnRate, maxChurnRate)
}

// RankForChurn returns the index of the node with each rank, and the source of the rank that changes its addresses next.
func RankForChurn(nodeCount int, seed uint64) (nodeIndexes []int, ranks *rand.Zipf) {
	random := rand.New(rand.NewPCG(seed, 0))
	return random.Perm(nodeCount), rand.NewZipf(random, zipfExponent, 1, uint64(nodeCount-1))
}

// Churn changes addresses at rate per second until ctx ends. Owners are Zipf-distributed; a node has at
// most one change in flight, and its turn otherwise passes to the next rank.
func (o *Observer) Churn(ctx context.Context, rate float64, seed uint64) ChurnReport {
	nodes := o.Manifest.Nodes
	nodeIndexes, ranks := RankForChurn(len(nodes), seed)
	isBusy := make([]atomic.Bool, len(nodes))
	var changeCount, failedCount atomic.Int64
	var changes sync.WaitGroup
	ticker := time.NewTicker(time.Duration(float64(time.Second) / rate))
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			changes.Wait()
			return ChurnReport{ChangeCount: changeCount.Load(), FailedCount: failedCount.Load()}
		case <-ticker.C:
		}
		rank := int(ranks.Uint64())
		for rank < len(nodes) && isBusy[rank].Swap(true) {
			rank++
		}
		if rank == len(nodes) {
			continue
		}
		changes.Go(func() {
			defer isBusy[rank].Store(false)
			if o.changeAddresses(ctx, nodes[nodeIndexes[rank]]) == nil {
				changeCount.Add(1)
			} else if ctx.Err() == nil {
				failedCount.Add(1)
			}
		})
	}
}

// addressState is the current addresses of one node. Its mutex orders a move after a change in flight,
// which would otherwise publish the old address on the new process.
type addressState struct {
	mutex sync.Mutex
	node  manifest.Node
}

// LocateNode returns node with its current peer and spare addresses.
func (o *Observer) LocateNode(node manifest.Node) manifest.Node {
	state := o.addresses[node.ID()]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.node
}

// MoveNode swaps the peer and spare addresses of node, which must be stopped.
func (o *Observer) MoveNode(node manifest.Node) {
	state := o.addresses[node.ID()]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.node.PeerAddress, state.node.SpareAddress = state.node.SpareAddress, state.node.PeerAddress
}

// MoveNodeToUnusedAddress is MoveNode, but also selects a port that node has never used, if it has its IPs to itself.
func (o *Observer) MoveNodeToUnusedAddress(node manifest.Node) {
	o.MoveNode(node)
	state := o.addresses[node.ID()]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	current, currentErr := netip.ParseAddrPort(state.node.PeerAddress)
	previous, previousErr := netip.ParseAddrPort(state.node.SpareAddress)
	if currentErr == nil && previousErr == nil && current.Addr() != previous.Addr() {
		// The port after the first one is the API's.
		state.node.PeerAddress = netip.AddrPortFrom(current.Addr(), max(current.Port(), previous.Port())+2).String()
	}
}

// changeAddresses adds or removes node's spare address. The first address, on which it listens, stays.
func (o *Observer) changeAddresses(ctx context.Context, node manifest.Node) error {
	state := o.addresses[node.ID()]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	client := o.Connect(node)
	record, err := client.GetAddress(ctx, node.ID())
	if err != nil {
		return err
	}
	addresses := []string{state.node.PeerAddress}
	if len(record.Addresses) == 1 {
		addresses = append(addresses, state.node.SpareAddress)
	}
	_, err = client.PutAddresses(ctx, addresses)
	return err
}
