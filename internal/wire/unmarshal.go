// Package wire holds the generated protobuf types and [Unmarshal], the one decoder for bytes from a peer.
package wire

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A payload has at most baseItemLimit items, and one more per bytesPerItem of its length. An item is an unknown field
// or an element of a list that is not packed.
const (
	baseItemLimit = 512
	bytesPerItem  = 16
)

// Marshal encodes a message that has no string field. [proto.Marshal] fails only for a string with invalid UTF-8.
func Marshal(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return data
}

// A field shares the memory of its message if it has at least minSharedSize bytes, and the other fields have fewer.
const minSharedSize = 1 << 10

// Unmarshal decodes untrusted data into message and discards unknown fields. Its time and its allocations are
// proportional to len(data). A bytes field that makes up nearly all of data shares its memory.
//
// [proto.Unmarshal] alone has neither property: it copies a packed list for each of its chunks, and allocates a struct
// for each two-byte empty message. So Unmarshal first rejects what no encoder produces: a second occurrence of a
// singular field, of a oneof or of a packed list, and lists of almost empty items.
func Unmarshal(data []byte, message proto.Message) error {
	descriptor := message.ProtoReflect().Descriptor()
	scan := scanner{itemLimit: baseItemLimit + len(data)/bytesPerItem}
	err := scan.checkMessage(data, descriptor)
	if err == nil {
		err = decodeMessage(data, message.ProtoReflect())
	}
	if err != nil {
		return fmt.Errorf("decode %s of %d bytes: %w", descriptor.Name(), len(data), err)
	}
	return nil
}

// decodeMessage takes data that the scanner has accepted. It avoids a copy of a dealing for each level of its frame.
func decodeMessage(data []byte, message protoreflect.Message) error {
	options := proto.UnmarshalOptions{DiscardUnknown: true}
	for offset := 0; offset < min(minSharedSize, len(data)-minSharedSize); {
		number, wireType, length := protowire.ConsumeField(data[offset:])
		before, encoded, after := data[:offset], data[offset:offset+length], data[offset+length:]
		offset += length
		field := message.Descriptor().Fields().ByNumber(number)
		if length < minSharedSize || len(data)-length >= minSharedSize || field == nil || field.IsList() || wireType != protowire.BytesType {
			continue
		}
		err := options.Unmarshal(slices.Concat(before, after), message.Interface())
		switch field.Kind() {
		case protoreflect.BytesKind:
			message.Set(field, protoreflect.ValueOfBytes(slices.Clip(getContent(encoded))))
			return err
		case protoreflect.MessageKind:
			return cmp.Or(err, decodeMessage(getContent(encoded), message.Mutable(field).Message()))
		}
	}
	return options.Unmarshal(data, message.Interface())
}

// getContent returns the value of the length-delimited field at the start of data.
func getContent(data []byte) []byte {
	_, _, tagLength := protowire.ConsumeTag(data)
	content, _ := protowire.ConsumeBytes(data[tagLength:])
	return content
}

// scanner checks the structure of a payload. No schema is recursive, so the schema bounds its depth.
type scanner struct{ itemCount, itemLimit int }

func (s *scanner) checkMessage(data []byte, descriptor protoreflect.MessageDescriptor) error {
	seen := make([]protoreflect.Descriptor, 0, 16)
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return protowire.ParseError(length)
		}
		field := descriptor.Fields().ByNumber(number)
		if unique := findUniqueDescriptor(field, wireType); unique == nil {
			s.itemCount++
			if s.itemCount > s.itemLimit {
				return fmt.Errorf("payload has over %d list items and unknown fields", s.itemLimit)
			}
		} else if slices.Contains(seen, unique) {
			return fmt.Errorf("field %s occurs twice", unique.Name())
		} else {
			seen = append(seen, unique)
		}
		if field != nil && field.Message() != nil && wireType == protowire.BytesType {
			if err := s.checkMessage(getContent(data), field.Message()); err != nil {
				return err
			}
		}
		data = data[length:]
	}
	return nil
}

// findUniqueDescriptor returns the field or oneof that may occur only once, or nil for an item.
func findUniqueDescriptor(field protoreflect.FieldDescriptor, wireType protowire.Type) protoreflect.Descriptor {
	switch {
	case field == nil:
		return nil
	case field.ContainingOneof() != nil:
		return field.ContainingOneof()
	case field.Cardinality() != protoreflect.Repeated || (field.IsPacked() && wireType == protowire.BytesType):
		return field
	}
	return nil
}
