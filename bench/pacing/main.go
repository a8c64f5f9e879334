//go:build linux

// Command pacing compares ways to schedule the burn on one core, alone and
// beside a co-tenant. Each trial pins a node process and a co-tenant process to
// the same core, and sends the node heartbeats over loopback TCP.
package main

import (
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/internal/testnet/process"
)

const (
	// timeoutPerFloor scales the ceremony timeout with the burn: 1,800 s per 375 CPU-seconds.
	timeoutPerFloor = 4.8
	// heartbeatGarbage is allocated for each heartbeat, so that the node's garbage
	// collector runs about every 200 heartbeats.
	heartbeatGarbage = 16 << 10
	coTenantJob      = 200 * time.Millisecond
	burstyPeriod     = time.Second
	shortJob         = time.Millisecond
	shortJobInterval = 20 * time.Millisecond
)

var (
	burn              = flag.Duration("burn", 100*time.Millisecond, "CPU time of each job")
	jobCount          = flag.Int("jobs", 150, "number of jobs")
	heartbeatInterval = flag.Duration("heartbeat", 10*time.Millisecond, "interval between heartbeats")
	repeats           = flag.Int("repeats", 3, "trials of each combination, alternating")
	coreCount         = flag.Int("cores", 1, "trials that run at once, each on its own core")
	designList        = flag.String("designs", "no-burn,unpaced,one-worker,idle-thread,idle-child", "designs to compare")
	tenantList        = flag.String("co-tenants", "none,bursty,saturating", "co-tenants to run beside")
	placement         = flag.String("placement", "core", "what the two share: core, quota (one CPU, from an ancestor cgroup) or core-across-cgroups; the last two need root")
	role              = flag.String("role", "", "internal: the design or co-tenant that this process runs")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	var err error
	if *role == "" {
		err = compareDesigns()
	} else if design, found := designs[*role]; found {
		err = runNode(design)
	} else {
		runCoTenant(*role)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func getFloor() time.Duration { return *burn * time.Duration(*jobCount) }

func listTrials() (trials []trial, err error) {
	if *burn <= 0 || *heartbeatInterval <= 0 || *jobCount < 1 || *repeats < 1 {
		return nil, fmt.Errorf("-burn is %s, -heartbeat is %s, -jobs is %d and -repeats is %d, expected positive values",
			*burn, *heartbeatInterval, *jobCount, *repeats)
	}
	for coTenant := range strings.SplitSeq(*tenantList, ",") {
		for design := range strings.SplitSeq(*designList, ",") {
			if designs[design] == nil || !slices.Contains(coTenants, coTenant) {
				return nil, fmt.Errorf("design %q or co-tenant %q is unknown; see -help", design, coTenant)
			}
			trials = append(trials, trial{design: design, coTenant: coTenant})
		}
	}
	return trials, nil
}

func compareDesigns() error {
	trials, err := listTrials()
	if err != nil {
		return err
	}
	freeCores, err := selectCores(*coreCount)
	if err != nil {
		return err
	}
	if processes, err = process.NewGroup(); err != nil {
		return err
	}
	defer processes.Kill()
	results := make([][]result, len(trials))
	for index := range results {
		results[index] = make([]result, *repeats)
	}
	var group errgroup.Group
	for repeat := range *repeats {
		for index, trial := range trials {
			trial.core = <-freeCores
			group.Go(func() (err error) {
				defer func() { freeCores <- trial.core }()
				results[index][repeat], err = trial.run()
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	printReport(trials, results)
	return nil
}
