package dkg

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvara-chain/tuvara/dkg/internal/curve"
	"github.com/tuvara-chain/tuvara/dkg/internal/proof"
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
	scalar    fr.Element
	publicKey bls.G1Affine
}

// DeriveEncryptionSecret derives the secret from a uniformly random seed.
func DeriveEncryptionSecret(seed [32]byte) *EncryptionSecret {
	scalar := curve.HashToScalar(encryptionSecretDomain, seed[:])
	return &EncryptionSecret{scalar: scalar, publicKey: curve.MultiplyBlinded(curve.Generator, scalar)}
}

// PublicKey returns the encryption key as a compressed G1 point.
func (secret *EncryptionSecret) PublicKey() [48]byte { return secret.publicKey.Bytes() }

// Format prints a placeholder for every verb.
func (EncryptionSecret) Format(state fmt.State, _ rune) { fmt.Fprint(state, redactedText) }

// applyPad encrypts or decrypts recipient's share. The pad hashes the recipient's index, so two members with the
// same key get independent pads.
func (s *Session) applyPad(input [32]byte, dealer, recipient int, ephemeralKey, sharedPoint bls.G1Affine) [32]byte {
	encodedEphemeralKey, encodedSharedPoint := ephemeralKey.Bytes(), sharedPoint.Bytes()
	pad := sha256.Sum256(slices.Concat(
		[]byte(sharePadDomain), []byte{0}, proof.EncodeContext(s.ceremonyID, dealer, recipient),
		s.keys[recipient-1].encoded[:], encodedEphemeralKey[:], encodedSharedPoint[:]))
	subtle.XORBytes(input[:], input[:], pad[:])
	return input
}
