//go:build e2e

package connectivity

import (
	"context"
	"errors"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// closeTimeout is the latest time, after a frame, at which a silent connection on a free path closes, with a second of slack.
const closeTimeout = transport.AcknowledgementTimeout + 6*time.Second

func getStarIP(index int) netip.Addr { return netip.AddrFrom4([4]byte{127, 70, 0, byte(1 + index)}) }

// connectStar connects the transport at index 0 to peerCount others, and returns both ends of each connection.
func connectStar(t *testing.T, peerCount int) (centerEnds, peerEnds []*transport.Conn) {
	accepted := make(chan *transport.Conn)
	var center *transport.Transport
	for index := range 1 + peerCount {
		key := transporttest.DeriveKey(index)
		local, err := transport.Listen(transport.Config{
			Key: key, ChainID: "test", ListenAddress: netip.AddrPortFrom(getStarIP(index), 7400).String(), AllowPrivateAddresses: true,
			Admit: func(chain.ValidatorID) bool { return true },
		})
		require.NoError(t, err)
		local.Handle(transport.KindMesh, func(conn *transport.Conn) { accepted <- conn })
		go func() { _ = local.Run(t.Context()) }()
		if index == 0 {
			center = local
			continue
		}
		conn, err := center.Dial(t.Context(), transport.KindMesh, chain.ValidatorID(key[32:]), []string{local.Address()})
		require.NoError(t, err)
		centerEnds, peerEnds = append(centerEnds, conn), append(peerEnds, <-accepted)
	}
	return centerEnds, peerEnds
}

// congestedLink needs 24 s for the dealings of sendDealings.
var congestedLink = namespace.Link{IP: getStarIP(0), UploadMbit: 0.5}

// sendDealings sends a dealing of a committee of 150 to 150 peers, and returns the cause of the first connection that closes.
func sendDealings(t *testing.T) error {
	const peerCount, dealingSize = 150, 10_000
	senders, _ := connectStar(t, peerCount)
	closed := make(chan error, peerCount)
	for _, sender := range senders {
		sender.Send(transport.PriorityBulk, make([]byte, dealingSize))
		go func() {
			_, err := sender.Receive() // The peers send nothing, so it returns only the end of the connection.
			closed <- err
		}()
	}
	select {
	case err := <-closed:
		return err
	case <-time.After(2 * closeTimeout):
		return nil
	}
}

func TestCongestedLinkClosesNoConnection(t *testing.T) {
	t.Parallel()
	localnet.RunInNamespaces(t, func() {
		require.NoError(t, namespace.ShapeLinks(t.Context(), netip.PrefixFrom(getStarIP(0), 24).Masked(), []namespace.Link{congestedLink}))
		require.NoError(t, sendDealings(t))
	})
}

func TestCongestedOwnDeviceClosesNoConnection(t *testing.T) {
	t.Parallel()
	localnet.RunInNamespaces(t, func() {
		require.NoError(t, namespace.ShapeOwnDevice(t.Context(), congestedLink))
		require.KnownBug(t, "network-13", sendDealings(t))
	})
}

func TestClosedWindowOutlastsTheTimeoutAndACutDoesNot(t *testing.T) {
	t.Parallel()
	localnet.RunInNamespaces(t, func() {
		const frameCount = 12
		senders, receivers := connectStar(t, 2)
		unread, cut := senders[0], senders[1]
		require.NoError(t, namespace.CutLinks(t.Context(), [][2]string{{getStarIP(0).String(), getStarIP(2).String()}}))
		cut.Send(transport.PriorityControl, nil)
		for range frameCount {
			unread.Send(transport.PriorityBulk, make([]byte, transport.LargeFrameSize))
		}
		require.NoError(t, observer.Sleep(t.Context(), closeTimeout))
		if cause := context.Cause(cut.Context()); !errors.Is(cause, syscall.ETIMEDOUT) {
			t.Errorf("the cut connection has the cause %v, expected a timeout", cause)
		}
		for range frameCount {
			_, err := receivers[0].Receive()
			require.NoError(t, err)
		}
	})
}
