package attestation

import (
	"errors"
	"fmt"

	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// Frame is a decoded [wire.AttestationFrame], which describes the fields.
type Frame struct {
	Partial               *Partial
	Attestations          []Attestation
	Inventories           []Inventory
	IsSweep, IsSweepReply bool
}

// Partial is the sender's partial signature of a claim.
type Partial struct {
	Claim
	Encoded []byte
}

// Range holds the keys from First to Last, which have one kind.
type Range struct{ First, Last Key }

// Inventory asks for the attestations in a range that are not among Held, which ascends.
type Inventory struct {
	Range
	Held []Key
}

// DecodeFrame fails if a field has a wrong length, or a list exceeds its limit. The Machine checks a partial signature's length.
func DecodeFrame(encoded *wire.AttestationFrame) (Frame, error) {
	if len(encoded.GetAttestations()) > maxReplySize || len(encoded.GetInventories()) > maxInventoryCount {
		return Frame{}, fmt.Errorf("frame has %d attestations and %d inventories, limits %d and %d",
			len(encoded.GetAttestations()), len(encoded.GetInventories()), maxReplySize, maxInventoryCount)
	}
	frame := Frame{IsSweep: encoded.GetIsSweep(), IsSweepReply: encoded.GetIsSweepReply()}
	if item := encoded.GetPartial(); item != nil {
		claim, err := decodeClaim(item.Key, item.Content)
		if err != nil {
			return Frame{}, err
		}
		frame.Partial = &Partial{claim, item.Signature}
	}
	for _, item := range encoded.GetAttestations() {
		claim, err := decodeClaim(item.Key, item.Content)
		if err == nil && len(item.Signature) != len(bls.Signature{}) {
			err = fmt.Errorf("signature of attestation %x has %d bytes, expected %d", item.Key, len(item.Signature), len(bls.Signature{}))
		}
		if err != nil {
			return Frame{}, err
		}
		frame.Attestations = append(frame.Attestations, Attestation{claim, bls.Signature(item.Signature)})
	}
	for _, item := range encoded.GetInventories() {
		inventory, err := decodeInventory(item)
		if err != nil {
			return Frame{}, err
		}
		frame.Inventories = append(frame.Inventories, inventory)
	}
	return frame, nil
}

func decodeInventory(encoded *wire.AttestationInventory) (Inventory, error) {
	first, firstError := decodeKey(encoded.First)
	last, lastError := decodeKey(encoded.Last)
	if err := errors.Join(firstError, lastError); err != nil {
		return Inventory{}, err
	}
	if count := len(encoded.Held); count%2 != 0 || count > 2*maxInventorySize {
		return Inventory{}, fmt.Errorf("held has %d values, expected an even number up to %d", count, 2*maxInventorySize)
	}
	inventory, key := Inventory{Range: Range{first, last}}, first
	for offset := 0; offset < len(encoded.Held); offset += 2 {
		key.Epoch += encoded.Held[offset]
		key.Index += encoded.Held[offset+1]
		inventory.Held = append(inventory.Held, key)
	}
	return inventory, nil
}

// Encode is the inverse of DecodeFrame.
func (f Frame) Encode() *wire.AttestationFrame {
	encoded := &wire.AttestationFrame{IsSweep: f.IsSweep, IsSweepReply: f.IsSweepReply}
	if f.Partial != nil {
		encoded.Partial = encodeItem(f.Partial.Claim, f.Partial.Encoded)
	}
	for _, attestation := range f.Attestations {
		encoded.Attestations = append(encoded.Attestations, encodeItem(attestation.Claim, attestation.Signature[:]))
	}
	for _, inventory := range f.Inventories {
		item, previous := &wire.AttestationInventory{First: inventory.First.Encode(), Last: inventory.Last.Encode()}, inventory.First
		for _, key := range inventory.Held {
			item.Held = append(item.Held, key.Epoch-previous.Epoch, key.Index-previous.Index)
			previous = key
		}
		encoded.Inventories = append(encoded.Inventories, item)
	}
	return encoded
}

func encodeItem(claim Claim, signature []byte) *wire.AttestationItem {
	return &wire.AttestationItem{Key: claim.Encode(), Content: []byte(claim.Content), Signature: signature}
}
