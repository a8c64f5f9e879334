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

// EncodeSignedBytes returns the bytes that Signature covers, except for a dealing of version 3.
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
	dealers := slices.Concat(c.Qualified, c.Disqualified)
	if a.ProtocolVersion < 2 || !c.IsSuccess() {
		return c.Qualified == nil && c.Disqualified == nil
	}
	if len(c.Qualified) == 0 || !slices.IsSorted(c.Qualified) || !slices.IsSorted(c.Disqualified) {
		return false
	}
	members := a.mapFirstShares()
	weight, lowestWeight := 0, a.GetTotalWeight()
	for _, index := range dealers {
		member, isUnlisted := members[index]
		if !isUnlisted {
			return false
		}
		delete(members, index)
		weight += member.GetWeight()
		lowestWeight = min(lowestWeight, member.GetWeight())
	}
	if a.Dealers == "threshold" {
		return weight >= a.GetThreshold() && weight-lowestWeight < a.GetThreshold()
	}
	return weight >= a.GetQuorum()
}

// Verify returns nil for a valid certificate of either outcome.
func (c Certificate) Verify(chainID string, a Announcement) error {
	message, minWeight := SignedMessage{Kind: "abort"}, a.GetFaultLimit()+1
	if a.ProtocolVersion >= 3 {
		minWeight = a.GetTotalWeight()/2 + 1
	}
	hasValidResult := c.Outcome == "failure" && len(c.GroupKey)+len(c.Commitments)+len(c.TranscriptHash) == 0
	if c.IsSuccess() {
		message = SignedMessage{Kind: "confirmation", Subject: c.ComputeResultDigest()}
		minWeight = a.GetQuorum()
		hasValidResult = len(c.Commitments) == a.GetThreshold() && bytes.Equal(c.GroupKey, c.Commitments[0])
	}
	switch {
	case c.Epoch != a.Epoch || !bytes.Equal(c.CeremonyID, a.ComputeCeremonyID(chainID)):
		return fmt.Errorf("epoch %d and ceremony_id %x are not those of the announcement", c.Epoch, c.CeremonyID)
	case !hasValidResult || !c.hasValidDealerLists(a):
		return fmt.Errorf("the key, commitments or dealer lists are invalid for outcome %q", c.Outcome)
	}
	members, weight := a.mapFirstShares(), 0
	for _, signature := range c.Signatures {
		index := signature.ShareIndex
		member, isUnlisted := members[index]
		if !isUnlisted {
			return fmt.Errorf("share_index %d is repeated, or is no member's first", index)
		}
		delete(members, index)
		weight += member.GetWeight()
		message.Author = member.ID
		if !ed25519.Verify(DecodeID(message.Author), message.EncodeSignedBytes(c.CeremonyID), signature.Signature) {
			return fmt.Errorf("the signature with share_index %d is invalid", index)
		}
	}
	if weight < minWeight {
		return fmt.Errorf("signatures has weight %d, expected at least %d", weight, minWeight)
	}
	return nil
}
