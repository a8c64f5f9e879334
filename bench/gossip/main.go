// Command gossip runs the same address-dissemination workloads on Tuvara,
// hashicorp/memberlist and gossipsub, and prints one result row per workload.
//
// Each system runs in a network namespace of its own, so the loopback counters
// hold exactly its IP packets. A coordinator process drives worker processes,
// each with many nodes, over pipes. It requires Linux with user namespaces and
// the programs ip and nft. The exit status is 1 if a run fails or a
// Tuvara table is incorrect; records that a peer library loses are only reported.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
)

// options holds the command-line flags, which child processes inherit.
type options struct {
	systems            []string
	workloads          []string
	nodeCount          int
	processCount       int
	repeatCount        int
	randomSeed         uint64
	changeDuration     time.Duration
	convergenceTimeout time.Duration
	dataDirectory      string
}

const (
	// workerVariable is set in the environment of a worker process.
	workerVariable = "GOSSIP_BENCH_WORKER"

	minNodeCount = 20
	maxNodeCount = 60_000
)

func main() {
	if err := runRole(); err != nil {
		fmt.Fprintln(os.Stderr, "gossip benchmark:", err)
		os.Exit(1)
	}
}

func runRole() error {
	opts, err := parseOptions()
	if err != nil {
		return err
	}
	switch {
	case os.Getenv(workerVariable) != "":
		return serveWorker(opts, opts.systems[0])
	case namespace.IsInside():
		return runWorkloads(opts, opts.systems[0])
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	printHeader()
	for range opts.repeatCount {
		for _, systemName := range opts.systems {
			err = errors.Join(err, runInNamespace(ctx, opts, systemName))
		}
	}
	return err
}

func parseOptions() (options, error) {
	var opts options
	systemList := flag.String("systems", "tuvara,gossipsub,memberlist", "comma-separated systems")
	workloadList := flag.String("workloads", "cold-start,idle,changes,restart-one,partition,eviction,restart-all",
		"comma-separated workloads, run in this order on one network")
	flag.IntVar(&opts.nodeCount, "nodes", 2000, "number of nodes")
	flag.IntVar(&opts.processCount, "processes", 32, "number of worker processes")
	flag.IntVar(&opts.repeatCount, "repeats", 1, "number of runs of each system, alternating")
	flag.Uint64Var(&opts.randomSeed, "seed", 1, "random seed of the workloads")
	flag.DurationVar(&opts.changeDuration, "duration", 30*time.Second, "duration of the changes and partition workloads")
	flag.DurationVar(&opts.convergenceTimeout, "timeout", time.Minute, "time after which an undelivered change counts as lost")
	flag.StringVar(&opts.dataDirectory, "data", os.TempDir(), "parent directory of Tuvara's stores")
	flag.Parse()
	opts.systems, opts.workloads = strings.Split(*systemList, ","), strings.Split(*workloadList, ",")

	if opts.nodeCount < minNodeCount || opts.nodeCount > maxNodeCount {
		return opts, fmt.Errorf("-nodes is %d, expected %d to %d", opts.nodeCount, minNodeCount, maxNodeCount)
	}
	if flag.NArg() > 0 {
		return opts, fmt.Errorf("unexpected argument %q", flag.Arg(0))
	}
	if opts.processCount < 1 {
		return opts, fmt.Errorf("-processes is %d, expected at least 1", opts.processCount)
	}
	for _, name := range opts.systems {
		if _, known := systems[name]; !known {
			return opts, fmt.Errorf("-systems has the unknown system %q", name)
		}
	}
	for index, name := range opts.workloads {
		if _, known := workloads[name]; !known {
			return opts, fmt.Errorf("-workloads has the unknown workload %q", name)
		}
		if name == coldStartWorkload && index > 0 {
			return opts, fmt.Errorf("-workloads has %q at index %d, expected index 0", name, index)
		}
	}
	return opts, nil
}
