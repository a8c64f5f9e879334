package transport_test

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

type steppedClock struct {
	clock.System
	wallOffset, monotonicOffset atomic.Int64
}

func (c *steppedClock) Now() timing.Instant {
	now := c.System.Now()
	return timing.Instant{
		Wall:      now.Wall.Add(time.Duration(c.wallOffset.Load())),
		Monotonic: now.Monotonic + time.Duration(c.monotonicOffset.Load()),
	}
}

func startClockNode(t *testing.T, network *transporttest.Network, index int, offset time.Duration) (*testNode, *steppedClock) {
	config, nodeClock := network.NewConfig(index, transporttest.DeriveIP(index)), &steppedClock{System: clock.NewSystem()}
	nodeClock.wallOffset.Store(int64(offset))
	config.Clock = nodeClock
	return startConfiguredNode(t, config), nodeClock
}

// expectClockOffset allows an error of testLatency, because the virtual network has no kernel round-trip estimate.
func expectClockOffset(t *testing.T, node *testNode, peer chain.ValidatorID, expected time.Duration) {
	t.Helper()
	if offset, ok := node.GetClockOffset(peer); !ok || (offset-expected).Abs() > testLatency {
		t.Fatalf("GetClockOffset returned %s, %t, expected %s", offset, ok, expected)
	}
	if skew := node.ClockSkew(); (skew + expected).Abs() > testLatency {
		t.Fatalf("ClockSkew returned %s, expected %s", skew, -expected)
	}
}

func TestClockOffsetFollowsLocalAndRemoteSteps(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		stepped, steppedClock := startClockNode(t, network, 0, 3*time.Hour)
		peer := startNode(t, network, 1)
		outbound, inbound := connectNodes(t, stepped, peer, peer.Address())
		inbound.Send(transport.PriorityControl, []byte("first"))
		expectFrame(t, outbound, "first")
		if offset, _ := stepped.GetClockOffset(peer.id); (offset + 3*time.Hour).Abs() > testLatency {
			t.Fatalf("offset at the first frame is %s, expected -3h", offset)
		}
		go discardFrames(outbound)
		go discardFrames(inbound)
		advanceTime(time.Second)
		expectClockOffset(t, stepped, peer.id, -3*time.Hour)
		for _, offset := range []time.Duration{0, 2 * time.Hour, -10 * time.Minute, time.Second, 0} {
			steppedClock.wallOffset.Store(int64(offset))
			advanceTime(transport.MonitorInterval + 3*testLatency)
			expectClockOffset(t, peer, stepped.id, offset)
			steppedClock.wallOffset.Add(int64(time.Minute))
			expectClockOffset(t, stepped, peer.id, -offset-time.Minute)
		}
		outbound.Close()
		if _, ok := stepped.GetClockOffset(peer.id); ok || len(stepped.ListClockOffsets(0)) != 0 {
			t.Error("a disconnected peer has a clock offset")
		}
	})
}

func TestClockOffsetIgnoresHeartbeatsThatWaitedUnread(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		paused, peer := startNode(t, network, 0), startNode(t, network, 1)
		outbound, inbound := connectNodes(t, paused, peer, peer.Address())
		go discardFrames(inbound)
		for _, pause := range []time.Duration{0, 5 * time.Minute, time.Minute, time.Second} {
			advanceTime(pause)
			inbound.Send(transport.PriorityControl, []byte("frame"))
			expectFrame(t, outbound, "frame")
			expectClockOffset(t, paused, peer.id, 0)
		}
	})
}

func TestClockOffsetRecoversAfterSuspension(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		const suspension = 20 * time.Second
		suspended, suspendedClock := startClockNode(t, network, 0, 0)
		peer := startNode(t, network, 1)
		outbound, inbound := connectNodes(t, suspended, peer, peer.Address())
		go discardFrames(outbound)
		go discardFrames(inbound)
		advanceTime(suspension + time.Second)
		suspendedClock.monotonicOffset.Store(int64(-suspension))
		advanceTime(transport.MonitorInterval)
		expectClockOffset(t, suspended, peer.id, 0)
		expectClockOffset(t, peer, suspended.id, 0)
	})
}

func TestClockOffsetMovesBackOnlyOnClockReply(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		stream, receiver, server := startRawConnection(t, network)
		go discardFrames(receiver)
		for _, step := range []struct {
			encode         func(time.Time) []byte
			sent, expected time.Duration
		}{
			{encodeHeartbeat, 0, 0}, {encodeHeartbeat, -20 * time.Second, 0}, {encodeHeartbeat, 0, 0}, // one late heartbeat
			{encodeHeartbeat, time.Hour, time.Hour}, {encodeHeartbeat, 0, time.Hour}, {encodeClockReply, 0, 0},
			{encodeHeartbeat, -20 * time.Second, 0}, {encodeClockReply, -20 * time.Second, -20 * time.Second},
		} {
			_, err := stream.Write(step.encode(time.Now().Add(step.sent)))
			require.NoError(t, err)
			advanceTime(time.Second)
			expectClockOffset(t, server, receiver.Info().Peer, step.expected)
		}
	})
}

func TestClockSkewIgnoresFirstHeartbeatThatWaitedUnread(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		stream, receiver, server := startRawConnection(t, network)
		sendFrame := func(frame []byte) {
			_, err := stream.Write(frame)
			require.NoError(t, err)
			advanceTime(time.Second)
		}
		sendFrame(encodeHeartbeat(time.Now()))
		go discardFrames(receiver)
		advanceTime(time.Second)
		if skew := server.ClockSkew(); skew != 0 {
			t.Errorf("skew is %s after an unread heartbeat, expected 0", skew)
		}
		sendFrame(encodeClockReply(time.Now().Add(-time.Minute)))
		if skew := server.ClockSkew(); (skew - time.Minute).Abs() > testLatency {
			t.Errorf("skew is %s, expected 1m", skew)
		}
	})
}

func TestInboundGossipPeersDoNotOutvoteDialedOnes(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		const dialedCount, inboundCount = 4, 9
		subject := startNode(t, network, 0)
		expectClocks := func(expectedCount int, expectedSkew time.Duration) {
			t.Helper()
			advanceTime(time.Minute)
			if offsets, skew := subject.ListClockOffsets(0), subject.ClockSkew(); len(offsets) != expectedCount || (skew-expectedSkew).Abs() > testLatency {
				t.Fatalf("the offsets are %v and the skew is %s, expected %d offsets and %s", offsets, skew, expectedCount, expectedSkew)
			}
		}
		for index := range inboundCount {
			dialer, _ := startClockNode(t, network, 100+index, time.Hour)
			openGossipLink(t, dialer, subject, 0)
		}
		expectClocks(inboundCount, -time.Hour)
		for index := 1; index <= dialedCount; index++ {
			openGossipLink(t, subject, startNode(t, network, index), index)
		}
		expectClocks(dialedCount, 0)
	})
}

func TestUnsolicitedMeshConnectionHasNoClockVote(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		subject, peer := startNode(t, network, 0), startNode(t, network, 1)
		outbound, inbound := connectNodes(t, peer, subject, transporttest.DeriveAddress(0))
		go discardFrames(outbound)
		go discardFrames(inbound)
		advanceTime(time.Minute)
		before := subject.ListClockOffsets(0)
		inbound.SetUnsolicited(true)
		if after := subject.ListClockOffsets(0); len(before) != 1 || len(after) != 0 {
			t.Errorf("the offsets are %v before the mark and %v after it, expected one and none", before, after)
		}
	})
}

func openGossipLink(t *testing.T, client, server *testNode, serverIndex int) {
	outbound, err := client.Dial(t.Context(), transport.KindGossip, server.id, []string{transporttest.DeriveAddress(serverIndex)})
	require.NoError(t, err)
	go discardFrames(outbound)
	go discardFrames(<-server.accepted)
}

// The subject's clock is ahead, and the dialers claim the same time. It has dialed one honest peer.
func TestInboundPeersDoNotConfirmClockThatIsAhead(t *testing.T) {
	for _, opensMesh := range []bool{false, true} {
		runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
			const faultLimit = 5
			subject, subjectClock := startClockNode(t, network, 0, time.Hour)
			openGossipLink(t, subject, startNode(t, network, 1), 1)
			for index := range faultLimit {
				dialer, _ := startClockNode(t, network, 100+index, time.Hour)
				openGossipLink(t, dialer, subject, 0)
				if opensMesh {
					_, err := dialer.Dial(t.Context(), transport.KindMesh, subject.id, []string{transporttest.DeriveAddress(0)})
					require.NoError(t, err)
					<-subject.accepted
				}
			}
			var confirmed timing.ConfirmedClock
			for range 3 {
				advanceTime(timing.RedialTime / 2)
				if wall := confirmed.Update(subjectClock.Now(), subject.ListClockOffsets(faultLimit), faultLimit); wall.After(time.Now()) {
					t.Fatalf("with opensMesh %t, the confirmed time is %s ahead", opensMesh, time.Until(wall))
				}
			}
		})
	}
}

// Each frame of the peer arrives after delay, and its clock is behind by skew.
func TestLateFramesProveNoClockThatIsBehind(t *testing.T) {
	const delay = 20 * time.Second
	for _, skew := range []time.Duration{0, 500 * time.Millisecond, time.Hour} {
		runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
			stream, receiver, server := startRawConnection(t, network)
			go discardFrames(receiver)
			for index, encode := range []func(time.Time) []byte{encodeHeartbeat, encodeClockReply} {
				frame := encode(time.Now().Add(-skew))
				advanceTime(delay)
				_, err := stream.Write(frame)
				require.NoError(t, err)
				advanceTime(2 * testLatency)
				offset, isConfirmed := server.GetConfirmedClockOffset(receiver.Info().Peer)
				if isConfirmed != (index == 1) || (isConfirmed && (offset < -skew || offset > 2*testLatency-skew)) {
					t.Errorf("after frame %d, GetConfirmedClockOffset returned %s, %t; the true offset is %s", index, offset, isConfirmed, -skew)
				}
				if shown := server.ClockSkew(); shown > skew*5/4 {
					t.Errorf("after frame %d, ClockSkew returned %s, expected about %s", index, shown, skew)
				}
			}
		})
	}
}

func encodeClockReply(sentAt time.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte{255, 255, 255, 254}, uint64(sentAt.UnixMicro()))
}

func encodeHeartbeat(sentAt time.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte{255, 255, 255, 255}, uint64(sentAt.UnixMicro()))
}
