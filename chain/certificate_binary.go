package chain

import (
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	binaryFormatVersion = 1
	// binaryFormatWithDealers has the dealers' lists between the header and the commitments.
	binaryFormatWithDealers = 2
	shareIndexSize          = 2
	signatureEntrySize      = shareIndexSize + len(Signature{})
)

// binaryHeader starts the binary form, big-endian. The commitments follow, then
// a share index and a signature for each signer. No commitments means failure.
type binaryHeader struct {
	FormatVersion   uint8
	Epoch           uint64
	CeremonyID      Hash
	TranscriptHash  Hash
	CommitmentCount uint16
	SignatureCount  uint16
}

// MarshalBinary returns the canonical form, which nodes store and gossip and a
// chain includes in a block.
func (c *Certificate) MarshalBinary() ([]byte, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	formatVersion := uint8(binaryFormatVersion)
	if c.hasDealerLists() {
		formatVersion = binaryFormatWithDealers
	}
	data, err := binary.Append(nil, binary.BigEndian, binaryHeader{
		FormatVersion:   formatVersion,
		Epoch:           c.Epoch,
		CeremonyID:      c.CeremonyID,
		TranscriptHash:  c.TranscriptHash,
		CommitmentCount: uint16(len(c.Commitments)),
		SignatureCount:  uint16(len(c.Signatures)),
	})
	if err != nil {
		return nil, err
	}
	if c.hasDealerLists() {
		data = append(data, c.encodeDealerLists()...)
	}
	for _, commitment := range c.Commitments {
		data = append(data, commitment[:]...)
	}
	for _, entry := range c.Signatures {
		data = binary.BigEndian.AppendUint16(data, uint16(entry.ShareIndex))
		data = append(data, entry.Signature[:]...)
	}
	return data, nil
}

// UnmarshalBinary is the inverse of MarshalBinary. It checks no signature, and
// leaves the receiver unchanged on an error.
func (c *Certificate) UnmarshalBinary(data []byte) error {
	var header binaryHeader
	headerSize, err := binary.Decode(data, binary.BigEndian, &header)
	if err != nil {
		return fmt.Errorf("certificate has %d bytes, expected at least %d", len(data), binary.Size(header))
	}
	decoded := Certificate{Epoch: header.Epoch, CeremonyID: header.CeremonyID, Outcome: OutcomeFailure, TranscriptHash: header.TranscriptHash}
	switch header.FormatVersion {
	case binaryFormatVersion:
	case binaryFormatWithDealers:
		listsSize, err := decoded.decodeDealerLists(data[headerSize:])
		if err != nil {
			return err
		}
		headerSize += listsSize
	default:
		return fmt.Errorf("certificate has format version %d, expected %d or %d", header.FormatVersion, binaryFormatVersion, binaryFormatWithDealers)
	}
	signaturesOffset := headerSize + int(header.CommitmentCount)*len(Point{})
	if expected := signaturesOffset + int(header.SignatureCount)*signatureEntrySize; len(data) != expected {
		return fmt.Errorf("certificate has %d bytes, expected %d for %d commitments and %d signatures",
			len(data), expected, header.CommitmentCount, header.SignatureCount)
	}
	for commitment := range slices.Chunk(data[headerSize:signaturesOffset], len(Point{})) {
		decoded.Commitments = append(decoded.Commitments, Point(commitment))
	}
	if len(decoded.Commitments) > 0 {
		decoded.Outcome = OutcomeSuccess
		decoded.GroupKey = decoded.Commitments[0]
	}
	for entry := range slices.Chunk(data[signaturesOffset:], signatureEntrySize) {
		decoded.Signatures = append(decoded.Signatures, MemberSignature{
			ShareIndex: int(binary.BigEndian.Uint16(entry)),
			Signature:  Signature(entry[shareIndexSize:]),
		})
	}
	if err := decoded.validate(); err != nil {
		return err
	}
	*c = decoded
	return nil
}
