package dkg

import (
	"bytes"
	"errors"
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
	"github.com/tuvara-chain/tuvara/internal/dkg/proof"
)

// MaxComplaintSize is the size in bytes of the largest valid complaint.
const MaxComplaintSize = layout.ShareComplaintSize

// checkedDealing has passed every check that needs no secret.
type checkedDealing struct {
	fields       layout.Dealing
	ephemeralKey *secret.PublicKey
	// commitments are on the curve, but may be outside the subgroup.
	commitments []bls.G1Affine
}

// VerifyDealing fully checks a dealing for one recipient. It returns either the recipient's share, or a non-empty,
// deterministic complaint that VerifyComplaint accepts.
//
// encryptionSecret must belong to the recipient's key in the session; otherwise the complaint is invalid. It panics
// if dealer or recipient is out of range.
func (s *Session) VerifyDealing(
	dealer int, dealing []byte, recipient int, encryptionSecret *EncryptionSecret,
) (share Share, complaint []byte) {
	s.requireIndexes(dealer, recipient)
	checked, err := s.checkDealing(dealer, dealing)
	if err != nil {
		// Without a valid proof the ephemeral key may be another dealer's, so no Diffie-Hellman value is published.
		return Share{}, []byte{layout.KindMalformedDealing}
	}
	sharedPoint := encryptionSecret.scalar.ComputeSharedPoint(checked.ephemeralKey)
	share, err = s.decryptShare(checked, dealer, recipient, sharedPoint)
	if err == nil {
		return share, nil
	}
	revealedPoint, _ := curve.DecodeSubgroupPoint(sharedPoint) // It is a multiple of a subgroup point.
	statement := proof.NewComplaintStatement(
		s.ceremonyID, dealer, recipient, encryptionSecret.publicKey, checked.ephemeralKey.Point, revealedPoint)
	return Share{}, layout.EncodeShareComplaint(sharedPoint, statement.Prove(encryptionSecret.scalar))
}

// VerifyComplaint returns nil if complaint proves that dealing is faulty. It needs no secret.
func (s *Session) VerifyComplaint(dealer int, dealing []byte, complainer int, complaint []byte) error {
	if err := s.checkIndexes(dealer, complainer); err != nil {
		return err
	}
	if bytes.Equal(complaint, []byte{layout.KindMalformedDealing}) {
		if _, err := s.checkDealing(dealer, dealing); err == nil {
			return fmt.Errorf("complaint of member %d: dealing from member %d is well-formed", complainer, dealer)
		}
		return nil
	}
	if err := s.verifyShareComplaint(dealer, dealing, complainer, complaint); err != nil {
		return fmt.Errorf("complaint of member %d against member %d: %w", complainer, dealer, err)
	}
	return nil
}

// VerifyShare checks a revealed share of the member with the given share index against the dealing's commitments.
func (s *Session) VerifyShare(dealing []byte, index int, share Share) error {
	if err := s.checkIndexes(index); err != nil {
		return err
	}
	_, commitments, err := s.decodeCommitments(dealing)
	if err != nil {
		return err
	}
	return checkShareEquation(commitments, index, share)
}

func (s *Session) verifyShareComplaint(dealer int, dealing []byte, complainer int, complaint []byte) error {
	encodedSharedPoint, sharedPointProof, err := layout.SplitShareComplaint(complaint)
	if err != nil {
		return err
	}
	key, err := s.decodeKey(complainer)
	if err != nil {
		return err
	}
	sharedPoint, err := secret.DecodeCompressedKey(encodedSharedPoint)
	if err != nil {
		return fmt.Errorf("decode Diffie-Hellman value: %w", err)
	}
	checked, err := s.checkDealing(dealer, dealing)
	if err != nil {
		return fmt.Errorf("a malformed dealing requires complaint kind %d: %w", layout.KindMalformedDealing, err)
	}
	statement := proof.NewComplaintStatement(s.ceremonyID, dealer, complainer, key.Point, checked.ephemeralKey.Point, sharedPoint.Point)
	if !statement.Verify(sharedPointProof) {
		return errors.New("proof of the Diffie-Hellman value is invalid")
	}
	if _, err := s.decryptShare(checked, dealer, complainer, encodedSharedPoint); err == nil {
		return errors.New("the share matches the commitments")
	}
	return nil
}

func (s *Session) checkDealing(dealer int, dealing []byte) (*checkedDealing, error) {
	fields, commitments, err := s.decodeCommitments(dealing)
	if err != nil {
		return nil, err
	}
	ephemeralKey, err := secret.DecodeUncompressedKey([curve.UncompressedSize]byte(fields.EphemeralKey))
	if err != nil {
		return nil, fmt.Errorf("ephemeral key: %w", err)
	}
	if !s.newEphemeralKeyStatement(dealer, ephemeralKey.Point).Verify(fields.EphemeralKeyProof) {
		return nil, errors.New("proof of knowledge of the ephemeral key is invalid")
	}
	if !s.newConstantTermStatement(dealer, commitments[0]).Verify(fields.ConstantTermProof) {
		return nil, errors.New("proof of knowledge of the constant term is invalid")
	}
	return &checkedDealing{fields: fields, ephemeralKey: ephemeralKey, commitments: commitments}, nil
}

func (s *Session) decodeCommitments(dealing []byte) (layout.Dealing, []bls.G1Affine, error) {
	fields, err := layout.SplitDealing(dealing, s.threshold, len(s.keys))
	if err != nil {
		return fields, nil, err
	}
	commitments := make([]bls.G1Affine, s.threshold)
	for degree := range commitments {
		commitments[degree], err = curve.DecodeCurvePoint(*fields.Commitment(degree))
		if err != nil {
			return fields, nil, fmt.Errorf("commitment %d: %w", degree, err)
		}
	}
	return fields, commitments, nil
}

// decryptShare returns an error if the plaintext is not a valid share.
func (s *Session) decryptShare(dealing *checkedDealing, dealer, recipient int, sharedPoint [48]byte) (Share, error) {
	share := s.applyPad(*dealing.fields.Ciphertext(recipient), dealer, recipient, dealing.ephemeralKey.Point, sharedPoint)
	return share, checkShareEquation(dealing.commitments, recipient, share)
}

// checkShareEquation tests h * (sum of index^k * commitments[k] - share * G) = O.
func checkShareEquation(commitments []bls.G1Affine, index int, share Share) error {
	scalar, err := share.decodeScalar(index)
	if err != nil {
		return err
	}
	difference := curve.EvaluatePolynomial(commitments, index)
	// The product is public: the commitments determine it for a valid share, and a complaint reveals an invalid share.
	publicShare := scalar.MultiplyToPublic(curve.Generator)
	difference.AddMixed(publicShare.Neg(&publicShare))
	if !difference.ClearCofactor(&difference).Z.IsZero() {
		return fmt.Errorf("share %d does not match the commitments", index)
	}
	return nil
}
