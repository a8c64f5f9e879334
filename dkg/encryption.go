package dkg

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/proof"
)

// Domain tags of the key derivations.
const (
	encryptionSecretDomain = "tuvara/dkg/encryption-secret/v1"
	ephemeralSecretDomain  = "tuvara/dkg/ephemeral-secret/v1"
	coefficientDomain      = "tuvara/dkg/coefficient/v1"
	sharePadDomain         = "tuvara/dkg/share-pad/v1"
)

// EncryptionSecret is a validator's long-term key for decrypting shares.
type EncryptionSecret struct {
	scalar    secret.Scalar
	publicKey bls.G1Affine
}

// DeriveEncryptionSecret derives the secret from a uniformly random seed.
func DeriveEncryptionSecret(seed [32]byte) *EncryptionSecret {
	scalar := secret.HashToScalar(encryptionSecretDomain, seed[:])
	return &EncryptionSecret{scalar: scalar, publicKey: scalar.MultiplyToPublic(curve.Generator)}
}

// PublicKey returns the encryption key as a compressed G1 point.
func (e *EncryptionSecret) PublicKey() [48]byte { return e.publicKey.Bytes() }

// Format prints a placeholder for every verb.
func (EncryptionSecret) Format(state fmt.State, _ rune) { fmt.Fprint(state, redactedText) }

// applyPad encrypts or decrypts recipient's share. The pad hashes the recipient's index, so two members with the
// same key get independent pads.
func (s *Session) applyPad(input [32]byte, dealer, recipient int, ephemeralKey bls.G1Affine, sharedPoint [48]byte) [32]byte {
	encodedEphemeralKey := ephemeralKey.Bytes()
	pad := sha256.Sum256(slices.Concat(
		[]byte(sharePadDomain), []byte{0}, proof.EncodeContext(s.ceremonyID, dealer, recipient),
		s.keys[recipient-1].encoded[:], encodedEphemeralKey[:], sharedPoint[:]))
	subtle.XORBytes(input[:], input[:], pad[:])
	return input
}
