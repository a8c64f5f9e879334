//go:build !amd64 || purego

package lanes

const hasIFMA = false

// IsSupported is false, because this build has no assembly.
const IsSupported = false

// Multiply must not be called in this build.
func Multiply(_, _, _ *Vector) { panic("lanes.Multiply needs lanes.IsSupported") }

// Subtract must not be called in this build.
func Subtract(_, _, _ *Vector) { panic("lanes.Subtract needs lanes.IsSupported") }
