package curve

import (
	"fmt"
	"math/big"

	"github.com/consensys/gnark-crypto/ecc"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// maxHornerCount is the most indexes for which Horner's rule is faster than one multi-scalar multiplication.
const maxHornerCount = 4

// Evaluator computes a random combination of a polynomial's values at several indexes, so that one equation checks them
// all. If one value is wrong, the equation holds with probability 2^-64. The rules of DrawWeights apply.
type Evaluator struct {
	// Weights has one weight per index. A single index has the weight 1, which makes the check exact.
	Weights []uint64
	indexes []int
	// scalars[k] is the weighted sum of index^k. It is nil where Horner's rule is faster.
	scalars []fr.Element
}

// NewEvaluator draws weights for positive indexes, and polynomials with length coefficients.
func NewEvaluator(indexes []int, length int) *Evaluator {
	if len(indexes) == 1 {
		return &Evaluator{Weights: []uint64{1}, indexes: indexes}
	}
	evaluator := &Evaluator{Weights: DrawWeights(len(indexes)), indexes: indexes}
	if len(indexes) <= maxHornerCount {
		return evaluator
	}
	terms, points := make(fr.Vector, len(indexes)), make(fr.Vector, len(indexes))
	for position, index := range indexes {
		terms[position].SetUint64(evaluator.Weights[position])
		points[position].SetInt64(int64(index))
	}
	evaluator.scalars = make([]fr.Element, length)
	for degree := range evaluator.scalars {
		evaluator.scalars[degree] = terms.Sum()
		terms.Mul(terms, points)
	}
	return evaluator
}

// Evaluate returns the weighted sum of the polynomial's values. It is exact up to torsion for any points on the curve.
func (e *Evaluator) Evaluate(polynomial []bls.G1Affine) (sum bls.G1Jac) {
	if e.scalars != nil {
		if _, err := sum.MultiExp(polynomial, e.scalars, ecc.MultiExpConfig{NbTasks: 1}); err != nil {
			panic(fmt.Sprintf("multiply %d coefficients by %d scalars: %v", len(polynomial), len(e.scalars), err))
		}
		return sum
	}
	for position, index := range e.indexes {
		value := EvaluatePolynomial(polynomial, index)
		sum.AddAssign(value.ScalarMultiplication(&value, new(big.Int).SetUint64(e.Weights[position])))
	}
	return sum
}
