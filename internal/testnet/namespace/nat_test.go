//go:build e2e

package namespace_test

import (
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
)

func TestOrdinaryProcessCannotEnterNamespaces(t *testing.T) {
	if namespace.Enter() == nil {
		t.Error("a process outside private namespaces may inject network faults")
	}
}

func TestPeersSeeTheCurrentPublicIP(t *testing.T) {
	localnet.RunInNamespaces(t, func() {
		for index, prefix := range []string{"198.18.0.", "2001:db8::"} {
			serverIP := netip.MustParseAddr(prefix + "1")
			require.NoError(t, namespace.AddLocalRange(t.Context(), netip.PrefixFrom(serverIP, serverIP.BitLen())))
			listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(serverIP, 7400)))
			require.NoError(t, err)
			nat, err := namespace.AddNAT(t.Context(), index, netip.MustParseAddr(prefix+"2"))
			require.NoError(t, err)
			for _, expected := range []string{prefix + "3", prefix + "4"} {
				require.NoError(t, nat.SetPublicIP(t.Context(), netip.MustParseAddr(expected)))
				arguments := append(nat.Host.GetCommandPrefix(), "bash", "-c", fmt.Sprintf(": </dev/tcp/%s/7400", serverIP))
				require.NoError(t, exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).Run())
				conn, err := listener.Accept()
				require.NoError(t, err)
				if actual, _, _ := net.SplitHostPort(conn.RemoteAddr().String()); actual != expected {
					t.Errorf("the connection comes from %s, expected %s", actual, expected)
				}
			}
		}
	})
}
