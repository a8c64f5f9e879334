package dkg_test

import (
	"testing"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestTicketIsValidOnlyForItsKeyCeremonyMemberStageAndRound(t *testing.T) {
	secret, otherSecret := dkg.DeriveEncryptionSecret([32]byte{1}), dkg.DeriveEncryptionSecret([32]byte{2})
	// Member 2 has copied the key of member 1, and member 3 has an invalid key.
	keys := [][48]byte{secret.PublicKey(), secret.PublicKey(), {}}
	session, err := dkg.NewSession([32]byte{1}, 1, keys)
	require.NoError(t, err)
	otherSession, err := dkg.NewSession([32]byte{2}, 1, keys)
	require.NoError(t, err)

	ticket := session.DrawTicket(1, 2, 3, secret)
	require.NoError(t, session.VerifyTicket(1, 2, 3, ticket))
	if rank, expected := ticket.ComputeRank(), uint64(0x344871618589c69f); rank != expected {
		t.Errorf("rank is %#x, expected the test vector %#x", rank, expected)
	}
	for name, err := range map[string]error{
		"another secret":   session.VerifyTicket(1, 2, 3, session.DrawTicket(1, 2, 3, otherSecret)),
		"another ceremony": otherSession.VerifyTicket(1, 2, 3, ticket),
		"a copied key":     session.VerifyTicket(2, 2, 3, ticket),
		"an invalid key":   session.VerifyTicket(3, 2, 3, ticket),
		"a non-member":     session.VerifyTicket(4, 2, 3, ticket),
		"another stage":    session.VerifyTicket(1, 1, 3, ticket),
		"another round":    session.VerifyTicket(1, 2, 4, ticket),
	} {
		if err == nil {
			t.Errorf("the ticket is valid for %s", name)
		}
	}
	for bit := range 8 * dkg.TicketSize {
		changed := ticket
		changed[bit/8] ^= 1 << (bit % 8)
		if session.VerifyTicket(1, 2, 3, changed) == nil {
			t.Errorf("the ticket is valid with bit %d flipped", bit)
		}
	}
}
