package wire

import (
	"iter"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tuvara-chain/tuvara/chain"
)

// FrameKind is an index into the result of ListFrameKinds.
type FrameKind int32

// The kinds that no oneof of mesh.proto or beacon.proto names.
const (
	UnknownFrame FrameKind = iota
	gossipFrame
	gossipTopicFrame
	DealingFrame
	fetchReplyFrame
)

// maxScannedFieldCount limits the work for a frame with many fields. Honest frames have their kind in the first few.
const maxScannedFieldCount = 8

// frameClassifier finds a frame's kind without decoding it. Its kinds come from the descriptors, so a new payload has one too.
type frameClassifier struct {
	names    []string
	services map[protowire.Number]serviceKinds

	topicField, messagesField, fetchIDField, messageKindField protowire.Number
	batchKind, inventoryKind                                  FrameKind
}

// serviceKinds holds the kinds of one payload of MeshFrame.
type serviceKinds struct {
	byPayloadField map[protowire.Number]FrameKind
	fallback       FrameKind
}

var getClassifier = sync.OnceValue(func() *frameClassifier {
	c := &frameClassifier{
		names:    []string{"unknown", "gossip", "gossip_topic", "ceremony_dealing", "ceremony_fetch_reply"},
		services: map[protowire.Number]serviceKinds{},

		topicField: findField(&GossipFrame{}, "topic"), messageKindField: findField(&SignedMessage{}, "kind"),
		messagesField: findField(&MessageBatch{}, "messages"), fetchIDField: findField(&MessageBatch{}, "fetch_id"),
	}
	for _, service := range listPayloadFields((&MeshFrame{}).ProtoReflect().Descriptor()) {
		kinds := serviceKinds{byPayloadField: map[protowire.Number]FrameKind{}}
		for _, payload := range listPayloadFields(service.Message()) {
			kinds.byPayloadField[payload.Number()] = c.addKind(service.Name() + "_" + payload.Name())
		}
		if len(kinds.byPayloadField) == 0 {
			kinds.fallback = c.addKind(service.Name())
		}
		c.services[service.Number()] = kinds
	}
	c.batchKind = FrameKind(slices.Index(c.names, "ceremony_batch"))
	c.inventoryKind = FrameKind(slices.Index(c.names, "ceremony_inventory"))
	return c
})

func (c *frameClassifier) addKind(name protoreflect.Name) FrameKind {
	c.names = append(c.names, string(name))
	return FrameKind(len(c.names) - 1)
}

func findField(message protoreflect.ProtoMessage, name protoreflect.Name) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

func listPayloadFields(message protoreflect.MessageDescriptor) (fields []protoreflect.FieldDescriptor) {
	if payload := message.Oneofs().ByName("payload"); payload != nil {
		for index := range payload.Fields().Len() {
			fields = append(fields, payload.Fields().Get(index))
		}
	}
	return fields
}

// ListFrameKinds returns the name of each FrameKind. The caller must not modify the result.
func ListFrameKinds() []string { return getClassifier().names }

// ClassifyGossipFrame returns the kind of an encoded GossipFrame.
func ClassifyGossipFrame(payload []byte) FrameKind {
	for number := range scanFields(payload) {
		if number == getClassifier().topicField {
			return gossipTopicFrame
		}
	}
	return gossipFrame
}

// ClassifyMeshFrame returns the kind of an encoded MeshFrame, which need not be valid.
func ClassifyMeshFrame(payload []byte) FrameKind {
	c := getClassifier()
	for serviceField, frame := range scanFields(payload) {
		kinds := c.services[serviceField]
		for payloadField, content := range scanFields(frame) {
			switch kind, isPayload := kinds.byPayloadField[payloadField]; {
			case kind == c.batchKind:
				return c.classifyBatch(content)
			case isPayload:
				return kind
			}
		}
		return kinds.fallback
	}
	return UnknownFrame
}

// IsInventoryFrame reports whether an encoded MeshFrame holds an Inventory.
func IsInventoryFrame(payload []byte) bool {
	return ClassifyMeshFrame(payload) == getClassifier().inventoryKind
}

// classifyBatch separates dealings, which are most of a ceremony's bytes, and repair from the other messages.
func (c *frameClassifier) classifyBatch(batch []byte) FrameKind {
	kind := c.batchKind
	for number, value := range scanFields(batch) {
		if number == c.fetchIDField {
			kind = fetchReplyFrame
		}
		if number == c.messagesField && c.beginsWithDealing(value) {
			return DealingFrame
		}
	}
	return kind
}

func (c *frameClassifier) beginsWithDealing(messages []byte) bool {
	first, _ := protowire.ConsumeBytes(messages)
	for number, value := range scanFields(first) {
		if number == c.messageKindField {
			kind, _ := protowire.ConsumeVarint(value)
			return kind == uint64(chain.KindDealing)
		}
	}
	return false
}

// scanFields yields the first well-formed fields of message. A length-delimited value comes without its length.
func scanFields(message []byte) iter.Seq2[protowire.Number, []byte] {
	return func(yield func(protowire.Number, []byte) bool) {
		for range maxScannedFieldCount {
			number, wireType, tagSize := protowire.ConsumeTag(message)
			if tagSize < 0 || wireType == protowire.StartGroupType {
				return
			}
			valueSize := protowire.ConsumeFieldValue(number, wireType, message[tagSize:])
			if valueSize < 0 {
				return
			}
			value := message[tagSize : tagSize+valueSize]
			if wireType == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			if !yield(number, value) {
				return
			}
			message = message[tagSize+valueSize:]
		}
	}
}
