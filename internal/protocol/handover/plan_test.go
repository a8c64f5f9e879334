package handover

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func toTime(second int64) time.Time { return time.Unix(second, 0) }

func newTestEpoch(number uint64, start int64, outcome chain.Outcome) Epoch {
	return Epoch{Number: number, Start: toTime(start), Outcome: outcome}
}

func cancelEpoch(epoch Epoch) Epoch {
	epoch.IsCancelled = true
	return epoch
}

func makeChainPaced(epoch Epoch, hasVerifiedRound bool) Epoch {
	epoch.BeaconPeriod = time.Duration(chain.ChainPaced)
	epoch.HasVerifiedRound = hasVerifiedRound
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

func TestChainPacedHandover(t *testing.T) {
	newWaiting := func(number uint64, start int64) Epoch {
		return makeChainPaced(newTestEpoch(number, start, chain.OutcomeSuccess), false)
	}
	newStarted := func(number uint64, start int64) Epoch { return makeChainPaced(newWaiting(number, start), true) }
	newKeyless := func(number uint64, start int64) Epoch { return makeChainPaced(newTestEpoch(number, start, ""), false) }
	newClockPaced := func(number uint64, start int64) Epoch { return newTestEpoch(number, start, chain.OutcomeSuccess) }
	for name, test := range map[string]struct {
		epochs []Epoch
		active uint64
		change int64
		mesh   []uint64
	}{
		"first epoch has no round":          {[]Epoch{newWaiting(1, 10)}, 0, 0, []uint64{1}},
		"epoch_start passed without round":  {[]Epoch{newClockPaced(1, 10), newWaiting(2, 20)}, 1, 0, []uint64{1, 2}},
		"round before epoch_start":          {[]Epoch{newClockPaced(1, 10), newStarted(2, 200)}, 2, 0, []uint64{2}},
		"clock-paced successor waits":       {[]Epoch{newStarted(1, 150), newClockPaced(2, 200)}, 1, 200, []uint64{1, 2}},
		"clock-paced successor has started": {[]Epoch{newStarted(1, 10), newWaiting(2, 20), newClockPaced(3, 30)}, 3, 0, []uint64{3}},
		"later round starts earlier epochs": {[]Epoch{newWaiting(1, 150), newClockPaced(2, 160), newKeyless(3, 170), newStarted(4, 200)}, 4, 0, []uint64{4}},
		"keyless epoch retires no key":      {[]Epoch{newStarted(1, 10), newWaiting(2, 20), newKeyless(3, 30), newKeyless(4, 40)}, 1, 0, []uint64{1, 2, 4}},
		"started epoch is cancelled":        {[]Epoch{newStarted(1, 10), newWaiting(2, 20), cancelEpoch(newStarted(3, 30))}, 1, 0, []uint64{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			plan := ComputePlan(test.epochs, toTime(100), 1)
			active, _ := plan.FindActive()
			mesh := selectNumbers(plan, func(planned PlannedEpoch) bool { return planned.HasMesh })
			if change := max(0, plan.NextChangeAt.Unix()); active.Number != test.active || change != test.change || !slices.Equal(mesh, test.mesh) {
				t.Errorf("active %d, next change %d, mesh %v; expected %d, %d, %v", active.Number, change, mesh, test.active, test.change, test.mesh)
			}
			if !active.IsChainPaced() && !active.End.IsZero() {
				t.Errorf("the clock-paced epoch ends at %s, expected no end before a chain-paced successor", active.End)
			}
		})
	}
}

func TestWaitingEpochsHaveBoundedMesh(t *testing.T) {
	var epochs []Epoch
	for number := range uint64(1000) {
		epochs = append(epochs, makeChainPaced(newTestEpoch(number, int64(number), chain.OutcomeSuccess), number == 0))
	}
	mesh := selectNumbers(ComputePlan(epochs, toTime(500), 1), func(planned PlannedEpoch) bool { return planned.HasMesh })
	if len(mesh) != 1+maxWaitingMeshCount || mesh[0] != 0 || mesh[1] != 1000-maxWaitingMeshCount {
		t.Errorf("the mesh is %v, expected the active epoch and the last %d", mesh, maxWaitingMeshCount)
	}
}

func TestReplayHoldsBoundedNumberOfWaitingEpochs(t *testing.T) {
	const retainCount = 28
	var epochs []Epoch
	for number := range uint64(1000) {
		epochs = append(epochs, makeChainPaced(newTestEpoch(number, int64(number), chain.OutcomeSuccess), false))
	}
	plan := ComputePlan(epochs, toTime(2000), retainCount)
	_, hasFirst := plan.FindEpoch(0)
	_, hasOldestRetained := plan.FindEpoch(999 - retainCount)
	if len(plan.Epochs) > retainCount+1+2*maxWaitingMeshCount || !hasFirst || !hasOldestRetained {
		t.Errorf("the plan has %d epochs; it has the first: %t, and the oldest that peers retain: %t", len(plan.Epochs), hasFirst, hasOldestRetained)
	}
}

func TestMissingCertificatesShortenNoRetention(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		var complete, partial []Epoch
		for number := int64(80); number > 0; number-- {
			epoch := newTestEpoch(uint64(number), number, []chain.Outcome{"", chain.OutcomeFailure, chain.OutcomeSuccess}[random.IntN(3)])
			epoch.IsCancelled = random.IntN(5) == 0
			complete = append(complete, epoch)
			if random.IntN(2) == 0 {
				epoch.Outcome = ""
			}
			partial = append(partial, epoch)
		}
		now, retainCount := toTime(100), 1+random.IntN(20)
		plan, roles := ComputePlan(complete, now, retainCount), slices.Collect(AssignRoles(slices.Values(partial), now, retainCount))
		for index, expected := range slices.Collect(AssignRoles(slices.Values(complete), now, retainCount)) {
			if role := roles[index]; (expected.KeepsRounds && !role.KeepsRounds) || (expected.KeepsTranscript && !role.KeepsTranscript) {
				t.Fatalf("seed %d: missing certificates change %+v to %+v", seed, expected, role)
			}
			if _, isPlanned := plan.FindEpoch(expected.Number); expected.Outcome != "" && expected.KeepsRounds && !isPlanned {
				t.Fatalf("seed %d: the plan omits the retained %+v", seed, expected)
			}
		}
	}
}

func TestTimeChangesNoRoleOfChainPacedEpoch(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		var epochs []Epoch
		for _, number := range random.Perm(random.IntN(60)) {
			outcome := []chain.Outcome{"", chain.OutcomeSuccess}[random.IntN(2)]
			epochs = append(epochs, makeChainPaced(newTestEpoch(uint64(number), 1+random.Int64N(60), outcome), outcome != "" && random.IntN(4) == 0))
		}
		early, late := ComputePlan(epochs, toTime(0), 2), ComputePlan(epochs, toTime(1+random.Int64N(70)), 2)
		for _, epoch := range epochs {
			before, _ := early.FindEpoch(epoch.Number)
			after, _ := late.FindEpoch(epoch.Number)
			if epoch.IsEligible() && (before.KeepsRounds || after.KeepsRounds) && before != after {
				t.Fatalf("seed %d: the time changes %+v to %+v", seed, before, after)
			}
		}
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
	window := selectNumbers(plan, func(planned PlannedEpoch) bool { return planned.HasStarted })
	if len(window) != 3+GossipWindowSize || !slices.Equal(window[:4], []uint64{1, 2, 3, 169}) {
		t.Errorf("gossip's window has the started epochs %v, expected 1 to 3 and 169 to 200", window)
	}
	if futureCount := len(plan.Epochs) - len(window); futureCount != 99 {
		t.Errorf("gossip's window has %d future epochs, expected all 99", futureCount)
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
	require.E2E(t)
	outcomes := []chain.Outcome{"", chain.OutcomeFailure, chain.OutcomeSuccess}
	const clockPacedSeedCount = 2000
	for seed := range uint64(2 * clockPacedSeedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		var epochs, eligible, window []Epoch
		for _, number := range random.Perm(random.IntN(90)) {
			epoch := newTestEpoch(uint64(number), 1+random.Int64N(60), outcomes[random.IntN(len(outcomes))])
			epoch.IsCancelled = random.IntN(5) == 0
			if seed >= clockPacedSeedCount && random.IntN(2) == 0 {
				epoch = makeChainPaced(epoch, epoch.HasKey() && random.IntN(3) == 0)
			}
			epochs = append(epochs, epoch)
			if epoch.IsEligible() {
				eligible = append(eligible, epoch)
			}
		}
		second, retainCount := 1+random.Int64N(70), 1+random.IntN(5)
		plan := ComputePlan(epochs, toTime(second), retainCount)
		for _, expected := range ComputePlan(eligible, toTime(second), retainCount).Epochs {
			planned, _ := plan.FindEpoch(expected.Number)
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
