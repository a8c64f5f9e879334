// Command embed shows how a chain embeds [tuvara.Node]. It runs four validators
// in one process, announces an epoch, adopts its key from the certificate and
// signs with it. A real chain node embeds one Node with a persistent key
// file and data directory, and keeps the default burn.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"time"

	"github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
)

const (
	chainID         = "embed-example"
	validatorCount  = 4
	burn            = 10 * time.Millisecond
	ceremonyTimeout = time.Minute
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runExample(ctx, os.Stdout)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func runExample(ctx context.Context, output io.Writer) error {
	directory, err := os.MkdirTemp("", "tuvara-embed-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	configs, err := generateConfigs(directory)
	if err != nil {
		return err
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var nodes []*tuvara.Node
	var seeds []chain.Seed
	for _, config := range configs {
		config.Seeds = seeds
		node, err := tuvara.Open(config)
		if err != nil {
			return err
		}
		defer node.Close()                    // Also waits for Run.
		go func() { cancel(node.Run(ctx)) }() // Run returns early only on a fatal error, such as a failed write.
		nodes = append(nodes, node)
		seeds = append(seeds, chain.Seed{ID: node.ID(), Address: node.ListenAddress()})
	}

	now := time.Now()
	announcement := &chain.Announcement{
		Epoch:            1,
		Members:          configs[0].Network.Validators,
		CeremonyStart:    now,
		CeremonyDeadline: now.Add(ceremonyTimeout),
		EpochStart:       now.Add(ceremonyTimeout),
	}
	groupKey, err := runEpoch(ctx, nodes, announcement)
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "group key:", groupKey)
	signature, err := signMessage(nodes, announcement.Epoch, groupKey, []byte("hello"))
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "verified signature: %x\n", signature[:])
	return nil
}

func generateConfigs(directory string) ([]tuvara.Config, error) {
	network := &chain.Network{ChainID: chainID, AllowPrivateAddresses: true}
	var configs []tuvara.Config
	for index := range validatorCount {
		config := tuvara.DefaultConfig()
		config.Network, config.ListenAddress, config.Burn = network, "127.0.0.1:0", burn
		config.KeyFile = filepath.Join(directory, fmt.Sprintf("key-%d.json", index))
		config.DataDirectory = filepath.Join(directory, fmt.Sprintf("data-%d", index))
		validator, err := tuvara.GenerateKey(config.KeyFile)
		if err != nil {
			return nil, err
		}
		network.Validators = append(network.Validators, validator)
		configs = append(configs, config)
	}
	return configs, nil
}

// runEpoch gives every node the finalized announcement. The chain trusts no
// node's report: it takes the key from a certificate that it verifies itself.
func runEpoch(ctx context.Context, nodes []*tuvara.Node, announcement *chain.Announcement) (chain.Point, error) {
	for _, node := range nodes {
		if _, err := node.AnnounceEpoch(ctx, announcement); err != nil {
			return chain.Point{}, err
		}
	}
	for _, node := range nodes {
		if err := waitForSuccess(ctx, node, announcement.Epoch); err != nil {
			return chain.Point{}, err
		}
	}
	certificate, err := nodes[0].GetCertificate(announcement.Epoch)
	if err != nil {
		return chain.Point{}, err
	}
	return chain.VerifyCertificate(chainID, announcement, certificate)
}

// waitForSuccess subscribes before it reads the state, so it misses no change.
func waitForSuccess(ctx context.Context, node *tuvara.Node, epoch uint64) error {
	ctx, unsubscribe := context.WithCancel(ctx)
	defer unsubscribe()
	events, err := node.Subscribe(ctx, api.EventEpoch)
	if err != nil {
		return err
	}
	for isOpen := true; isOpen; _, isOpen = <-events {
		switch view, err := node.GetEpoch(epoch); {
		case err != nil || view.State == api.StateSucceeded:
			return err
		case view.State == api.StateFailed || view.State == api.StateTimedOut:
			return fmt.Errorf("epoch %d has state %s: %s", epoch, view.State, view.Reason)
		}
	}
	return errors.Join(fmt.Errorf("node %s stopped", node.ID().Short()), context.Cause(ctx))
}

// signMessage combines the members' partial signatures; any threshold of them would do.
func signMessage(members []*tuvara.Node, epoch uint64, groupKey chain.Point, message []byte) (beacon.Signature, error) {
	var partials []beacon.Partial
	for _, member := range members {
		partial, err := member.Sign(epoch, message)
		if err != nil {
			return beacon.Signature{}, err
		}
		partials = append(partials, partial)
	}
	signature, err := beacon.Aggregate(partials)
	if err != nil {
		return beacon.Signature{}, err
	}
	return signature, beacon.Verify(groupKey, beacon.UserMessage(message), signature)
}
