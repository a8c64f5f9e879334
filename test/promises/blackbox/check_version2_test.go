package blackbox

import (
	"fmt"
	"testing"
	"time"
)

func (f *fixture) buildRelease(node, round, mark int) Entry {
	return changeEntry(f.buildCall("PUT /v1/epochs/1/release", encodeRelease(mark)), func(e *Entry) { e.Node, e.Request = node, encodeRelease(round) })
}

// markMalicious makes node 2 malicious in the correct record, and node 3 in the corrupted one.
func markMalicious(isCorrupted bool) Entry {
	return Entry{Kind: kindMalicious, Node: selectValue(isCorrupted, 2, 3)}
}

func TestOneCorruptedValueOfChainPacedEpochViolatesItsPromise(t *testing.T) {
	runCorruptionCases(t, func() *fixture { return newFixtureWithVersion(2, chainPaced) }, map[string]corruptionCase{
		"round with t-1 releases": {releasedRound, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildRelease(1, 5, 5), f.buildRelease(selectValue(isCorrupted, 2, 1), 2, 2), f.buildRound(2, 2)}
		}},
		"round before its release": {releasedRound, func(f *fixture, isCorrupted bool) []Entry {
			round := selectValue(isCorrupted, 1, 2)
			return []Entry{f.buildRound(round, round), f.buildRelease(1, 2, 2), f.buildRelease(2, 2, 2)}
		}},
		"mark above every release": {releasedRound, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildView(func(view *epochView) { view.ReleaseMark = selectValue(isCorrupted, 1, 2) })}
		}},
		"mark below the release": {releaseCalls, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildRelease(0, 2, selectValue(isCorrupted, 2, 1))}
		}},
		"round with a time": {stableRound, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildCall("GET "+latestRoundPath, f.encodeTimedRound(1, selectValue(isCorrupted, time.Time{}, f.EpochStart)))}
		}},
		"lost start": {activeEpoch, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildStatus(0), f.buildStatus(1), f.buildStatus(selectValue(isCorrupted, 1, 0))}
		}},
		"unsigned dealer list": {validCertificate, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildCertificate(func(body *certificate) { body.Qualified = body.Qualified[selectValue(isCorrupted, 0, 1):] })}
		}},
		"view without the certificate's lists": {dealerLists, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildView(func(view *epochView) { view.State, view.Qualified = "certified", selectValue(isCorrupted, f.ids, nil) })}
		}},
		"problem after the result": {memberProblems, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildView(func(view *epochView) {
				view.Members = []memberView{{f.ids[1], selectValue(isCorrupted, "", "unreachable")}}
			})}
		}},
		"mismatch of another member": {memberProblems, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{{Kind: kindCause, Node: selectValue(isCorrupted, 1, 2), Path: "announcement_mismatch"},
				f.buildView(func(view *epochView) {
					view.State, view.Members = "running", []memberView{{f.ids[1], "announcement_mismatch"}}
				})}
		}},
		"conflict of an honest member": {noConflict, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{markMalicious(isCorrupted), f.buildTranscript(f.buildMessage(2, "prevote", nil), f.buildMessage(2, "prevote", hashParts()))}
		}},
		"evidence against an honest member": {noConflict, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{markMalicious(isCorrupted), f.buildCall("GET /v1/epochs/1/evidence", fmt.Sprintf(`{"evidence":[{"offender":%q}]}`, f.ids[2]))}
		}},
		"complaint against an honest dealer": {noDisqualified, func(f *fixture, isCorrupted bool) []Entry {
			dealing := f.buildMessage(2, "dealing", nil)
			return []Entry{markMalicious(isCorrupted), f.buildTranscript(dealing, f.buildMessage(1, "complaint", dealing.Hash))}
		}},
	})
}
