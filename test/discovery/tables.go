package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// tablesCommand runs on each host of a network whose tables are too large for one observer to read.
type tablesCommand struct {
	Dir          string        `required:"" help:"Directory of the test network."`
	Host         string        `required:"" help:"Host whose nodes are read."`
	Since        float64       `help:"Unix time in seconds from which the printed times count."`
	Follow       time.Duration `help:"Once the tables are full, follow their changes for this long, and then compare them."`
	PollInterval time.Duration `default:"2s" help:"Time between two reads of a node's record count."`
	Timeout      time.Duration `default:"10m" help:"Time limit for full tables."`
}

// Run prints when the tables were full. With Follow, it also prints when they last changed, and their common digest.
// Each node holds its own newest record, so all tables are current if all hosts print the same digest.
func (c *tablesCommand) Run(ctx context.Context, output io.Writer) error {
	network, err := manifest.Load(c.Dir)
	if err != nil {
		return err
	}
	nodes, err := network.SelectByHost(c.Host)
	if err != nil {
		return err
	}
	times := make([]time.Time, len(nodes))
	err = observer.ForEach(nodes, func(index int, node manifest.Node) (err error) {
		times[index], err = c.waitForFullTable(ctx, node, len(network.Nodes))
		return err
	})
	if err != nil {
		return fmt.Errorf("address tables are incomplete on %w", err)
	}
	fmt.Fprintf(output, "%d tables full: %s\n", len(nodes), c.formatTimes(times))
	if c.Follow == 0 {
		return nil
	}
	err = observer.ForEach(nodes, func(index int, node manifest.Node) (err error) {
		times[index], err = c.findLastChange(ctx, node)
		return err
	})
	if err != nil {
		return fmt.Errorf("follow the address events of %w", err)
	}
	fmt.Fprintf(output, "last change: %s\n", c.formatTimes(times))
	digest, err := computeCommonDigest(ctx, nodes)
	if err == nil {
		fmt.Fprintf(output, "digest: %s\n", digest)
	}
	return err
}

func (c *tablesCommand) formatTimes(times []time.Time) string {
	slices.SortFunc(times, time.Time.Compare)
	since := time.UnixMilli(int64(c.Since * 1000))
	return fmt.Sprintf("median %.1f s, worst %.1f s", times[len(times)/2].Sub(since).Seconds(), times[len(times)-1].Sub(since).Seconds())
}

func (c *tablesCommand) waitForFullTable(ctx context.Context, node manifest.Node, expectedCount int) (time.Time, error) {
	poller := observer.Observer{Config: observer.Config{PollInterval: c.PollInterval}}
	client := api.NewClient(node.APIAddress, "")
	err := poller.WaitUntil(ctx, time.Now().Add(c.Timeout), func() error {
		status, err := client.GetStatus(ctx)
		if err == nil && status.RecordCount < expectedCount {
			return fmt.Errorf("record_count is %d, expected %d", status.RecordCount, expectedCount)
		}
		return err
	})
	return time.Now(), err
}

// findLastChange returns the time of node's last address event within c.Follow, or the start of that time.
func (c *tablesCommand) findLastChange(ctx context.Context, node manifest.Node) (time.Time, error) {
	followCtx, cancel := context.WithTimeout(ctx, c.Follow)
	defer cancel()
	stream, err := api.NewClient(node.APIAddress, "").StreamEvents(followCtx, api.EventAddress)
	if err != nil {
		return time.Time{}, err
	}
	defer stream.Close()
	for {
		changedAt := time.Now()
		_, err := stream.Next()
		if followCtx.Err() != nil {
			return changedAt, ctx.Err()
		}
		if err != nil {
			return time.Time{}, err
		}
	}
}

// computeCommonDigest returns an error unless the tables of nodes hold the same versions.
func computeCommonDigest(ctx context.Context, nodes []manifest.Node) (string, error) {
	digests := make([]string, len(nodes))
	readSlots := make(chan struct{}, runtime.GOMAXPROCS(0))
	err := observer.ForEach(nodes, func(index int, node manifest.Node) error {
		readSlots <- struct{}{}
		defer func() { <-readSlots }()
		records, err := api.NewClient(node.APIAddress, "").GetAddresses(ctx)
		hasher := sha256.New()
		for _, record := range records {
			hasher.Write(binary.BigEndian.AppendUint64(record.ID[:], record.Version))
		}
		digests[index] = fmt.Sprintf("%.8x", hasher.Sum(nil))
		return err
	})
	if err != nil {
		return "", fmt.Errorf("read the address table of %w", err)
	}
	if distinct := slices.Compact(slices.Sorted(slices.Values(digests))); len(distinct) > 1 {
		return "", fmt.Errorf("G7: the tables have %d distinct digests, expected 1", len(distinct))
	}
	return digests[0], nil
}
