package gossipservice

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addressvote"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

// deriveIPv6Address returns an address in 2001:db8::/32 that ends with the host's IPv4 address.
func deriveIPv6Address(host int, subnet byte) netip.AddrPort {
	ip := [16]byte{0x20, 0x01, 0x0d, 0xb8, 0, subnet}
	copy(ip[12:], transporttest.DeriveIP(host).AsSlice())
	return netip.AddrPortFrom(netip.AddrFrom16(ip), 7400)
}

// dualStackHost routes an IPv6 dial to the listener on the target's IPv4 address, if that host has the target now.
type dualStackHost struct {
	transport.Network
	ipv6 transport.Network
	// assigned maps the IPv4 address of each host to its IPv6 address.
	assigned *sync.Map
}

func (h dualStackHost) Dial(ctx context.Context, target netip.AddrPort) (net.Conn, error) {
	if target.Addr().Is4() {
		return h.Network.Dial(ctx, target)
	}
	listener := netip.AddrFrom4([4]byte(target.Addr().AsSlice()[12:]))
	if assigned, _ := h.assigned.Load(listener); assigned != target {
		return nil, syscall.EHOSTUNREACH
	}
	return h.ipv6.Dial(ctx, netip.AddrPortFrom(listener, target.Port()))
}

const dualStackPeerCount = 6

// dualStackNetwork has dualStackPeerCount peers and one further validator.
type dualStackNetwork struct {
	transporttest.Network
	assigned sync.Map
}

func newDualStackNetwork() *dualStackNetwork {
	return &dualStackNetwork{Network: transporttest.Network{Latency: 20 * time.Millisecond}}
}

func (n *dualStackNetwork) startNode(t *testing.T, validator, host int, subnet byte, directory string, advertise gossip.Advertisement, options ...func(*Config)) *testNode {
	transportConfig := n.NewConfig(validator, transporttest.DeriveIP(host))
	transportConfig.Network = dualStackHost{transportConfig.Network, n.NewHost(deriveIPv6Address(host, subnet).Addr()), &n.assigned}
	n.assigned.Store(transporttest.DeriveIP(host), deriveIPv6Address(host, subnet))
	return startNodeOnTransport(t, transportConfig, validator, directory, append(options, func(config *Config) {
		config.Validators, config.Advertise = gossiptest.IDs[:dualStackPeerCount+1], advertise
	})...)
}

func (n *dualStackNetwork) startPeers(t *testing.T, listAddresses func(index int) []string) (peers []*testNode) {
	for index := range dualStackPeerCount {
		peers = append(peers, n.startNode(t, index, index, 0, t.TempDir(), gossip.Advertisement{Addresses: listAddresses(index)}))
	}
	waitForAll(t, peers, "the table is full", func(node *testNode) bool { return node.RecordCount() == dualStackPeerCount })
	return peers
}

func TestDualStackNodeFollowsEachFamily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newDualStackNetwork()
		listAddresses := func(host int, subnet byte) []string {
			return []string{transporttest.DeriveAddress(host), deriveIPv6Address(host, subnet).String()}
		}
		peers := network.startPeers(t, func(index int) []string {
			addresses := listAddresses(index, 0)
			if index%2 == 1 {
				slices.Reverse(addresses)
			}
			return addresses
		})
		directory := t.TempDir()
		for subnet, host := range []int{50, 50, 51} { // the first start, a new IPv6 address, and two new addresses
			node := network.startNode(t, dualStackPeerCount, host, byte(subnet), directory, gossip.Advertisement{AutoPort: 7400})
			waitForAddress(t, peers, dualStackPeerCount, listAddresses(host, byte(subnet))...)
			node.stop()
		}
	})
}

func TestPollFindsIPv4ThroughDualStackNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newDualStackNetwork()
		peers := network.startPeers(t, func(index int) []string {
			name := fmt.Sprintf("peer%d.example", index)
			network.SetName(name, deriveIPv6Address(index, 0).Addr(), transporttest.DeriveIP(index))
			return []string{name + ":7400"}
		})
		network.startNode(t, dualStackPeerCount, 50, 0, t.TempDir(), gossip.Advertisement{AutoPort: 7400}, func(config *Config) {
			config.Seeds[0].Address = "peer0.example:7400"
		})
		network.assigned.Delete(transporttest.DeriveIP(50)) // blocks inbound IPv6
		waitForAddress(t, peers, dualStackPeerCount, transporttest.DeriveAddress(50))
	})
}

func TestDeadIPv6AddressIsWithdrawnAmongPeersThatAdvertiseNone(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network, ipv6, directory := newDualStackNetwork(), deriveIPv6Address(50, 0), t.TempDir()
			peers := network.startPeers(t, func(index int) []string { return []string{transporttest.DeriveAddress(index)} })
			node := network.startNode(t, dualStackPeerCount, 50, 0, directory, gossip.Advertisement{AutoPort: 7400}, func(config *Config) {
				config.listInterfaceIPs = func() []addressvote.InterfaceIP { return []addressvote.InterfaceIP{{IP: ipv6.Addr()}} }
			})
			waitForAddress(t, peers, dualStackPeerCount, transporttest.DeriveAddress(50), ipv6.String())
			if isRestarted {
				node.stop()
				network.startNode(t, dualStackPeerCount, 50, 0, directory, gossip.Advertisement{AutoPort: 7400})
			}
			network.assigned.Delete(transporttest.DeriveIP(50))
			waitForAddress(t, peers, dualStackPeerCount, transporttest.DeriveAddress(50))
		})
	}
}
