// Package verifier checks what a chain's state machine accepts from Tuvara nodes: registrations, certificates, beacon
// rounds, threshold signatures and evidence. docs/integrate/verifier.md specifies the bytes.
//
// Invariants: every result is a deterministic function of the arguments, with no I/O, clock or randomness; each
// encoding has one valid form and a bounded size; no input causes a panic. Error texts may change between versions,
// so consensus must depend only on whether there is an error. Announcements and keys come from the chain's own state.
package verifier

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
)

// VerifyCertificate decodes and checks a certificate's binary form. The error is nil only for a success certificate.
// A valid failure certificate is returned together with [chain.ErrEpochFailed].
func VerifyCertificate(chainID string, announcement *chain.Announcement, data []byte) (*chain.Certificate, error) {
	var certificate chain.Certificate
	if err := certificate.UnmarshalBinary(data); err != nil {
		return nil, err
	}
	_, err := chain.VerifyCertificate(chainID, announcement, &certificate)
	if err != nil && !errors.Is(err, chain.ErrEpochFailed) {
		return nil, err
	}
	return &certificate, err
}

// VerifyRegistration returns the registry entry in data if its owner registered it for operator on this chain. The
// caller authenticates operator, and refuses an ID that is already registered.
func VerifyRegistration(chainID, operator string, data []byte) (chain.Validator, error) {
	var registration chain.Registration
	if err := registration.UnmarshalBinary(data); err != nil {
		return chain.Validator{}, err
	}
	validator := registration.Validator
	if err := validator.ID.Validate(); err != nil {
		return chain.Validator{}, err
	}
	statement, err := chain.RegistrationSigningBytes(chainID, operator, validator)
	if err != nil {
		return chain.Validator{}, err
	}
	if !ed25519.Verify(validator.ID[:], statement, registration.Signature[:]) {
		return chain.Validator{}, fmt.Errorf("registration of %s is not signed for operator %q on chain %q", validator.ID, operator, chainID)
	}
	if err := dkg.VerifyPossession(validator.EncryptionKey, sha256.Sum256(statement), registration.EncryptionKeyProof); err != nil {
		return chain.Validator{}, fmt.Errorf("registration of %s: %w", validator.ID, err)
	}
	return validator, nil
}
