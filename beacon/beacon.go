// Package beacon implements threshold BLS signatures on BLS12-381, with public keys on G1 and signatures on G2, as in
// drand's scheme pedersen-bls-unchained.
//
// Invariants: a key and a message have exactly one signature that Verify accepts, whichever partial signatures
// produced it; no user message equals a round message, because their lengths differ. A batched check draws secret
// weights: it never rejects valid signatures, and accepts an invalid one with a probability of about 2^-64.
package beacon

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
)

const (
	// SchemeID is drand's name of the signature scheme.
	SchemeID = "pedersen-bls-unchained"

	ciphersuite       = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_"
	userMessagePrefix = "tuvara/sign/v1:"
)

// Signature is a compressed G2 point: a partial signature or a group signature.
type Signature [96]byte

// String returns the signature in hexadecimal.
func (s Signature) String() string { return hex.EncodeToString(s[:]) }

// MarshalText encodes the signature in hexadecimal.
func (s Signature) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText decodes hexadecimal in either letter case. It does not check the point.
func (s *Signature) UnmarshalText(text []byte) error {
	var decoded Signature
	if expected := hex.EncodedLen(len(decoded)); len(text) != expected {
		return fmt.Errorf("BLS signature has %d hexadecimal digits, expected %d", len(text), expected)
	}
	if _, err := hex.Decode(decoded[:], text); err != nil {
		return fmt.Errorf("BLS signature %q: %w", text, err)
	}
	*s = decoded
	return nil
}

// Validate checks that s is the canonical encoding of a point in G2.
func (s Signature) Validate() error {
	_, err := decodeSignature(s)
	return err
}

// Randomness returns the random value of a round with this group signature.
func (s Signature) Randomness() [32]byte { return sha256.Sum256(s[:]) }

// Partial is the signature under one share. A [MemberSignature] holds those of all shares of a member.
type Partial struct {
	ShareIndex int
	Signature  Signature
}

// RoundMessage returns the message of a beacon round: the SHA-256 of the big-endian round number.
func RoundMessage(round uint64) []byte {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(nil, round))
	return digest[:]
}

// UserMessage returns the bytes that are signed for an application's message: "tuvara/sign/v1:" and its SHA-256.
func UserMessage(message []byte) []byte {
	digest := sha256.Sum256(message)
	return append([]byte(userMessagePrefix), digest[:]...)
}

// Sign returns the deterministic partial signature of message, which comes from RoundMessage or UserMessage.
func Sign(share dkg.Share, message []byte) Signature {
	return secret.SignPoint(hashToPoint(message), secret.ReduceScalar(share))[0].Bytes()
}

// Verify checks a group signature against the group key, or a partial signature against a public share.
func Verify(publicKey [48]byte, message []byte, signature Signature) error {
	key, err := ParsePublicKey(publicKey)
	if err != nil {
		return err
	}
	return key.Verify(HashMessage(message), signature)
}

// HashedMessage is a message's point in G2. Computing it takes half of a signature's time, and a quarter of a verification's.
type HashedMessage struct{ point bls.G2Affine }

// HashMessage maps message, which comes from RoundMessage or UserMessage, to the curve.
func HashMessage(message []byte) HashedMessage { return HashedMessage{hashToPoint(message)} }

// PublicKey is a decoded group key or public share, for a caller that verifies many signatures.
type PublicKey struct{ point bls.G1Affine }

// ParsePublicKey fails unless publicKey is a compressed G1 point other than the identity.
func ParsePublicKey(publicKey [48]byte) (*PublicKey, error) {
	point, err := decodePublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	return &PublicKey{point}, nil
}

// Verify is the function [Verify] without the decoding of the key and the hashing.
func (k *PublicKey) Verify(message HashedMessage, signature Signature) error {
	signaturePoint, err := decodeSignature(signature)
	if err != nil {
		return err
	}
	// The zero values of the two types would accept the identity as a signature.
	if signaturePoint.IsInfinity() || !curve.IsSignature(k.point, message.point, signaturePoint) {
		return fmt.Errorf("signature does not match the message under public key %x", k.point.Bytes())
	}
	return nil
}

// Aggregate interpolates the group signature from at least threshold partial signatures with distinct share indexes.
//
// It checks only that each partial signature is a point on the curve. Pass the result to Verify: signatures are unique,
// so a result that verifies is correct whatever the inputs were.
func Aggregate(partials []Partial) (Signature, error) {
	if len(partials) == 0 {
		return Signature{}, errors.New("partial signature count is 0, expected at least 1")
	}
	indexes := make([]int, len(partials))
	points := make([]bls.G2Affine, len(partials))
	for position, partial := range partials {
		var err error
		points[position], err = decodeSignature(partial.Signature, bls.NoSubgroupChecks())
		if err != nil {
			return Signature{}, fmt.Errorf("share index %d: %w", partial.ShareIndex, err)
		}
		indexes[position] = partial.ShareIndex
	}
	return interpolate(indexes, points)
}

func interpolate(indexes []int, points []bls.G2Affine) (Signature, error) {
	coefficients, err := curve.ComputeLagrangeCoefficients(indexes, 0)
	if err != nil {
		return Signature{}, err
	}
	return toAffine(curve.SumG2Multiples(points, coefficients)).Bytes(), nil
}

func toAffine(point bls.G2Jac) *bls.G2Affine { return new(bls.G2Affine).FromJacobian(&point) }

func decodePublicKey(publicKey [48]byte) (point bls.G1Affine, err error) {
	if _, err := point.SetBytes(publicKey[:]); err != nil {
		return point, fmt.Errorf("public key %x is not a compressed G1 point: %w", publicKey, err)
	}
	if point.IsInfinity() {
		return point, errors.New("public key is the identity")
	}
	return point, nil
}

func decodeSignature(signature Signature, options ...func(*bls.Decoder)) (bls.G2Affine, error) {
	var point bls.G2Affine
	if err := bls.NewDecoder(bytes.NewReader(signature[:]), options...).Decode(&point); err != nil {
		return point, fmt.Errorf("signature %s is not a compressed G2 point: %w", signature, err)
	}
	return point, nil
}

// hashToPoint is RFC 9380's hash_to_curve.
func hashToPoint(message []byte) bls.G2Affine {
	point := mapToCurve(message)
	return *toAffine(*point.ClearCofactor(&point))
}

// mapToCurve is hashToPoint without the last step, which is linear, so that a batch needs it only once.
func mapToCurve(message []byte) (sum bls.G2Jac) {
	elements, err := fp.Hash(message, []byte(ciphersuite), 4)
	if err != nil {
		// Only a domain tag above 255 bytes fails.
		panic(fmt.Sprintf("hash to G2 with domain %q: %v", ciphersuite, err))
	}
	for pair := range slices.Chunk(elements, 2) {
		point := mapToIsogenousCurve(&bls.E2{A0: pair[0], A1: pair[1]})
		hash_to_curve.G2Isogeny(&point.X, &point.Y)
		sum.AddMixed(&point)
	}
	return sum
}

// mapToIsogenousCurve is the simplified SWU map of RFC 9380, section 6.6.2. Its time depends on the public u, which lets it take
// the square root in the base field, in a third of the time of gnark-crypto's map.
func mapToIsogenousCurve(u *bls.E2) (point bls.G2Affine) {
	a, b := hash_to_curve.G2SSWUIsogenyCurveCoefficients()
	z := hash_to_curve.G2SSWUIsogenyZ()
	var ratio, numerator, denominator, ySquared bls.E2
	ratio.Square(u).Mul(&ratio, &z)
	denominator.Square(&ratio).Add(&denominator, &ratio)
	numerator.SetOne().Add(&numerator, &denominator).Mul(&numerator, &b)
	if denominator.Neg(&denominator).IsZero() {
		denominator = z
	}
	point.X.Div(&numerator, denominator.Mul(&denominator, &a))
	evaluateCurve := func() *bls.E2 {
		return ySquared.Square(&point.X).Add(&ySquared, &a).Mul(&ySquared, &point.X).Add(&ySquared, &b)
	}
	if evaluateCurve().Legendre() < 0 {
		point.X.Mul(&point.X, &ratio)
	}
	point.Y.Sqrt(evaluateCurve())
	if hash_to_curve.G2Sgn0(u) != hash_to_curve.G2Sgn0(&point.Y) {
		point.Y.Neg(&point.Y)
	}
	return point
}
