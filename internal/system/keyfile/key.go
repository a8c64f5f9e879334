package keyfile

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
)

// HKDF labels of the secrets that derive from the root seed.
const (
	identityLabel   = "tuvara/key/identity/v1"
	encryptionLabel = "tuvara/key/encryption/v1"
	dealingLabel    = "tuvara/key/dealing/v1"
)

// Key holds a validator's long-term secrets. It is immutable.
type Key struct {
	validator        chain.Validator
	identity         ed25519.PrivateKey
	encryptionSecret *dkg.EncryptionSecret
	dealingSeed      [32]byte
}

// FromSeed derives a key from a uniformly random root seed.
func FromSeed(seed [32]byte) *Key {
	identitySeed := deriveSeed(seed, identityLabel)
	identity := ed25519.NewKeyFromSeed(identitySeed[:])
	encryptionSecret := dkg.DeriveEncryptionSecret(deriveSeed(seed, encryptionLabel))
	return &Key{
		validator: chain.Validator{
			ID:            chain.ValidatorID(identity.Public().(ed25519.PublicKey)),
			EncryptionKey: encryptionSecret.PublicKey(),
		},
		identity:         identity,
		encryptionSecret: encryptionSecret,
		dealingSeed:      deriveSeed(seed, dealingLabel),
	}
}

// ID returns the Ed25519 public key.
func (k *Key) ID() chain.ValidatorID { return k.validator.ID }

// Validator returns the public registry entry.
func (k *Key) Validator() chain.Validator { return k.validator }

// Identity returns the key for TLS handshakes and signed messages. The caller must not modify it.
func (k *Key) Identity() ed25519.PrivateKey { return k.identity }

// EncryptionSecret returns the key that decrypts this validator's shares.
func (k *Key) EncryptionSecret() *dkg.EncryptionSecret { return k.encryptionSecret }

// DealingSeed returns the seed for dkg.Session.Deal.
func (k *Key) DealingSeed() [32]byte { return k.dealingSeed }

// SignRegistration returns the binary form of this key's [chain.Registration] for operator on the chain chainID.
func (k *Key) SignRegistration(chainID, operator string) ([]byte, error) {
	statement, err := chain.RegistrationSigningBytes(chainID, operator, k.validator)
	if err != nil {
		return nil, err
	}
	return chain.Registration{
		Validator:          k.validator,
		EncryptionKeyProof: k.encryptionSecret.ProvePossession(sha256.Sum256(statement)),
		Signature:          chain.Signature(ed25519.Sign(k.identity, statement)),
	}.MarshalBinary()
}

// Format prints only the public ID, for every verb.
func (k Key) Format(state fmt.State, _ rune) {
	fmt.Fprintf(state, "key of validator %s", k.validator.ID)
}

func deriveSeed(rootSeed [32]byte, label string) [32]byte {
	seed, err := hkdf.Expand(sha256.New, rootSeed[:], label, 32)
	if err != nil {
		// Expand fails only for an unsupported hash, key length or output length, and all three are constants.
		panic(fmt.Sprintf("derive seed with label %q: %v", label, err))
	}
	return [32]byte(seed)
}
