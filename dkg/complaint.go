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

// MaxComplaintSize is the size in bytes of the largest valid complaint, for any weight.
const MaxComplaintSize = layout.ShareComplaintSize

// newMalformedComplaint publishes no Diffie-Hellman value: without a valid proof the ephemeral key may be another dealer's.
func newMalformedComplaint() []byte { return []byte{layout.KindMalformedDealing} }

// newShareComplaint opens all shares of the part. ephemeralKey must be the result of checkHeader.
func (p *Part) newShareComplaint(encryptionSecret *EncryptionSecret, ephemeralKey bls.G1Affine, sharedPoint [48]byte) []byte {
	revealedPoint, _ := curve.DecodeSubgroupPoint(sharedPoint) // It is a multiple of a subgroup point.
	statement := p.newComplaintStatement(encryptionSecret.publicKey, ephemeralKey, revealedPoint)
	return layout.EncodeShareComplaint(sharedPoint, statement.Prove(encryptionSecret.scalar))
}

func (p *Part) newComplaintStatement(encryptionKey, ephemeralKey, sharedPoint bls.G1Affine) proof.Statement {
	context := proof.EncodeContext(p.session.ceremonyID, p.dealer, p.recipient)
	return proof.NewEqualityStatement(p.session.domains.complaintProof, context, encryptionKey, ephemeralKey, sharedPoint)
}

// VerifyComplaint is [Part.VerifyComplaint] for a whole, encoded dealing.
func (s *Session) VerifyComplaint(dealer int, dealing []byte, complainer int, complaint []byte) error {
	if err := s.checkMembers(dealer, complainer); err != nil {
		return err
	}
	parsed, err := s.ParseDealing(dealer, dealing)
	switch {
	case err == nil:
		return parsed.ExtractPart(complainer).VerifyComplaint(complaint)
	case s.format == unweightedFormat && bytes.Equal(complaint, newMalformedComplaint()):
		return nil
	}
	return fmt.Errorf("complaint of member %d against member %d: %w", complainer, dealer, err)
}

// VerifyComplaint returns nil if complaint, from the part's recipient, proves that the dealing is faulty. It needs no
// secret. Nothing else may disqualify a dealer.
func (p *Part) VerifyComplaint(complaint []byte) error {
	if bytes.Equal(complaint, newMalformedComplaint()) {
		if _, err := p.session.checkHeader(p.dealer, p.header, curve.NewPolynomial(p.session.threshold)); err == nil {
			return fmt.Errorf("complaint of member %d: dealing from member %d is well-formed", p.recipient, p.dealer)
		}
		return nil
	}
	if err := p.verifyShareComplaint(complaint); err != nil {
		return fmt.Errorf("complaint of member %d against member %d: %w", p.recipient, p.dealer, err)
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
