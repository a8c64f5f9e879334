// Command readers measures how one core serves many readers or subscribers, as a follower or as a validator.
//
// It starts four validators with a chain-paced epoch, and releases a round every 400 ms. Only the measured server runs on
// -server-cpu, so start the command on other cores. Linux only, because it calls taskset.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tuvara-chain/tuvara/api"
)

const (
	blockTime  = 400 * time.Millisecond
	warmupTime = 4 * time.Second
)

var (
	binaryPath  = flag.String("binary", "tuvara", "the tuvara executable")
	serverKind  = flag.String("server", "follower", "follower or validator")
	serverCPU   = flag.String("server-cpu", "0", "the core of the measured server")
	clientCount = flag.Int("clients", 5000, "number of clients, each with its own connection")
	mode        = flag.String("mode", "poll", "poll: requests at random phases; burst: all at the same instant; subscribe: event streams")
	interval    = flag.Duration("interval", 250*time.Millisecond, "time between one client's requests; 0 sends the next one after each reply")
	requestPath = flag.String("path", "/v1/beacon/latest", "the route that readers request")
	duration    = flag.Duration("duration", 12*time.Second, "measured time, after the warmup")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	directory, err := os.MkdirTemp("", "tuvara-readers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	n := &network{directory: directory}
	defer n.stopProcesses()
	if err := n.start(ctx); err != nil {
		return err
	}
	go n.releaseRounds(ctx)

	start := time.Now().Add(warmupTime)
	workload := &workload{network: n, start: start, end: start.Add(*duration), roundByBody: map[string]api.Round{}}
	clients := make([]client, *clientCount)
	var running sync.WaitGroup
	for index := range clients {
		running.Go(func() { clients[index].run(workload) })
	}
	time.Sleep(time.Until(workload.start))
	before, beforeErr := readProcess(n.serverProcessID)
	time.Sleep(time.Until(workload.end))
	after, afterErr := readProcess(n.serverProcessID)
	running.Wait()

	var latencies []time.Duration
	var failureCount int
	for _, finished := range clients {
		latencies = append(latencies, finished.latencies...)
		failureCount += finished.failureCount
	}
	if err := errors.Join(beforeErr, afterErr, workload.verifyReplies()); err != nil || len(latencies) == 0 {
		return fmt.Errorf("%d replies and %d failures: %w", len(latencies), failureCount, cmp.Or(err, errors.New("no request succeeded")))
	}
	slices.Sort(latencies)
	getQuantile := func(fraction float64) float64 {
		return latencies[int(fraction*float64(len(latencies)-1))].Seconds() * 1000
	}
	fmt.Printf("%s %s clients=%d interval=%s: %.0f replies/s, p50 %.1f ms, p99 %.1f ms, max %.1f ms, %d failures, CPU %.0f%%, RSS %d MiB\n",
		*serverKind, *mode, *clientCount, *interval, float64(len(latencies))/duration.Seconds(), getQuantile(0.5), getQuantile(0.99), getQuantile(1),
		failureCount, 100*(after.CPUTime()-before.CPUTime())/duration.Seconds(), after.ResidentMemory()>>20)
	return nil
}

func readProcess(processID int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
