package epochsim

import (
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

func runSeeds(t *testing.T, seeds sim.SeedRange) sim.Counters {
	return sim.RunSeeds(t, seeds, func(seed uint64, counters sim.Counters) error {
		_, err := runWorld(seed, counters)
		return err
	})
}

func TestRandomScenarios(t *testing.T) {
	runSeeds(t, sim.SeedRange{First: 1, Count: 20})
}

func TestManyRandomScenariosReachEveryPath(t *testing.T) {
	require.E2E(t)
	counters := runSeeds(t, sim.SeedRange{First: 1000, Count: 300})
	t.Log("\n", counters)
	if sim.HasSeedOverride() {
		return
	}
	paths := []string{
		"schedule", "clock step", "changed retention", "unknown epoch", "requested share", "burn for an ended epoch",
		"answered request", "all serving positions in use", "epochs outside memory", "probe on a stalled disk",
	}
	for _, commit := range []string{
		"announcement", "success", "failure", "cancellation", "start", "transcript pruning", "round pruning",
		"transcript resumption", "round resumption", "round sync", "round deletion", ceremonyCommit,
	} {
		paths = append(paths, commit, "crash before "+commit, "crash after "+commit)
	}
	require.NoError(t, counters.RequireCoverage(1, paths...))
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(3) {
		first, _ := runWorld(seed, sim.Counters{})
		second, _ := runWorld(seed, sim.Counters{})
		if first.Fingerprint() != second.Fingerprint() {
			t.Errorf("seed %d has the fingerprints %x and %x, expected equal ones", seed, first.Fingerprint(), second.Fingerprint())
		}
	}
}
