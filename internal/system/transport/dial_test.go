package transport_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

func TestDialTakesTwoRoundTripsAndDescribesBothEnds(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		for _, kind := range []transport.Kind{transport.KindGossip, transport.KindMesh} {
			expected := transport.ConnInfo{
				Peer: server.id, Nonce: server.Nonce(), Kind: kind, Outbound: true,
				Address: server.Address(), ConnectedAt: time.Now().Add(dialDuration),
			}
			outbound, err := client.Dial(t.Context(), kind, server.id, []string{server.Address()})
			require.NoError(t, err)
			if info := outbound.Info(); info != expected {
				t.Errorf("outbound info is %+v, expected %+v", info, expected)
			}
			info := (<-server.accepted).Info()
			if info.Peer != client.id || info.Nonce != client.Nonce() || info.Kind != kind || info.Outbound {
				t.Errorf("inbound info %+v does not describe the client's %s connection", info, kind)
			}
		}
	})
}

func TestDialSkipsUnusableAddresses(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		client, server, other := startNode(t, network, 0), startNode(t, network, 1), startNode(t, network, 2)
		network.IsolateHost(transporttest.DeriveIP(spareHostIndex))
		for address, expectedMessage := range map[string]string{
			transporttest.DeriveAddress(spareHostIndex): "deadline exceeded",
			transporttest.DeriveAddress(3):              "connection refused",
			other.Address():                             "wrong identity: peer is " + other.id.String(),
			client.Address():                            "handshake refused",
			"unknown.test:7400":                         "no such host",
			"203.0.113.2:70000":                         "out of range",
			"":                                          "missing port",
		} {
			_, err := client.Dial(t.Context(), transport.KindMesh, server.id, []string{address})
			if err == nil || !strings.Contains(err.Error(), expectedMessage) || !strings.Contains(err.Error(), address) {
				t.Errorf("error is %v, expected %q and the address %q", err, expectedMessage, address)
			}
			start := time.Now()
			outbound, _ := connectNodes(t, client, server, address, server.Address())
			if elapsed := outbound.Info().ConnectedAt.Sub(start); elapsed > transport.DialStagger+dialDuration {
				t.Errorf("dial with first address %q took %s of virtual time", address, elapsed)
			}
		}
		expectAcceptedCount(t, other, 0)
		expectAcceptedCount(t, client, 0)
	})
}

func TestPeerAcceptsExactlyTheConnectionThatDialReturns(t *testing.T) {
	for timeout := testLatency; timeout < 2*time.Second; timeout += testLatency {
		runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
			client, server := startNode(t, network, 0), startNode(t, network, 1)
			// The second IP of the name and the second address start, and are authenticated, at the same instant.
			network.IsolateHost(transporttest.DeriveIP(spareHostIndex))
			network.SetName("server.test", transporttest.DeriveIP(spareHostIndex), transporttest.DeriveIP(1))
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			outbound, err := client.Dial(ctx, transport.KindMesh, server.id, []string{"server.test:7400", server.Address()})
			if err != nil {
				expectError(t, err, context.DeadlineExceeded)
				expectAcceptedCount(t, server, 0)
				return
			}
			expectAcceptedCount(t, server, 1)
			outbound.Send(transport.PriorityControl, []byte("frame"))
			expectFrame(t, <-server.accepted, "frame")
		})
	}
}

func TestDialResolvesNameEachTime(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		client := startNode(t, network, 0)
		for _, ip := range []netip.Addr{transporttest.DeriveIP(1), netip.MustParseAddr("2001:db8::1")} {
			server := startConfiguredNode(t, network.NewConfig(1, ip))
			network.SetName("server.test", ip)
			if outbound, _ := connectNodes(t, client, server, "server.test:7400"); outbound.Info().Nonce != server.Nonce() {
				t.Errorf("connected to %s, expected %s", outbound.Info().Address, ip)
			}
		}
	})
}

func TestPrivateAddressesAreNeverDialed(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		var privateIPs []netip.Addr
		for _, text := range []string{"127.0.0.1", "10.1.2.3", "192.168.0.9", "0.0.0.0", "::1", "fd00::1", "fe80::1%eth0", "::ffff:10.1.2.3", "64:ff9b::10.1.2.3", "64:ff9b::127.0.0.1", "64:ff9b:1::192.168.0.9"} {
			ip := netip.MustParseAddr(text)
			privateIPs = append(privateIPs, ip)
			network.SetName("server.test", ip)
			for _, address := range []string{netip.AddrPortFrom(ip, 7400).String(), "server.test:7400"} {
				_, err := client.Dial(t.Context(), transport.KindGossip, server.id, []string{address})
				expectError(t, err, transport.ErrPrivateAddress)
				_, err = client.Probe(t.Context(), server.id, []string{address})
				expectError(t, err, transport.ErrPrivateAddress)
			}
		}
		network.SetName("server.test", append(privateIPs, transporttest.DeriveIP(1))...)
		connectNodes(t, client, server, "server.test:7400")
		expected := []netip.AddrPort{netip.MustParseAddrPort(server.Address())}
		if targets := network.DialedTargets(); !slices.Equal(targets, expected) {
			t.Errorf("dialed %v, expected %v", targets, expected)
		}
	})
}

func TestProbeDistinguishesInstancesOfOneIdentity(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		first, other := startNode(t, network, 0), startNode(t, network, 1)
		second := startConfiguredNode(t, network.NewConfig(0, transporttest.DeriveIP(spareHostIndex)))
		if first.Nonce() == second.Nonce() {
			t.Fatalf("both instances have nonce %s", first.Nonce())
		}
		for _, target := range []*testNode{first, second, other} {
			nonce, err := first.Probe(t.Context(), target.id, []string{target.Address()})
			if err != nil || nonce != target.Nonce() {
				t.Errorf("Probe(%s) = %s, %v, expected %s", target.Address(), nonce, err, target.Nonce())
			}
			expectAcceptedCount(t, target, 0)
		}
		if _, err := first.Dial(t.Context(), transport.KindMesh, first.id, []string{second.Address()}); err == nil {
			t.Error("Dial to the own identity succeeded")
		}
	})
}

func TestCloseEndsConnectionsAndDials(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		outbound, _ := connectNodes(t, client, server, server.Address())
		time.AfterFunc(testLatency, func() { client.Close() })
		_, err := client.Dial(t.Context(), transport.KindMesh, server.id, []string{server.Address()})
		expectError(t, err, context.Canceled)
		_, err = outbound.Receive()
		expectError(t, err, transport.ErrClosed)
	})
}

func TestSlowLookupDoesNotShortenConnectTimeout(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		network.LookupDelay, network.Latency = 2*transport.ConnectTimeout, transport.ConnectTimeout/3
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		network.SetName("server.test", transporttest.DeriveIP(1))
		connectNodes(t, client, server, "server.test:7400")
	})
}

func TestBrokenAddressFamilyCostsOneStagger(t *testing.T) {
	for brokenIP, workingIP := range map[string]string{"2001:db8::1": "198.51.100.1", "198.51.100.1": "2001:db8::1"} {
		runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
			broken, working := netip.MustParseAddr(brokenIP), netip.MustParseAddr(workingIP)
			client, server := startNode(t, network, 0), startConfiguredNode(t, network.NewConfig(1, working))
			network.IsolateHost(broken)
			network.SetName("server.test", append(slices.Repeat([]netip.Addr{broken}, 8), working)...)
			start := time.Now()
			outbound, _ := connectNodes(t, client, server, "server.test:7400")
			expected := dialDuration
			if working.Is4() { // IPv6 is dialed first.
				expected += transport.DialStagger
			}
			if elapsed := outbound.Info().ConnectedAt.Sub(start); elapsed != expected {
				t.Errorf("dial to %s took %s, expected %s", working, elapsed, expected)
			}
		})
	}
}

// ipv6OnlyHost has no IPv4 route, and reaches IPv4 addresses through a NAT64 with the given prefix.
type ipv6OnlyHost struct {
	transport.Network
	prefix netip.Prefix
}

func (h ipv6OnlyHost) Dial(ctx context.Context, target netip.AddrPort) (net.Conn, error) {
	if !h.prefix.Contains(target.Addr()) {
		return nil, syscall.ENETUNREACH
	}
	return h.Network.Dial(ctx, netip.AddrPortFrom(netip.AddrFrom4([4]byte(target.Addr().AsSlice()[12:])), target.Port()))
}

func TestIPv6OnlyHostDialsThroughNAT64(t *testing.T) {
	for _, prefix := range []string{"64:ff9b::", "64:ff9b:1::", "2001:db8:64::"} {
		runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
			config := network.NewConfig(0, transporttest.DeriveIP(0))
			config.Network = ipv6OnlyHost{config.Network, netip.MustParsePrefix(prefix + "/96")}
			client, server := startConfiguredNode(t, config), startNode(t, network, 1)
			network.SetName("server.test", netip.MustParseAddr(prefix+transporttest.DeriveIP(1).String()))
			connectNodes(t, client, server, "server.test:7400")

			_, err := client.Dial(t.Context(), transport.KindMesh, server.id, []string{server.Address()})
			expectError(t, err, syscall.ENETUNREACH)
			network.SetName("ipv4only.arpa.", netip.MustParseAddr("192.0.0.170"), netip.MustParseAddr(prefix+"192.0.0.170"))
			// The peer observes the translator's IPv4 address, which a node takes for its own on an IPv4 connection.
			if conn, _ := connectNodes(t, client, server, server.Address()); netip.MustParseAddrPort(conn.Info().Address).Addr().Is4() {
				t.Errorf("Address is %s, expected the translated IPv6 address", conn.Info().Address)
			}
		})
	}
}

func TestPrivateAddressBehindNetworkSpecificPrefixIsNotDialed(t *testing.T) {
	// The first address of each list embeds 192.0.0.170, the second 10.9.0.5 and the third 203.0.113.2.
	for _, ips := range [][]string{
		{"2001:db8:64::192.0.0.170", "2001:db8:64::10.9.0.5", "2001:db8:64::203.0.113.2"},
		{"2001:db8:122:344:c0:0:aa00::", "2001:db8:122:344:a:900:500::", "2001:db8:122:344:cb:71:200::"},
		{"2001:db8:122:c000:0:aa00::", "2001:db8:122:a09:0:500::", "2001:db8:122:cb00:71:200::"},
	} {
		runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
			client, server := startNode(t, network, 0), startConfiguredNode(t, network.NewConfig(1, netip.MustParseAddr(ips[2])))
			network.SetName("ipv4only.arpa.", netip.MustParseAddr(ips[0]))
			network.SetName("server.test", netip.MustParseAddr(ips[1]))
			for _, host := range []string{"server.test", ips[1]} {
				_, err := client.Dial(t.Context(), transport.KindGossip, server.id, []string{net.JoinHostPort(host, "7400")})
				expectError(t, err, transport.ErrPrivateAddress)
			}
			connectNodes(t, client, server, server.Address())
		})
	}
}

// localResolver refuses names outside its own zone.
type localResolver struct{ transport.Network }

func (r localResolver) LookupIP(ctx context.Context, family, name string) ([]netip.Addr, error) {
	if !strings.HasSuffix(name, ".test") {
		return nil, &net.DNSError{Err: "server misbehaving", Name: name}
	}
	return r.Network.LookupIP(ctx, family, name)
}

func TestFailedPrefixDiscoveryExcludesOnlyTranslatedPrivateAddress(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		config, ip := network.NewConfig(0, transporttest.DeriveIP(0)), netip.MustParseAddr("2001:db8:64::10.9.0.5")
		config.Network = localResolver{config.Network}
		client, server := startConfiguredNode(t, config), startConfiguredNode(t, network.NewConfig(1, ip))
		network.SetName("server.test", ip)
		connectNodes(t, client, server, "server.test:7400")
		network.SetName("server.test", ip, netip.MustParseAddr("10.9.0.5"))
		_, err := client.Dial(t.Context(), transport.KindGossip, server.id, []string{"server.test:7400"})
		expectError(t, err, transport.ErrPrivateAddress)
	})
}

// slowResolver delays the answers of one family.
type slowResolver struct {
	transport.Network
	family string
}

const slowAnswerDelay = 5 * time.Second

func (r slowResolver) LookupIP(ctx context.Context, family, name string) ([]netip.Addr, error) {
	if family == r.family {
		select {
		case <-time.After(slowAnswerDelay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return r.Network.LookupIP(ctx, family, name)
}

func TestDialUsesLateAnswerAndDoesNotWaitForUnneededOne(t *testing.T) {
	for slowFamily, expectedDelay := range map[string]time.Duration{"ip4": slowAnswerDelay, "ip6": transport.DialStagger} {
		runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
			config := network.NewConfig(0, transporttest.DeriveIP(0))
			config.Network = slowResolver{config.Network, slowFamily}
			client, server := startConfiguredNode(t, config), startNode(t, network, 1)
			network.SetName("server.test", netip.MustParseAddr("2001:db8::1"), transporttest.DeriveIP(1))
			start := time.Now()
			outbound, _ := connectNodes(t, client, server, "server.test:7400")
			if delay := outbound.Info().ConnectedAt.Sub(start) - dialDuration; delay != expectedDelay {
				t.Errorf("a slow %s answer delayed the dial by %s, expected %s", slowFamily, delay, expectedDelay)
			}
		})
	}
}

// laggingClock runs every timer late, as an overloaded process does.
type laggingClock struct {
	clock.System
	lag time.Duration
}

func (c laggingClock) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	return c.System.AfterFunc(delay+c.lag, callback)
}

func TestHandshakeTimeoutFollowsMeasuredLag(t *testing.T) {
	for lag, isAccepted := range map[time.Duration]bool{0: false, 500 * time.Millisecond: false, 3 * time.Second: true} {
		runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
			config := network.NewConfig(1, transporttest.DeriveIP(1))
			config.Clock = laggingClock{clock.NewSystem(), lag}
			client, server := startNode(t, network, 0), startConfiguredNode(t, config)
			raw := dialRawTCP(t, network, transporttest.DeriveIP(0), server)
			advanceTime(transport.HandshakeTimeout + 20*time.Second)
			if err := tls.Client(raw, client.NewRawTLSConfig()).Handshake(); (err == nil) != isAccepted {
				t.Errorf("with a lag of %s, a late handshake returned %v", lag, err)
			}
		})
	}
}
