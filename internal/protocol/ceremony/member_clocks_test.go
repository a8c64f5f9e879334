package ceremony

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

func TestClockCorrection(t *testing.T) {
	const faultLimit, ahead, behind = 3, time.Hour, -time.Hour
	for name, test := range map[string]struct {
		offsets  []time.Duration
		expected time.Duration
	}{
		"f peers cannot turn the clock back":    {[]time.Duration{behind, behind, behind}, 0},
		"f+1 peers turn it back":                {[]time.Duration{behind, behind, behind, behind}, behind},
		"f of twice as many cannot advance it":  {[]time.Duration{ahead, ahead, ahead, 0, 0}, 0},
		"one of f+1 peers cannot hold it back":  {[]time.Duration{ahead, ahead, ahead, 0}, ahead},
		"f+1 peers advance it":                  {[]time.Duration{ahead, ahead, ahead, ahead, 0}, ahead},
		"f+1 peers without a majority do not":   {[]time.Duration{ahead, ahead, ahead, ahead, 0, 0, 0, 0}, 0},
		"a bare majority of peers advances it":  {[]time.Duration{ahead, ahead, ahead, ahead, 0, 0, 0}, ahead},
		"the median of few peers advances it":   {[]time.Duration{ahead, ahead}, ahead},
		"one peer does not outvote this member": {[]time.Duration{ahead}, 0},
	} {
		clocks := newMemberClocks(faultLimit, Config{Announcement: &chain.Announcement{CeremonyDeadline: testDeadline}, GetClockOffset: func(member int) (time.Duration, bool) { return test.offsets[member], true }})
		var connected []int
		for member := range test.offsets {
			connected = append(connected, member)
		}
		clocks.readClocks(&clockState{Instant: toInstant(testStart)}, connected)
		if clocks.correction != test.expected {
			t.Errorf("%s: correction is %v, expected %v", name, clocks.correction, test.expected)
		}
		clocks.readClocks(&clockState{Instant: toInstant(testStart)}, nil)
		if expected := max(test.expected, 0); clocks.correction != expected {
			t.Errorf("%s: correction is %v after the peers have disconnected, expected %v", name, clocks.correction, expected)
		}
	}
}

func TestUnconfirmedOffsetsDoNotTurnClockBack(t *testing.T) {
	f := newFixture(t)
	f.guard.memberClocks.getConfirmedOffset = func(int) (time.Duration, bool) { return 0, false }
	f.setPeerClockOffset(-20 * time.Second)
	if f.runUntil(testDeadline); f.guard.canSign(KindConfirmation) {
		t.Error("the member can confirm at the deadline, because its peers' heartbeats were late")
	}
}
