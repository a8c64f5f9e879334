//go:build e2e

package connectivity

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
)

const peerPort = 7400

// runCeremonyWithOverrides starts each node with the overrides of the same index.
func runCeremonyWithOverrides(t *testing.T, options localnet.Options, overrides []launcher.Overrides) {
	options.StartsStopped = true
	localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error {
		for index, override := range overrides {
			network.Launcher.SetOverrides(network.Nodes[index], override)
		}
		if _, err := network.StartNodes(ctx, network.Nodes); err != nil {
			return err
		}
		return runCeremony(ctx, network)
	})
}

func TestFIPSNodesConnectToEachOtherAndToOtherNodes(t *testing.T) {
	fips := launcher.Overrides{Environment: []string{"GODEBUG=fips140=on"}}
	runCeremonyWithOverrides(t, localnet.Options{NodeCount: 4}, []launcher.Overrides{fips, fips})
}

// One node listens on the loopback interface of its own host. No peer reaches it, so it must dial all of them.
func TestNodeThatListensOnLoopbackDialsOtherHosts(t *testing.T) {
	t.Parallel()
	localnet.RunInNamespaces(t, func() {
		require.NoError(t, namespace.AddLocalRange(t.Context(), netip.MustParsePrefix("198.51.100.0/24")))
		nat, err := namespace.AddNAT(t.Context(), 0, netip.MustParseAddr("203.0.113.1"))
		require.NoError(t, err)
		nodes := localnet.ReserveNodes(t, 4)
		for index := range nodes {
			nodes[index].PeerAddress = fmt.Sprintf("198.51.100.%d:%d", index+1, peerPort)
		}
		nodes[0].PeerAddress, nodes[0].APIAddress = "203.0.113.1:7400", netip.AddrPortFrom(nat.ManagementIP, 7401).String()
		runCeremonyWithOverrides(t, localnet.Options{Nodes: nodes, HasPublicAddresses: true}, []launcher.Overrides{{
			CommandPrefix: nat.Host.GetCommandPrefix(), ListenAddress: "127.0.0.1:7500", APIListenAddress: "0.0.0.0:7401",
		}})
	})
}

// Every node advertises a name. Its only answer, from the third name server, is a NAT64 address, where a proxy listens.
func TestNodesConnectThroughDeadNameServersNAT64AndProxies(t *testing.T) {
	t.Parallel()
	localnet.RunInNamespaces(t, func() {
		proxyIP := netip.MustParseAddr("64:ff9b::198.51.100.1")
		require.NoError(t, namespace.Root.RunIP(t.Context(), "address add "+proxyIP.String()+" dev lo nodad"))
		startNameServers(t, proxyIP, 2)
		nodes := localnet.ReserveNodes(t, 4)
		var overrides []launcher.Overrides
		for index, node := range nodes {
			startProxy(t, netip.AddrPortFrom(proxyIP, uint16(peerPort+index)), node.PeerAddress)
			overrides = append(overrides, launcher.Overrides{ListenAddress: node.PeerAddress})
			nodes[index].PeerAddress = fmt.Sprintf("node%d.test:%d", index, peerPort+index)
		}
		runCeremonyWithOverrides(t, localnet.Options{Nodes: nodes, HasPublicAddresses: true}, overrides)
	})
}

func TestUnansweredAAAAQueriesDelayMeshLittle(t *testing.T) {
	t.Parallel()
	localnet.RunInNamespaces(t, func() {
		startNameServers(t, netip.MustParseAddr("127.0.0.1"), 0)
		nodes := localnet.ReserveNodes(t, 4)
		for index := range nodes {
			nodes[index].PeerAddress = fmt.Sprintf("node%d.test:%d", index, peerPort+index)
		}
		localnet.Run(t, localnet.Options{Nodes: nodes, StartsStopped: true, Binary: *binaryPath}, func(ctx context.Context, network *localnet.Network) error {
			for index, node := range network.Nodes {
				network.Launcher.SetOverrides(node, launcher.Overrides{ListenAddress: fmt.Sprintf("127.0.0.1:%d", peerPort+index)})
			}
			_, err := network.StartNodes(ctx, network.Nodes)
			require.NoError(t, errors.Join(err, announceEpoch(ctx, network, network.Nodes, leadTime)))
			return requireMeshWithin(ctx, t, network, 4*time.Second)
		})
	})
}

// startNameServers configures deadCount name servers that never reply, and one that resolves every name to ip. For an
// IPv4 address it ignores AAAA queries.
func startNameServers(t *testing.T, ip netip.Addr, deadCount int) {
	var configuration string
	var server net.PacketConn
	for _, host := range []string{"127.0.53.1", "127.0.53.2", "127.0.53.3"}[:deadCount+1] {
		listener, err := net.ListenPacket("udp", host+":53")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		configuration, server = configuration+"nameserver "+host+"\n", listener
	}
	path := filepath.Join(t.TempDir(), "resolv.conf")
	require.NoError(t, os.WriteFile(path, []byte(configuration), 0o644))
	require.NoError(t, unix.Mount(path, "/etc/resolv.conf", "", unix.MS_BIND, ""))
	go func() {
		buffer := make([]byte, 1500)
		for {
			size, client, err := server.ReadFrom(buffer)
			var message dnsmessage.Message
			if err != nil || message.Unpack(buffer[:size]) != nil {
				return
			}
			message.Response, message.Authoritative, message.Additionals = true, true, nil
			question := message.Questions[0]
			header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
			switch isIPv6Query := question.Type == dnsmessage.TypeAAAA; {
			case isIPv6Query && ip.Is4():
				continue
			case isIPv6Query:
				message.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AAAAResource{AAAA: ip.As16()}}}
			case ip.Is4():
				message.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: ip.As4()}}}
			}
			if reply, err := message.Pack(); err == nil {
				_, _ = server.WriteTo(reply, client) // the resolver repeats its query
			}
		}
	}()
}

func startProxy(t *testing.T, address netip.AddrPort, target string) {
	listener, err := net.Listen("tcp", address.String())
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	copyStream := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source) // any end closes the connection
		destination.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.DialTimeout("tcp", target, time.Second)
			if err != nil {
				client.Close()
				continue
			}
			go copyStream(server, client)
			go copyStream(client, server)
		}
	}()
}
