package secret

import (
	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/montgomery"
)

// accumulator is the projective point (x/z, y/z), and the temporaries of its formulas. The formulas are the complete
// ones of Renes, Costello and Batina for a = 0, so no operand is a special case.
type accumulator[C curve.Coordinate] struct {
	*group[C]
	x, y, z                C
	addend                 curve.Affine[C]
	t0, t1, t2, t3, t4, t5 C
	sumX, sumY, sumZ       C
}

// multiplyComb returns scalar times the comb's point.
func multiplyComb[C curve.Coordinate](group *group[C], comb curve.Comb[C], scalar Scalar) curve.Affine[C] {
	return multiplyCombs(group, []curve.Comb[C]{comb}, scalar)[0]
}

// multiplyCombs returns scalar times each comb's point, with one inversion. No point may be the identity, so either all products
// are or none is.
func multiplyCombs[C curve.Coordinate](group *group[C], combs []curve.Comb[C], scalar Scalar) []curve.Affine[C] {
	a, digits := &accumulator[C]{group: group}, scalar.splitIntoDigits()
	products, denominators, inverse := make([]curve.Affine[C], len(combs)), make([]C, len(combs)), group.One
	for index, comb := range combs {
		a.setProduct(comb, digits)
		a.Multiply(&products[index].X, &a.x, &inverse)
		a.Multiply(&products[index].Y, &a.y, &inverse)
		a.Multiply(&inverse, &inverse, &a.z)
		denominators[index] = a.z
	}
	// The identity has z = 0, and so becomes (0, 0).
	a.Invert(&inverse, &inverse)
	for index := len(combs) - 1; index >= 0; index-- {
		a.Multiply(&products[index].X, &products[index].X, &inverse)
		a.Multiply(&products[index].Y, &products[index].Y, &inverse)
		a.Multiply(&inverse, &inverse, &denominators[index])
	}
	return products
}

func (a *accumulator[C]) setProduct(comb curve.Comb[C], digits [curve.DigitCount]uint64) {
	*a = accumulator[C]{group: a.group, y: a.One}
	blockBits := curve.DigitBits / len(comb)
	for bit := blockBits - 1; bit >= 0; bit-- {
		for block := range comb {
			var entry uint64
			for position, digit := range digits {
				entry |= digit >> (block*blockBits + bit) & 1 << position
			}
			a.addEntry(&comb[block], entry)
		}
		if bit > 0 {
			a.double()
		}
	}
}

// addEntry reads every entry of block. Entry 0 has no affine form, so for it the sum with entry 1 is discarded.
func (a *accumulator[C]) addEntry(block *[1 << curve.DigitCount]curve.Affine[C], entry uint64) {
	a.addend = block[1]
	for candidate := 2; candidate < len(block); candidate++ {
		mask := montgomery.MaskIfZero(entry ^ uint64(candidate))
		a.selectCoordinate(&a.addend.X, &block[candidate].X, mask)
		a.selectCoordinate(&a.addend.Y, &block[candidate].Y, mask)
	}
	a.computeSum()
	mask := ^montgomery.MaskIfZero(entry)
	a.selectCoordinate(&a.x, &a.sumX, mask)
	a.selectCoordinate(&a.y, &a.sumY, mask)
	a.selectCoordinate(&a.z, &a.sumZ, mask)
}

// computeSum sets (sumX, sumY, sumZ) to the point plus addend, which is (u, v) in the comments.
func (a *accumulator[C]) computeSum() {
	add, subtract, multiply := a.Add, a.Subtract, a.Multiply
	multiply(&a.t0, &a.x, &a.addend.X)
	multiply(&a.t1, &a.y, &a.addend.Y)
	add(&a.t3, &a.addend.X, &a.addend.Y)
	add(&a.t4, &a.x, &a.y)
	multiply(&a.t3, &a.t3, &a.t4)
	subtract(&a.t3, &a.t3, &a.t0)
	subtract(&a.t3, &a.t3, &a.t1) // t3 = xv + yu
	multiply(&a.t4, &a.addend.Y, &a.z)
	multiply(&a.t5, &a.addend.X, &a.z)
	add(&a.t4, &a.t4, &a.y) // t4 = vz + y
	add(&a.t5, &a.t5, &a.x)
	multiply(&a.t5, &a.t5, &a.tripleB) // t5 = 3b(uz + x)
	add(&a.t2, &a.t0, &a.t0)
	add(&a.t0, &a.t2, &a.t0) // t0 = 3xu
	multiply(&a.t2, &a.z, &a.tripleB)
	add(&a.sumZ, &a.t1, &a.t2)    // sumZ = yv + 3bz
	subtract(&a.t1, &a.t1, &a.t2) // t1 = yv - 3bz

	multiply(&a.sumX, &a.t3, &a.t1)
	multiply(&a.t2, &a.t4, &a.t5)
	subtract(&a.sumX, &a.sumX, &a.t2)
	multiply(&a.sumY, &a.t1, &a.sumZ)
	multiply(&a.t2, &a.t5, &a.t0)
	add(&a.sumY, &a.sumY, &a.t2)
	multiply(&a.sumZ, &a.sumZ, &a.t4)
	multiply(&a.t2, &a.t0, &a.t3)
	add(&a.sumZ, &a.sumZ, &a.t2)
}

func (a *accumulator[C]) double() {
	add, subtract, multiply := a.Add, a.Subtract, a.Multiply
	multiply(&a.t0, &a.y, &a.y)
	multiply(&a.t1, &a.y, &a.z)
	multiply(&a.t2, &a.z, &a.z)
	multiply(&a.t3, &a.x, &a.y)
	multiply(&a.t2, &a.t2, &a.tripleB) // t2 = 3bz^2
	add(&a.t4, &a.t0, &a.t0)
	add(&a.t4, &a.t4, &a.t4)
	add(&a.t4, &a.t4, &a.t4) // t4 = 8y^2
	add(&a.y, &a.t0, &a.t2)  // y = y^2 + 3bz^2
	for range 3 {
		subtract(&a.t0, &a.t0, &a.t2) // In the end t0 = y^2 - 9bz^2.
	}

	multiply(&a.z, &a.t1, &a.t4)
	multiply(&a.t2, &a.t2, &a.t4)
	multiply(&a.y, &a.y, &a.t0)
	multiply(&a.x, &a.t0, &a.t3)
	add(&a.y, &a.y, &a.t2)
	add(&a.x, &a.x, &a.x)
}
