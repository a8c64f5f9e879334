package dkg

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
)

// Recovery is the result of [Part.RecoverShares].
type Recovery struct {
	// Shares holds the recipient's shares of the dealing. It is nil until the valid reveals reach the threshold's weight.
	Shares []Share
	// InvalidMembers lists, ascending, the members whose reveal has a wrong length or an invalid share. Omit them
	// from later calls, for every dealing: a search for many takes up to five times as long as separate checks.
	InvalidMembers []int
}

// RecoverShares interpolates the shares of the part's recipient from those that other members have revealed, keyed by
// member. It checks all reveals itself, in one combination unless one is invalid, so call it once their weight reaches the
// threshold. Members must reveal their shares only of a dealing that a valid complaint has proven faulty.
func (p *Part) RecoverShares(revealed map[int][]Share) (Recovery, error) {
	s := p.session
	members, commitments := slices.Sorted(maps.Keys(revealed)), curve.NewPolynomial(s.threshold)
	if err := errors.Join(s.checkMembers(members...), s.decodeCommitments(commitments, p.header)); err != nil {
		return Recovery{}, err
	}
	flattenReveals := func(members []int) (indexes []int, shares []Share) {
		for _, member := range members {
			indexes, shares = append(indexes, s.listShareIndexes(member)...), append(shares, revealed[member]...)
		}
		return indexes, shares
	}
	hasWrongLength := func(member int) bool { return len(revealed[member]) != s.members[member-1].Weight }
	recovery := Recovery{InvalidMembers: curve.Bisect(members, func(members []int) bool {
		indexes, shares := flattenReveals(members)
		return !slices.ContainsFunc(members, hasWrongLength) && checkShares(commitments.ListPoints(), indexes, shares) == nil
	})}
	indexes, shares := flattenReveals(slices.DeleteFunc(members, func(member int) bool {
		return slices.Contains(recovery.InvalidMembers, member)
	}))
	if len(indexes) < s.threshold {
		return recovery, nil
	}
	var err error
	recovery.Shares, err = interpolateShares(indexes[:s.threshold], shares, s.listShareIndexes(p.recipient))
	return recovery, err
}

// VerifyShare checks one revealed share, with the given share index, against a whole dealing's commitments.
func (s *Session) VerifyShare(dealing []byte, index int, share Share) error {
	if err := s.checkShareIndexes(index); err != nil {
		return err
	}
	if _, err := layout.SplitDealing(dealing, s.threshold, s.shareCount); err != nil {
		return err
	}
	commitments := curve.NewPolynomial(s.threshold)
	if err := s.decodeCommitments(commitments, dealing[:s.HeaderSize()]); err != nil {
		return err
	}
	return checkShares(commitments.ListPoints(), []int{index}, []Share{share})
}

// RecoverShare interpolates one dealer's share for index from at least Threshold shares, keyed by share index, each
// of which has passed VerifyShare.
func (s *Session) RecoverShare(index int, revealed map[int]Share) (Share, error) {
	indexes := slices.Sorted(maps.Keys(revealed))
	if err := errors.Join(s.checkShareIndexes(index), s.checkShareIndexes(indexes...)); err != nil {
		return Share{}, err
	}
	if len(indexes) < s.threshold {
		return Share{}, fmt.Errorf("%d shares are revealed, expected at least %d", len(indexes), s.threshold)
	}
	shares := make([]Share, s.threshold)
	for position := range shares {
		shares[position] = revealed[indexes[position]]
	}
	recovered, err := interpolateShares(indexes[:s.threshold], shares, []int{index})
	if err != nil {
		return Share{}, err
	}
	return recovered[0], nil
}

// interpolateShares returns the share at each of targets, from shares[i] at indexes[i].
func interpolateShares(indexes []int, shares []Share, targets []int) ([]Share, error) {
	interpolation, err := curve.NewInterpolation(indexes)
	if err != nil {
		return nil, err
	}
	values := make([]secret.Scalar, len(indexes))
	for position, index := range indexes {
		if values[position], err = shares[position].decodeScalar(index); err != nil {
			return nil, err
		}
	}
	results := make([]Share, len(targets))
	for offset, target := range targets {
		var sum secret.Scalar
		for position, coefficient := range interpolation.ComputeCoefficients(target) {
			sum = sum.Add(values[position].Multiply(secret.ReduceScalar(coefficient.Bytes())))
		}
		results[offset] = sum.Bytes()
	}
	return results, nil
}
