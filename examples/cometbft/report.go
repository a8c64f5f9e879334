package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// errNoTimeline is usual for an old epoch: a sidecar keeps timelines only in memory.
var errNoTimeline = errors.New("no sidecar has the timeline")

type reportCommand struct {
	Testnet string `required:"" type:"existingdir" placeholder:"DIR" help:"Directory written by tuvara testnet generate."`
	RPC     string `required:"" placeholder:"URL" help:"RPC address of a chain node."`
}

func (c *reportCommand) Run(ctx context.Context) error {
	sidecars, err := manifest.Load(c.Testnet)
	if err != nil {
		return err
	}
	client, err := newChainClient(c.RPC)
	if err != nil {
		return err
	}
	return writeReport(ctx, os.Stdout, client, sidecars)
}

// writeReport covers the blocks from the first handover on. The earlier ones include those that waited for the first key.
func writeReport(ctx context.Context, output io.Writer, client chainClient, sidecars *manifest.Manifest) error {
	blocks, err := listBlocksSinceFirstHandover(ctx, client)
	if err != nil {
		return err
	}
	if len(blocks) < 2 {
		fmt.Fprintln(output, "no report: fewer than 2 blocks have their value from a second committee")
		return nil
	}
	first, last := blocks[0].Height, blocks[len(blocks)-1].Height
	start, startErr := getFinalityTime(ctx, client, first)
	end, endErr := getFinalityTime(ctx, client, last)
	if err := errors.Join(startErr, endErr); err != nil {
		return err
	}
	valueDelays, releaseDelays, inclusionDelays := histogram{}, histogram{}, histogram{}
	omittedCount := 0
	for _, block := range blocks {
		valueDelays[block.InclusionHeight-block.Height]++
		if block.Round != 1 {
			continue
		}
		keyHeight, err := findLastBlockBeforeKey(ctx, client, sidecars, block)
		if errors.Is(err, errNoTimeline) {
			omittedCount++
			continue
		}
		if err != nil {
			return err
		}
		releaseDelays[block.Height-keyHeight]++
		inclusionDelays[block.InclusionHeight-keyHeight]++
	}
	fmt.Fprintf(output, "blocks %d to %d, one every %s\n", first, last, (end.Sub(start) / time.Duration(last-first)).Round(time.Millisecond))
	fmt.Fprintln(output, "blocks from finality to the value's inclusion:", valueDelays)
	fmt.Fprintln(output, "blocks from the key to the release of round 1:", releaseDelays)
	fmt.Fprintln(output, "blocks from the key to the inclusion of round 1:", inclusionDelays)
	if omittedCount > 0 {
		fmt.Fprintf(output, "handovers omitted because %s: %d\n", errNoTimeline, omittedCount)
	}
	return nil
}

func listBlocksSinceFirstHandover(ctx context.Context, client chainClient) ([]chainstate.BlockRandomness, error) {
	status, statusErr := client.Status(ctx)
	state, stateErr := client.getState(ctx)
	if err := errors.Join(statusErr, stateErr); err != nil {
		return nil, err
	}
	blocks, err := client.listRandomness(ctx, status.SyncInfo.EarliestBlockHeight, state.SettledHeight)
	index := slices.IndexFunc(blocks, func(block chainstate.BlockRandomness) bool { return block.Epoch != blocks[0].Epoch })
	if index < 0 {
		return nil, err
	}
	return blocks[index:], nil
}

// getFinalityTime returns the median time of the precommits for a block, which is the time of the next block.
func getFinalityTime(ctx context.Context, client chainClient, height int64) (time.Time, error) {
	nextHeight := height + 1
	result, err := client.Header(ctx, &nextHeight)
	if err != nil {
		return time.Time{}, err
	}
	return result.Header.Time, nil
}

// findLastBlockBeforeKey returns the last block that was final when the first member of block's epoch had its key.
func findLastBlockBeforeKey(ctx context.Context, client chainClient, sidecars *manifest.Manifest, block chainstate.BlockRandomness) (int64, error) {
	var keyTimes []time.Time
	for _, sidecar := range sidecars.Nodes {
		view, err := api.NewClient(sidecar.APIAddress, sidecars.Token).GetEpoch(ctx, block.Epoch)
		if err != nil {
			return 0, err
		}
		for _, change := range view.Timeline {
			if view.State == api.StateSucceeded && change.Phase == api.PhaseDone {
				keyTimes = append(keyTimes, change.At)
			}
		}
	}
	if len(keyTimes) == 0 {
		return 0, errNoTimeline
	}
	keyTime := slices.MinFunc(keyTimes, time.Time.Compare)
	for height := block.Height; ; height-- {
		finalityTime, err := getFinalityTime(ctx, client, height)
		if err != nil || finalityTime.Before(keyTime) {
			return height, err
		}
	}
}

// histogram counts samples by their number of blocks.
type histogram map[int64]int

func (h histogram) String() string {
	sampleCount := 0
	for _, count := range h {
		sampleCount += count
	}
	var parts []string
	for _, blockCount := range slices.Sorted(maps.Keys(h)) {
		parts = append(parts, fmt.Sprintf("%d in %d of %d cases", blockCount, h[blockCount], sampleCount))
	}
	return strings.Join(parts, ", ")
}
