package dkg

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
	"github.com/tuvara-chain/tuvara/internal/dkg/proof"
)

// TicketSize is the size of a [Ticket] in bytes.
const TicketSize = layout.TicketSize

// Ticket is the output of a verifiable random function of a member's encryption key, followed by its proof. The ceremony
// ranks the proposers of an agreement round by their tickets.
type Ticket [TicketSize]byte

// ComputeRank returns a uniformly distributed number. All valid tickets of one member, stage and round have the same
// rank, and only that member can predict it.
func (t Ticket) ComputeRank() uint64 {
	digest := sha256.Sum256(t[:curve.CompressedSize])
	return binary.BigEndian.Uint64(digest[:])
}

// ComputeWeightedRank returns the lowest of weight independent ranks, of which ComputeRank is the first. A member
// therefore has the same chance of the lowest rank as that many members of weight 1.
func (t Ticket) ComputeWeightedRank(weight int) uint64 {
	rank := t.ComputeRank()
	for draw := 1; draw < weight; draw++ {
		digest := sha256.Sum256(binary.BigEndian.AppendUint32(t[:curve.CompressedSize:curve.CompressedSize], uint32(draw)))
		rank = min(rank, binary.BigEndian.Uint64(digest[:]))
	}
	return rank
}

// DrawTicket returns a member's ticket. It is valid if encryptionSecret belongs to the member's encryption key.
func (s *Session) DrawTicket(member, stage, round int, encryptionSecret *EncryptionSecret) Ticket {
	context := proof.EncodeContext(s.ceremonyID, member, stage, round)
	base := s.deriveTicketBase(context)
	output := encryptionSecret.scalar.MultiplyToPublic(base)
	statement := proof.NewEqualityStatement(s.domains.ticketProof, context, encryptionSecret.publicKey, base, output)
	encodedOutput := output.Bytes()
	return Ticket(slices.Concat(encodedOutput[:], statement.Prove(encryptionSecret.scalar)))
}

// VerifyTicket checks that ticket is the result of [Session.DrawTicket] for the same arguments.
func (s *Session) VerifyTicket(member, stage, round int, ticket Ticket) error {
	key, err := s.decodeKey(member)
	if err != nil {
		return err
	}
	output, err := secret.DecodeCompressedKey([curve.CompressedSize]byte(ticket[:]))
	if err != nil {
		return fmt.Errorf("ticket of member %d: %w", member, err)
	}
	context := proof.EncodeContext(s.ceremonyID, member, stage, round)
	statement := proof.NewEqualityStatement(s.domains.ticketProof, context, key.Point, s.deriveTicketBase(context), output.Point)
	if !statement.Verify(ticket[curve.CompressedSize:]) {
		return fmt.Errorf("ticket of member %d has an invalid proof for stage %d and round %d", member, stage, round)
	}
	return nil
}

// deriveTicketBase hashes to the curve. Nobody knows how the result relates to a dealing's ephemeral key, so a ticket
// reveals no Diffie-Hellman value that decrypts a share.
func (s *Session) deriveTicketBase(context []byte) bls.G1Affine {
	base, err := bls.HashToG1(context, []byte(s.domains.ticketBase))
	if err != nil {
		panic(fmt.Errorf("hash to G1 with domain %q: %w", s.domains.ticketBase, err))
	}
	return base
}
