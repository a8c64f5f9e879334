package transport_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

var proxyAddress = netip.AddrPortFrom(transporttest.DeriveIP(spareHostIndex), 1080)

// recordingNetwork records what one host asks of the network.
type recordingNetwork struct {
	transport.Network
	requests chan string
}

func (n recordingNetwork) Dial(ctx context.Context, target netip.AddrPort) (net.Conn, error) {
	n.requests <- target.String()
	return n.Network.Dial(ctx, target)
}

func (n recordingNetwork) LookupIP(ctx context.Context, family, name string) ([]netip.Addr, error) {
	n.requests <- name
	return n.Network.LookupIP(ctx, family, name)
}

// startHiddenNode fails the test if the node dials or looks up anything but its proxy. It refuses private addresses.
func startHiddenNode(t *testing.T, network *transporttest.Network, proxyURL string) *testNode {
	config := network.NewConfig(0, transporttest.DeriveIP(0))
	requests := make(chan string, 100)
	config.Network = recordingNetwork{config.Network, requests}
	config.AllowPrivateAddresses = false
	var err error
	config.Proxy, err = transport.ParseProxy(proxyURL)
	require.NoError(t, err)
	network.SetName("proxy.test", proxyAddress.Addr())
	t.Cleanup(func() {
		advanceTime(time.Second) // The proxy ends its tunnels.
		for len(requests) > 0 {
			if request := <-requests; request != proxyAddress.String() && request != "proxy.test" {
				t.Errorf("the node asked the network for %s, expected only its proxy", request)
			}
		}
	})
	return startConfiguredNode(t, config)
}

// startProxy forwards the addresses to server, and refuses all others.
func startProxy(t *testing.T, network *transporttest.Network, server *testNode, addresses ...string) {
	host := network.NewHost(proxyAddress.Addr())
	listener, err := host.Listen(proxyAddress.String())
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go transporttest.ServeProxy(listener, "user:secret", func(address string) (net.Conn, error) {
		if !slices.Contains(addresses, address) {
			return nil, syscall.ECONNREFUSED
		}
		return host.Dial(t.Context(), netip.MustParseAddrPort(server.Address()))
	})
}

func TestProxyCarriesEveryDialAndLookup(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		// The check of the last address would otherwise look up the network's NAT64 prefix.
		addresses := []string{"peer.test:7400", "198.51.100.1:7400", "[2001:db8::a00:1]:7400"}
		hidden, server := startHiddenNode(t, network, "socks5h://user:secret@proxy.test"), startNode(t, network, 1)
		startProxy(t, network, server, addresses...)
		for _, address := range addresses {
			outbound, inbound := connectNodes(t, hidden, server, "refused.test:7400", address)
			outbound.Send(transport.PriorityControl, []byte("frame"))
			expectFrame(t, inbound, "frame")
			if source := netip.MustParseAddrPort(inbound.Info().Address).Addr(); source != proxyAddress.Addr() || outbound.Info().Address != address {
				t.Errorf("the connection leads from %s to %s, expected from the proxy to %s", source, outbound.Info().Address, address)
			}
			_, err := hidden.Probe(t.Context(), server.id, []string{address})
			require.NoError(t, err)
		}
		_, err := hidden.ResolveAddress(t.Context(), addresses[0])
		expectError(t, err, transport.ErrResolvedByProxy)
		for address, expected := range map[string]error{"10.0.0.1:7400": transport.ErrPrivateAddress, "refused.test:7400": syscall.ECONNREFUSED} {
			_, err := hidden.Dial(t.Context(), transport.KindMesh, server.id, []string{address})
			expectError(t, err, expected)
		}
	})
}

func TestFailedProxyIsNeitherBypassedNorTakenForAStoppedPeer(t *testing.T) {
	for expected, prepare := range map[string]func(*testing.T, *transporttest.Network, *testNode){
		"refused":               func(*testing.T, *transporttest.Network, *testNode) {},
		"authentication failed": func(t *testing.T, network *transporttest.Network, server *testNode) { startProxy(t, network, server) },
		"deadline exceeded": func(t *testing.T, network *transporttest.Network, _ *testNode) {
			listener, err := network.NewHost(proxyAddress.Addr()).Listen(proxyAddress.String())
			require.NoError(t, err)
			t.Cleanup(func() { listener.Close() })
		},
	} {
		runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
			hidden, server := startHiddenNode(t, network, "socks5://user:wrong@"+proxyAddress.String()), startNode(t, network, 1)
			prepare(t, network, server)
			start := time.Now()
			_, err := hidden.Dial(t.Context(), transport.KindMesh, server.id, []string{"198.51.100.1:7400"})
			if err == nil || errors.Is(err, syscall.ECONNREFUSED) || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "wrong") ||
				time.Since(start) > transport.ConnectTimeout+time.Second {
				t.Errorf("the error after %s is %v, expected the proxy's %q without the password", time.Since(start), err, expected)
			}
		})
	}
}

func TestMalformedProxyIsRefusedWithoutItsPassword(t *testing.T) {
	for _, text := range []string{
		"", "host:1080", "user:secret@host:1080", "http://user:secret@host", "socks5://user:secret@", "socks5://user:secret@host:0", "socks5://user:secret@host:65536",
		"socks5://user:secret@host/path", "socks5://user:secret/x@host", "socks5://user:secret%@host",
	} {
		if _, err := transport.ParseProxy(text); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gives the error %v, expected one without the password", text, err)
		}
	}
}
