// Command embed shows how a chain embeds [tuvara.Node]. It runs four validators in one process and without HTTP. It
// announces a chain-paced epoch, adopts its key from the certificate, releases one round per block and signs a message.
// A real chain node embeds one Node with a persistent key file and data directory, and keeps the default burn.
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
	"sync"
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
	blockCount      = 3
)

// validator is what one chain node holds.
type validator struct {
	node       *tuvara.Node
	reconciler *api.Reconciler
}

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
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel(nil)
	var validators []validator
	var seeds []chain.Seed
	for _, config := range configs {
		config.Seeds = seeds
		node, err := tuvara.Open(config)
		if err != nil {
			return err
		}
		reconciler := api.NewEmbeddedReconciler(node)
		running.Go(func() { reconciler.Run(ctx) })
		running.Go(func() {
			defer node.Close()
			cancel(node.Run(ctx)) // Run returns early only on a fatal error, such as a failed write.
		})
		validators = append(validators, validator{node, reconciler})
		seeds = append(seeds, chain.Seed{ID: node.ID(), Address: node.ListenAddress()})
	}
	return runChain(ctx, output, validators, chain.Registry{Validators: configs[0].Network.Validators})
}

// runChain stands in for consensus. It trusts no node's report: it verifies the certificate and each round itself.
func runChain(ctx context.Context, output io.Writer, validators []validator, registry chain.Registry) error {
	now := time.Now()
	epoch := api.ChainEpoch{Announcement: chain.Announcement{
		Epoch:            1,
		Members:          registry.Validators,
		ProtocolVersion:  chain.ProtocolVersion3,
		BeaconPeriod:     chain.ChainPaced,
		AnnouncedAt:      now,
		CeremonyStart:    now,
		CeremonyDeadline: now.Add(ceremonyTimeout),
		EpochStart:       now.Add(ceremonyTimeout), // It only orders the epochs: round 1 can follow the key at once.
	}}
	finalizeBlock := func() {
		for _, validator := range validators {
			validator.reconciler.SetState(api.ChainState{Registry: registry, Epochs: []api.ChainEpoch{epoch}})
		}
	}
	finalizeBlock()

	number := epoch.Announcement.Epoch
	for _, validator := range validators {
		if err := waitForShare(ctx, validator.node, number); err != nil {
			return err
		}
	}
	proposer := validators[0].node
	certificate, err := proposer.GetCertificate(number)
	if err != nil {
		return err
	}
	groupKey, err := chain.VerifyCertificate(chainID, &epoch.Announcement, certificate)
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "group key:", groupKey)
	epoch.Certificate = certificate

	for range blockCount {
		epoch.ReleasedRound++
		finalizeBlock()
		round, err := waitForRound(ctx, proposer, number, epoch.ReleasedRound)
		if err != nil {
			return err
		}
		if err := round.Verify(groupKey); err != nil {
			return err
		}
		fmt.Fprintf(output, "verified round %d: %s\n", round.Round, round.Randomness)
	}

	signature, err := signMessage(validators, number, groupKey, []byte("hello"))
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

func waitForShare(ctx context.Context, node *tuvara.Node, epoch uint64) error {
	return waitUntil(ctx, node, api.EventEpoch, func() (bool, error) {
		view, err := node.GetEpoch(epoch)
		if view.State == api.StateFailed || view.State == api.StateTimedOut {
			return false, fmt.Errorf("epoch %d has state %s: %s", epoch, view.State, view.Reason)
		}
		return view.State == api.StateSucceeded, err
	})
}

func waitForRound(ctx context.Context, node *tuvara.Node, epoch, number uint64) (round api.BeaconRound, err error) {
	err = waitUntil(ctx, node, api.EventRound, func() (bool, error) {
		round, err = node.GetBeaconRound(ctx, epoch, number)
		return err == nil, err
	})
	return round, err
}

// waitUntil subscribes before it calls condition, so it misses no change. api.ErrNotFound only means that the reconciler
// has not yet delivered the announcement or the release.
func waitUntil(ctx context.Context, node *tuvara.Node, kind api.EventKind, condition func() (bool, error)) error {
	ctx, unsubscribe := context.WithCancel(ctx)
	defer unsubscribe()
	events, err := node.Subscribe(ctx, kind)
	if err != nil {
		return err
	}
	for isOpen := true; isOpen; _, isOpen = <-events {
		isMet, err := condition()
		if isMet || err != nil && !errors.Is(err, api.ErrNotFound) {
			return err
		}
	}
	return errors.Join(fmt.Errorf("node %s stopped", node.ID().Short()), context.Cause(ctx))
}

// signMessage combines the members' partial signatures; any threshold of them would do.
func signMessage(members []validator, epoch uint64, groupKey chain.Point, message []byte) (beacon.Signature, error) {
	var partials []beacon.Partial
	for _, member := range members {
		partial, err := member.node.Sign(epoch, message)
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
