// Package dkg implements the mathematics of Joint-Feldman distributed key generation on BLS12-381: dealings,
// publicly verifiable complaints, share recovery and the public polynomial. docs/cryptography.md specifies the bytes
// and gives the soundness arguments.
//
// Invariants: every result is a deterministic function of the arguments; share indexes start at 1; all types are safe
// for concurrent use; one share equation decides verification, complaints and recovery, so all members reach the same
// verdict. The package does not authenticate dealers or agree on a set of dealings: the caller does.
package dkg

import (
	"fmt"
	"sync"

	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
)

// Session holds the public parameters of one ceremony.
type Session struct {
	ceremonyID [32]byte
	threshold  int
	keys       []memberKey
}

// memberKey is an encryption key that is decompressed on first use.
type memberKey struct {
	encoded [48]byte
	decode  func() (*secret.PublicKey, error)
}

// NewSession returns the session for members whose encryption keys are given in share index order. ceremonyID must
// commit to threshold and encryptionKeys. An invalid key is not an error: its owner gets no share.
func NewSession(ceremonyID [32]byte, threshold int, encryptionKeys [][48]byte) (*Session, error) {
	if threshold < 1 || threshold > len(encryptionKeys) {
		return nil, fmt.Errorf("threshold is %d, expected 1 to the member count %d", threshold, len(encryptionKeys))
	}
	keys := make([]memberKey, len(encryptionKeys))
	for position, encoded := range encryptionKeys {
		keys[position] = memberKey{
			encoded: encoded,
			decode:  sync.OnceValues(func() (*secret.PublicKey, error) { return secret.DecodeCompressedKey(encoded) }),
		}
	}
	return &Session{ceremonyID: ceremonyID, threshold: threshold, keys: keys}, nil
}

// CeremonyID returns the identifier that every proof and key derivation binds.
func (s *Session) CeremonyID() [32]byte { return s.ceremonyID }

// Threshold returns the number of shares that determine a secret, which is also the number of commitments.
func (s *Session) Threshold() int { return s.threshold }

// MemberCount returns the highest share index.
func (s *Session) MemberCount() int { return len(s.keys) }

// DealingSize returns the size in bytes of every well-formed dealing.
func (s *Session) DealingSize() int { return layout.DealingSize(s.threshold, len(s.keys)) }

// HasValidKey reports whether index is a member whose encryption key is a subgroup point other than the identity.
func (s *Session) HasValidKey(index int) bool {
	_, err := s.decodeKey(index)
	return err == nil
}

func (s *Session) decodeKey(index int) (*secret.PublicKey, error) {
	if err := s.checkIndexes(index); err != nil {
		return nil, err
	}
	key, err := s.keys[index-1].decode()
	if err != nil {
		return nil, fmt.Errorf("encryption key of member %d: %w", index, err)
	}
	return key, nil
}

func (s *Session) checkIndexes(indexes ...int) error {
	for _, index := range indexes {
		if index < 1 || index > len(s.keys) {
			return fmt.Errorf("share index is %d, expected 1 to %d", index, len(s.keys))
		}
	}
	return nil
}

// requireIndexes panics on an index that the caller should have validated.
func (s *Session) requireIndexes(indexes ...int) {
	if err := s.checkIndexes(indexes...); err != nil {
		panic(err)
	}
}
