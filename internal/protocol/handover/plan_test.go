package handover

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

func toTime(second int64) time.Time { return time.Unix(second, 0) }

func newTestEpoch(number uint64, start int64, outcome chain.Outcome) Epoch {
	return Epoch{Number: number, Start: toTime(start), Outcome: outcome}
}

func cancelEpoch(epoch Epoch) Epoch {
	epoch.IsCancelled = true
	return epoch
}

func selectNumbers(plan Plan, matches func(PlannedEpoch) bool) (numbers []uint64) {
	for _, planned := range plan.Epochs {
		if matches(planned) {
			numbers = append(numbers, planned.Number)
		}
	}
	return numbers
}

func TestActiveEpochEndAndMesh(t *testing.T) {
	const success, failure = chain.OutcomeSuccess, chain.OutcomeFailure
	first := newTestEpoch(1, 10, success)
	premature := newTestEpoch(9, 900, "")
	premature.AnnouncedAt = toTime(800)
	for name, test := range map[string]struct {
		later       []Epoch
		active      uint64
		end, change int64
		mesh        []uint64
	}{
		"successor has not started":   {[]Epoch{newTestEpoch(2, 101, success)}, 1, 101, 101, []uint64{1, 2}},
		"successor starts now":        {[]Epoch{newTestEpoch(2, 100, success)}, 2, 0, 0, []uint64{2}},
		"successor failed":            {[]Epoch{newTestEpoch(2, 20, failure)}, 1, 0, 0, []uint64{1, 2}},
		"two successors have no key":  {[]Epoch{newTestEpoch(2, 20, failure), newTestEpoch(3, 30, "")}, 1, 0, 0, []uint64{1, 3}},
		"retry of a late key failed":  {[]Epoch{newTestEpoch(2, 20, success), newTestEpoch(3, 20, failure)}, 2, 0, 0, []uint64{2, 3}},
		"retry has the higher number": {[]Epoch{newTestEpoch(3, 20, success), newTestEpoch(2, 20, success)}, 3, 0, 0, []uint64{3}},
		"stray number":                {[]Epoch{newTestEpoch(900_000, 20, success), newTestEpoch(2, 30, success)}, 2, 0, 0, []uint64{2}},
		"active epoch is cancelled":   {[]Epoch{cancelEpoch(newTestEpoch(2, 20, success))}, 1, 0, 0, []uint64{1}},
		"future epoch is cancelled":   {[]Epoch{cancelEpoch(newTestEpoch(2, 200, success))}, 1, 0, 200, []uint64{1}},
		"derived by a wrong clock":    {[]Epoch{premature}, 1, 0, 800, []uint64{1}},
	} {
		t.Run(name, func(t *testing.T) {
			plan := ComputePlan(append(test.later, first), toTime(100), 1)
			active, _ := plan.FindActive()
			mesh := selectNumbers(plan, func(planned PlannedEpoch) bool { return planned.HasMesh })
			end, change := max(0, active.End.Unix()), max(0, plan.NextChangeAt.Unix())
			if active.Number != test.active || end != test.end || change != test.change || !slices.Equal(mesh, test.mesh) {
				t.Errorf("active %d, end %d, next change %d, mesh %v; expected %d, %d, %d, %v",
					active.Number, end, change, mesh, test.active, test.end, test.change, test.mesh)
			}
		})
	}
}

func TestFailedEpochsDisplaceNeitherActiveEpochNorPredecessor(t *testing.T) {
	var epochs []Epoch
	for number := range uint64(300) {
		epochs = append(epochs, newTestEpoch(number, int64(number), chain.OutcomeFailure))
		if number <= 3 {
			epochs[number].Outcome = chain.OutcomeSuccess
		}
	}
	plan := ComputePlan(epochs, toTime(200), 2)
	transcripts := selectNumbers(plan, func(planned PlannedEpoch) bool { return planned.KeepsTranscript && planned.Number <= 200 })
	rounds := selectNumbers(plan, func(planned PlannedEpoch) bool { return planned.KeepsRounds && planned.HasKey() })
	if !slices.Equal(transcripts, []uint64{2, 3, 199, 200}) || !slices.Equal(rounds, []uint64{1, 2, 3}) {
		t.Errorf("transcripts of %v and rounds of %v are kept, expected [2 3 199 200] and [1 2 3]", transcripts, rounds)
	}
	window := selectNumbers(plan, func(planned PlannedEpoch) bool { return planned.IsGossiped })
	if len(window) != GossipWindowSize || !slices.Equal(window[:3], []uint64{2, 3, 187}) || slices.Max(window) != 216 {
		t.Errorf("gossip's window is %v, expected 2, 3 and 187 to 216", window)
	}
}

func TestPlanReadsBoundedNumberOfPastEpochs(t *testing.T) {
	readCount := 0
	ComputePlanDescending(func(yield func(Epoch) bool) {
		for number := int64(10_000); number > 0 && yield(newTestEpoch(uint64(number), number, chain.OutcomeSuccess)); number-- {
			readCount++
		}
	}, toTime(10_000), 28)
	if readCount > GossipWindowSize {
		t.Errorf("the plan read %d epochs, expected at most %d", readCount, GossipWindowSize)
	}
}

func TestInvariantsHoldForRandomEpochs(t *testing.T) {
	outcomes := []chain.Outcome{"", chain.OutcomeFailure, chain.OutcomeSuccess}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var epochs, eligible, window []Epoch
		for _, number := range random.Perm(random.IntN(90)) {
			epoch := newTestEpoch(uint64(number), 1+random.Int64N(60), outcomes[random.IntN(len(outcomes))])
			epoch.IsCancelled = random.IntN(5) == 0
			if epochs = append(epochs, epoch); epoch.IsEligible() {
				eligible = append(eligible, epoch)
			}
		}
		second, retainCount := 1+random.Int64N(70), 1+random.IntN(5)
		plan := ComputePlan(epochs, toTime(second), retainCount)
		for _, expected := range ComputePlan(eligible, toTime(second), retainCount).Epochs {
			planned, _ := plan.FindEpoch(expected.Number)
			planned.IsGossiped = expected.IsGossiped
			if expected.KeepsRounds && planned != expected {
				t.Fatalf("seed %d: epochs that are not eligible change %+v to %+v", seed, expected, planned)
			}
		}
		earlierPlan := ComputePlan(epochs, toTime(random.Int64N(second)), retainCount)
		for _, planned := range plan.Epochs {
			window = append(window, planned.Epoch)
			earlier, _ := earlierPlan.FindEpoch(planned.Number)
			if (planned.KeepsRounds && !earlier.KeepsRounds) || (planned.KeepsTranscript && !earlier.KeepsTranscript) {
				t.Fatalf("seed %d: %+v is retained, but an earlier plan has %+v", seed, planned, earlier)
			}
		}
		if !slices.Equal(ComputePlan(window, toTime(second+5), retainCount).Epochs, ComputePlan(epochs, toTime(second+5), retainCount).Epochs) {
			t.Fatalf("seed %d: a later plan needs an epoch that this plan omits", seed)
		}
	}
}
