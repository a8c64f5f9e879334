//go:build !amd64 || purego

package montgomery

const hasAssembly = false

func multiplyAssembly(product, x, y *Element, m *Modulus) { multiplyPortable(product, x, y, m) }
