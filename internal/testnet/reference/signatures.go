package reference

import (
	"bytes"
	"fmt"
	"math/big"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// SignatureDomain is the ciphersuite of rounds and partial signatures.
const SignatureDomain = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_"

// Polynomial is an epoch's public polynomial.
type Polynomial []bls.G1Affine

// ParsePolynomial decodes the commitments of a certificate.
func ParsePolynomial(commitments []HexBytes) (Polynomial, error) {
	polynomial := make(Polynomial, len(commitments))
	for degree, commitment := range commitments {
		_, err := polynomial[degree].SetBytes(commitment)
		if err != nil {
			return nil, fmt.Errorf("commitment %d: %w", degree, err)
		}
	}
	return polynomial, nil
}

// ComputePublicShare evaluates the polynomial at shareIndex.
func (p Polynomial) ComputePublicShare(shareIndex int) []byte {
	var sum bls.G1Jac
	for _, point := range slices.Backward(p) {
		sum.ScalarMultiplication(&sum, big.NewInt(int64(shareIndex))).AddMixed(&point)
	}
	encoded := new(bls.G1Affine).FromJacobian(&sum).Bytes()
	return encoded[:]
}

// VerifySignature checks a BLS signature under a group key or a public share.
func VerifySignature(publicKey, message, signature []byte) bool {
	var key bls.G1Affine
	var point bls.G2Affine
	if len(publicKey) != bls.SizeOfG1AffineCompressed || key.Unmarshal(publicKey) != nil ||
		len(signature) != bls.SizeOfG2AffineCompressed || point.Unmarshal(signature) != nil {
		return false
	}
	hashed, err := bls.HashToG2(message, []byte(SignatureDomain))
	if err != nil || key.IsInfinity() {
		return false
	}
	_, _, generator, _ := bls.Generators()
	isValid, err := bls.PairingCheck([]bls.G1Affine{key, *generator.Neg(&generator)}, []bls.G2Affine{hashed, point})
	return err == nil && isValid
}

// VerifyRound checks a beacon round.
func VerifyRound(groupKey []byte, round uint64, randomness, signature []byte) bool {
	return round >= 1 && bytes.Equal(randomness, HashParts(signature)) && VerifySignature(groupKey, HashParts(EncodeUint64(int64(round))), signature)
}

// EncodeUserMessage returns what POST /v1/epochs/{epoch}/sign signs for message.
func EncodeUserMessage(message []byte) []byte {
	return append([]byte("tuvara/sign/v1:"), HashParts(message)...)
}
