package curve

import (
	"cmp"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// chainStep is one operation of an additionChain.
type chainStep uint8

const (
	stepDouble chainStep = iota
	stepTriple
	stepAddBase
	stepSubtractBase
)

// stepCosts counts field multiplications.
var stepCosts = [...]int{stepDouble: 7, stepTriple: 11, stepAddBase: 11, stepSubtractBase: 11}

// additionChain multiplies any point of the curve by one small integer.
type additionChain struct {
	steps []chainStep
	cost  int
}

func (c additionChain) extend(steps ...chainStep) additionChain {
	for _, step := range steps {
		c.cost += stepCosts[step]
	}
	return additionChain{steps: slices.Concat(c.steps, steps), cost: c.cost}
}

// findChain returns the cheapest chain for multiplier >= 1 in which no two additions are adjacent. cache holds the
// chains found so far.
func findChain(multiplier int, cache map[int]additionChain) additionChain {
	if chain, isCached := cache[multiplier]; isCached || multiplier == 1 {
		return chain
	}
	var candidates []additionChain
	for _, step := range []chainStep{stepDouble, stepTriple} {
		factor := 2 + int(step-stepDouble)
		quotient, remainder := multiplier/factor, multiplier%factor
		if remainder == 0 {
			candidates = append(candidates, findChain(quotient, cache).extend(step))
		}
		if remainder == 1 {
			candidates = append(candidates, findChain(quotient, cache).extend(step, stepAddBase))
		}
		if remainder == factor-1 {
			candidates = append(candidates, findChain(quotient+1, cache).extend(step, stepSubtractBase))
		}
	}
	cache[multiplier] = slices.MinFunc(candidates, func(first, second additionChain) int { return cmp.Compare(first.cost, second.cost) })
	return cache[multiplier]
}

// multiply works on the isomorphic curve y^2 = x^3 + 4 * Z^6, where the point (X, Y, Z) is the affine point (X, Y). The
// formulas do not depend on that constant, so every addition is a mixed one. Multiplying by Z maps the product back.
func (c additionChain) multiply(point *bls.G1Jac) {
	base, scale := bls.G1Affine{X: point.X, Y: point.Y}, point.Z
	point.FromAffine(&base)
	for _, step := range c.steps {
		switch step {
		case stepDouble:
			point.DoubleAssign()
		case stepTriple:
			point.Triple(point)
		case stepAddBase:
			point.AddMixed(&base)
		case stepSubtractBase:
			point.AddMixed(new(bls.G1Affine).Neg(&base))
		}
	}
	point.Z.Mul(&point.Z, &scale)
}

// EvaluatePolynomial returns the sum of index^k * coefficients[k] for index >= 1 and any points on the curve, by Horner's rule.
func EvaluatePolynomial(coefficients []bls.G1Affine, index int) bls.G1Jac {
	chain := findChain(index, map[int]additionChain{})
	var value bls.G1Jac
	for degree := len(coefficients) - 1; degree >= 0; degree-- {
		chain.multiply(&value)
		value.AddMixed(&coefficients[degree])
	}
	return value
}
