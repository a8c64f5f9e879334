//go:build e2e

// Package pacing tests the pacer's decisions on real processes that have cores of their own.
package pacing

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var hasFreeCores = flag.Bool("pacing", false, "run the tests, which need five otherwise idle cores")

func TestMain(m *testing.M) { localnet.Main(m) }

// The burn takes longer than half of the timeout, so every projection is late. But nothing competes for the cores.
func TestLateMembersDoNotEscalateOnFreeCores(t *testing.T) {
	if !*hasFreeCores {
		t.Skip("needs -pacing")
	}
	const maxLogSize = 1 << 20
	for cpuLimit, burn := range map[string]time.Duration{"1": 2500 * time.Millisecond, "0.4": time.Second} {
		options := localnet.Options{NodeCount: 4, Burn: burn, ExtraArguments: []string{"--cpu-limit", cpuLimit}}
		localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error {
			result, err := network.RunEpoch(ctx, observer.Plan{
				Epoch: 1, Members: network.Nodes, LeadTime: time.Second, CeremonyTimeout: 19 * time.Second, BeaconPeriod: chain.ChainPaced,
			})
			if err != nil {
				return err
			}
			for index, node := range network.Nodes {
				state := result.Members[index].Epoch.State
				hasEscalated := strings.Contains(string(network.Launcher.ReadLogTail(node, maxLogSize)), "escalating to normal priority")
				if state != api.StateSucceeded || hasEscalated {
					return fmt.Errorf("--cpu-limit %s: %s is in state %s, and escalated is %v", cpuLimit, node.Name, state, hasEscalated)
				}
			}
			return nil
		})
	}
}
