package proof

import (
	"encoding/binary"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
)

// Domain tags of the proofs.
const (
	ConstantTermDomain = "tuvara/dkg/constant-term-proof/v1"
	EphemeralKeyDomain = "tuvara/dkg/ephemeral-key-proof/v1"
	complaintDomain    = "tuvara/dkg/complaint-proof/v1"
	possessionDomain   = "tuvara/dkg/possession-proof/v1"
	ticketDomain       = "tuvara/dkg/ticket-proof/v1"
)

// EncodeContext returns ceremonyID followed by each index as a big-endian 32-bit integer.
func EncodeContext(ceremonyID [32]byte, indexes ...int) []byte {
	context := ceremonyID[:]
	for _, index := range indexes {
		context = binary.BigEndian.AppendUint32(context, uint32(index))
	}
	return context
}

// NewKnowledgeStatement states that dealer knows the discrete logarithm of image.
func NewKnowledgeStatement(domain string, ceremonyID [32]byte, dealer int, image bls.G1Affine) Statement {
	return Statement{
		Domain:  domain,
		Context: EncodeContext(ceremonyID, dealer),
		Bases:   []bls.G1Affine{curve.Generator},
		Images:  []bls.G1Affine{image},
	}
}

// NewPossessionStatement states that the author of context knows the secret of encryptionKey.
func NewPossessionStatement(context [32]byte, encryptionKey bls.G1Affine) Statement {
	return Statement{Domain: possessionDomain, Context: context[:], Bases: []bls.G1Affine{curve.Generator}, Images: []bls.G1Affine{encryptionKey}}
}

// NewComplaintStatement states that sharedPoint is the Diffie-Hellman value of encryptionKey and ephemeralKey.
func NewComplaintStatement(
	ceremonyID [32]byte, dealer, complainer int, encryptionKey, ephemeralKey, sharedPoint bls.G1Affine,
) Statement {
	return Statement{
		Domain:  complaintDomain,
		Context: EncodeContext(ceremonyID, dealer, complainer),
		Bases:   []bls.G1Affine{curve.Generator, ephemeralKey},
		Images:  []bls.G1Affine{encryptionKey, sharedPoint},
	}
}

// NewTicketStatement states that output is base multiplied by the secret of encryptionKey.
func NewTicketStatement(context []byte, encryptionKey, base, output bls.G1Affine) Statement {
	return Statement{
		Domain:  ticketDomain,
		Context: context,
		Bases:   []bls.G1Affine{curve.Generator, base},
		Images:  []bls.G1Affine{encryptionKey, output},
	}
}
