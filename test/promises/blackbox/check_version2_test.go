//go:build e2e

package blackbox

import (
	"testing"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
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
		"evidence without a conflict": {validEvidence, func(f *fixture, isCorrupted bool) []Entry {
			messages := []reference.SignedMessage{f.buildMessage(2, "prevote", nil), f.buildMessage(2, selectValue(isCorrupted, "prevote", "precommit"), reference.HashParts())}
			return []Entry{f.buildCall("GET /v1/epochs/1/evidence", encodeJSON(evidenceList{[]evidence{{"conflicting_signatures", f.ids[2], messages}}}))}
		}},
		"empty list on a non-member": {dealerLists, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{{Kind: kindAnnounce, Announcement: &announcement{reference.Announcement{Epoch: 2}}},
				f.buildCall("GET /v1/epochs/2", selectValue(isCorrupted, "{}", `{"absent":[]}`))}
		}},
		"lost start": {activeEpoch, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{f.buildStatus(0), f.buildStatus(1), f.buildStatus(selectValue(isCorrupted, 1, 0))}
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
		"complaint against an honest dealer": {noDisqualified, func(f *fixture, isCorrupted bool) []Entry {
			dealing := f.buildMessage(2, "dealing", nil)
			return []Entry{markMalicious(isCorrupted), f.buildTranscript(dealing, f.buildMessage(1, "complaint", dealing.Hash))}
		}},
	})
}
