//go:build e2e

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var (
	natMemberCount = flag.Int("discovery.members", 7, "committee size in TestPublicIPChangesDuringCeremony")
	natCount       = flag.Int("discovery.nats", 2, "number of members behind NAT routers in that test")
	natBurn        = flag.Duration("discovery.burn", 50*time.Millisecond, "burn per dealing in that test, at a duty cycle of 1%")
)

const peerPort, apiPort = 7400, 7401

// TestPublicIPChangesDuringCeremony starts members with --advertise auto and empty disks behind NAT routers, and
// changes the routers' IPs while all members verify dealings. It logs the times, and checks only those of G7 and G8.
func TestPublicIPChangesDuringCeremony(t *testing.T) {
	t.Parallel()
	// Tuvara treats the documentation ranges as public.
	for family, prefixes := range map[string][2]string{"IPv4": {"198.51.100.0/24", "203.0.113.0/24"}, "IPv6": {"2001:db8:1::/64", "2001:db8:2::/64"}} {
		t.Run(family, func(t *testing.T) {
			t.Parallel()
			localnet.RunInNamespaces(t, func() {
				topology := buildTopology(t, netip.MustParsePrefix(prefixes[0]), netip.MustParsePrefix(prefixes[1]))
				options := localnet.Options{
					Nodes: topology.nodes, HasPublicAddresses: true, StartsStopped: true, PollInterval: sampleInterval,
					Burn: *natBurn, ExtraArguments: []string{"--cpu-limit", "0.01"},
				}
				localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error {
					return topology.runCeremony(ctx, network)
				})
			})
		})
	}
}

// natTopology has the first nodes behind one NAT router each, and the others on public IPs.
type natTopology struct {
	nodes []manifest.Node
	nats  []*namespace.NAT
	// lastRouterIP is the last IP that a router was given.
	lastRouterIP netip.Addr
}

func formatAddress(ip netip.Addr, port uint16) string { return netip.AddrPortFrom(ip, port).String() }

func buildTopology(t *testing.T, hostRange, routerRange netip.Prefix) *natTopology {
	topology, hostIP := &natTopology{nodes: localnet.ReserveNodes(t, *natMemberCount), lastRouterIP: routerRange.Addr()}, hostRange.Addr()
	require.NoError(t, namespace.AddLocalRange(t.Context(), hostRange))
	for index := range topology.nodes {
		node := &topology.nodes[index]
		hostIP = hostIP.Next()
		node.PeerAddress = formatAddress(hostIP, peerPort)
		if index < *natCount {
			topology.lastRouterIP = topology.lastRouterIP.Next()
			nat, err := namespace.AddNAT(t.Context(), index, topology.lastRouterIP)
			require.NoError(t, err)
			topology.nats = append(topology.nats, nat)
			node.PeerAddress, node.APIAddress = formatAddress(topology.lastRouterIP, peerPort), formatAddress(nat.ManagementIP, apiPort)
		}
	}
	return topology
}

func (n *natTopology) runCeremony(ctx context.Context, network *localnet.Network) error {
	for index, nat := range n.nats {
		network.Launcher.SetOverrides(network.Nodes[index], launcher.Overrides{
			CommandPrefix: nat.Host.GetCommandPrefix(), AdvertiseAddress: "auto",
			ListenAddress: fmt.Sprint(":", peerPort), APIListenAddress: fmt.Sprint(":", apiPort),
		})
	}
	// The last node has no NAT.
	network.Launcher.SetOverrides(network.Nodes[len(network.Nodes)-1], launcher.Overrides{AdvertiseAddress: fmt.Sprint("auto:", peerPort)})
	if _, err := network.StartNodes(ctx, network.Nodes); err != nil {
		return err
	}
	nodes := slices.Clone(network.Nodes)
	if err := waitForAddresses(ctx, network, nodes, nodes); err != nil {
		return err
	}
	_, err := runEpoch(ctx, network.Observer, observer.Plan{
		Epoch: 1, Members: network.Nodes, LeadTime: time.Second + time.Duration(len(nodes))*100*time.Millisecond, CeremonyTimeout: chain.DefaultCeremonyTimeout,
		InjectFaults: func(ctx context.Context, watch *observer.Watch) error {
			// By then each member has burned about a sixth of the dealings.
			if err := observer.Sleep(ctx, time.Until(watch.Announcement.CeremonyStart)+time.Duration(len(nodes))**natBurn*100/6); err != nil {
				return err
			}
			return n.changePublicIPs(ctx, network, nodes)
		},
	})
	return err
}

func (n *natTopology) changePublicIPs(ctx context.Context, network *localnet.Network, nodes []manifest.Node) error {
	moved, changedAt := nodes[:len(n.nats)], time.Now()
	for index, nat := range n.nats {
		n.lastRouterIP = n.lastRouterIP.Next()
		moved[index].PeerAddress = formatAddress(n.lastRouterIP, peerPort)
		if err := nat.SetPublicIP(ctx, n.lastRouterIP); err != nil {
			return err
		}
	}
	if err := waitForAddresses(ctx, network, nodes, moved); err != nil {
		return err
	}
	network.Progress.Printf("%d new records were durable everywhere %.1f s after the change", len(moved), time.Since(changedAt).Seconds())
	connectedAt := make([]time.Time, len(nodes))
	err := observer.ForEach(nodes, func(index int, node manifest.Node) error {
		return network.WaitUntil(ctx, changedAt.Add(history.MeshTimeLimit), func() error {
			peers, err := network.Connect(node).GetPeers(ctx)
			for otherIndex, other := range nodes {
				found := slices.IndexFunc(peers, func(peer api.Peer) bool {
					return peer.ID == other.ID() && peer.Kind == api.PeerKindMesh && (min(index, otherIndex) >= len(moved) || peer.ConnectedAt.After(changedAt))
				})
				if found < 0 && otherIndex != index {
					return errors.Join(err, fmt.Errorf("no working mesh connection to %s", other.Name))
				} else if found >= 0 && peers[found].ConnectedAt.After(connectedAt[index]) {
					connectedAt[index] = peers[found].ConnectedAt
				}
			}
			return nil
		})
	})
	if err == nil {
		network.Progress.Printf("the mesh was complete %.1f s after the change", slices.MaxFunc(connectedAt, time.Time.Compare).Sub(changedAt).Seconds())
	}
	return err
}

// waitForAddresses waits until each of nodes shows exactly the PeerAddress of each of owners.
func waitForAddresses(ctx context.Context, network *localnet.Network, nodes, owners []manifest.Node) error {
	return network.WaitForEach(ctx, nodes, time.Now().Add(history.GossipTimeLimit), func(node manifest.Node) error {
		records, err := network.Connect(node).GetAddresses(ctx)
		for _, owner := range owners {
			if !slices.ContainsFunc(records, func(record api.AddressRecord) bool {
				return record.ID == owner.ID() && slices.Equal(record.Addresses, []string{owner.PeerAddress})
			}) {
				return errors.Join(err, fmt.Errorf("the record of %s does not list %s", owner.Name, owner.PeerAddress))
			}
		}
		return nil
	})
}
