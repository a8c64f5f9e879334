package timing

import (
	"slices"
	"testing"
	"time"
)

const clockError = 2 * time.Hour

var trueStart = Instant{Wall: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}

// clockView is what a node sees for a number of seconds. A wrong clock is clockError ahead.
type clockView struct {
	isOwnWrong                    bool
	rightCount, wrongCount        int
	seconds                       int
	expectsTrueTime, expectsWrong bool
}

func TestConfirmedClock(t *testing.T) {
	const faultLimit = 49
	for name, views := range map[string][]clockView{
		"enough peers confirm at once":          {{rightCount: 50, seconds: 1, expectsTrueTime: true}},
		"few peers confirm after redialing":     {{rightCount: 4, seconds: 20}, {rightCount: 4, seconds: 60, expectsTrueTime: true}},
		"one peer keeps a proven time running":  {{rightCount: 50, seconds: 1, expectsTrueTime: true}, {seconds: 5}, {rightCount: 1, seconds: 60, expectsTrueTime: true}},
		"one peer never confirms a wrong clock": {{isOwnWrong: true, wrongCount: 1, seconds: 600}},
		"faulty peers connect first": {
			{isOwnWrong: true, seconds: 60},
			{isOwnWrong: true, wrongCount: 49, seconds: 19},
			{isOwnWrong: true, wrongCount: 49, rightCount: 100, seconds: 60, expectsTrueTime: true},
		},
		"honest peers disconnect": {
			{isOwnWrong: true, wrongCount: 49, rightCount: 100, seconds: 19, expectsTrueTime: true},
			{isOwnWrong: true, wrongCount: 49, seconds: 19, expectsTrueTime: true},
			{isOwnWrong: true, wrongCount: 3, seconds: 600, expectsTrueTime: true},
		},
		"a time server's error is forgotten": {
			{isOwnWrong: true, wrongCount: 149, seconds: 30, expectsWrong: true},
			{rightCount: 149, seconds: 1, expectsTrueTime: true},
			{isOwnWrong: true, wrongCount: 1, seconds: 60, expectsTrueTime: true},
		},
		"the own clock is a limit": {{wrongCount: 149, seconds: 60, expectsTrueTime: true}},
	} {
		t.Run(name, func(t *testing.T) {
			var clock ConfirmedClock
			trueNow := trueStart
			for _, view := range views {
				var ownError time.Duration
				if view.isOwnWrong {
					ownError = clockError
				}
				offsets := slices.Concat(slices.Repeat([]time.Duration{-ownError}, view.rightCount), slices.Repeat([]time.Duration{clockError - ownError}, view.wrongCount))
				for range view.seconds {
					var expected time.Time
					switch {
					case view.expectsTrueTime:
						expected = trueNow.Wall
					case view.expectsWrong:
						expected = trueNow.Wall.Add(clockError)
					}
					actual := clock.Update(Instant{Wall: trueNow.Wall.Add(ownError), Monotonic: trueNow.Monotonic}, offsets, faultLimit)
					if !actual.Equal(expected) {
						t.Fatalf("confirmed time at %v is %v, expected %v", trueNow.Monotonic, actual, expected)
					}
					trueNow = trueNow.Add(time.Second)
				}
			}
		})
	}
}

func TestOnePeerConfirmsTrueTimeForSigningAfterRedialTime(t *testing.T) {
	for _, ownError := range []time.Duration{0, clockError} {
		var clock ConfirmedClock
		for _, elapsed := range []time.Duration{0, RedialTime - time.Second, RedialTime} {
			var expected time.Time
			if elapsed == RedialTime {
				expected = trueStart.Wall.Add(elapsed)
			}
			now := Instant{Wall: trueStart.Wall.Add(elapsed + ownError), Monotonic: elapsed}
			if actual := clock.UpdateForSigning(now, []time.Duration{-ownError}, 49); !actual.Equal(expected) {
				t.Errorf("with an own error of %v, the confirmed time after %v is %v, expected %v", ownError, elapsed, actual, expected)
			}
		}
	}
}

func TestCorrectedClockIsConfirmedAfterRedialTime(t *testing.T) {
	for _, correctedAt := range []time.Duration{7 * time.Second, RedialTime + 7*time.Second} {
		var clock ConfirmedClock
		for elapsed := time.Duration(0); elapsed <= correctedAt+RedialTime; elapsed += time.Second {
			var ownError time.Duration
			if elapsed < correctedAt {
				ownError = -clockError
			}
			now := Instant{Wall: trueStart.Wall.Add(elapsed + ownError), Monotonic: elapsed}
			isConfirmed := clock.UpdateForSigning(now, []time.Duration{-ownError}, 49).Equal(trueStart.Wall.Add(elapsed))
			if expected := elapsed == correctedAt+RedialTime; isConfirmed != expected {
				t.Errorf("%v after a correction at %v, the true time is confirmed: %t, expected %t", elapsed-correctedAt, correctedAt, isConfirmed, expected)
			}
		}
	}
}
