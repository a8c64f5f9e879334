package chain

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// Evidence is a pair of signed messages that may prove a protocol violation: a
// dealing and then a complaint about it, or two conflicting messages of one
// author. Package verifier decides what it proves.
type Evidence [2]SignedMessage

// messageHeader precedes each message's body in the binary form, big-endian.
type messageHeader struct {
	Kind       MessageKind
	Author     ValidatorID
	Stage      uint32
	Round      uint32
	Subject    Hash
	Signature  Signature
	BodyLength uint32
}

// MarshalBinary returns the form that a chain includes in a block.
func (e Evidence) MarshalBinary() (data []byte, err error) {
	data = []byte{binaryFormatVersion}
	for _, message := range e {
		data, err = binary.Append(data, binary.BigEndian, messageHeader{
			Kind: message.Kind, Author: message.Author, Stage: message.Stage, Round: message.Round,
			Subject: message.Subject, Signature: message.Signature, BodyLength: uint32(len(message.Body)),
		})
		if err != nil {
			return nil, err
		}
		data = append(data, message.Body...)
	}
	if err := checkEvidenceSize(data); err != nil {
		return nil, err
	}
	return data, nil
}

// UnmarshalBinary is the inverse of MarshalBinary. It checks only lengths, and
// leaves the receiver unchanged on an error.
func (e *Evidence) UnmarshalBinary(data []byte) error {
	if err := checkEvidenceSize(data); err != nil {
		return err
	}
	if data[0] != binaryFormatVersion {
		return fmt.Errorf("evidence has format version %d, expected %d", data[0], binaryFormatVersion)
	}
	var decoded Evidence
	remaining := data[1:]
	for index := range decoded {
		var header messageHeader
		headerSize, err := binary.Decode(remaining, binary.BigEndian, &header)
		if err != nil || int64(header.BodyLength) > int64(len(remaining)-headerSize) {
			return fmt.Errorf("evidence ends after %d bytes, inside messages[%d]", len(data), index)
		}
		end := headerSize + int(header.BodyLength)
		decoded[index] = SignedMessage{
			Kind: header.Kind, Author: header.Author, Stage: header.Stage, Round: header.Round,
			Subject: header.Subject, Signature: header.Signature, Body: bytes.Clone(remaining[headerSize:end]),
		}
		remaining = remaining[end:]
	}
	if len(remaining) > 0 {
		return fmt.Errorf("evidence has %d bytes after its two messages, expected 0", len(remaining))
	}
	*e = decoded
	return nil
}

func checkEvidenceSize(data []byte) error {
	if len(data) == 0 || len(data) > MaxEpochBytes {
		return fmt.Errorf("evidence has %d bytes, expected 1 to %d", len(data), MaxEpochBytes)
	}
	return nil
}
