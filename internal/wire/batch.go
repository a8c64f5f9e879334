package wire

import "google.golang.org/protobuf/encoding/protowire"

// EncodeBatchFrame returns the encoded MeshFrame of a batch as segments, of which every second one is a message's body, without
// a copy. It clears those fields.
func EncodeBatchFrame(ceremonyID []byte, fetchID uint64, messages []*SignedMessage) [][]byte {
	segments, messagesSize := make([][]byte, max(1, 2*len(messages))), 0
	for index, message := range messages {
		body := message.Body
		message.Body = nil
		fields := appendFieldStart(Marshal(message), findField(message, "body"), len(body))
		segments[2*index] = append(protowire.AppendVarint(nil, uint64(len(fields)+len(body))), fields...)
		segments[2*index+1] = body
		messagesSize += len(segments[2*index]) + len(body)
	}
	// From the inside out, each level puts its other fields and the tag and length of the next level in front.
	batch, frame := &MessageBatch{FetchId: fetchID}, &CeremonyFrame{CeremonyId: ceremonyID}
	prefix := appendFieldStart(Marshal(batch), findField(batch, "messages"), messagesSize)
	prefix = append(appendFieldStart(Marshal(frame), findField(frame, "batch"), len(prefix)+messagesSize), prefix...)
	prefix = append(appendFieldStart(nil, findField(&MeshFrame{}, "ceremony"), len(prefix)+messagesSize), prefix...)
	segments[0] = append(prefix, segments[0]...)
	return segments
}

func appendFieldStart(buffer []byte, number protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(size))
}
