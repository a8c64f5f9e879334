// Command cometbft runs the application in package app on seven local validators with their Tuvara sidecars, and prints
// its epochs and each block's randomness until it is interrupted.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
)

func main() {
	blockCount := flag.Uint("blocks", 0, "exit when this many blocks have randomness; 0 runs until interrupted")
	flag.Parse()
	log.SetFlags(0)
	if err := runNetwork(*blockCount); err != nil {
		log.Fatal(err)
	}
}

func runNetwork(blockCount uint) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	directory, err := os.MkdirTemp("", "tuvara-cometbft-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	fmt.Printf("building tuvara; keys, data and logs are in %s until exit\n", directory)

	var network *localNetwork
	printer := changePrinter{epochDescriptions: map[uint64]string{}}
	network, err = createNetwork(directory, 0, func(source *validator, state app.State) {
		if source == network.validators[0] {
			printer.printChanges(state)
			if blockCount > 0 && uint(len(state.Randomness)) >= blockCount {
				stop()
			}
		}
	})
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
	<-ctx.Done()
	return nil
}

// changePrinter prints what is new in each state of one validator.
type changePrinter struct {
	epochDescriptions map[uint64]string
	blockCount        int
}

func (p *changePrinter) printChanges(state app.State) {
	for _, epoch := range state.Epochs {
		if number, description := epoch.Announcement.Epoch, describeEpoch(epoch); p.epochDescriptions[number] != description {
			p.epochDescriptions[number] = description
			fmt.Printf("block %d: epoch %d %s\n", state.Height, number, description)
		}
	}
	for _, block := range state.Randomness[p.blockCount:] {
		fmt.Printf("block %d: randomness of block %d is %.16s, from epoch %d round %d\n", state.Height, block.Height, block.Value, block.Epoch, block.Round)
	}
	p.blockCount = len(state.Randomness)
}

func describeEpoch(epoch api.ChainEpoch) string {
	switch {
	case epoch.Cancelled:
		return "is cancelled"
	case epoch.Certificate != nil:
		return fmt.Sprintf("has key %.16s and starts at %s", epoch.Certificate.GroupKey, epoch.Announcement.EpochStart.Local().Format(time.TimeOnly))
	}
	var members []string
	for _, member := range epoch.Announcement.Members {
		members = append(members, member.ID.Short())
	}
	return "is announced with members " + strings.Join(members, " ")
}
