package main

import (
	"crypto/rand"
	"fmt"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
)

func prepareTuvara(ceremony parameters) (memberRun, error) {
	committee := dkgtest.NewCommittee(rand.Text(), ceremony.memberCount, ceremony.threshold)
	index := ceremony.shareIndex
	return func() (func() error, error) {
		// A new session has no decoded keys.
		var err error
		if committee.Session, err = dkg.NewSession(committee.Session.CeremonyID(), ceremony.threshold, committee.Keys); err != nil {
			return nil, err
		}
		committee.Dealings[index-1] = committee.Session.Deal(index, dkgtest.DeriveSeed(rand.Text(), "dealing", index))
		share := committee.ComputeShare(index)
		polynomial, err := dkg.ParsePolynomial(committee.ComputeCommitments())
		if err != nil {
			return nil, err
		}
		// A node checks its share before it confirms, so this check is measured.
		if polynomial.PublicShare(index) != share.PublicShare() {
			return nil, fmt.Errorf("share %d does not match the public polynomial", index)
		}
		return func() error { return nil }, nil
	}, nil
}
