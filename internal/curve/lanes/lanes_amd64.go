//go:build !purego

package lanes

import "golang.org/x/sys/cpu"

var (
	hasIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA
	// IsSupported reports whether this processor and its operating system can run the assembly.
	IsSupported = hasIFMA || (cpu.X86.HasAVX2 && cpu.X86.HasFMA)
)

// avx2Table holds each constant in the four lanes of a register.
type avx2Table struct {
	modulus [limbCount][4]float64
	// negatedInverse is the representative of -1/p modulo 2^48 that is closest to 0.
	negatedInverse, rounder, doubleRounder, radix, inverseRadix, integerBias [4]float64

	doubleModulus [limbCount][4]uint64
	limbMask      [4]uint64
}

// avx2Constants is on the heap, which aligns it.
var avx2Constants = func() *avx2Table {
	const radix = 1 << narrowLimbBits
	table := &avx2Table{}
	for lane := range 4 {
		for limb := range limbCount {
			table.modulus[limb][lane] = float64(constants.modulus[limb])
			table.doubleModulus[limb][lane] = constants.doubleModulus[limb]
		}
		table.negatedInverse[lane] = float64(constants.negatedInverse) - radix
		table.rounder[lane], table.doubleRounder[lane] = 0x1.8p100, 0x1.8p101
		table.radix[lane], table.inverseRadix[lane], table.integerBias[lane] = radix, 1.0/radix, 0x1p52
		table.limbMask[lane] = radix - 1
	}
	return table
}()

// Multiply sets product to x * y in each lane.
func Multiply(product, x, y *Vector) {
	if hasIFMA {
		multiplyIFMA(product, x, y)
	} else {
		multiplyAVX2(product, x, y, avx2Constants)
	}
}

// Subtract sets difference to x - y in each lane.
func Subtract(difference, x, y *Vector) {
	if hasIFMA {
		subtractIFMA(difference, x, y)
	} else {
		subtractAVX2(difference, x, y, avx2Constants)
	}
}

//go:noescape
func multiplyIFMA(product, x, y *Vector)

//go:noescape
func subtractIFMA(difference, x, y *Vector)

//go:noescape
func multiplyAVX2(product, x, y *Vector, table *avx2Table)

//go:noescape
func subtractAVX2(difference, x, y *Vector, table *avx2Table)
