package beacon

import (
	"math"
	"testing"
	"time"
)

func TestRoundBecomesCurrentAtItsDueTime(t *testing.T) {
	schedule := Schedule{Start: time.Unix(1_800_000_000, 5), Period: 30 * time.Second}
	if dueTime := schedule.GetDueTime(1); !dueTime.Equal(schedule.Start) {
		t.Errorf("round 1 is due at %s, expected %s", dueTime, schedule.Start)
	}
	for _, round := range []uint64{1, 2, 720, 1 << 24} {
		dueTime := schedule.GetDueTime(round)
		if before, at := schedule.GetCurrentRound(dueTime.Add(-1)), schedule.GetCurrentRound(dueTime); before != round-1 || at != round {
			t.Errorf("the current round changes from %d to %d at the due time of round %d", before, at, round)
		}
	}
	if dueTime := schedule.GetDueTime(math.MaxUint64); dueTime.Year() < 2300 {
		t.Errorf("the last round is due at %s, expected no overflow", dueTime)
	}
}
