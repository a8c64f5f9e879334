package wire

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func TestBatchFrameDecodesToItsMessages(t *testing.T) {
	// The sizes cross those at which each length takes another byte.
	for _, bodySizes := range [][]int{{}, {0}, {80}, {120}, {16330}, {16380}, {70000, 1, 70000}} {
		var messages []*SignedMessage
		batch := &MessageBatch{FetchId: uint64(len(bodySizes)) << 61}
		for _, size := range bodySizes {
			message := &SignedMessage{Kind: 1, Author: 2, Body: bytes.Repeat([]byte{3}, size)}
			messages = append(messages, message)
			batch.Messages = protowire.AppendBytes(batch.Messages, Marshal(message))
		}
		expected := &CeremonyFrame{CeremonyId: bytes.Repeat([]byte{4}, 32), Payload: &CeremonyFrame_Batch{Batch: batch}}
		payload, frame := EncodeBatchFrame(expected.CeremonyId, batch.FetchId, messages)
		var decoded MeshFrame
		if err := Unmarshal(payload, &decoded); err != nil || !proto.Equal(decoded.GetCeremony(), expected) || !proto.Equal(frame, expected) {
			t.Errorf("with bodies of %v bytes, the payload or the frame differs, with error %v", bodySizes, err)
		}
		if len(payload) != cap(payload) {
			t.Errorf("with bodies of %v bytes, the payload has %d bytes in a buffer of %d", bodySizes, len(payload), cap(payload))
		}
	}
}
