package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"
)

// Domain tags. docs/integrate/certificate.md specifies the bytes under each; changing
// them requires a new protocol version.
const (
	// ConfirmationDomain tags a confirmation, whose payload is [Certificate.ComputeResultDigest].
	ConfirmationDomain = "tuvara/confirmation/v1"
	// AbortDomain tags an abort, whose payload is empty.
	AbortDomain = "tuvara/abort/v1"

	ceremonyDomain = "tuvara/ceremony/v1"
	resultDomain   = "tuvara/result/v1"
	resultDomainV2 = "tuvara/result/v2"
)

// CeremonyID returns the hash that binds every signature, proof and key
// derivation of a ceremony to chainID and this announcement. An omitted
// field hashes like its default.
func (a *Announcement) CeremonyID(chainID string) Hash {
	a = a.applyDefaults()
	data := encodeString(chainID)
	data = binary.BigEndian.AppendUint32(data, a.ProtocolVersion)
	data = binary.BigEndian.AppendUint64(data, a.Epoch)
	for _, instant := range []time.Time{a.CeremonyStart, a.CeremonyDeadline, a.EpochStart} {
		data = binary.BigEndian.AppendUint64(data, uint64(instant.UnixNano()))
	}
	data = binary.BigEndian.AppendUint32(data, uint32(a.Threshold))
	data = binary.BigEndian.AppendUint32(data, uint32(len(a.Members)))
	for _, member := range a.Members {
		data = append(data, member.ID[:]...)
		data = append(data, member.EncryptionKey[:]...)
	}
	if a.ProtocolVersion != ProtocolVersion {
		data = binary.BigEndian.AppendUint64(data, uint64(a.BeaconPeriod))
	}
	if a.ProtocolVersion >= ProtocolVersion3 {
		data = binary.BigEndian.AppendUint64(data, uint64(a.AnnouncedAt.UnixNano()))
		data = append(data, encodeString(string(a.Dealers))...)
		for _, weight := range a.Weights {
			data = binary.BigEndian.AppendUint32(data, uint32(weight))
		}
	}
	return sha256.Sum256(joinUnderDomain(ceremonyDomain, data))
}

// SigningBytes returns what author signs with Ed25519: domain, a zero byte,
// ceremonyID, author and payload.
func SigningBytes(domain string, ceremonyID Hash, author ValidatorID, payload []byte) []byte {
	return joinUnderDomain(domain, ceremonyID[:], author[:], payload)
}

// ComputeResultDigest returns the payload of the confirmations in a success
// certificate. From version 2 it covers the dealers' lists.
func (c *Certificate) ComputeResultDigest() Hash {
	digest := ResultDigest(c.Commitments, c.TranscriptHash)
	if !c.hasDealerLists() {
		return digest
	}
	return sha256.Sum256(joinUnderDomain(resultDomainV2, digest[:], c.encodeDealerLists()))
}

// ResultDigest returns the payload of a version 1 confirmation: a hash of the public
// polynomial, whose first commitment is the group key, and of the transcript.
func ResultDigest(commitments []Point, transcriptHash Hash) Hash {
	data := binary.BigEndian.AppendUint32(nil, uint32(len(commitments)))
	for _, commitment := range commitments {
		data = append(data, commitment[:]...)
	}
	return sha256.Sum256(joinUnderDomain(resultDomain, data, transcriptHash[:]))
}

// encodeString returns the length of text as a big-endian 32-bit integer, then text.
func encodeString(text string) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(text))), text...)
}

// joinUnderDomain concatenates domain, a zero byte and parts.
func joinUnderDomain(domain string, parts ...[]byte) []byte {
	return slices.Concat(append([][]byte{[]byte(domain), {0}}, parts...)...)
}
