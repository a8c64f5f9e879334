package chain

import (
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	registrationDomain = "tuvara/registration/v1"

	// MaxOperatorLength bounds the operator of a registration, in bytes.
	MaxOperatorLength = 256
)

// Registration is a registry entry with proofs that one operator holds both of
// its secrets. "tuvara register" creates it, and package verifier checks it.
type Registration struct {
	Validator Validator
	// EncryptionKeyProof is a Schnorr proof whose context is the SHA-256 of [RegistrationSigningBytes].
	EncryptionKeyProof [48]byte
	// Signature is the identity key's signature on [RegistrationSigningBytes].
	Signature Signature
}

// RegistrationSigningBytes returns the statement that operator registers validator
// on the chain chainID. operator is the chain's one canonical text for an account.
func RegistrationSigningBytes(chainID, operator string, validator Validator) ([]byte, error) {
	if err := validateIdentifier("chain_id", chainID, MaxChainIDLength); err != nil {
		return nil, err
	}
	if err := validateIdentifier("operator", operator, MaxOperatorLength); err != nil {
		return nil, err
	}
	return joinUnderDomain(registrationDomain, encodeString(chainID), encodeString(operator), validator.ID[:], validator.EncryptionKey[:]), nil
}

// MarshalBinary returns the form that a chain includes in a block.
func (r Registration) MarshalBinary() ([]byte, error) {
	return binary.Append([]byte{binaryFormatVersion}, binary.BigEndian, r)
}

// UnmarshalBinary is the inverse of MarshalBinary. It checks neither proof.
func (r *Registration) UnmarshalBinary(data []byte) error {
	if expected := 1 + binary.Size(r); len(data) != expected {
		return fmt.Errorf("registration has %d bytes, expected %d", len(data), expected)
	}
	if data[0] != binaryFormatVersion {
		return fmt.Errorf("registration has format version %d, expected %d", data[0], binaryFormatVersion)
	}
	_, err := binary.Decode(data[1:], binary.BigEndian, r)
	return err
}

// Big-endian hex values of an Ed25519 point's y coordinate: the field modulus,
// and those of the eight points of order 1, 2, 4 and 8.
const edwardsModulus = "7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"

var smallOrderCoordinates = []string{
	"0000000000000000000000000000000000000000000000000000000000000001",
	"7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec",
	"0000000000000000000000000000000000000000000000000000000000000000",
	"05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826",
	"7a03ac9277fdc74ec6cc392cfa53202a0f67100d760b3cba4fd84d3d706a17c7",
}

// Validate rejects a small-order ID, under which anyone can sign, and a
// non-canonical one. A chain must not register either. Nodes accept both, so
// that one such entry cannot block a registry or an epoch.
func (id ValidatorID) Validate() error {
	coordinate := id
	slices.Reverse(coordinate[:])
	coordinate[0] &^= 0x80 // The sign of x.
	switch text := coordinate.String(); {
	case text >= edwardsModulus:
		return fmt.Errorf("id %s is not a canonical Ed25519 point", id)
	case slices.Contains(smallOrderCoordinates, text):
		return fmt.Errorf("id %s is a point of small order, so anyone can sign under it", id)
	}
	return nil
}
