package transport_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

const (
	testLatency = 100 * time.Millisecond
	// dialDuration is one round trip for TCP and one for TLS.
	dialDuration   = 4 * testLatency
	spareHostIndex = 100
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type testNode struct {
	*transport.Transport
	id       chain.ValidatorID
	accepted chan *transport.Conn
}

func runOnVirtualNetwork(t *testing.T, test func(*testing.T, *transporttest.Network)) {
	synctest.Test(t, func(t *testing.T) { test(t, &transporttest.Network{Latency: testLatency}) })
}

func startConfiguredNode(t testing.TB, config transport.Config) *testNode {
	t.Helper()
	nodeTransport, err := transport.Listen(config)
	require.NoError(t, err)
	node := &testNode{Transport: nodeTransport, id: chain.ValidatorID(config.Key[32:]), accepted: make(chan *transport.Conn, 64)}
	for _, kind := range []transport.Kind{transport.KindGossip, transport.KindMesh} {
		node.Handle(kind, func(conn *transport.Conn) { node.accepted <- conn })
	}
	var tasks sync.WaitGroup
	tasks.Go(func() {
		if err := node.Run(t.Context()); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(tasks.Wait)
	return node
}

func startNode(t *testing.T, network *transporttest.Network, index int) *testNode {
	t.Helper()
	return startConfiguredNode(t, network.NewConfig(index, transporttest.DeriveIP(index)))
}

func connectNodes(t testing.TB, client, server *testNode, addresses ...string) (outbound, inbound *transport.Conn) {
	t.Helper()
	outbound, err := client.Dial(t.Context(), transport.KindMesh, server.id, addresses)
	require.NoError(t, err)
	return outbound, <-server.accepted
}

func startConnection(t *testing.T, network *transporttest.Network) (outbound, inbound *transport.Conn) {
	t.Helper()
	return connectNodes(t, startNode(t, network, 0), startNode(t, network, 1), transporttest.DeriveAddress(1))
}

func dialRawTCP(t *testing.T, network *transporttest.Network, source netip.Addr, server *testNode) net.Conn {
	t.Helper()
	raw, err := network.NewHost(source).Dial(t.Context(), netip.MustParseAddrPort(server.Address()))
	require.NoError(t, err)
	t.Cleanup(func() { raw.Close() })
	return raw
}

// startRawConnection returns a bare TLS client and the Conn that a Transport accepted from it.
func startRawConnection(t *testing.T, network *transporttest.Network) (*tls.Conn, *transport.Conn, *testNode) {
	t.Helper()
	client, server := startNode(t, network, 0), startNode(t, network, 1)
	stream := tls.Client(dialRawTCP(t, network, transporttest.DeriveIP(0), server), client.NewRawTLSConfig())
	require.NoError(t, stream.Handshake())
	return stream, <-server.accepted, server
}

// discardFrames reads conn until it closes.
func discardFrames(conn *transport.Conn) {
	for {
		if _, err := conn.Receive(); err != nil {
			return
		}
	}
}

// advanceTime advances the virtual clock of the synctest bubble.
func advanceTime(duration time.Duration) {
	<-time.After(duration)
	synctest.Wait()
}

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// expectCloseCause expects an open connection if expected is nil.
func expectCloseCause(t *testing.T, conn *transport.Conn, expected error) {
	t.Helper()
	expectError(t, context.Cause(conn.Context()), expected)
}

func expectFrame(t *testing.T, conn *transport.Conn, expected string) {
	t.Helper()
	payload, err := conn.Receive()
	require.NoError(t, err)
	if string(payload) != expected {
		t.Fatalf("received %d bytes %.20q, expected %d bytes %.20q", len(payload), payload, len(expected), expected)
	}
}

func expectAcceptedCount(t *testing.T, node *testNode, expected int) {
	t.Helper()
	advanceTime(transport.HandshakeTimeout)
	if len(node.accepted) != expected {
		t.Fatalf("node accepted %d connections, expected %d", len(node.accepted), expected)
	}
}
