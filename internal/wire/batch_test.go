package wire

import (
	"bytes"
	"slices"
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
			message := &SignedMessage{Kind: 1, Author: 2, Signature: []byte{5}, Body: bytes.Repeat([]byte{3}, size)}
			messages = append(messages, message)
			batch.Messages = protowire.AppendBytes(batch.Messages, Marshal(message))
		}
		expected := &CeremonyFrame{CeremonyId: bytes.Repeat([]byte{4}, 32), Payload: &CeremonyFrame_Batch{Batch: batch}}
		var bodies [][]byte
		for _, message := range messages {
			bodies = append(bodies, message.Body)
		}
		segments := EncodeBatchFrame(expected.CeremonyId, batch.FetchId, messages)
		var decoded MeshFrame
		err := Unmarshal(slices.Concat(segments...), &decoded)
		if received := decoded.GetCeremony().GetBatch(); received != nil {
			received.Messages = normalizeMessages(t, received.Messages)
		}
		if err != nil || !proto.Equal(decoded.GetCeremony(), expected) {
			t.Errorf("with bodies of %v bytes, the frame differs, with error %v", bodySizes, err)
		}
		for index, body := range bodies {
			if len(body) > 0 && &segments[2*index+1][0] != &body[0] {
				t.Errorf("with bodies of %v bytes, body %d is copied", bodySizes, index)
			}
		}
	}
}

// normalizeMessages puts the fields of each message in the order of Marshal.
func normalizeMessages(t *testing.T, messages []byte) (normalized []byte) {
	for len(messages) > 0 {
		var message SignedMessage
		data, size := protowire.ConsumeBytes(messages)
		if err := Unmarshal(data, &message); size < 0 || err != nil {
			t.Fatalf("a message has the size %d and the error %v", size, err)
		}
		normalized, messages = protowire.AppendBytes(normalized, Marshal(&message)), messages[size:]
	}
	return normalized
}
