//go:build !purego

package montgomery

import "golang.org/x/sys/cpu"

var hasAssembly = cpu.X86.HasADX && cpu.X86.HasBMI2

//go:noescape
func multiplyAssembly(product, x, y *Element, m *Modulus)
