//go:build !e2e

package ceremonysim

import "github.com/tuvara-chain/tuvara/test/sim"

const (
	randomSeedCount   = 3
	replayedSeedCount = 4
)

// The other tests need the build tag e2e, or -run.
func init() {
	sim.SelectDefaultTests("TestRandomScenariosSize4To13", "TestSeedReplaysExactly", "TestOutcomeWithOfflineMembers",
		"TestUnaskedDealingsAddNoBurn", "TestOneInvalidShareAndCancellingErrorsDisqualify")
}
