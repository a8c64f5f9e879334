package dkg_test

import (
	"testing"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/dkg/dkgtest"
)

// BenchmarkOperations times each step at n = 150 and t = 52, for the share index with the costliest evaluation.
func BenchmarkOperations(b *testing.B) {
	const threshold, index = 52, 149
	committee := dkgtest.NewCommittee(b.Name(), 150, threshold)
	session, secret := committee.Session, committee.Secrets[index-1]
	b.Run("Deal", func(b *testing.B) {
		for b.Loop() {
			freshSession, _ := dkg.NewSession(session.CeremonyID(), threshold, committee.Keys)
			freshSession.Deal(index, [32]byte{})
		}
	})
	b.Run("VerifyDealing", func(b *testing.B) {
		for position := 0; b.Loop(); position = (position + 1) % len(committee.Dealings) {
			session.VerifyDealing(position+1, committee.Dealings[position], index, secret)
		}
	})
	b.Run("VerifyComplaint", func(b *testing.B) {
		dealing := dkgtest.CorruptShares(session, committee.Dealings[0], index)
		_, complaint := session.VerifyDealing(1, dealing, index, secret)
		for b.Loop() {
			if err := session.VerifyComplaint(1, dealing, index, complaint); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("AggregateCommitments", func(b *testing.B) {
		for b.Loop() {
			committee.ComputeCommitments()
		}
	})
}
