package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// EncodeBatchFrame returns the encoded MeshFrame of a batch, with one copy of each body, and the CeremonyFrame in it, which
// shares its memory. [Marshal] would need the batch's messages in a buffer of their own first.
func EncodeBatchFrame(ceremonyID []byte, fetchID uint64, messages []*SignedMessage) ([]byte, *CeremonyFrame) {
	batch, frame := &MessageBatch{FetchId: fetchID}, &CeremonyFrame{CeremonyId: ceremonyID}
	messagesSize := 0
	for _, message := range messages {
		messagesSize += protowire.SizeBytes(proto.Size(message))
	}
	// From the inside out, each level puts its other fields and the tag and length of the next level in front.
	prefix := appendFieldStart(Marshal(batch), findField(batch, "messages"), messagesSize)
	prefix = append(appendFieldStart(Marshal(frame), findField(frame, "batch"), len(prefix)+messagesSize), prefix...)
	prefix = append(appendFieldStart(nil, findField(&MeshFrame{}, "ceremony"), len(prefix)+messagesSize), prefix...)

	payload := append(make([]byte, 0, len(prefix)+messagesSize), prefix...)
	for _, message := range messages {
		var err error
		payload, err = proto.MarshalOptions{}.MarshalAppend(protowire.AppendVarint(payload, uint64(proto.Size(message))), message)
		if err != nil {
			panic(fmt.Sprintf("encode a message without a string field: %v", err))
		}
	}
	batch.Messages = payload[len(prefix):]
	frame.Payload = &CeremonyFrame_Batch{Batch: batch}
	return payload, frame
}

func appendFieldStart(buffer []byte, number protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(size))
}
