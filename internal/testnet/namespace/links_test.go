//go:build e2e

package namespace_test

import (
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
)

// measureTransfer returns the time that byteCount bytes need from one address to another.
func measureTransfer(t *testing.T, from, to netip.Addr, byteCount int) time.Duration {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(to, 0)))
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.DialTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0)), listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	startedAt := time.Now()
	go func() {
		defer sender.Close()
		_, _ = sender.Write(make([]byte, byteCount))
	}()
	_, err = io.CopyN(io.Discard, receiver, int64(byteCount))
	require.NoError(t, err)
	return time.Since(startedAt)
}

func TestLinksLimitEachDirectionAndClosedPortsDropRequests(t *testing.T) {
	localnet.RunInNamespaces(t, func() {
		slowUploader, slowDownloader := netip.MustParseAddr("127.70.0.1"), netip.MustParseAddr("127.70.0.2")
		require.NoError(t, namespace.ShapeLinks(t.Context(), netip.MustParsePrefix("127.70.0.0/16"), []namespace.Link{
			{IP: slowUploader, UploadMbit: 2, DownloadMbit: 1000}, {IP: slowDownloader, UploadMbit: 1000, DownloadMbit: 2},
		}))
		// At 2 Mbit/s, the bytes beyond the link's burst need 0.93 s.
		const byteCount, limitedTime = 250_000, 900 * time.Millisecond
		unlimited := netip.MustParseAddr("127.70.0.3")
		upload, download := measureTransfer(t, slowUploader, unlimited, byteCount), measureTransfer(t, unlimited, slowDownloader, byteCount)
		reverse := measureTransfer(t, slowDownloader, slowUploader, byteCount)
		if upload < limitedTime || download < limitedTime || reverse >= limitedTime {
			t.Errorf("the upload took %s, the download %s and the other direction %s; expected only the last below %s", upload, download, reverse, limitedTime)
		}

		closed := netip.AddrPortFrom(unlimited, 7400)
		require.NoError(t, namespace.CloseInboundPorts(t.Context(), []netip.AddrPort{closed}))
		_, err := net.DialTimeout("tcp", closed.String(), 100*time.Millisecond)
		if !os.IsTimeout(err) {
			t.Errorf("the dial of a closed port returned %v, expected a timeout", err)
		}
		measureTransfer(t, unlimited, slowUploader, 1)
	})
}
