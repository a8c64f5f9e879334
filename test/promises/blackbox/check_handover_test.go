//go:build e2e

package blackbox

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

func (f *fixture) buildRefusal(request string, status int) Entry {
	return changeEntry(f.buildCall(request, `{"error":"refused"}`), func(e *Entry) { e.Status = status })
}

func (f *fixture) buildStatus(active int) Entry {
	return f.buildCall("GET /v1/status", encodeJSON(nodeStatus{registryHeight, active}))
}

func (f *fixture) encodeTimedRound(round int, dueTime time.Time) string {
	return encodeJSON(timedRound{decodeJSON[beaconRound](f.buildRound(round, round).Body), 1, dueTime})
}

// buildLatestRound returns the round that is age periods before the due one.
func (f *fixture) buildLatestRound(age int) Entry {
	round := f.getRoundAt(f.now) - age
	return f.buildCall("GET "+latestRoundPath, f.encodeTimedRound(round, f.getRoundTime(round)))
}

// buildRoundStream returns a stream that must hold round 2.
func (f *fixture) buildRoundStream(eventCount int) Entry {
	event := fmt.Sprintf("data: {\"round\":%s}\n\n", f.encodeTimedRound(2, f.getRoundTime(2)))
	return changeEntry(f.buildCall("GET "+roundEventsPath, strings.Repeat(event, eventCount)), func(e *Entry) {
		e.Announcement, e.Start, e.End = &f.announcement, f.getRoundTime(1), f.getRoundTime(5)
	})
}

// buildSuccessor returns an epoch 2 that starts now, and whose key holderCount members hold.
func (f *fixture) buildSuccessor(holderCount int) []Entry {
	a := f.announcement
	a.Epoch, a.EpochStart = 2, f.now
	view := epochView{Epoch: 2, State: "succeeded", Qualified: f.ids}
	for _, coefficient := range derivePolynomial(a, f.keys, f.ids) {
		view.Commitments = append(view.Commitments, computePublicKey(coefficient))
	}
	entries := []Entry{{Kind: kindAnnounce, Announcement: &a}, f.buildCall("GET /v1/epochs/2", encodeJSON(view))}
	for index := range holderCount {
		entries = append(entries, changeEntry(f.buildCall("GET /v1/epochs", encodeJSON(epochList{[]epochView{view}})), func(e *Entry) { e.Node = 1 + index }))
	}
	return entries
}

func selectValue[T any](isCorrupted bool, correct, corrupted T) T {
	if isCorrupted {
		return corrupted
	}
	return correct
}

// corruptionCase builds a correct record, and one that differs from it in one value.
type corruptionCase struct {
	violated promise
	build    func(f *fixture, isCorrupted bool) []Entry
}

func runCorruptionCases(t *testing.T, buildFixture func() *fixture, cases map[string]corruptionCase) {
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			findViolations := func(isCorrupted bool) map[promise][]string {
				f := buildFixture()
				return checkRecord(slices.Concat(f.buildValidRecord(), test.build(f, isCorrupted))).violations
			}
			if violations := findViolations(false); len(violations) > 0 {
				t.Errorf("violations of the correct record = %v, expected none", violations)
			}
			if violations := findViolations(true); len(violations[test.violated]) == 0 {
				t.Errorf("violations of the corrupted record = %v, expected one of %q", violations, test.violated)
			}
		})
	}
}

func TestOneCorruptedValueViolatesItsPromise(t *testing.T) {
	runCorruptionCases(t, newFixture, map[string]corruptionCase{
		"eligible epoch is not active": {activeEpoch, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildStatus(selectValue(isCorrupted, 1, 0))}
		}},
		"active epoch without key": {activeEpoch, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{{Kind: kindAnnounce, Announcement: &announcement{reference.Announcement{Epoch: 2, EpochStart: f.now}}}, f.buildStatus(selectValue(isCorrupted, 1, 2))}
		}},
		"active epoch is cancelled": {activeEpoch, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildCall("DELETE /v1/epochs/1", "{}"), f.buildStatus(selectValue(isCorrupted, 0, 1))}
		}},
		"active epoch ignores a clock step": {activeEpoch, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{{Kind: kindClock, ClockOffset: -time.Hour}, f.buildStatus(selectValue(isCorrupted, 0, 1))}
		}},
		"failure by the local clock": {failureDeclared, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{{Kind: kindClock, Node: 2, ClockOffset: time.Hour}, changeEntry(f.buildState(selectValue(isCorrupted, "timed_out", "failed")),
				func(e *Entry) { e.Node, e.Start, e.End = 2, f.CeremonyStart, f.CeremonyStart })}
		}},
		"lost cancellation": {cancellation, func(f *fixture, isCorrupted bool) []Entry {
			view := epochView{Epoch: 1, State: "succeeded", Cancelled: !isCorrupted}
			return []Entry{f.buildCall("DELETE /v1/epochs/1", "{}"), f.buildCall("GET /v1/epochs", encodeJSON(epochList{[]epochView{view}}))}
		}},
		"signature after cancellation": {cancellation, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildCall("DELETE /v1/epochs/1", "{}"), selectValue(isCorrupted, f.buildRefusal("POST /v1/epochs/1/sign", 409), f.buildPartial(1))}
		}},
		"round after cancellation": {cancellation, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{{Kind: kindCancel, Announcement: &f.announcement, End: f.getRoundTime(selectValue(isCorrupted, 4, 2))}, f.buildRound(3, 3)}
		}},
		"round after handover": {beaconSchedule, func(f *fixture, isCorrupted bool) []Entry {
			entries := f.buildSuccessor(selectValue(isCorrupted, 2, 3))
			f.now = f.now.Add(time.Minute)
			round := f.getRoundAt(f.now)
			return append(entries, f.buildRound(round, round))
		}},
		"served round is lost": {stableRound, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildRefusal("GET "+formatRoundPath(1, selectValue(isCorrupted, 1000, 1)), 404)}
		}},
		"served round is unavailable without a restart": {stableRound, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{{Kind: kindStart, Node: selectValue(isCorrupted, 0, 1), End: f.now}, f.buildRefusal("GET "+formatRoundPath(1, 1), 503)}
		}},
		"round is pruned early": {stableRound, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildRefusal("GET "+formatRoundPath(1, 2), selectValue(isCorrupted, 503, 410))}
		}},
		"transcript is pruned early": {pruning, func(f *fixture, isCorrupted bool) []Entry {
			return append(f.buildSuccessor(0), f.buildView(func(view *epochView) { view.Pruned = isCorrupted }))
		}},
		"round 0 is not the latest": {drandRoutes, func(f *fixture, isCorrupted bool) []Entry {
			round := selectValue(isCorrupted, 2, 1)
			return []Entry{f.buildRound(2, 2), f.buildCall("GET "+formatRoundPath(1, 0), f.buildRound(round, round).Body)}
		}},
		"stale latest round": {latestRound, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildLatestRound(selectValue(isCorrupted, 0, 2))}
		}},
		"missing round event": {everyRound, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildRoundStream(selectValue(isCorrupted, 1, 0))}
		}},
		"repeated round event": {everyRound, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildRoundStream(selectValue(isCorrupted, 1, 2))}
		}},
		"no CORS header": {drandRoutes, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{changeEntry(f.buildRound(1, 1), func(e *Entry) { e.AllowOrigin = selectValue(isCorrupted, "*", "") })}
		}},
		"cacheable error": {drandRoutes, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{changeEntry(f.buildRefusal("GET "+formatRoundPath(1, 1000), 404), func(e *Entry) { e.CacheControl = selectValue(isCorrupted, "", "max-age=604800") })}
		}},
		"record version from the clock": {addressVersion, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildCall("PUT /v1/node/addresses", `{"version":7}`), f.buildCall("PUT /v1/node/addresses", selectValue(isCorrupted, `{"version":8}`, `{"version":9}`))}
		}},
		"false condition": {noFalseCondition, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildCall("GET "+healthPath, encodeJSON(conditionList{[]condition{{selectValue(isCorrupted, "catching_up", "standby"), "warning", "message", "action", f.now}}}))}
		}},
		"condition without action": {statusCodes, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildCall("GET "+healthPath, encodeJSON(conditionList{[]condition{{"catching_up", "warning", "message", selectValue(isCorrupted, "action", ""), f.now}}}))}
		}},
	})
}
