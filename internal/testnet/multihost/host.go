// Package multihost runs a generated network on several hosts: one command per host starts its nodes, and one
// observer announces epochs, records the history and checks it.
//
// It needs no access to the hosts other than the nodes' HTTP API. Faults are injected by other programs.
package multihost

import (
	"context"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const portTimeout = 5 * time.Second

// RunHost runs the nodes that config.Manifest assigns to host, until ctx ends or all of them have exited.
// It sets config.NodeCount and config.OnExit itself.
func RunHost(ctx context.Context, config launcher.Config, host string, progress *observer.Progress) error {
	nodes, err := config.Manifest.SelectByHost(host)
	if err != nil {
		return err
	}
	if err := launcher.CheckLimits(len(nodes), 0); err != nil {
		return err
	}
	exits := make(chan error, len(nodes))
	config.NodeCount = len(nodes)
	config.OnExit = func(err error) { exits <- err }
	config.ExtraArguments = append([]string{"--api-allowed-host", nodes[0].Host}, config.ExtraArguments...)
	processes, err := launcher.New(config)
	if err != nil {
		return err
	}
	defer processes.Close()
	processes.WaitForPorts(ctx, nodes, portTimeout)
	if err := processes.StartSeedsFirst(ctx, nodes); err != nil {
		return err
	}
	progress.Printf("started %d nodes of host %s; logs are in %s", len(nodes), nodes[0].Host, config.LogDirectory)
	for range nodes {
		select {
		case err := <-exits:
			progress.Printf("%v", err)
		case <-ctx.Done():
			return nil
		}
	}
	return fmt.Errorf("all %d nodes of host %s have exited", len(nodes), nodes[0].Host)
}
