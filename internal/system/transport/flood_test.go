package transport_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

const floodingPeerCount = 49

func TestFloodIsReadAtTheRateOfTheBudget(t *testing.T) {
	const duration, headerSize = 5 * time.Second, 4
	encodeFrame := func(size int) []byte {
		return append(binary.BigEndian.AppendUint32(nil, uint32(size)), make([]byte, size)...)
	}
	clockRequest := encodeHeartbeat(time.Unix(0, 0))
	clockRequest[3] = 0xfd
	for name, encoded := range map[string][]byte{
		"heartbeat": encodeHeartbeat(time.Unix(0, 0)), "clock request": clockRequest,
		"empty frame": encodeFrame(0), "large frame": encodeFrame(transport.MaxMeshFrameSize),
	} {
		t.Run(name, func(t *testing.T) {
			runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
				network.Latency = time.Millisecond
				client, server := startNode(t, network, 0), startNode(t, network, 1)
				stream := tls.Client(dialRawTCP(t, network, transporttest.DeriveIP(0), server), client.NewRawTLSConfig())
				require.NoError(t, stream.Handshake())
				go discardFrames(<-server.accepted)
				server.Charge(client.id, budget.PeerBurst+budget.SharedBurst)
				require.NoError(t, stream.SetDeadline(time.Now().Add(duration)))
				chunk := bytes.Repeat(encoded, 1+4096/len(encoded))
				for err := error(nil); err == nil; {
					_, err = stream.Write(chunk)
				}
				expected := duration.Seconds() * float64(budget.PeerRate+budget.SharedRate) / float64(budget.EstimateFrameCost(len(encoded)-headerSize))
				if count := float64(server.Stats().BytesReceived) / float64(len(encoded)); count > 1.1*expected || count < 0.5*expected {
					t.Errorf("server read %.0f frames, expected about %.0f", count, expected)
				}
			})
		})
	}
}

func TestFrameInTinyRecordsIsChargedPerRecord(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		const size = 50_000
		network.Latency = time.Millisecond
		stream, receiver, server := startRawConnection(t, network)
		server.Charge(receiver.Info().Peer, budget.PeerBurst+budget.SharedBurst)
		go func() {
			for _, value := range append(binary.BigEndian.AppendUint32(nil, size), make([]byte, size)...) {
				_, _ = stream.Write([]byte{value}) // expectFrame fails after an error
			}
		}()
		start := time.Now()
		expectFrame(t, receiver, string(make([]byte, size)))
		expected := float64(size*budget.RecordCost) / float64(budget.PeerRate+budget.SharedRate)
		if delay := time.Since(start).Seconds(); delay < expected || delay > 1.1*expected {
			t.Errorf("Receive took %.2f s, expected %.2f s", delay, expected)
		}
	})
}

func TestRepliesAreChargedAcrossConnections(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		_, meshConn := connectNodes(t, client, server, server.Address())
		gossipConn, err := client.Dial(t.Context(), transport.KindGossip, server.id, []string{server.Address()})
		require.NoError(t, err)
		gossipConn.Send(transport.PriorityControl, []byte("request"))
		advanceTime(time.Second)
		server.Charge(client.id, budget.PeerBurst+budget.SharedBurst)
		meshConn.Send(transport.PriorityBulk, make([]byte, transport.MaxMeshFrameSize))
		start := time.Now()
		expectFrame(t, <-server.accepted, "request")
		expected := float64(budget.EstimateFrameCost(transport.MaxMeshFrameSize)) / float64(budget.PeerRate+budget.SharedRate)
		if delay := time.Since(start).Seconds(); delay < expected || server.Stats().ThrottleCount == 0 {
			t.Errorf("Receive waited %.2f s, expected at least %.2f s", delay, expected)
		}
	})
}

func TestSlowReadersShareOneBacklogLimit(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		server, payload := startNode(t, network, spareHostIndex), make([]byte, transport.MaxMeshFrameSize)
		honest := startNode(t, network, floodingPeerCount)
		receiver, sender := connectNodes(t, honest, server, server.Address())
		for index := range floodingPeerCount {
			_, inbound := connectNodes(t, startNode(t, network, index), server, server.Address())
			inbound.Send(transport.PriorityBulk, payload)
		}
		limit := 1 + transport.MaxTotalExcess/(len(payload)-transport.BacklogSize)
		if count := server.Stats().ConnectionCount; count != limit {
			t.Errorf("%d connections are open, expected %d", count, limit)
		}
		for range 4 {
			sender.Send(transport.PriorityBulk, []byte(largePayload))
		}
		for range 4 {
			if !server.IsBacklogged(honest.id) {
				t.Error("IsBacklogged returned false before the peer read its frames")
			}
			expectFrame(t, receiver, largePayload)
		}
		if advanceTime(0); server.IsBacklogged(honest.id) {
			t.Error("IsBacklogged returned true after the peer read its frames")
		}
	})
}

func TestRepliesToManySlowPeersCloseNoConnection(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		const peerCount = spareHostIndex - 1
		server, reply := startNode(t, network, spareHostIndex), make([]byte, transport.LargeFrameSize)
		for index := range peerCount {
			_, inbound := connectNodes(t, startNode(t, network, index), server, server.Address())
			inbound.Send(transport.PriorityBulk, reply[:transport.BacklogSize/2])
			inbound.Send(transport.PriorityBulk, reply)
		}
		if count := server.Stats().ConnectionCount; count != peerCount {
			t.Errorf("%d connections are open, expected %d", count, peerCount)
		}
	})
}

// Each unread reply is smaller than the honest peer's.
func TestUnreadRepliesAreBoundedAndSpareNewestBacklog(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		const replySize = transport.LargeFrameSize - 1
		const limit = transport.MaxTotalExcess / (replySize - transport.BacklogSize)
		server, reply := startNode(t, network, spareHostIndex), make([]byte, replySize)
		receiver, sender := connectNodes(t, startNode(t, network, floodingPeerCount), server, server.Address())
		for index := range floodingPeerCount {
			flooder := startNode(t, network, index)
			for range 1 + 2*limit/floodingPeerCount {
				_, inbound := connectNodes(t, flooder, server, server.Address())
				inbound.Send(transport.PriorityBulk, reply)
			}
		}
		sender.Send(transport.PriorityBulk, []byte(largePayload))
		if count := server.Stats().ConnectionCount; count > 1+limit {
			t.Errorf("%d connections are open, expected at most %d", count, 1+limit)
		}
		expectFrame(t, receiver, largePayload)
	})
}

func TestIncompleteLargeFramesUseBoundedMemoryAndTime(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		network.Latency = time.Millisecond
		server := startNode(t, network, spareHostIndex)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for index := range floodingPeerCount {
			stream := tls.Client(dialRawTCP(t, network, transporttest.DeriveIP(index), server), startNode(t, network, index).NewRawTLSConfig())
			require.NoError(t, binary.Write(stream, binary.BigEndian, uint32(transport.MaxMeshFrameSize)))
			go discardFrames(<-server.accepted)
		}
		advanceTime(time.Second)
		runtime.ReadMemStats(&after)
		if size, limit := after.TotalAlloc-before.TotalAlloc, uint64(3*transport.LargeFrameSlotCount*transport.MaxMeshFrameSize); size > limit {
			t.Errorf("%d bytes were allocated, expected at most %d", size, limit)
		}

		sender, receiver := connectNodes(t, startNode(t, network, floodingPeerCount), server, server.Address())
		for size, limit := range map[int]time.Duration{transport.LargeFrameSize: time.Second, transport.LargeFrameSize + 1: 200 * time.Second} {
			start, payload := time.Now(), make([]byte, size)
			sender.Send(transport.PriorityBulk, payload)
			expectFrame(t, receiver, string(payload))
			if delay := time.Since(start); delay > limit {
				t.Errorf("a frame of %d bytes took %s, expected at most %s", size, delay, limit)
			}
		}
	})
}
