package chain

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"
)

// ValidatorID is a validator's Ed25519 public key.
type ValidatorID [32]byte

// EncryptionKey is the compressed G1 point to which a validator's shares are
// encrypted. It may be an invalid point; its owner then counts as faulty.
type EncryptionKey [48]byte

// Hash is a SHA-256 digest.
type Hash [32]byte

// Signature is an Ed25519 signature.
type Signature [64]byte

// Point is a compressed BLS12-381 G1 point.
type Point [48]byte

// ParseValidatorID decodes 64 hex digits of either case.
func ParseValidatorID(text string) (ValidatorID, error) {
	var id ValidatorID
	err := decodeHex("id", text, id[:])
	return id, err
}

// Compare orders IDs by their bytes, like [bytes.Compare].
func (id ValidatorID) Compare(other ValidatorID) int { return bytes.Compare(id[:], other[:]) }

// Short returns the first eight hex digits, for logs and tables.
func (id ValidatorID) Short() string { return hex.EncodeToString(id[:4]) }

func (id ValidatorID) String() string  { return hex.EncodeToString(id[:]) }
func (k EncryptionKey) String() string { return hex.EncodeToString(k[:]) }
func (h Hash) String() string          { return hex.EncodeToString(h[:]) }
func (s Signature) String() string     { return hex.EncodeToString(s[:]) }
func (p Point) String() string         { return hex.EncodeToString(p[:]) }

// MarshalText returns lower-case hex.
func (id ValidatorID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText decodes hex of either case.
func (id *ValidatorID) UnmarshalText(text []byte) error { return decodeHex("id", string(text), id[:]) }

// MarshalText returns lower-case hex.
func (k EncryptionKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText decodes hex of either case.
func (k *EncryptionKey) UnmarshalText(text []byte) error {
	return decodeHex("encryption_key", string(text), k[:])
}

// MarshalText returns lower-case hex.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText decodes hex of either case.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex("hash", string(text), h[:]) }

// MarshalText returns lower-case hex.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText decodes hex of either case.
func (s *Signature) UnmarshalText(text []byte) error {
	return decodeHex("signature", string(text), s[:])
}

// MarshalText returns lower-case hex.
func (p Point) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText decodes hex of either case.
func (p *Point) UnmarshalText(text []byte) error { return decodeHex("point", string(text), p[:]) }

// decodeHex fills destination from text, or leaves it unchanged on an error.
func decodeHex(field, text string, destination []byte) error {
	digits := strings.TrimSpace(text)
	if expected := hex.EncodedLen(len(destination)); len(digits) != expected {
		return fmt.Errorf("%s %s has %d characters, expected %d hex digits", field, quoteValue(text), len(digits), expected)
	}
	decoded, err := hex.DecodeString(digits)
	if err != nil {
		return fmt.Errorf("%s %s is not hex: %w", field, quoteValue(text), err)
	}
	copy(destination, decoded)
	return nil
}
