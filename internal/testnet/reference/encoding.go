// Package reference is a second implementation of the formats and signature formulas of docs/integrate/certificate.md,
// docs/integrate/verifier.md and docs/integrate/beacon.md, for the checkers. It imports no package of this module, which the linter enforces,
// so it cannot share a mistake with the node's code.
package reference

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// HexBytes is hex in JSON.
type HexBytes []byte

// MarshalText implements encoding.TextMarshaler.
func (h HexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *HexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// EncodeUint32 returns value in big-endian order.
func EncodeUint32(value int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(value)) }

// EncodeUint64 returns value in big-endian order.
func EncodeUint64(value int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)) }

func encodeTag(name string) []byte { return []byte("tuvara/" + name + "/v1\x00") }

// DecodeID returns the bytes of a validator ID, or nil if id is not hex.
func DecodeID(id string) []byte {
	decoded, err := hex.DecodeString(id)
	if err != nil {
		return nil
	}
	return decoded
}

// HashParts returns the SHA-256 of the concatenated parts.
func HashParts(parts ...[]byte) []byte {
	digest := sha256.Sum256(slices.Concat(parts...))
	return digest[:]
}
