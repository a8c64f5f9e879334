//go:build e2e

package connectivity

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
)

// The first node has no name server, and its host can send only to the proxy. Its peers advertise names, and nothing listens at its own.
func TestNodeThatReachesOnlyItsProxyGetsItsShare(t *testing.T) {
	t.Parallel()
	localnet.RunInNamespaces(t, func() {
		const hiddenIP, proxyAddress = "203.0.113.1", "198.51.100.9:1080"
		require.NoError(t, namespace.AddLocalRange(t.Context(), netip.MustParsePrefix("198.51.100.0/24")))
		nat, err := namespace.AddNAT(t.Context(), 0, netip.MustParseAddr(hiddenIP))
		require.NoError(t, err)
		require.NoError(t, namespace.Root.SetInputRules(t.Context(), "ip saddr "+hiddenIP+" ip daddr . tcp dport != { 198.51.100.9 . 1080 } drop"))
		startNameServers(t, netip.MustParseAddr("198.51.100.1"), 0)
		listener, err := net.Listen("tcp", proxyAddress)
		require.NoError(t, err)
		defer listener.Close()
		go transporttest.ServeProxy(listener, "", func(address string) (net.Conn, error) { return net.Dial("tcp4", address) })

		nodes := localnet.ReserveNodes(t, 4)
		for index := range nodes {
			nodes[index].PeerAddress = fmt.Sprintf("node%d.test:%d", index, peerPort+index)
		}
		nodes[0].APIAddress = netip.AddrPortFrom(nat.ManagementIP, 7401).String()
		localnet.Run(t, localnet.Options{Nodes: nodes, StartsStopped: true, Binary: *binaryPath}, func(ctx context.Context, network *localnet.Network) error {
			hidden, peers := network.Nodes[0], network.Nodes[1:]
			network.Launcher.SetOverrides(hidden, launcher.Overrides{
				CommandPrefix: nat.Host.GetCommandPrefix(), ListenAddress: "127.0.0.1:7500", APIListenAddress: "0.0.0.0:7401",
				Arguments: []string{"--no-inbound"}, Environment: []string{"ALL_PROXY=socks5://" + proxyAddress},
			})
			for index, peer := range peers {
				network.Launcher.SetOverrides(peer, launcher.Overrides{ListenAddress: fmt.Sprintf("198.51.100.1:%d", peerPort+1+index)})
			}
			_, err := network.StartNodes(ctx, network.Nodes)
			require.NoError(t, err)
			require.NoError(t, runCeremony(ctx, network))
			for _, peer := range peers {
				connections, err := network.Connect(peer).GetPeers(ctx)
				require.NoError(t, err)
				if listed := fmt.Sprint(connections); strings.Contains(listed, hiddenIP) {
					t.Errorf("%s lists the hidden IP: %s", peer.Name, listed)
				}
			}
			checks, err := network.Connect(hidden).RunChecks(ctx)
			for _, check := range checks {
				if check.Name == "reachability" && check.Result != api.CheckPassed {
					t.Errorf("the check is %+v, expected it to pass", check)
				}
			}
			return err
		})
	})
}
