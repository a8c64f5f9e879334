//go:build !e2e

package beaconsim

import "github.com/tuvara-chain/tuvara/test/sim"

const (
	seedCount         = 2
	replayedSeedCount = 1
	checksCoverage    = false
)

// The other tests need the build tag e2e, or -run.
func init() {
	sim.SelectDefaultTests("TestRandomScenarios", "TestRandomChainPacedScenarios", "TestRandomWeightedScenarios")
}
