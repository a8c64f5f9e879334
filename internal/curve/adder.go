package curve

import (
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvara-chain/tuvara/internal/curve/lanes"
)

// Adder adds polynomials of one length. Its zero value is ready for use, and it keeps its buffers between additions.
type Adder struct {
	// pending holds the scheduled additions as pairs of target and source.
	pending [][2]*Polynomial
	points  additionBatch[fp.Element]
	// slopes has one entry per block of the pending additions in laneForm.
	slopes []laneSlope
}

// laneSlope is a pendingAddition for eight points.
type laneSlope struct {
	numerator, denominator lanes.Vector
	target, source         *laneBlock
}

// Add adds source to target, which may be the same polynomial.
func (a *Adder) Add(target, source *Polynomial) {
	a.schedule(target, source)
	a.flush()
}

// schedule defers an addition, so that several share one inversion. Until flush, source must not change, and target must not
// be used.
func (a *Adder) schedule(target, source *Polynomial) {
	switch {
	case source.form == zeroForm:
	case target.form == zeroForm:
		target.set(source)
	default:
		a.pending = append(a.pending, [2]*Polynomial{target, source})
	}
}

func (a *Adder) flush() {
	hasPointForm := func(pair [2]*Polynomial) bool { return pair[0].form == pointForm || pair[1].form == pointForm }
	if len(a.pending) > 0 && (slices.ContainsFunc(a.pending, hasPointForm) || !a.addLanes()) {
		a.points.field = g1Field
		for _, pair := range a.pending {
			targets, sources := pair[0].ListPoints(), pair[1].ListPoints()
			for degree := range targets {
				a.points.add((*Affine[fp.Element])(&targets[degree]), (*Affine[fp.Element])(&sources[degree]))
			}
		}
		a.points.flush()
	}
	a.pending = a.pending[:0]
}

// addLanes has the formulas of additionBatch. It changes nothing, and returns false, if two added points have the same x,
// unless a polynomial is added to itself.
func (a *Adder) addLanes() bool {
	constants := getLaneConstants()
	product := constants.one
	a.slopes = slices.Grow(a.slopes[:0], len(a.pending)*len(a.pending[0][0].blocks))
	for _, pair := range a.pending {
		for position := range pair[0].blocks {
			a.slopes = a.slopes[:len(a.slopes)+1]
			next, target, source := &a.slopes[len(a.slopes)-1], &pair[0].blocks[position], &pair[1].blocks[position]
			next.target, next.source = target, source
			if target == source {
				lanes.Multiply(&next.numerator, &source.x, &source.x)
				lanes.Multiply(&next.numerator, &next.numerator, &constants.threeHalves)
				next.denominator = source.y
			} else {
				lanes.Subtract(&next.numerator, &source.y, &target.y)
				lanes.Subtract(&next.denominator, &source.x, &target.x)
			}
			lanes.Multiply(&next.numerator, &next.numerator, &product)
			lanes.Multiply(&product, &product, &next.denominator)
		}
	}
	products := product.GetElements()
	if slices.Contains(products[:], fp.Element{}) {
		return false
	}
	product.SetElements(fp.BatchInvert(products[:]))
	var slope, x lanes.Vector
	for index := len(a.slopes) - 1; index >= 0; index-- {
		next := &a.slopes[index]
		target := next.target
		lanes.Multiply(&slope, &product, &next.numerator)
		lanes.Multiply(&product, &product, &next.denominator)
		lanes.Multiply(&x, &slope, &slope)
		lanes.Subtract(&x, &x, &next.source.x)
		lanes.Subtract(&x, &x, &target.x)
		lanes.Subtract(&target.x, &target.x, &x)
		lanes.Multiply(&slope, &slope, &target.x)
		lanes.Subtract(&target.y, &slope, &target.y)
		target.x = x
	}
	return true
}
