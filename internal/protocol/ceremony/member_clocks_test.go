package ceremony

import (
	"testing"
	"time"
)

func TestDeadlineNeedsOwnClockAndMedian(t *testing.T) {
	const ahead, behind = time.Hour, -time.Hour
	for name, test := range map[string]struct {
		offsets              []time.Duration
		isOwnPast, isExpired bool
	}{
		"no peer":                        {nil, true, true},
		"all peers cannot advance it":    {[]time.Duration{ahead, ahead, ahead}, false, false},
		"a minority cannot postpone it":  {[]time.Duration{behind, 0, 0}, true, true},
		"the own clock counts":           {[]time.Duration{behind, 0}, true, true},
		"half of the clocks postpone it": {[]time.Duration{behind, behind, 0}, true, false},
		"one peer postpones it":          {[]time.Duration{behind}, true, false},
	} {
		f := newFixture(t)
		f.guard.memberClocks.getOffset = func(member int) (time.Duration, bool) {
			if member-2 >= len(test.offsets) {
				return 0, false
			}
			return test.offsets[member-2], true
		}
		f.runUntil(testDeadline.Add(-time.Millisecond))
		if test.isOwnPast {
			f.runUntil(testDeadline)
		}
		for _, kind := range []Kind{KindDealing, KindPrevote, KindConfirmation} {
			if f.guard.canSign(kind) == test.isExpired {
				t.Errorf("%s: canSign(%s) is %t", name, kind, test.isExpired)
			}
		}
	}
}

func TestClockOfDisconnectedMemberIsForgotten(t *testing.T) {
	f := newFixture(t)
	f.setPeerClockOffset(-time.Hour)
	f.runUntil(testDeadline)
	for member := 2; member <= f.memberCount; member++ {
		f.HandleConnection(f.clock.Instant, member, false)
	}
	if f.runUntil(testDeadline.Add(clockReadInterval)); f.guard.canSign(KindConfirmation) {
		t.Error("the clocks of disconnected members postpone the deadline")
	}
}

func TestConnectionChangesReadNoClocksPerEvent(t *testing.T) {
	f := newFixtureOfSize(t, 31)
	readCount := 0
	f.restart(testDeadline)
	f.guard.memberClocks.getOffset = func(int) (time.Duration, bool) { readCount++; return 0, true }
	for index := range 1000 {
		f.HandleConnection(f.clock.Add(time.Millisecond), 2+index/2%30, index%2 == 1)
	}
	if limit := f.memberCount * int(time.Second/clockReadInterval); readCount == 0 || readCount > limit {
		t.Errorf("1,000 events in one second read %d clocks, expected 1 to %d", readCount, limit)
	}
}
