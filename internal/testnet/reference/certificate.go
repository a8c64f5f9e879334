package reference

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
)

// SignedMessage is a message of a transcript.
type SignedMessage struct {
	Kind, Author                   string
	Stage, Round                   int
	Subject, Body, Signature, Hash HexBytes
}

// EncodeSignedBytes returns the bytes that Signature covers.
func (m SignedMessage) EncodeSignedBytes(ceremonyID []byte) []byte {
	prefix, subject := slices.Concat(encodeTag(m.Kind), ceremonyID, DecodeID(m.Author)), make([]byte, 32)
	copy(subject, m.Subject)
	switch m.Kind {
	case "abort":
		return prefix
	case "confirmation":
		return slices.Concat(prefix, subject)
	}
	return slices.Concat(prefix, EncodeUint32(m.Stage), EncodeUint32(m.Round), subject, HashParts(m.Body))
}

// IndexedSignature is a member's signature in a certificate, or its partial signature.
type IndexedSignature struct {
	ShareIndex int `json:"share_index"`
	Signature  HexBytes
}

// Certificate is the reply of GET /v1/epochs/{epoch}/certificate.
type Certificate struct {
	Epoch                   int
	Outcome                 string
	CeremonyID              HexBytes `json:"ceremony_id"`
	GroupKey                HexBytes `json:"group_key"`
	TranscriptHash          HexBytes `json:"transcript_hash"`
	Commitments             []HexBytes
	Signatures              []IndexedSignature
	Qualified, Disqualified []int
}

// IsSuccess reports whether the certificate claims a key.
func (c Certificate) IsSuccess() bool { return c.Outcome == "success" }

// ComputeResultDigest returns the subject of the confirmations.
func (c Certificate) ComputeResultDigest() []byte {
	parts := [][]byte{encodeTag("result"), EncodeUint32(len(c.Commitments))}
	for _, commitment := range c.Commitments {
		parts = append(parts, commitment)
	}
	digest := HashParts(append(parts, c.TranscriptHash)...)
	if c.Qualified == nil {
		return digest
	}
	var lists []byte
	for _, value := range slices.Concat([]int{len(c.Qualified)}, c.Qualified, []int{len(c.Disqualified)}, c.Disqualified) {
		lists = binary.BigEndian.AppendUint16(lists, uint16(value))
	}
	return HashParts([]byte("tuvara/result/v2\x00"), digest, lists)
}

func (c Certificate) hasValidDealerLists(a Announcement) bool {
	dealers := slices.Sorted(slices.Values(slices.Concat(c.Qualified, c.Disqualified)))
	if a.ProtocolVersion != 2 || !c.IsSuccess() {
		return c.Qualified == nil && c.Disqualified == nil
	}
	return len(c.Qualified) > 0 && len(dealers) >= a.GetQuorum() && slices.IsSorted(c.Qualified) && slices.IsSorted(c.Disqualified) &&
		dealers[0] >= 1 && dealers[len(dealers)-1] <= len(a.Members) && len(slices.Compact(slices.Clone(dealers))) == len(dealers)
}

// Verify returns nil for a valid certificate of either outcome.
func (c Certificate) Verify(chainID string, a Announcement) error {
	message, minSignerCount := SignedMessage{Kind: "abort"}, a.GetFaultLimit()+1
	hasValidResult := c.Outcome == "failure" && len(c.GroupKey)+len(c.Commitments)+len(c.TranscriptHash) == 0
	if c.IsSuccess() {
		message = SignedMessage{Kind: "confirmation", Subject: c.ComputeResultDigest()}
		minSignerCount = a.GetQuorum()
		hasValidResult = len(c.Commitments) == a.GetThreshold() && bytes.Equal(c.GroupKey, c.Commitments[0])
	}
	switch {
	case c.Epoch != a.Epoch || !bytes.Equal(c.CeremonyID, a.ComputeCeremonyID(chainID)):
		return fmt.Errorf("epoch %d and ceremony_id %x are not those of the announcement", c.Epoch, c.CeremonyID)
	case !hasValidResult || !c.hasValidDealerLists(a):
		return fmt.Errorf("the key, commitments or dealer lists are invalid for outcome %q", c.Outcome)
	case len(c.Signatures) < minSignerCount:
		return fmt.Errorf("signatures has %d entries, expected at least %d", len(c.Signatures), minSignerCount)
	}
	signers := map[int]bool{}
	for _, signature := range c.Signatures {
		index := signature.ShareIndex
		if index < 1 || index > len(a.Members) || signers[index] {
			return fmt.Errorf("share_index %d is repeated or out of range", index)
		}
		signers[index] = true
		message.Author = a.Members[index-1].ID
		if !ed25519.Verify(DecodeID(message.Author), message.EncodeSignedBytes(c.CeremonyID), signature.Signature) {
			return fmt.Errorf("the signature with share_index %d is invalid", index)
		}
	}
	return nil
}
