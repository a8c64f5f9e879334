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

// encryptionSecretDomain is the same for all protocol versions, because a key is registered once.
const encryptionSecretDomain = "tuvara/dkg/encryption-secret/v1"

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

// channel encrypts and decrypts the shares from one dealer to one recipient.
type channel struct {
	session *Session
	dealer  int
	// points holds the recipient's key, the ephemeral key and their Diffie-Hellman value.
	points []byte
}

func (s *Session) newChannel(dealer, recipient int, ephemeralKey bls.G1Affine, sharedPoint [48]byte) channel {
	encodedEphemeralKey := ephemeralKey.Bytes()
	return channel{s, dealer, slices.Concat(s.members[recipient-1].EncryptionKey[:], encodedEphemeralKey[:], sharedPoint[:])}
}

// applyPad encrypts or decrypts one share. The pad hashes the share index, so the shares of one member, and those of two
// members with the same key, get independent pads.
func (c channel) applyPad(input [32]byte, shareIndex int) [32]byte {
	context := proof.EncodeContext(c.session.ceremonyID, c.dealer, shareIndex)
	pad := sha256.Sum256(slices.Concat([]byte(c.session.domains.sharePad), []byte{0}, context, c.points))
	subtle.XORBytes(input[:], input[:], pad[:])
	return input
}
