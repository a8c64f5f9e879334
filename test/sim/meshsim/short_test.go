//go:build !e2e

package meshsim

import "github.com/tuvara-chain/tuvara/test/sim"

// The other tests need the build tag e2e, or -run.
func init() {
	sim.SelectDefaultTests("TestMeshFormsAfterFaults")
}
