//go:build e2e

package main

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

func TestWatchAndCheckPassAfterMassRestart(t *testing.T) {
	t.Parallel()
	runLocalNetwork(t, localnet.Options{NodeCount: 9}, func(ctx context.Context, n *localNetwork) error {
		nodes := n.Manifest.Nodes
		changes, err := api.NewClient(nodes[0].APIAddress, "").StreamEvents(ctx, api.EventAddress)
		if err != nil {
			return err
		}
		watch := watchCommand{
			Dir: n.Directory, Out: t.TempDir(), Duration: 5 * time.Second, Churn: churnRate, Sample: uint(len(nodes)),
			Committee: 6, FirstEpoch: 1, LeadTime: 200 * time.Millisecond, CeremonyTimeout: 8 * time.Second,
		}
		var watching errgroup.Group
		watching.Go(func() error {
			defer changes.Close()
			return watch.Run(ctx, t.Output())
		})
		// The first address change shows that the fault window is open.
		_, changeErr := changes.Next()
		killedAt := time.Now()
		n.Launcher.Kill(nodes...)
		startErr := n.Launcher.Start(nodes...)
		interval := fmt.Sprintf("%.3f-%.3f:restart", float64(killedAt.UnixMilli())/1000, float64(time.Now().UnixMilli())/1000)
		if err := errors.Join(changeErr, startErr, watching.Wait()); err != nil {
			return err
		}
		return (&checkCommand{Out: watch.Out, Fault: []string{interval}}).Run(t.Output())
	})
}

func TestHandoverCommandChecksEveryHost(t *testing.T) {
	t.Parallel()
	runLocalNetwork(t, localnet.Options{NodeCount: 9}, func(ctx context.Context, n *localNetwork) error {
		start := time.Now().Unix() + 1
		return observer.ForEach(n.Nodes, func(_ int, node manifest.Node) error {
			handover := handoverCommand{
				hostFlags: n.describeHost(node), Start: start, Committee: 6, LeadTime: time.Second, CeremonyTimeout: 8 * time.Second, BeaconPeriod: time.Second,
			}
			return handover.Run(ctx, t.Output())
		})
	})
}
