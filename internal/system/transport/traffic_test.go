package transport_test

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

func TestChargeBelongsToTheFrameThatIsBeingHandled(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		const payload = "no protobuf"
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		sender, receiver := connectNodes(t, client, server, server.Address())
		sender.Send(transport.PriorityControl, []byte(payload))
		expectFrame(t, receiver, payload)
		server.Charge(receiver.Info().Peer, time.Millisecond)
		server.Charge(receiver.Info().Peer, -time.Millisecond)
		go discardFrames(receiver)
		advanceTime(time.Second)
		server.Charge(receiver.Info().Peer, 2*time.Millisecond)

		sent, received := client.GetTraffic(), server.GetTraffic()
		if expected := (transport.Traffic{FramesSent: 1, BytesSent: uint64(len(payload))}); sent["unknown"] != expected {
			t.Errorf("the sender counts %+v, expected %+v", sent["unknown"], expected)
		}
		expected := transport.Traffic{FramesReceived: 1, BytesReceived: uint64(len(payload)), Charged: time.Millisecond}
		if received["unknown"] != expected || received["deferred"].Charged != 2*time.Millisecond || received["link"].Charged == 0 {
			t.Errorf("the receiver counts %+v, expected %+v, 2ms deferred and a charge for the link", received, expected)
		}
	})
}
