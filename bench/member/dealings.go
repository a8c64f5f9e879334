package main

import (
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
)

// buildDealings returns one dealing per dealer, by position from 0, that is valid only for recipient, in a 500th of the time of real ones.
// Each is a real dealing of degree 0, plus distinct higher terms whose sum is 0 at recipient.
func buildDealings(announcement *chain.Announcement, ceremonyID chain.Hash, recipient int) ([][]byte, error) {
	session, err := newSession(announcement, ceremonyID, 1, recipient)
	if err != nil {
		return nil, err
	}
	dealings := make([][]byte, len(announcement.Members))
	var point bls.G1Jac
	for rank, dealer := range listDealers(announcement, ceremonyID) {
		terms := make([]bls.G1Jac, announcement.Threshold-1)
		for degree := range terms[1:] {
			terms[1+degree] = *point.AddMixed(&curve.Generator)
		}
		commitments := bls.BatchJacobianToAffineG1(terms)
		linearTerm := computeLinearTerm(rank*(len(terms)-1), len(terms)-1, recipient)
		commitments[0] = curve.ToAffine(curve.Multiply(curve.Generator, linearTerm))
		var encoded []byte
		for _, commitment := range commitments {
			encoded = append(encoded, commitment.Marshal()...)
		}
		dealings[dealer-1] = slices.Insert(session.Deal(dealer, ceremonyID), layout.DealingSize(1, 0), encoded...)
	}
	return dealings, nil
}

// newSession returns a session in which only recipient has a key.
func newSession(announcement *chain.Announcement, ceremonyID chain.Hash, threshold, recipient int) (*dkg.Session, error) {
	keys := make([][48]byte, len(announcement.Members))
	keys[recipient-1] = announcement.Members[recipient-1].EncryptionKey
	if announcement.ProtocolVersion < chain.ProtocolVersion3 {
		return dkg.NewSession(ceremonyID, threshold, keys)
	}
	members := make([]dkg.Member, len(keys))
	for index, key := range keys {
		members[index] = dkg.Member{EncryptionKey: key, Weight: 1}
	}
	return dkg.NewWeightedSession(ceremonyID, threshold, members)
}

// listDealers returns the positions of the members that deal in a ceremony without faults.
func listDealers(announcement *chain.Announcement, ceremonyID chain.Hash) []int {
	if announcement.Dealers == chain.DealersThreshold {
		return announcement.RankDealers(ceremonyID)[:announcement.Threshold]
	}
	dealers := make([]int, len(announcement.Members))
	for index := range dealers {
		dealers[index] = index + 1
	}
	return dealers
}

// computeLinearTerm returns the negated sum of (offset+k) * recipient^k, for k from 1 to termCount.
func computeLinearTerm(offset, termCount, recipient int) (sum fr.Element) {
	point := fr.NewElement(uint64(recipient))
	for degree := termCount; degree >= 1; degree-- {
		coefficient := fr.NewElement(uint64(offset + degree))
		sum.Add(&sum, &coefficient).Mul(&sum, &point)
	}
	return *sum.Neg(&sum)
}
