package beacon

import (
	"testing"

	"pgregory.net/rapid"
)

func TestRoundSetMatchesAMap(t *testing.T) {
	const maxRound = 40
	rapid.Check(t, func(t *rapid.T) {
		var set RoundSet
		expected := map[uint64]bool{}
		for _, round := range rapid.SliceOfN(rapid.Uint64Range(1, maxRound), 1, -1).Draw(t, "rounds") {
			if rapid.Bool().Draw(t, "isRemoved") {
				set.Remove(round)
				delete(expected, round)
				continue
			}
			last := min(round+rapid.Uint64Range(0, 3).Draw(t, "extraCount"), maxRound)
			set.AddRange(round, last)
			for ; round <= last; round++ {
				expected[round] = true
			}
		}
		var missingCount, newest uint64
		for round := uint64(1); round <= maxRound+1; round++ {
			if !expected[round] {
				if found := set.FindMissing(missingCount); found != round {
					t.Fatalf("FindMissing(%d) is %d, expected %d", missingCount, found, round)
				}
				missingCount++
			} else {
				newest = round
			}
			if set.Contains(round) != expected[round] || set.CountMissing(round) != missingCount || set.FindNewest(round) != newest {
				t.Fatalf("intervals %v are wrong at round %d", set.intervals, round)
			}
		}
	})
}
