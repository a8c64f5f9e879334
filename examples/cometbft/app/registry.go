package app

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/verifier"
)

const registrationDomain = "tuvara-cometbft-example/registration/v1\x00"

// Operator is a validator's Ed25519 consensus key, which is also its account on this chain.
type Operator [ed25519.PublicKeySize]byte

// String returns the argument for "tuvara register --operator".
func (o Operator) String() string { return hex.EncodeToString(o[:]) }

// NewRegistrationTransaction signs the decoded output of "tuvara register" with the operator's key.
func NewRegistrationTransaction(operatorKey ed25519.PrivateKey, registration []byte) []byte {
	signature := ed25519.Sign(operatorKey, append([]byte(registrationDomain), registration...))
	return slices.Concat([]byte{kindRegistration}, operatorKey[ed25519.SeedSize:], signature, registration)
}

func (s *State) applyRegistration(payload []byte) error {
	operator, validator, err := s.checkRegistration(payload)
	if err != nil {
		return err
	}
	s.Operators = append(s.Operators, operator)
	s.Registry = chain.Registry{Height: uint64(s.Height), Validators: append(s.Registry.Validators, validator)}
	return nil
}

func (s *State) checkRegistration(payload []byte) (operator Operator, validator chain.Validator, err error) {
	const headerSize = len(operator) + ed25519.SignatureSize
	if len(payload) < headerSize {
		return operator, validator, fmt.Errorf("registration payload has %d bytes, expected at least %d", len(payload), headerSize)
	}
	operator = Operator(payload)
	signature, registration := payload[len(operator):headerSize], payload[headerSize:]
	switch {
	case !slices.Contains(s.Parameters.AllowedOperators, operator):
		return operator, validator, fmt.Errorf("operator %s is not allowed to register", operator)
	case slices.Contains(s.Operators, operator):
		return operator, validator, fmt.Errorf("operator %s is already registered", operator)
	case !ed25519.Verify(operator[:], append([]byte(registrationDomain), registration...), signature):
		return operator, validator, fmt.Errorf("signature of operator %s does not verify", operator)
	}
	validator, err = verifier.VerifyRegistration(s.ChainID, operator.String(), registration)
	if err == nil && slices.ContainsFunc(s.Registry.Validators, func(other chain.Validator) bool { return other.ID == validator.ID }) {
		err = fmt.Errorf("id %s is already registered", validator.ID)
	}
	return operator, validator, err
}
