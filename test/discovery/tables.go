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

// tablesCommand times and compares the address tables of one host.
type tablesCommand struct {
	hostFlags `embed:""`
	Since     float64       `help:"Unix time in seconds from which the printed times count."`
	Follow    time.Duration `help:"Once the tables are full, follow their changes for this long, and then compare them."`
}

// Run prints when the tables were full. With Follow, it also prints when they last changed, and their common digest.
// Each node holds its own newest record, so all tables are current if all hosts print the same digest.
func (c *tablesCommand) Run(ctx context.Context, output io.Writer) error {
	host, err := c.loadHost()
	if err != nil {
		return err
	}
	nodes, since := host.nodes, time.UnixMilli(int64(c.Since*1000))
	times, err := host.waitForFullTables(ctx, len(host.network.Nodes))
	if err != nil {
		return fmt.Errorf("address tables are incomplete on %w", err)
	}
	fmt.Fprintf(output, "%d tables full: %s\n", len(nodes), formatTimes(times, since))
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
	fmt.Fprintf(output, "last change: %s\n", formatTimes(times, since))
	digest, err := computeCommonDigest(ctx, nodes)
	if err == nil {
		fmt.Fprintf(output, "digest: %s\n", digest)
	}
	return err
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
