//go:build e2e && linux

package storage_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func readOwnCPUTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// The chain keeps its validators in the order of their registration, so the reconciler has to sort them.
func TestMeasureRegistryChange(t *testing.T) {
	const validatorCount, changeCount = 20_000, 40
	runWithNetwork(t, func(n network) {
		random := rand.NewChaCha8([32]byte{})
		drawValidator := func() (validator chain.Validator) {
			_, _ = random.Read(validator.ID[:]) // Never fails.
			return validator
		}
		var state api.ChainState
		for _, node := range n.Nodes {
			state.Registry.Validators = append(state.Registry.Validators, node.Validator)
		}
		for len(state.Registry.Validators) < validatorCount {
			state.Registry.Validators = append(state.Registry.Validators, drawValidator())
		}
		tokenPath := filepath.Join(t.TempDir(), "token")
		require.NoError(t, os.WriteFile(tokenPath, []byte(n.Manifest.Token), 0o600))
		n.copyReleaseData()
		for range runCount {
			for _, v := range []version{n.release, n.current} {
				n.runVersion(v, func(time.Duration) {
					reconciler := api.NewReconciler(n.Nodes[0].APIAddress, tokenPath)
					replaceValidator := func() {
						index := len(n.Nodes) + rand.New(random).IntN(validatorCount-len(n.Nodes))
						state.Registry.Validators = append(slices.Delete(state.Registry.Validators, index, index+1), drawValidator())
						state.Registry.Height++
						require.NoError(t, reconciler.Reconcile(t.Context(), state))
					}
					replaceValidator()
					time.Sleep(3 * time.Second)
					cpuBefore := readOwnCPUTime(t)
					cost := n.measureCost(changeCount, replaceValidator)
					t.Logf("%s: per change %s; the reconciler takes %s", v.name, cost, (readOwnCPUTime(t)-cpuBefore)/changeCount)
					if stored, err := n.clients[0].GetValidators(t.Context()); err != nil || stored.ComputeHash() != state.Registry.ComputeHash() {
						t.Fatalf("the node has another registry at height %d, with error %v", stored.Height, err)
					}
				})
			}
		}
	})
}
