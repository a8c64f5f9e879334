package dkg_test

import (
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// BenchmarkOperations times each step at the default threshold, for a share index with a costly evaluation.
func BenchmarkOperations(b *testing.B) {
	b.Run("150", func(b *testing.B) { benchmarkOperations(b, 150, 52, 149) })
	b.Run("1000", func(b *testing.B) { benchmarkOperations(b, 1000, 334, 939) })
}

func benchmarkOperations(b *testing.B, memberCount, threshold, index int) {
	deriveSecret := func(index int) *dkg.EncryptionSecret {
		return dkg.DeriveEncryptionSecret(dkgtest.DeriveSeed(b.Name(), "encryption", index))
	}
	keys := make([][48]byte, memberCount)
	for position := range keys {
		keys[position] = deriveSecret(position + 1).PublicKey()
	}
	session, err := dkg.NewSession([32]byte{}, threshold, keys)
	require.NoError(b, err)
	secret, dealing := deriveSecret(index), session.Deal(1, [32]byte{})
	b.Run("Deal", func(b *testing.B) {
		for b.Loop() {
			freshSession, _ := dkg.NewSession(session.CeremonyID(), threshold, keys)
			freshSession.Deal(index, [32]byte{})
		}
	})
	b.Run("VerifyDealing", func(b *testing.B) {
		for b.Loop() {
			if _, complaint := session.VerifyDealing(1, dealing, index, secret); complaint != nil {
				b.Fatalf("complaint is %x, expected none", complaint)
			}
		}
	})
	b.Run("VerifyComplaint", func(b *testing.B) {
		corrupted := dkgtest.CorruptShares(session, dealing, index)
		_, complaint := session.VerifyDealing(1, corrupted, index, secret)
		for b.Loop() {
			require.NoError(b, session.VerifyComplaint(1, corrupted, index, complaint))
		}
	})
	b.Run("AggregateCommitments", func(b *testing.B) {
		dealings := slices.Repeat([][]byte{dealing}, memberCount)
		for b.Loop() {
			_, err := session.AggregateCommitments(dealings)
			require.NoError(b, err)
		}
	})
}
