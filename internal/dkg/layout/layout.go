// Package layout defines the byte layout of dealings and complaints. It checks lengths and nothing else.
package layout

import (
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/dkg/proof"
)

const (
	// KindMalformedDealing is the only byte of a complaint about a fault that anyone can see in the dealing.
	KindMalformedDealing byte = 1
	// KindInvalidShare is followed by the compressed Diffie-Hellman value and its proof.
	KindInvalidShare byte = 2
	// ShareComplaintSize is the size in bytes of a complaint of kind KindInvalidShare.
	ShareComplaintSize = 1 + curve.CompressedSize + proof.Size
	// TicketSize is the size in bytes of a lottery ticket.
	TicketSize = curve.CompressedSize + proof.Size

	ephemeralKeyProofOffset = curve.UncompressedSize
	constantTermProofOffset = ephemeralKeyProofOffset + proof.Size
	commitmentsOffset       = constantTermProofOffset + proof.Size
)

// Dealing lists the fields of an encoded dealing in wire order. The slices alias the encoding.
type Dealing struct {
	EphemeralKey      []byte
	EphemeralKeyProof []byte
	ConstantTermProof []byte
	Commitments       []byte
	Ciphertexts       []byte
}

// DealingSize returns the size in bytes of every well-formed dealing. With a shareCount of 0 it is that of the header.
func DealingSize(threshold, shareCount int) int {
	return commitmentsOffset + threshold*curve.UncompressedSize + shareCount*curve.ScalarSize
}

// SplitDealing checks the length of encoded and returns its fields.
func SplitDealing(encoded []byte, threshold, shareCount int) (Dealing, error) {
	if expected := DealingSize(threshold, shareCount); len(encoded) != expected {
		return Dealing{}, fmt.Errorf("dealing has %d bytes, expected %d", len(encoded), expected)
	}
	ciphertextsOffset := DealingSize(threshold, 0)
	return Dealing{
		EphemeralKey:      encoded[:ephemeralKeyProofOffset],
		EphemeralKeyProof: encoded[ephemeralKeyProofOffset:constantTermProofOffset],
		ConstantTermProof: encoded[constantTermProofOffset:commitmentsOffset],
		Commitments:       encoded[commitmentsOffset:ciphertextsOffset],
		Ciphertexts:       encoded[ciphertextsOffset:],
	}, nil
}

// Commitment returns the commitment to the coefficient of the given degree, from 0.
func (d Dealing) Commitment(degree int) *[curve.UncompressedSize]byte {
	return (*[curve.UncompressedSize]byte)(d.Commitments[degree*curve.UncompressedSize:])
}

// Ciphertext returns the encrypted share with the given share index, from 1.
func (d Dealing) Ciphertext(shareIndex int) *[curve.ScalarSize]byte {
	return (*[curve.ScalarSize]byte)(d.Ciphertexts[(shareIndex-1)*curve.ScalarSize:])
}

// EncodeShareComplaint returns a complaint of kind KindInvalidShare.
func EncodeShareComplaint(sharedPoint [curve.CompressedSize]byte, sharedPointProof []byte) []byte {
	return slices.Concat([]byte{KindInvalidShare}, sharedPoint[:], sharedPointProof)
}

// SplitShareComplaint is the inverse of EncodeShareComplaint.
func SplitShareComplaint(encoded []byte) (sharedPoint [curve.CompressedSize]byte, sharedPointProof []byte, err error) {
	if len(encoded) != ShareComplaintSize {
		return sharedPoint, nil, fmt.Errorf("complaint has %d bytes, expected %d", len(encoded), ShareComplaintSize)
	}
	if encoded[0] != KindInvalidShare {
		return sharedPoint, nil, fmt.Errorf("complaint has kind %d, expected %d", encoded[0], KindInvalidShare)
	}
	return [curve.CompressedSize]byte(encoded[1:]), encoded[1+curve.CompressedSize:], nil
}
