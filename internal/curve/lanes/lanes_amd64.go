//go:build !purego

package lanes

import "golang.org/x/sys/cpu"

// IsSupported reports whether this processor and its operating system can run the assembly.
var IsSupported = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// Multiply sets product to x * y in each lane.
//
//go:noescape
func Multiply(product, x, y *Vector)

// Subtract sets difference to x - y in each lane.
//
//go:noescape
func Subtract(difference, x, y *Vector)
