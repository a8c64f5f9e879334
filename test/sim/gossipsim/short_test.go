//go:build !e2e

package gossipsim

const (
	randomSeedCount = 20
	checksCoverage  = false
)
