// Package dkgtest builds the malicious dealings, complaints and encryption keys that tests and the simulator need.
// The product does not import it.
//
// Every function is deterministic, returns a new slice and panics if its input dealing has the wrong length. Three
// attacks need no function: a second dealing is Session.Deal with another seed, a replayed one is Session.Deal in
// another session, and a copied encryption key is another member's PublicKey.
package dkgtest

import (
	"fmt"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
)

// DealingFault is a fault that anyone can see in a dealing, and that disqualifies the dealer.
type DealingFault string

// The faults of CorruptDealing. The first two change the dealing's size.
const (
	ExtraCommitment             DealingFault = "extra_commitment"
	MissingCommitment           DealingFault = "missing_commitment"
	CommitmentOffCurve          DealingFault = "commitment_off_curve"
	CommitmentNotCanonical      DealingFault = "commitment_not_canonical"
	ConstantTermAtInfinity      DealingFault = "constant_term_at_infinity"
	InvalidConstantTermProof    DealingFault = "invalid_constant_term_proof"
	EphemeralKeyOffCurve        DealingFault = "ephemeral_key_off_curve"
	EphemeralKeyOutsideSubgroup DealingFault = "ephemeral_key_outside_subgroup"
	EphemeralKeyAtInfinity      DealingFault = "ephemeral_key_at_infinity"
	InvalidEphemeralKeyProof    DealingFault = "invalid_ephemeral_key_proof"
)

// ListDealingFaults returns every DealingFault.
func ListDealingFaults() []DealingFault {
	return []DealingFault{
		ExtraCommitment, MissingCommitment, CommitmentOffCurve, CommitmentNotCanonical, ConstantTermAtInfinity,
		InvalidConstantTermProof, EphemeralKeyOffCurve, EphemeralKeyOutsideSubgroup, EphemeralKeyAtInfinity,
		InvalidEphemeralKeyProof,
	}
}

// CorruptDealing returns dealing with one publicly visible fault. Every recipient complains.
func CorruptDealing(session *dkg.Session, dealing []byte, fault DealingFault) []byte {
	corrupted, fields := cloneDealing(session, dealing)
	lastCommitment := fields.Commitment(session.Threshold() - 1)
	commitmentsEnd := len(corrupted) - len(fields.Ciphertexts)
	var identity bls.G1Affine
	switch fault {
	case ExtraCommitment:
		return slices.Concat(corrupted[:commitmentsEnd], lastCommitment[:], fields.Ciphertexts)
	case MissingCommitment:
		return slices.Delete(corrupted, commitmentsEnd-len(lastCommitment), commitmentsEnd)
	case CommitmentOffCurve:
		flipLastBit(lastCommitment[:])
	case CommitmentNotCanonical:
		addFieldModulus(lastCommitment[curve.CompressedSize:])
	case ConstantTermAtInfinity:
		*fields.Commitment(0) = identity.RawBytes()
	case InvalidConstantTermProof:
		flipLastBit(fields.ConstantTermProof)
	case EphemeralKeyOffCurve:
		flipLastBit(fields.EphemeralKey)
	case EphemeralKeyOutsideSubgroup:
		addToEncodedPoint(fields.EphemeralKey, newOrderThreePoint())
	case EphemeralKeyAtInfinity:
		copy(fields.EphemeralKey, identity.Marshal())
	case InvalidEphemeralKeyProof:
		flipLastBit(fields.EphemeralKeyProof)
	default:
		panic(fmt.Sprintf("unknown dealing fault %q", fault))
	}
	return corrupted
}

// CorruptShares returns dealing with an invalid share for each distinct share index in victims. Only their holders complain.
func CorruptShares(session *dkg.Session, dealing []byte, victims ...int) []byte {
	corrupted, fields := cloneDealing(session, dealing)
	for _, victim := range victims {
		flipLastBit(fields.Ciphertext(victim)[:])
	}
	return corrupted
}

// OffsetShare returns dealing with offset added to the plaintext of one share, whose current value is share. Opposite
// offsets give errors that cancel in a sum.
func OffsetShare(session *dkg.Session, dealing []byte, shareIndex int, share dkg.Share, offset int64) []byte {
	corrupted, fields := cloneDealing(session, dealing)
	var value fr.Element
	replacement := value.SetBytes(share[:]).Add(&value, new(fr.Element).SetInt64(offset)).Bytes()
	for position := range replacement {
		fields.Ciphertext(shareIndex)[position] ^= share[position] ^ replacement[position]
	}
	return corrupted
}

// AddTorsion moves every commitment out of the subgroup. The result is still a valid dealing: it must give the same
// shares and the same group key, and no complaint.
func AddTorsion(session *dkg.Session, dealing []byte) []byte {
	modified, fields := cloneDealing(session, dealing)
	for degree := range session.Threshold() {
		addToEncodedPoint(fields.Commitment(degree)[:], newTorsionPoint(uint64(degree)))
	}
	return modified
}

// MakeRogueKeyDealing subtracts the constant terms of others from dealing's, so that the group key would be the
// dealer's own. The dealer cannot prove knowledge of that term, so every recipient complains.
func MakeRogueKeyDealing(session *dkg.Session, dealing []byte, others ...[]byte) []byte {
	corrupted, fields := cloneDealing(session, dealing)
	for _, other := range others {
		_, otherFields := cloneDealing(session, other)
		constantTerm := mustDecodePoint(otherFields.Commitment(0)[:])
		addToEncodedPoint(fields.Commitment(0)[:], *constantTerm.Neg(&constantTerm))
	}
	return corrupted
}

// CopyEphemeralKey returns dealing with the ephemeral key and its proof from another dealer's dealing, in an attempt
// to make complaints decrypt that dealer's shares.
func CopyEphemeralKey(session *dkg.Session, dealing, other []byte) []byte {
	corrupted, fields := cloneDealing(session, dealing)
	_, otherFields := cloneDealing(session, other)
	copy(fields.EphemeralKey, otherFields.EphemeralKey)
	copy(fields.EphemeralKeyProof, otherFields.EphemeralKeyProof)
	return corrupted
}

func cloneDealing(session *dkg.Session, dealing []byte) ([]byte, layout.Dealing) {
	clone := slices.Clone(dealing)
	fields, err := layout.SplitDealing(clone, session.Threshold(), session.ShareCount())
	if err != nil {
		panic(err)
	}
	return clone, fields
}

func flipLastBit(data []byte) { data[len(data)-1] ^= 1 }
