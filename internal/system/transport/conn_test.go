package transport_test

import (
	"encoding/binary"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

// largePayload exceeds the socket buffer, so its writer blocks until the peer reads.
var largePayload = strings.Repeat("0123456789abcdef", 32<<10)

func TestControlFramesOvertakeQueuedBulkFrames(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		sender, receiver := startConnection(t, network)
		sender.Send(transport.PriorityBulk, []byte(largePayload))
		synctest.Wait()
		for _, suffix := range []string{"1", "2"} {
			sender.Send(transport.PriorityBulk, []byte("bulk"+suffix))
			sender.Send(transport.PriorityControl, []byte("control"+suffix))
		}
		sender.Send(transport.PriorityBulk, nil)
		for _, expected := range []string{largePayload, "control1", "control2", "bulk1", "bulk2", ""} {
			expectFrame(t, receiver, expected)
		}
	})
}

func TestSegmentsArriveAsOneFrame(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		sender, receiver := startConnection(t, network)
		sender.Send(transport.PriorityBulk, nil, []byte("a"), nil, []byte(largePayload), []byte("b"), nil)
		synctest.Wait()
		sender.Send(transport.PriorityBulk, nil, nil, nil)
		sender.Send(transport.PriorityControl, []byte("con"), []byte("trol"))
		for _, expected := range []string{"a" + largePayload + "b", "control", ""} {
			expectFrame(t, receiver, expected)
		}
	})
}

func TestQueuedFramesShareWrites(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		const frameCount = 1000
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		sender, receiver := connectNodes(t, client, server, server.Address())
		handshakeWriteCount := client.Stats().WriteCount
		sender.Send(transport.PriorityBulk, []byte(largePayload))
		for range frameCount {
			sender.Send(transport.PriorityBulk, []byte("vote"))
		}
		go discardFrames(receiver)
		advanceTime(time.Second)
		if count := server.Stats().FramesReceived; count != frameCount+1 || count != client.Stats().FramesSent {
			t.Errorf("%d frames were sent and %d received, expected %d", client.Stats().FramesSent, count, frameCount+1)
		}
		if count := client.Stats().WriteCount - handshakeWriteCount; count != 17 {
			t.Errorf("%d writes, expected 16 of 32 KiB and 1 for the rest", count)
		}
	})
}

func TestDeferrableFrameSharesNextWriteOrLeavesAlone(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		sender, receiver := connectNodes(t, client, server, server.Address())
		handshakeWriteCount := client.Stats().WriteCount
		expectWriteCount := func(expected uint64) {
			t.Helper()
			if count := client.Stats().WriteCount - handshakeWriteCount; count != expected {
				t.Errorf("%d writes, expected %d", count, expected)
			}
		}
		sender.Send(transport.PriorityDeferrable, []byte("report"))
		advanceTime(0)
		sender.Send(transport.PriorityControl, []byte("vote"))
		expectFrame(t, receiver, "report")
		expectFrame(t, receiver, "vote")
		advanceTime(transport.MaxDeferral)
		expectWriteCount(1)
		sender.Send(transport.PriorityDeferrable, []byte("next report"))
		advanceTime(transport.MaxDeferral)
		expectWriteCount(2)
		expectFrame(t, receiver, "next report")
	})
}

func TestFullQueueClosesConnection(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		sender, _ := startConnection(t, network)
		payload := []byte(largePayload)
		queuedSize := 0
		for sender.Send(transport.PriorityBulk, payload) {
			queuedSize += len(payload)
		}
		if queuedSize < transport.MaxMeshQueueSize-len(payload) || queuedSize > transport.MaxMeshQueueSize {
			t.Errorf("Send accepted %d bytes, expected about %d", queuedSize, transport.MaxMeshQueueSize)
		}
		expectCloseCause(t, sender, transport.ErrQueueFull)
	})
}

func TestFrameSizeLimitOfEachKind(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		for kind, limit := range map[transport.Kind]int{
			transport.KindGossip: transport.MaxGossipFrameSize, transport.KindMesh: transport.MaxMeshFrameSize,
		} {
			sender, err := client.Dial(t.Context(), kind, server.id, []string{server.Address()})
			require.NoError(t, err)
			payload := strings.Repeat("abc", limit)[:limit]
			sender.Send(transport.PriorityBulk, []byte(payload))
			expectFrame(t, <-server.accepted, payload)
			sender.Send(transport.PriorityBulk, []byte(payload+"x"))
			expectCloseCause(t, sender, transport.ErrFrameTooLarge)
		}
	})
}

func TestOversizedHeaderClosesConnection(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		stream, receiver, _ := startRawConnection(t, network)
		require.NoError(t, binary.Write(stream, binary.BigEndian, uint32(transport.MaxMeshFrameSize+1)))
		discardFrames(receiver)
		expectCloseCause(t, receiver, transport.ErrFrameTooLarge)
	})
}

func TestIdleConnectionSendsOneHeartbeatPerInterval(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		outbound, inbound := connectNodes(t, client, server, server.Address())
		go discardFrames(outbound)
		go discardFrames(inbound)
		advanceTime(transport.MaxDeferral)
		handshakeWriteCount := client.Stats().WriteCount
		advanceTime(100 * transport.HeartbeatInterval)
		expectCloseCause(t, outbound, nil)
		if count := client.Stats().WriteCount - handshakeWriteCount; count != 100 {
			t.Errorf("%d writes on an idle connection, expected 100", count)
		}
		for range 100 {
			outbound.Send(transport.PriorityControl, nil)
			advanceTime(transport.HeartbeatInterval / 2)
		}
		if count := client.Stats().WriteCount - handshakeWriteCount - 100; count != 100 {
			t.Errorf("%d writes for 100 frames, expected no separate heartbeat", count)
		}
	})
}

func TestSilentPeerTimesOutOnlyDuringReceive(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		_, receiver, _ := startRawConnection(t, network)
		advanceTime(10 * transport.ReceiveTimeout)
		go discardFrames(receiver)
		advanceTime(transport.ReceiveTimeout - transport.MonitorInterval)
		if expectCloseCause(t, receiver, nil); !receiver.Info().IsSilent {
			t.Error("IsSilent is false just before the timeout")
		}
		advanceTime(transport.MonitorInterval)
		expectCloseCause(t, receiver, transport.ErrReceiveTimeout)
	})
}

func TestHeartbeatDetectsBrokenIdleConnection(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		outbound, _ := startConnection(t, network)
		go discardFrames(outbound)
		network.IsolateHost(transporttest.DeriveIP(1))
		advanceTime(transport.HeartbeatInterval + transport.AcknowledgementTimeout)
		expectCloseCause(t, outbound, syscall.ETIMEDOUT)
	})
}

func TestCloseAfterFlushTimesOutIfPeerDoesNotRead(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		sender, receiver := startConnection(t, network)
		sender.Send(transport.PriorityBulk, []byte(largePayload))
		sender.CloseAfterFlush()
		advanceTime(transport.FlushTimeout)
		if sender.Context().Err() == nil {
			t.Error("connection is still open")
		}
		if payload, err := receiver.Receive(); err == nil {
			t.Errorf("received a truncated frame of %d bytes", len(payload))
		}
	})
}

func TestCloseAfterFlushEndsPendingReceive(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		sender, _ := startConnection(t, network)
		go discardFrames(sender)
		advanceTime(dialDuration)
		sender.CloseAfterFlush()
		advanceTime(transport.FlushTimeout)
		if sender.Context().Err() == nil {
			t.Error("connection is still open")
		}
	})
}

func startBusyNode(t *testing.T, network *transporttest.Network, index int) *testNode {
	config := network.NewConfig(index, transporttest.DeriveIP(index))
	config.IsBusy = func() bool { return true }
	return startConfiguredNode(t, config)
}

func TestBusyNodeSuspendsHeartbeatsOfBothEnds(t *testing.T) {
	for _, startPeer := range []func(*testing.T, *transporttest.Network, int) *testNode{startNode, startBusyNode} {
		runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
			const suspensionCount = 100
			busy := startBusyNode(t, network, 0)
			advanceTime(time.Second)
			peer := startPeer(t, network, 1)
			outbound, inbound := connectNodes(t, busy, peer, peer.Address())
			go discardFrames(outbound)
			go discardFrames(inbound)
			for range suspensionCount * transport.SuspensionDuration / transport.MonitorInterval {
				if advanceTime(transport.MonitorInterval); outbound.Info().IsSilent || inbound.Info().IsSilent {
					t.Fatal("IsSilent is true for a healthy peer")
				}
			}
			expectCloseCause(t, outbound, nil)
			if count := busy.Stats().WriteCount + peer.Stats().WriteCount; count > 2*suspensionCount {
				t.Errorf("%d writes, expected at most %d", count, 2*suspensionCount)
			}
		})
	}
}

func TestOneTimeoutChecksSuspendedConnections(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		busy, peer := startBusyNode(t, network, 0), startNode(t, network, 1)
		var outbound, inbound *transport.Conn
		for range 2 {
			outbound, inbound = connectNodes(t, busy, peer, peer.Address())
			go discardFrames(outbound)
			go discardFrames(inbound)
		}
		advanceTime(transport.HeartbeatInterval)
		network.IsolateHost(transporttest.DeriveIP(0))
		outbound.Send(transport.PriorityControl, nil)
		advanceTime(2*transport.AcknowledgementTimeout + time.Second)
		if stats := busy.Stats(); stats.ConnectionCount != 0 || stats.TimeoutCount != 2 {
			t.Errorf("%d connections are open and %d timed out, expected 0 and 2", stats.ConnectionCount, stats.TimeoutCount)
		}
	})
}
