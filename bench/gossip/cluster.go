package main

import (
	"fmt"
	"math/rand/v2"
	"net/rpc"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/internal/testnet/process"
)

// workerThreadLimit is GOMAXPROCS of a worker. It keeps the schedulers of many workers from spinning on every core.
const workerThreadLimit = "4"

// cluster is the coordinator's handle on the nodes of one system. One goroutine uses it.
type cluster struct {
	options
	system    system
	random    *rand.Rand
	processes *process.Group
	workers   []*rpc.Client
	// newest holds the newest record of each owner, and changes those of the current workload.
	newest  []record
	changes []change
	// operations are the node calls in flight. lastOperation is closed when an owner's latest one ends.
	operations    errgroup.Group
	lastOperation map[int32]chan struct{}
}

func startCluster(opts options, systemName string) (*cluster, error) {
	processes, err := process.NewGroup()
	if err != nil {
		return nil, err
	}
	c := &cluster{
		options: opts, processes: processes, system: systems[systemName],
		random: rand.New(rand.NewPCG(opts.randomSeed, 0)), lastOperation: map[int32]chan struct{}{},
	}
	for range opts.processCount {
		pipes, err := processes.StartWorker(nil, workerVariable+"=1", "GOMAXPROCS="+workerThreadLimit)
		if err != nil {
			processes.Kill()
			return nil, fmt.Errorf("start worker: %w", err)
		}
		c.workers = append(c.workers, rpc.NewClient(pipes))
	}
	return c, nil
}

// enqueueCall calls a Worker method asynchronously, after all earlier calls for
// the same node. A slow node therefore cannot lower the offered load.
func (c *cluster) enqueueCall(method string, request NodeRequest) {
	owner := request.Record.Owner
	previous, done := c.lastOperation[owner], make(chan struct{})
	c.lastOperation[owner] = done
	c.operations.Go(func() error {
		defer close(done)
		if previous != nil {
			<-previous
		}
		if err := c.workers[int(owner)%len(c.workers)].Call("Worker."+method, request, &struct{}{}); err != nil {
			return fmt.Errorf("%s on node %d: %w", method, owner, err)
		}
		return nil
	})
}

// addChange registers the next record of owner. If moves is set, it has a new listen IP.
func (c *cluster) addChange(owner int, moves bool) record {
	c.newest[owner].Sequence++
	if moves {
		c.newest[owner].MoveCount++
	}
	c.changes = append(c.changes, change{c.newest[owner], time.Now()})
	return c.newest[owner]
}

// moveNode restarts owner on a new IP.
func (c *cluster) moveNode(owner int, graceful bool) {
	c.enqueueCall("StopNode", NodeRequest{Record: c.newest[owner], Graceful: graceful})
	c.enqueueCall("StartNode", NodeRequest{Record: c.addChange(owner, true)})
}

// resetChangeTimes waits for the calls in flight, and makes all latencies of the workload count from then.
func (c *cluster) resetChangeTimes() error {
	err := c.operations.Wait()
	now := time.Now()
	for index := range c.changes {
		c.changes[index].At = now
	}
	return err
}

// queryWorkers calls a Worker method on all workers in parallel, and passes each reply to merge.
func queryWorkers[Reply int | time.Duration | Report](c *cluster, method string, request ReportRequest, merge func(Reply)) error {
	calls := make([]*rpc.Call, len(c.workers))
	replies := make([]Reply, len(c.workers))
	for index, worker := range c.workers {
		calls[index] = worker.Go("Worker."+method, request, &replies[index], nil)
	}
	for index, call := range calls {
		if <-call.Done; call.Error != nil {
			return fmt.Errorf("%s on worker %d: %w", method, index, call.Error)
		}
		merge(replies[index])
	}
	return nil
}
