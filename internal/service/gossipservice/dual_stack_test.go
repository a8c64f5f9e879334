package gossipservice

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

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

func TestDualStackNodeFollowsEachFamily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerCount = 6
		network := &transporttest.Network{Latency: 20 * time.Millisecond}
		assigned := &sync.Map{}
		startDualStackNode := func(validator, host int, subnet byte, directory string, advertise gossip.Advertisement) *testNode {
			transportConfig := network.NewConfig(validator, transporttest.DeriveIP(host))
			transportConfig.Network = dualStackHost{transportConfig.Network, network.NewHost(deriveIPv6Address(host, subnet).Addr()), assigned}
			assigned.Store(transporttest.DeriveIP(host), deriveIPv6Address(host, subnet))
			return startNodeOnTransport(t, transportConfig, validator, directory, func(config *Config) {
				config.Validators, config.Advertise = gossiptest.IDs[:peerCount+1], advertise
			})
		}
		listAddresses := func(host int, subnet byte) []string {
			return []string{transporttest.DeriveAddress(host), deriveIPv6Address(host, subnet).String()}
		}
		var peers []*testNode
		for index := range peerCount {
			addresses := listAddresses(index, 0)
			if index%2 == 1 {
				slices.Reverse(addresses)
			}
			peers = append(peers, startDualStackNode(index, index, 0, t.TempDir(), gossip.Advertisement{Addresses: addresses}))
		}
		waitForAll(t, peers, "the table is full", func(node *testNode) bool { return node.RecordCount() == peerCount })
		directory := t.TempDir()
		for subnet, host := range []int{50, 50, 51} { // the first start, a new IPv6 address, and two new addresses
			node := startDualStackNode(peerCount, host, byte(subnet), directory, gossip.Advertisement{AutoPort: 7400})
			waitForAddress(t, peers, peerCount, listAddresses(host, byte(subnet))...)
			node.stop()
		}
	})
}
