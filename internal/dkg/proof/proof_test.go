package proof

import (
	"bytes"
	"math/big"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
)

func newTestStatement(seed []byte) (Statement, secret.Scalar) {
	witness := secret.HashToScalar("witness", seed)
	base := secret.HashToScalar("base", seed).MultiplyToPublic(curve.Generator)
	key, sharedPoint := witness.MultiplyToPublic(curve.Generator), witness.MultiplyToPublic(base)
	return NewEqualityStatement("test", EncodeContext([32]byte{1}, 2, 3), key, base, sharedPoint), witness
}

func extractNonce(encoded []byte, witness secret.Scalar) fr.Element {
	encodedWitness := witness.Bytes()
	term := curve.ExpandShortScalar([curve.ShortScalarSize]byte(encoded))
	response := new(fr.Element).SetBytes(encoded[curve.ShortScalarSize:])
	return *response.Sub(response, term.Mul(&term, new(fr.Element).SetBytes(encodedWitness[:])))
}

func TestOnlyUnmodifiedProofVerifies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		statement, witness := newTestStatement(rapid.SliceOf(rapid.Byte()).Draw(t, "seed"))
		encoded := statement.Prove(witness)
		if !statement.Verify(encoded) {
			t.Fatal("valid proof is rejected")
		}
		bit := rapid.IntRange(0, 8*Size-1).Draw(t, "bit")
		encoded[bit/8] ^= 1 << (bit % 8)
		if statement.Verify(encoded) {
			t.Fatal("modified proof is accepted")
		}
	})
}

func TestProofAndNonceBindTheWholeStatement(t *testing.T) {
	original, witness := newTestStatement(nil)
	encoded := original.Prove(witness)
	doublePoint := func(point *bls.G1Affine) { point.Double(point) }
	for field, modifyStatement := range map[string]func(*Statement){
		"domain":       func(s *Statement) { s.Domain = possessionDomain },
		"ceremony ID":  func(s *Statement) { s.Context[0]++ },
		"dealer":       func(s *Statement) { s.Context[35]++ },
		"complainer":   func(s *Statement) { s.Context[39]++ },
		"key":          func(s *Statement) { doublePoint(&s.Images[0]) },
		"base":         func(s *Statement) { doublePoint(&s.Bases[1]) },
		"shared point": func(s *Statement) { doublePoint(&s.Images[1]) },
	} {
		statement, _ := newTestStatement(nil)
		modifyStatement(&statement)
		if statement.Verify(encoded) {
			t.Errorf("proof verifies with another %s", field)
		}
		if extractNonce(statement.Prove(witness), witness) == extractNonce(encoded, witness) {
			t.Errorf("nonce repeats with another %s", field)
		}
	}
}

// FuzzVerify checks that a proof is not malleable.
func FuzzVerify(f *testing.F) {
	statement, witness := newTestStatement(nil)
	valid, unreduced := statement.Prove(witness), statement.Prove(witness)
	response := unreduced[curve.ShortScalarSize:]
	new(big.Int).Add(new(big.Int).SetBytes(response), fr.Modulus()).FillBytes(response)
	for _, seed := range [][]byte{valid, unreduced, valid[1:], make([]byte, Size)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if statement.Verify(encoded) != bytes.Equal(encoded, valid) {
			t.Fatalf("wrong verdict for proof %x", encoded)
		}
	})
}
