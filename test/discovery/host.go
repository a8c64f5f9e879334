package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// hostFlags are shared by the commands that run on each host of a network that is too large for one observer.
type hostFlags struct {
	Dir          string        `required:"" help:"Directory of the test network."`
	Host         string        `required:"" help:"Host whose nodes are read."`
	PollInterval time.Duration `default:"2s" help:"Time between two equal requests to a node."`
	Timeout      time.Duration `default:"10m" help:"Time limit of each wait."`
}

// localHost is a client of the nodes of one host.
type localHost struct {
	hostFlags
	network *manifest.Manifest
	nodes   []manifest.Node
}

func (f hostFlags) loadHost() (*localHost, error) {
	network, err := manifest.Load(f.Dir)
	if err != nil {
		return nil, err
	}
	nodes, err := network.SelectByHost(f.Host)
	return &localHost{hostFlags: f, network: network, nodes: nodes}, err
}

// waitForNodes polls each node until check succeeds, and returns the times of the successes.
func (h *localHost) waitForNodes(ctx context.Context, check func(*api.Client, manifest.Node) error) ([]time.Time, error) {
	poller := observer.Observer{Config: observer.Config{PollInterval: h.PollInterval}}
	times := make([]time.Time, len(h.nodes))
	transport := &http.Transport{} // the default one keeps only 100 idle connections
	defer transport.CloseIdleConnections()
	return times, observer.ForEach(h.nodes, func(index int, node manifest.Node) error {
		client := api.NewClient(node.APIAddress, h.network.Token)
		client.HTTPClient = &http.Client{Transport: transport}
		err := poller.WaitUntil(ctx, time.Now().Add(h.Timeout), func() error { return check(client, node) })
		times[index] = time.Now()
		return err
	})
}

func (h *localHost) waitForFullTables(ctx context.Context, expectedCount int) ([]time.Time, error) {
	return h.waitForNodes(ctx, func(client *api.Client, _ manifest.Node) error {
		status, err := client.GetStatus(ctx)
		if err == nil && status.RecordCount < expectedCount {
			return fmt.Errorf("record_count is %d, expected %d", status.RecordCount, expectedCount)
		}
		return err
	})
}

func formatTimes(times []time.Time, since time.Time) string {
	slices.SortFunc(times, time.Time.Compare)
	return fmt.Sprintf("median %.1f s, worst %.1f s", times[len(times)/2].Sub(since).Seconds(), times[len(times)-1].Sub(since).Seconds())
}
