// Command collapse simulates a ceremony after a power loss of all members during the dealing, on the rules of the fourth
// release (32be1b4) or without its clock queries. It models only the mesh, the peers' budgets, CPU time, syncs, relays and
// queries, so that 1,000 members take minutes. A seed determines the run. See journal/simulated-resources.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"time"
)

func main() {
	config := newMeasuredConfig()
	flag.IntVar(&config.memberCount, "members", config.memberCount, "the committee size")
	flag.BoolVar(&config.hasClockQueries, "queries", config.hasClockQueries, "send the release's clock queries, which the new rules lack")
	flag.Uint64Var(&config.seed, "seed", config.seed, "the seed of the machines' speeds, start times, stored dealings and peer orders")
	flag.Float64Var(&config.costFactor, "cost-factor", config.costFactor, "multiplies all CPU time, but no charge to a budget")
	flag.Float64Var(&config.budgetFactor, "budget-factor", config.budgetFactor, "multiplies the capacities and refills of the budgets")
	flag.Float64Var(&config.storedFraction, "stored", config.storedFraction, "the fraction of the dealings that a member's disk holds")
	flag.DurationVar(&config.startSpread, "start-spread", config.startSpread, "the time over which the machines start again")
	flag.IntVar(&config.receiveWindow, "receive-window", config.receiveWindow, "the unread bytes at which TCP's window is zero")
	duration := flag.Duration("duration", 343*time.Second, "the simulated time after which a run without all keys ends")
	interval := flag.Duration("interval", 10*time.Second, "the simulated time between two rows")
	flag.Parse()
	if config.memberCount < 4 || config.memberCount > maxMemberCount || config.costFactor <= 0 || *interval <= 0 {
		fmt.Fprintf(os.Stderr, "collapse: members is %d, cost-factor %g and interval %s, expected 4 to %d members and positive values\n",
			config.memberCount, config.costFactor, *interval, maxMemberCount)
		os.Exit(2)
	}

	fmt.Println("Members with each state, then the median member's figures.")
	fmt.Println("   s catching-up full-mesh certificate  key | links dials timeouts throttled     sent     read unread-MiB read-MiB CPU-s")
	network := newNetwork(config)
	for keyCount := 0; network.now < *duration && keyCount < config.memberCount; {
		network.runUntil(min(network.now+*interval, *duration))
		r := network.buildReport()
		fmt.Printf("%4.0f %11d %9d %11d %4d | %5d %5d %8d %9d %8d %8d %10d %8d %5.0f\n", network.now.Seconds(),
			r.catchingUpCount, r.fullMeshCount, r.certificateCount, r.keyCount, r.linkCount, r.dialCount, r.timeoutCount,
			r.throttledCount, r.sentFrameCount, r.readFrameCount, r.unreadBytes>>20, r.readBytes>>20, r.cpuTime.Seconds())
		keyCount = r.keyCount
	}
	if times := network.listKeyTimes(); len(times) > 0 {
		fmt.Printf("%d keys: first %s, median %s, last %s\n", len(times), times[0], times[len(times)/2], times[len(times)-1])
	}
}
