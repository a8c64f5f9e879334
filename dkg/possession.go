package dkg

import (
	"errors"
	"fmt"

	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/proof"
)

// ProvePossession returns a deterministic proof of knowledge of the secret that is valid only for context.
func (e *EncryptionSecret) ProvePossession(context [32]byte) [48]byte {
	return [proof.Size]byte(proof.NewPossessionStatement(context, e.publicKey).Prove(e.scalar))
}

// VerifyPossession checks that encryptionKey is a valid key, and that possessionProof is its owner's proof for context.
func VerifyPossession(encryptionKey [48]byte, context [32]byte, possessionProof [48]byte) error {
	key, err := secret.DecodeCompressedKey(encryptionKey)
	if err != nil {
		return fmt.Errorf("encryption key: %w", err)
	}
	if !proof.NewPossessionStatement(context, key.Point).Verify(possessionProof[:]) {
		return errors.New("proof of possession of the encryption key is invalid")
	}
	return nil
}
