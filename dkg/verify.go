package dkg

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
)

// minCombinedCount is the fewest dealings for which a combination is faster than separate checks.
const minCombinedCount = 8

// Verdict is a recipient's result for one dealing. Exactly one of its fields is set.
type Verdict struct {
	// Shares holds the recipient's shares of the dealing in share index order. Each one matches the commitments.
	Shares []Share
	// Complaint is deterministic, and [Session.VerifyComplaint] accepts it. It makes the recipient's shares of this one
	// dealing public.
	Complaint []byte
}

// Subtotal is the sum of some parts' commitments, which their check has produced as a by-product. It is immutable.
type Subtotal struct {
	parts []*Part
	sum   *curve.Polynomial
}

// VerifyParts fully checks the parts of one recipient, and returns a verdict for each. No verdict depends on the other
// parts, so it stays true whichever dealers qualify. It fails only on a caller's mistake, or if the recipient's registered
// key is not that of encryptionSecret.
//
// The dealer's signature must cover every part, its ciphertexts included. A complaint's Diffie-Hellman value depends only on the header, so one
// about ciphertexts that someone else has altered would reveal the recipient's shares of an honest dealing.
//
// Pass the parts that have accumulated, about 100 or more where possible: the commitments of a batch are checked in one
// random combination, which gets cheaper per part as the batch grows. A call decodes one part at
// a time, into at most 12 MiB of sums, or 21 MiB if a dealer chooses exceptional points. The subtotal saves work in
// [Session.AggregateParts]; it is nil for a small batch.
func (s *Session) VerifyParts(recipient int, encryptionSecret *EncryptionSecret, parts []*Part) ([]Verdict, *Subtotal, error) {
	if err := s.checkMembers(recipient); err != nil {
		return nil, nil, err
	}
	if key := s.members[recipient-1].EncryptionKey; key != encryptionSecret.PublicKey() {
		return nil, nil, fmt.Errorf("member %d has encryption key %x, but the secret's is %x", recipient, key, encryptionSecret.PublicKey())
	}
	for position, part := range parts {
		if err := s.checkOwnPart(part); err != nil {
			return nil, nil, fmt.Errorf("parts[%d]: %w", position, err)
		}
		if part.recipient != recipient {
			return nil, nil, fmt.Errorf("parts[%d] is for member %d, expected %d", position, part.recipient, recipient)
		}
	}
	verdicts, subtotal := s.verifyBatch(recipient, encryptionSecret, parts)
	return verdicts, subtotal, nil
}

// VerifyDealing is [Session.VerifyParts] for one whole, encoded dealing of protocol version 1 or 2. It returns either the
// recipient's share, or a non-empty, deterministic complaint that VerifyComplaint accepts.
//
// encryptionSecret must belong to the recipient's key in the session; otherwise the complaint is invalid. It panics
// if dealer or recipient is out of range, and in a weighted session.
func (s *Session) VerifyDealing(
	dealer int, dealing []byte, recipient int, encryptionSecret *EncryptionSecret,
) (share Share, complaint []byte) {
	if s.format != unweightedFormat {
		panic("VerifyDealing returns one share, so a weighted session needs VerifyParts")
	}
	s.requireMembers(dealer, recipient)
	parsed, err := s.ParseDealing(dealer, dealing)
	if err != nil {
		return Share{}, newMalformedComplaint()
	}
	verdicts, _ := s.verifyBatch(recipient, encryptionSecret, []*Part{parsed.ExtractPart(recipient)})
	if verdicts[0].Complaint != nil {
		return Share{}, verdicts[0].Complaint
	}
	return verdicts[0].Shares[0], nil
}

// batch is the state of one call of verifyBatch.
type batch struct {
	encryptionSecret *EncryptionSecret
	equation         shareEquation
	// commitments holds those of the part that was decoded last.
	commitments *curve.Polynomial
	adder       curve.Adder
}

// candidate is a well-formed part whose decrypted shares await the share equation.
type candidate struct {
	part          *Part
	verdict       *Verdict
	ephemeralKey  bls.G1Affine
	sharedPoint   [48]byte
	combinedShare secret.Scalar
	// weight is the part's factor in the combination.
	weight fr.Element
}

func (s *Session) verifyBatch(recipient int, encryptionSecret *EncryptionSecret, parts []*Part) ([]Verdict, *Subtotal) {
	b := batch{
		encryptionSecret: encryptionSecret,
		equation:         newShareEquation(s.listShareIndexes(recipient), s.threshold),
		commitments:      curve.NewPolynomial(s.threshold),
	}
	verdicts := make([]Verdict, len(parts))
	if len(parts) < minCombinedCount {
		for next := range b.openParts(parts, verdicts) {
			b.checkDecodedCandidate(next)
		}
		return verdicts, nil
	}
	combination, subtotal := curve.NewCombination(len(parts), s.threshold), &Subtotal{}
	var candidates []*candidate
	var combinedShare secret.Scalar
	for next := range b.openParts(parts, verdicts) {
		next.weight = combination.Add(b.commitments)
		combinedShare = combinedShare.Add(next.combinedShare.Multiply(secret.ReduceScalar(next.weight.Bytes())))
		candidates = append(candidates, next)
		subtotal.parts = append(subtotal.parts, next.part)
	}
	var combinedCommitments []bls.G1Affine
	combinedCommitments, subtotal.sum = combination.ComputeSums()
	if residual := b.equation.computeResidual(combinedCommitments, combinedShare); !isIdentity(residual) {
		b.findInvalid(candidates, residual)
	}
	return verdicts, subtotal
}

// openParts checks the headers and decrypts the shares. It yields each part for which that gives no complaint, while that part
// is the one that was decoded last.
func (b *batch) openParts(parts []*Part, verdicts []Verdict) iter.Seq[*candidate] {
	return func(yield func(*candidate) bool) {
		// Each part has two proofs. Chunks of equal length leave no short one.
		chunkCount := (2*len(parts) + curve.MaxLockstepCount - 1) / curve.MaxLockstepCount
		for chunk := range chunkCount {
			start, end := chunk*len(parts)/chunkCount, (chunk+1)*len(parts)/chunkCount
			keys, _ := parts[start].session.checkProofs(parts[start:end])
			for offset, sharedPoint := range b.encryptionSecret.scalar.ComputeSharedPoints(keys...) {
				next := &candidate{part: parts[start+offset], verdict: &verdicts[start+offset], sharedPoint: sharedPoint}
				if b.openCandidate(next, keys[offset]) && !yield(next) {
					return
				}
			}
		}
	}
}

// openCandidate returns false if it has set a complaint. ephemeralKey is the result of checkProofs.
func (b *batch) openCandidate(c *candidate, ephemeralKey *secret.PublicKey) bool {
	if ephemeralKey == nil || c.part.session.decodeCommitments(b.commitments, c.part.header) != nil {
		c.verdict.Complaint = newMalformedComplaint()
		return false
	}
	c.ephemeralKey = ephemeralKey.Point
	c.verdict.Shares = c.part.decryptShares(c.ephemeralKey, c.sharedPoint)
	var err error
	if c.combinedShare, err = b.equation.combineShares(c.verdict.Shares); err != nil {
		b.rejectCandidate(c)
	}
	return err == nil
}

func (b *batch) rejectCandidate(c *candidate) {
	*c.verdict = Verdict{Complaint: c.part.newShareComplaint(b.encryptionSecret, c.ephemeralKey, c.sharedPoint)}
}

// checkDecodedCandidate decides the verdict of the candidate that was decoded last, and returns its residual.
func (b *batch) checkDecodedCandidate(c *candidate) bls.G1Jac {
	residual := b.equation.computeResidual(b.commitments.ListPoints(), c.combinedShare)
	if !isIdentity(residual) {
		b.rejectCandidate(c)
	}
	return residual
}

func (b *batch) decodeCandidate(c *candidate) {
	_ = c.part.session.decodeCommitments(b.commitments, c.part.header) // openCandidate has decoded them before.
}

// findInvalid rejects the candidates that cause the combination's residual. Plain sums of random groups cost a fifth of a
// combination, and point to the groups whose candidates need separate checks. Errors can cancel in such a sum, so it
// proves nothing: the other candidates are accepted only if the errors that were found explain the whole residual.
func (b *batch) findInvalid(candidates []*candidate, residual bls.G1Jac) {
	rand.Shuffle(len(candidates), func(first, second int) { candidates[first], candidates[second] = candidates[second], candidates[first] })
	var unchecked []*candidate
	// Once most groups have failed, their sums are a waste.
	excessFailureCount := 0
	for group := range slices.Chunk(candidates, int(math.Sqrt(float64(len(candidates))/2))+1) {
		if excessFailureCount < 3 && b.isSumValid(group) {
			unchecked = append(unchecked, group...)
			excessFailureCount--
			continue
		}
		excessFailureCount++
		for _, next := range group {
			b.decodeCandidate(next)
			if ownResidual := b.checkDecodedCandidate(next); !isIdentity(ownResidual) {
				term := curve.Multiply(curve.ToAffine(ownResidual), next.weight)
				residual.SubAssign(&term)
			}
		}
	}
	if isIdentity(residual) {
		return
	}
	for _, next := range unchecked {
		b.decodeCandidate(next)
		b.checkDecodedCandidate(next)
	}
}

func (b *batch) isSumValid(group []*candidate) bool {
	sum := curve.NewPolynomial(group[0].part.session.threshold)
	var combinedShare secret.Scalar
	for _, next := range group {
		b.decodeCandidate(next)
		b.adder.Add(sum, b.commitments)
		combinedShare = combinedShare.Add(next.combinedShare)
	}
	return isIdentity(b.equation.computeResidual(sum.ListPoints(), combinedShare))
}
