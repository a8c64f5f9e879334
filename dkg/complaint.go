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

// MaxComplaintSize is the size in bytes of the largest valid complaint of protocol versions 1 and 2.
const MaxComplaintSize = layout.ShareComplaintSize

// ComplaintSize returns the size in bytes of complainer's largest valid complaint. It panics if complainer is out of range.
func (s *Session) ComplaintSize(complainer int) int {
	if s.format == unweightedFormat {
		return MaxComplaintSize
	}
	return layout.ShareComplaintSize + s.OpeningSize(complainer)
}

// newMalformedComplaint publishes no Diffie-Hellman value: without a valid proof the ephemeral key may be another dealer's.
func newMalformedComplaint() []byte { return []byte{layout.KindMalformedDealing} }

// newShareComplaint opens all shares of the part. ephemeralKey must be the result of checkHeader.
func (p *Part) newShareComplaint(encryptionSecret *EncryptionSecret, ephemeralKey bls.G1Affine, sharedPoint [48]byte) []byte {
	revealedPoint, _ := curve.DecodeSubgroupPoint(sharedPoint) // It is a multiple of a subgroup point.
	statement := p.newComplaintStatement(encryptionSecret.publicKey, ephemeralKey, revealedPoint)
	complaint := layout.EncodeShareComplaint(sharedPoint, statement.Prove(encryptionSecret.scalar))
	if p.session.format == weightedFormat {
		complaint = append(complaint, p.Opening()...)
	}
	return complaint
}

func (p *Part) newComplaintStatement(encryptionKey, ephemeralKey, sharedPoint bls.G1Affine) proof.Statement {
	context := proof.EncodeContext(p.session.ceremonyID, p.dealer, p.recipient)
	return proof.NewEqualityStatement(p.session.domains.complaintProof, context, encryptionKey, ephemeralKey, sharedPoint)
}

// VerifyComplaint returns nil if complaint proves that the dealing is faulty. It needs no secret. Nothing else may disqualify
// a dealer. In protocol version 3 the dealing may be the result of [Part.Abridge], which gives the same verdict: a complaint
// carries the ciphertexts that it is about.
func (s *Session) VerifyComplaint(dealer int, dealing []byte, complainer int, complaint []byte) error {
	if err := s.checkMembers(dealer, complainer); err != nil {
		return err
	}
	verify := s.verifyComplaintWithOpening
	if s.format == unweightedFormat {
		verify = s.verifyComplaintWithoutOpening
	}
	if err := verify(dealer, dealing, complainer, complaint); err != nil {
		return fmt.Errorf("complaint of member %d against member %d: %w", complainer, dealer, err)
	}
	return nil
}

func (s *Session) verifyComplaintWithoutOpening(dealer int, dealing []byte, complainer int, complaint []byte) error {
	parsed, err := s.ParseDealing(dealer, dealing)
	switch isMalformedKind := bytes.Equal(complaint, newMalformedComplaint()); {
	case err != nil && isMalformedKind:
		return nil
	case err != nil:
		return err
	case isMalformedKind:
		return s.verifyMalformedComplaint(dealer, dealing[:s.HeaderSize()])
	}
	return parsed.ExtractPart(complainer).verifyShareComplaint(complaint)
}

func (s *Session) verifyComplaintWithOpening(dealer int, dealing []byte, complainer int, complaint []byte) error {
	header, root, err := s.splitRoot(dealing)
	if err != nil {
		return err
	}
	if bytes.Equal(complaint, newMalformedComplaint()) {
		return s.verifyMalformedComplaint(dealer, header)
	}
	if expected := s.ComplaintSize(complainer); len(complaint) != expected {
		return fmt.Errorf("complaint has %d bytes, expected %d", len(complaint), expected)
	}
	part, err := s.ParsePart(dealer, s.computeDigest(dealer, header, root), complainer, header, complaint[layout.ShareComplaintSize:])
	if err != nil {
		return err
	}
	return part.verifyShareComplaint(complaint[:layout.ShareComplaintSize])
}

func (s *Session) verifyMalformedComplaint(dealer int, header []byte) error {
	if _, err := s.checkHeader(dealer, header, curve.NewPolynomial(s.threshold)); err == nil {
		return errors.New("the dealing is well-formed")
	}
	return nil
}

func (p *Part) verifyShareComplaint(complaint []byte) error {
	s := p.session
	encodedSharedPoint, sharedPointProof, err := layout.SplitShareComplaint(complaint)
	if err != nil {
		return err
	}
	key, err := s.decodeKey(p.recipient)
	if err != nil {
		return err
	}
	sharedPoint, err := secret.DecodeCompressedKey(encodedSharedPoint)
	if err != nil {
		return fmt.Errorf("decode Diffie-Hellman value: %w", err)
	}
	commitments := curve.NewPolynomial(s.threshold)
	ephemeralKey, err := s.checkHeader(p.dealer, p.header, commitments)
	if err != nil {
		return fmt.Errorf("a malformed dealing requires complaint kind %d: %w", layout.KindMalformedDealing, err)
	}
	if !p.newComplaintStatement(key.Point, ephemeralKey.Point, sharedPoint.Point).Verify(sharedPointProof) {
		return errors.New("proof of the Diffie-Hellman value is invalid")
	}
	if checkShares(commitments.ListPoints(), s.listShareIndexes(p.recipient), p.decryptShares(ephemeralKey.Point, encodedSharedPoint)) == nil {
		return errors.New("the share matches the commitments")
	}
	return nil
}

// decryptShares returns the unchecked plaintexts.
func (p *Part) decryptShares(ephemeralKey bls.G1Affine, sharedPoint [48]byte) []Share {
	channel := p.session.newChannel(p.dealer, p.recipient, ephemeralKey, sharedPoint)
	firstIndex, weight := p.session.ShareRange(p.recipient)
	shares := make([]Share, weight)
	for offset := range shares {
		shares[offset] = channel.applyPad([curve.ScalarSize]byte(p.ciphertexts[offset*curve.ScalarSize:]), firstIndex+offset)
	}
	return shares
}
