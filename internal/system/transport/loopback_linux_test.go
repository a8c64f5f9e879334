package transport_test

import (
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// The kernel would accept all of the bulk frames. Only those that fit the receiver's window may precede the control frame.
func TestBulkFramesWaitOutsideTheKernelAndDelayNoOtherConnection(t *testing.T) {
	const frameCount, frameSize, maxPrecedingSize = 32, 32 << 10, 384 << 10
	client, server := startLoopbackNode(t, 0, "127.0.0.1:0"), startLoopbackNode(t, 1, "127.0.0.1:0")
	sender, receiver := connectNodes(t, client, server, server.Address())
	otherSender, otherReceiver := connectNodes(t, client, server, server.Address())
	for range frameCount {
		sender.Send(transport.PriorityBulk, make([]byte, frameSize))
		// Both connections have one bulk writer, so this frame arrives after the other has had its turn.
		otherSender.Send(transport.PriorityBulk, []byte("other"))
		expectFrame(t, otherReceiver, "other")
	}
	sender.Send(transport.PriorityControl, []byte("control"))
	for index := range frameCount + 1 {
		payload, err := receiver.Receive()
		require.NoError(t, err)
		if string(payload) == "control" && index*frameSize > maxPrecedingSize {
			t.Errorf("the control frame followed %d bytes, expected at most %d", index*frameSize, maxPrecedingSize)
		}
	}
}
