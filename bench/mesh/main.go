// Command mesh compares Tuvara's committee mesh with go-libp2p on loopback, with one process per member.
//
// Each run measures a cold start, optionally an idle period, a rotation of one third, and a restart of all members with
// a third on new addresses. The systems alternate, and every member's connections are checked after every scenario.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"
)

const (
	minMemberCount = 4
	maxMemberCount = 1000
)

type options struct {
	systems          string
	memberCount      int
	repeatCount      int
	idleDuration     time.Duration
	pingInterval     time.Duration
	timerPerLink     bool
	floodClientCount int
	workerSystem     string
}

func main() {
	var o options
	flag.StringVar(&o.systems, "systems", "tuvara,libp2p-all,libp2p-pair", "comma-separated systems to compare")
	flag.IntVar(&o.memberCount, "members", 150, "committee size")
	flag.IntVar(&o.repeatCount, "repeats", 3, "runs of each system")
	flag.DurationVar(&o.idleDuration, "idle", 0, "length of the idle scenario; 0 skips it")
	flag.DurationVar(&o.pingInterval, "ping", 0, "tuvara: send a frame on every link at this interval, to price shorter heartbeats")
	flag.BoolVar(&o.timerPerLink, "timer-per-link", false, "with -ping: spread the frames over the interval")
	flag.IntVar(&o.floodClientCount, "flood", 0, "tuvara: clients that hold handshakes open on one member until the restart")
	flag.StringVar(&o.workerSystem, "worker", "", "internal: run one member of this system")
	flag.Parse()
	log.SetFlags(0)
	run := runBenchmark
	if o.workerSystem != "" {
		run = runWorker
	}
	if err := run(o); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(o options) error {
	if o.memberCount < minMemberCount || o.memberCount > maxMemberCount {
		return fmt.Errorf("-members is %d, expected %d to %d", o.memberCount, minMemberCount, maxMemberCount)
	}
	systems := strings.Split(o.systems, ",")
	for _, system := range systems {
		if memberFactories[system] == nil {
			return fmt.Errorf("-systems contains %q, expected tuvara, libp2p-all or libp2p-pair", system)
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	fmt.Printf("%-12s %-9s %8s %8s %8s %12s %13s %11s\n",
		"system", "scenario", "time_s", "cpu_s", "dials", "connections", "max_live_mib", "goroutines")
	for range o.repeatCount {
		for _, system := range systems {
			if err := runScenarios(ctx, o, system); err != nil {
				return fmt.Errorf("%s: %w", system, err)
			}
		}
	}
	return nil
}
