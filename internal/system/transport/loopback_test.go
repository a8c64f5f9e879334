package transport_test

import (
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

func startLoopbackNode(t testing.TB, index int, address string) *testNode {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Skipf("this machine cannot listen on %s: %v", address, err)
	}
	listener.Close()
	return startConfiguredNode(t, transport.Config{
		Key: transporttest.DeriveKey(index), ChainID: "test", ListenAddress: address, AllowPrivateAddresses: true,
		Admit: func(chain.ValidatorID) bool { return true },
	})
}

func TestDialUsesListenIPAsSource(t *testing.T) {
	for clientAddress, serverAddress := range map[string]string{"127.0.0.7:0": "127.0.0.1:0", "[::1]:0": "[::1]:0"} {
		t.Run(clientAddress, func(t *testing.T) {
			client, server := startLoopbackNode(t, 0, clientAddress), startLoopbackNode(t, 1, serverAddress)
			_, inbound := connectNodes(t, client, server, server.Address())
			source := netip.MustParseAddrPort(inbound.Info().Address).Addr()
			if expected := netip.MustParseAddrPort(clientAddress).Addr(); source != expected {
				t.Errorf("source IP is %s, expected %s", source, expected)
			}
		})
	}
}

func TestIPv4ListenerDialsIPv6Peer(t *testing.T) {
	client, server := startLoopbackNode(t, 0, "127.0.0.1:0"), startLoopbackNode(t, 1, "[::1]:0")
	outbound, inbound := connectNodes(t, client, server, server.Address())
	inbound.Send(transport.PriorityControl, []byte("frame"))
	expectFrame(t, outbound, "frame")
}

func TestCloseAfterFlushDeliversFramesDespiteUnreadInput(t *testing.T) {
	const frameCount = 15
	client, server := startLoopbackNode(t, 0, "127.0.0.1:0"), startLoopbackNode(t, 1, "127.0.0.1:0")
	receiver, sender := connectNodes(t, client, server, server.Address())
	receiver.Send(transport.PriorityBulk, []byte("never read"))
	for range frameCount {
		sender.Send(transport.PriorityBulk, []byte(largePayload))
	}
	sender.CloseAfterFlush()
	if sender.Send(transport.PriorityControl, nil) {
		t.Error("Send succeeded after CloseAfterFlush")
	}
	for range frameCount {
		expectFrame(t, receiver, largePayload)
	}
	_, err := receiver.Receive()
	expectError(t, err, io.EOF)
	<-sender.Context().Done()
}
