// Command devnet runs the example chain's validators and their sidecars on this machine, and prints each block's value.
// It builds both programs, so it needs the checkout.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/cosmos/example/x/dice"
	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
)

const startTimeout = time.Minute

func main() {
	validatorCount := flag.Int("validators", 5, "Number of validators, at least 5.")
	blockCount := flag.Int64("blocks", 0, "Exit when this many blocks have their value; 0 runs until interrupted.")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runNetwork(ctx, *validatorCount, *blockCount)
	isInterrupted := ctx.Err() != nil
	stop()
	if err != nil && !isInterrupted {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runNetwork(ctx context.Context, validatorCount int, blockCount int64) error {
	if validatorCount < 5 {
		return fmt.Errorf("--validators is %d, expected at least 5: with fewer, the largest stake exceeds the fault limit", validatorCount)
	}
	directory, err := os.MkdirTemp("", "tuvara-cosmos-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	fmt.Printf("building both programs; keys, data and logs are in %s until exit\n", directory)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	network := &network{directory: directory, onExit: cancel}
	defer network.close()
	if err := network.create(validatorCount, validatorCount, time.Second); err != nil {
		return err
	}
	if err := network.startValidators(network.validators...); err != nil {
		return err
	}
	for _, validator := range network.validators {
		fmt.Printf("%s: sidecar http://%s, CometBFT RPC http://%s\n", validator.address, validator.sidecar.APIAddress, validator.node.APIAddress)
	}
	first := network.validators[0]
	fmt.Printf("try: %s --home %s query tuvara status\n", network.chainBinary, first.home)
	return errors.Join(printProgress(ctx, first, blockCount), context.Cause(ctx))
}

// printProgress prints each change of an epoch and each value, and rolls one die after another.
func printProgress(ctx context.Context, v *validator, blockCount int64) error {
	startDeadline := time.Now().Add(startTimeout)
	epochStates := map[uint64]string{}
	var printedHeight, rollHeight int64
	for ticks := time.Tick(pollInterval); ctx.Err() == nil && (blockCount == 0 || printedHeight < blockCount); <-ticks {
		status, err := v.queries.Status(ctx, &tuvara.QueryStatusRequest{})
		if err != nil && time.Now().Before(startDeadline) {
			continue
		}
		if err != nil {
			return err
		}
		for _, epoch := range status.Epochs {
			if epochStates[epoch.Number] != epoch.State {
				epochStates[epoch.Number] = epoch.State
				fmt.Printf("block %d: epoch %d is %s\n", status.Height, epoch.Number, epoch.State)
			}
		}
		for ; printedHeight < status.SettledHeight; printedHeight++ {
			response, err := v.queries.Randomness(ctx, &tuvara.QueryRandomnessRequest{Height: printedHeight + 1})
			if err != nil {
				return err
			}
			block := response.Randomness
			fmt.Printf("block %d: the value of block %d is %.16s, from epoch %d round %d\n", block.InclusionHeight, block.Height, block.Value, block.Epoch, block.Round)
		}
		if rollHeight <= status.SettledHeight {
			if roll, err := dice.NewQueryClient(v.client).LastRoll(ctx, &dice.QueryLastRollRequest{Player: v.account}); err == nil {
				fmt.Printf("the die of block %d shows %d\n", roll.Height, roll.Face)
			}
			if rollHeight, err = v.sendTransaction(ctx, "dice", "roll"); err != nil {
				return err
			}
		}
	}
	return nil
}
