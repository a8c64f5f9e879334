package main

import (
	"math/rand/v2"
	"time"
)

const (
	coldStartWorkload = "cold-start"

	changeInterval   = 100 * time.Millisecond
	zipfExponent     = 1.1
	startInterval    = 5 * time.Millisecond
	evictedPercent   = 40
	evictionDuration = time.Minute
	// restartCount single restarts, restartInterval apart, form the restart-one workload.
	restartCount    = 5
	restartInterval = time.Second
)

// workload is one scenario, applied to a running cluster.
type workload struct {
	run func(*cluster) error
	// isSustained is set for a constant load, whose cost excludes the wait for the last deliveries.
	isSustained bool
}

var workloads = map[string]workload{
	coldStartWorkload: {run: func(c *cluster) error { return c.startAllNodes(false) }},
	"idle":            {run: (*cluster).runIdle},
	"changes":         {run: (*cluster).publishChanges, isSustained: true},
	"eviction":        {run: (*cluster).evictNodes, isSustained: true},
	"partition":       {run: (*cluster).runPartition},
	"restart-one":     {run: (*cluster).restartSingleNodes},
	"restart-all":     {run: (*cluster).restartAllNodes},
}

// repeatAtInterval calls action count times on a fixed schedule.
func repeatAtInterval(count int, interval time.Duration, action func(index int)) {
	start := time.Now()
	for index := range count {
		time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
		action(index)
	}
}

// chooseNonSeeds returns count distinct random owners. Seeds never move, because their addresses are configuration.
func (c *cluster) chooseNonSeeds(count int) []int {
	owners := c.random.Perm(c.nodeCount - seedCount)[:count]
	for index := range owners {
		owners[index] += seedCount
	}
	return owners
}

// startAllNodes starts every node for the first time. Latencies count from the last start.
func (c *cluster) startAllNodes(preload bool) error {
	repeatAtInterval(c.nodeCount, startInterval, func(owner int) {
		c.newest = append(c.newest, record{Owner: int32(owner)})
		c.enqueueCall("StartNode", NodeRequest{Record: c.addChange(owner, false), Preload: preload})
	})
	return c.resetChangeTimes()
}

func (c *cluster) runIdle() error {
	time.Sleep(c.system.getIdleDuration(c.nodeCount))
	return nil
}

// publishChanges publishes one record per changeInterval, with Zipf-distributed owners.
func (c *cluster) publishChanges() error {
	ownerByRank := c.random.Perm(c.nodeCount)
	ranks := rand.NewZipf(c.random, zipfExponent, 1, uint64(c.nodeCount-1))
	repeatAtInterval(int(c.changeDuration/changeInterval), changeInterval, func(int) {
		c.enqueueCall("PublishRecord", NodeRequest{Record: c.addChange(ownerByRank[ranks.Uint64()], false)})
	})
	return c.operations.Wait()
}

// evictNodes restarts evictedPercent of the nodes gracefully on new IPs within evictionDuration.
func (c *cluster) evictNodes() error {
	owners := c.chooseNonSeeds(c.nodeCount * evictedPercent / 100)
	repeatAtInterval(len(owners), evictionDuration/time.Duration(len(owners)), func(index int) { c.moveNode(owners[index], true) })
	return c.operations.Wait()
}

// restartSingleNodes restarts a few nodes on new IPs without a leave message, as after a crash.
func (c *cluster) restartSingleNodes() error {
	owners := c.chooseNonSeeds(restartCount)
	repeatAtInterval(len(owners), restartInterval, func(index int) { c.moveNode(owners[index], false) })
	return c.operations.Wait()
}

// runPartition publishes changes in both halves of a partitioned network. Latencies count from the heal.
func (c *cluster) runPartition() error {
	for _, step := range []func() error{partitionNetwork, c.publishChanges, healNetwork, c.resetChangeTimes} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// restartAllNodes stops every node and starts it again, a third of them on new
// IPs. Latencies count from the last start.
func (c *cluster) restartAllNodes() error {
	for _, current := range c.newest {
		c.enqueueCall("StopNode", NodeRequest{Record: current})
	}
	if err := c.operations.Wait(); err != nil {
		return err
	}
	for _, owner := range c.chooseNonSeeds(c.nodeCount / 3) {
		c.addChange(owner, true)
	}
	repeatAtInterval(c.nodeCount, startInterval, func(owner int) { c.enqueueCall("StartNode", NodeRequest{Record: c.newest[owner]}) })
	return c.resetChangeTimes()
}
