package proof

import (
	"encoding/binary"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
)

// possessionDomain is the same for all protocol versions, because a key is registered once.
const possessionDomain = "tuvara/dkg/possession-proof/v1"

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

// NewEqualityStatement states that image is base multiplied by the secret of encryptionKey: a complaint's Diffie-Hellman
// value, or a ticket's output.
func NewEqualityStatement(domain string, context []byte, encryptionKey, base, image bls.G1Affine) Statement {
	return Statement{
		Domain:  domain,
		Context: context,
		Bases:   []bls.G1Affine{curve.Generator, base},
		Images:  []bls.G1Affine{encryptionKey, image},
	}
}
