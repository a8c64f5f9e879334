//go:build !e2e

package gossipsim

import "github.com/tuvara-chain/tuvara/test/sim"

const (
	randomSeedCount = 20
	checksCoverage  = false
)

// The other tests need the build tag e2e, or -run.
func init() {
	sim.SelectDefaultTests("TestRandomFaults")
}
