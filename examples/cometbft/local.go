package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
)

type localCommand struct {
	Validators int   `default:"7" help:"Number of validators."`
	Blocks     int64 `default:"0" help:"Print the report and exit when this many blocks have their value; 0 runs until interrupted."`
	chainFlags
}

func (c *localCommand) Run(signalContext context.Context) error {
	directory, err := os.MkdirTemp("", "tuvara-cometbft-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	fmt.Printf("building both programs; keys, data and logs are in %s until exit\n", directory)
	ctx, cancel := context.WithCancelCause(signalContext)
	defer cancel(nil)
	network, err := createLocalNetwork(directory, c.Validators, c.chainFlags, cancel)
	if err != nil {
		return err
	}
	defer network.close()
	for _, validator := range network.validators {
		fmt.Printf("validator %s: sidecar http://%s, CometBFT RPC http://%s\n", validator.sidecar.ID().Short(),
			validator.sidecar.APIAddress, strings.TrimPrefix(validator.config.RPC.ListenAddress, "tcp://"))
	}
	if err := network.startValidators(network.validators...); err != nil {
		return err
	}
	client := network.validators[0].chainClient
	switch err := c.printChanges(ctx, client); {
	case signalContext.Err() != nil:
		return nil // An interrupt is the normal end.
	case err != nil:
		return errors.Join(context.Cause(ctx), err)
	}
	return writeReport(ctx, os.Stdout, client, network.manifest)
}

// printChanges prints each new epoch state and each new value, until c.Blocks blocks have theirs.
func (c *localCommand) printChanges(ctx context.Context, client chainClient) error {
	descriptions := map[uint64]string{}
	var printedCount int64
	for ticks := time.Tick(pollInterval); ctx.Err() == nil && (c.Blocks == 0 || printedCount < c.Blocks); <-ticks {
		state, err := client.getState(ctx)
		if err != nil {
			continue // The node is starting. If it exits, ctx ends.
		}
		for _, epoch := range state.Epochs {
			if number, description := epoch.Announcement.Epoch, describeEpoch(epoch); descriptions[number] != description {
				descriptions[number] = description
				fmt.Printf("block %d: epoch %d %s\n", state.Height, number, description)
			}
		}
		blocks, err := client.listRandomness(ctx, max(c.InitialHeight, 1)+printedCount, state.SettledHeight)
		if err != nil {
			return err
		}
		for _, block := range blocks {
			fmt.Printf("block %d: randomness of block %d is %.16s, from epoch %d round %d\n", block.InclusionHeight, block.Height, block.Value, block.Epoch, block.Round)
			printedCount++
		}
	}
	return ctx.Err()
}

func describeEpoch(epoch app.Epoch) string {
	switch {
	case epoch.Cancelled:
		return "is cancelled"
	case epoch.IsAdopted():
		return fmt.Sprintf("has key %.16s and starts with block %d", epoch.Certificate.GroupKey, epoch.FirstHeight)
	}
	var members []string
	for _, member := range epoch.Announcement.Members {
		members = append(members, member.ID.Short())
	}
	return "is announced with members " + strings.Join(members, " ")
}
