package main

import (
	"errors"
	"fmt"
	"time"
)

const (
	pollInterval = 500 * time.Millisecond
	// drainDuration after a sustained load covers its batched announcements and commits.
	drainDuration = 2 * time.Second
	// A workload starts when a node sends at most quiescentByteRate bytes per
	// second over quiescenceWindow, or after quiescenceTimeout. The timeout
	// covers the broadcast queues that memberlist fills in a cold start.
	quiescentByteRate = 1000
	quiescenceWindow  = 3 * time.Second
	quiescenceTimeout = 8 * time.Minute

	rowFormat = "%-10s %-11s %7v %7v %6v %6v %6v %7v %7v %7v %8v %8v %9v %7v\n"
)

// usage is a sample of the cumulative resource counters of a cluster.
type usage struct {
	at                     time.Time
	byteCount, packetCount uint64
	cpuTime                time.Duration
}

// result is the measurement of one workload.
type result struct {
	Report
	before, after usage
	// lostCount is the number of pairs of a change and a node that lacked it at the timeout.
	lostCount int
}

// runWorkloads measures the workloads on one system. It runs inside the system's network namespace.
func runWorkloads(opts options, systemName string) (err error) {
	if err := configureLoopback(); err != nil {
		return err
	}
	c, err := startCluster(opts, systemName)
	if err != nil {
		return err
	}
	defer c.processes.Kill()
	if opts.workloads[0] != coldStartWorkload {
		setup := workload{run: func(c *cluster) error { return c.startAllNodes(c.system.needsPreload) }}
		if _, err := c.measureWorkload(setup); err != nil {
			return err
		}
	}
	var tableErr error
	for _, name := range opts.workloads {
		measured, err := c.measureWorkload(workloads[name])
		if err != nil {
			return fmt.Errorf("workload %s: %w", name, err)
		}
		c.printResult(systemName, name, measured)
		if c.system.isDurable && measured.lostCount+measured.StaleCount > 0 {
			tableErr = errors.Join(tableErr, fmt.Errorf("workload %s: %s lost %d deliveries and has %d stale table entries, expected 0",
				name, systemName, measured.lostCount, measured.StaleCount))
		}
	}
	return tableErr
}

func (c *cluster) measureWorkload(w workload) (r result, err error) {
	if err := c.waitUntilQuiescent(); err != nil {
		return r, err
	}
	c.changes = nil
	if r.before, err = c.sampleUsage(); err != nil {
		return r, err
	}
	if err := w.run(c); err != nil {
		return r, err
	}
	var usageErr error
	if w.isSustained {
		time.Sleep(drainDuration)
		r.after, usageErr = c.sampleUsage()
		r.lostCount, err = c.waitUntilDelivered()
	} else {
		r.lostCount, err = c.waitUntilDelivered()
		r.after, usageErr = c.sampleUsage()
	}
	r.Received, r.Durable = histogram{}, histogram{}
	reportErr := queryWorkers(c, "CollectReport", ReportRequest{c.changes, c.newest}, func(report Report) {
		r.Received.addCounts(report.Received)
		r.Durable.addCounts(report.Durable)
		r.StaleCount += report.StaleCount
	})
	return r, errors.Join(err, usageErr, reportErr)
}

func (c *cluster) sampleUsage() (sample usage, err error) {
	sample.at = time.Now()
	if sample.byteCount, sample.packetCount, err = readLoopbackCounters(); err != nil {
		return sample, err
	}
	err = queryWorkers(c, "GetCPUTime", ReportRequest{}, func(cpuTime time.Duration) { sample.cpuTime += cpuTime })
	return sample, err
}

// waitUntilQuiescent keeps the traffic of one workload out of the measurement of the next.
func (c *cluster) waitUntilQuiescent() error {
	byteLimit := uint64(quiescentByteRate * quiescenceWindow.Seconds() * float64(c.nodeCount))
	for deadline := time.Now().Add(quiescenceTimeout); len(c.newest) > 0 && time.Now().Before(deadline); {
		before, _, beforeErr := readLoopbackCounters()
		time.Sleep(quiescenceWindow)
		after, _, afterErr := readLoopbackCounters()
		if err := errors.Join(beforeErr, afterErr); err != nil || after-before <= byteLimit {
			return err
		}
	}
	return nil
}

// waitUntilDelivered returns the number of deliveries that are missing at convergenceTimeout.
func (c *cluster) waitUntilDelivered() (int, error) {
	deadline := time.Now().Add(c.convergenceTimeout)
	for {
		missingCount := 0
		err := queryWorkers(c, "CountMissing", ReportRequest{Changes: c.changes}, func(count int) { missingCount += count })
		if err != nil || missingCount == 0 || time.Now().After(deadline) {
			return missingCount, err
		}
		time.Sleep(pollInterval)
	}
}

func printHeader() {
	fmt.Printf(rowFormat, "system", "workload", "changes", "seconds", "p50_ms", "p99_ms", "max_ms", "disk_ms",
		"lost", "stale", "B/s", "B/change", "packets/s", "cpu_s")
}

// printResult prints one row. Bytes and packets are per node; CPU time is the total of all nodes.
func (c *cluster) printResult(systemName, workloadName string, r result) {
	seconds := r.after.at.Sub(r.before.at).Seconds()
	bytesPerNode := float64(r.after.byteCount-r.before.byteCount) / float64(c.nodeCount)
	packetsPerNode := float64(r.after.packetCount-r.before.packetCount) / float64(c.nodeCount)
	bytesPerChange := "-"
	if len(c.changes) > 0 {
		bytesPerChange = fmt.Sprintf("%.0f", bytesPerNode/float64(len(c.changes)))
	}
	fmt.Printf(rowFormat, systemName, workloadName, len(c.changes), fmt.Sprintf("%.1f", seconds),
		formatQuantile(r.Received, 0.5), formatQuantile(r.Received, 0.99), formatQuantile(r.Received, 1), formatQuantile(r.Durable, 1),
		r.lostCount, r.StaleCount, fmt.Sprintf("%.0f", bytesPerNode/seconds), bytesPerChange,
		fmt.Sprintf("%.1f", packetsPerNode/seconds), fmt.Sprintf("%.1f", (r.after.cpuTime-r.before.cpuTime).Seconds()))
}

func formatQuantile(latencies histogram, fraction float64) string {
	if len(latencies) == 0 {
		return "-"
	}
	return fmt.Sprint(latencies.getQuantile(fraction))
}
