//go:build !e2e

package attestationsim

const (
	seedCount      = 20
	checksCoverage = false
)
