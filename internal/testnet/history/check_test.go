//go:build e2e

package history

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// violationCase is a history with a violation. If exempt is set, the faults that it adds make the history valid.
type violationCase struct {
	guarantee     Guarantee
	message       string
	build, exempt func(*builder)
}

func loseDisk(node int) func(*builder) {
	return func(b *builder) { b.addFault(FaultDiskLost, 22, 24, node) }
}

func makeMalicious(node int) func(*builder) {
	return func(b *builder) { b.addFault(FaultMalicious, 1, deadlineSecond, node) }
}

// addPrunedRound serves round 1 of epoch 1, and replies 410 at second 500. Epoch 2 starts at second 400.
func addPrunedRound(b *builder) {
	b.announceEpoch(100, 2, b.keys[1:])
	b.addCall(301, nonMember, Call{Path: "/v1/epochs/1/beacon/public/1", Reply: encodeJSON(b.t, b.signRound(1))})
	b.addCall(500, nonMember, Call{Path: "/v1/epochs/1/beacon/public/1", Status: http.StatusGone})
}

var violationCases = map[string]violationCase{
	"two group keys": {UniqueKey, "reports group key", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded)
		b.addState(21, nonMember, api.StateCertified, func(e *api.Epoch) { e.GroupKey = b.commitments[1] })
	}, nil},
	"two qualified sets": {UniqueKey, "different commitments or qualified", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded)
		b.addState(21, 1, api.StateSucceeded, func(e *api.Epoch) { e.Qualified = []chain.ValidatorID{{1}} })
	}, nil},
	"other ceremony ID": {UniqueKey, "ceremony ID", func(b *builder) {
		b.addState(20, 0, api.StateRunning, func(e *api.Epoch) { e.CeremonyID = chain.Hash{1} })
	}, nil},
	"success without commitments": {DurableSuccess, "valid commitments", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded, func(e *api.Epoch) { e.Commitments = nil })
	}, nil},
	"share changes": {DurableSuccess, "public share", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded)
		b.addState(30, 0, api.StateSucceeded, func(e *api.Epoch) { e.PublicShare = b.shares[1].PublicShare() })
	}, nil},
	"signature with another share": {DurableSuccess, "partial signature", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded)
		b.addSignature(30, 0, b.shares[1])
	}, nil},
	"success lost in a restart": {DurableSuccess, "and later running", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded)
		b.addFault(FaultDown, 21, 25, 0)
		b.addState(30, 0, api.StateRunning)
	}, loseDisk(0)},
	"epoch lost in a restart": {DurableSuccess, "and later Not Found", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded)
		b.addCall(30, 0, Call{Path: "/v1/epochs/1", Status: http.StatusNotFound})
	}, loseDisk(0)},
	"success without certificate": {DurableSuccess, "no success certificate", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded)
		b.addCall(30, 0, Call{Path: "/v1/epochs/1/certificate", Status: http.StatusNotFound})
	}, loseDisk(0)},
	"certificate below the quorum": {DurableSuccess, "invalid success certificate", func(b *builder) {
		b.addCertificate(30, 0, chain.OutcomeSuccess, 2)
	}, nil},
	"no key with f faults": {TimelySuccess, "after the deadline", func(b *builder) {
		b.addFault(FaultDown, 0, 400, 3)
		b.addState(deadlineSecond+1, 0, api.StateTimedOut)
	}, func(b *builder) { b.addFault(FaultCutOff, 20, 30, 2) }},
	"success and failure": {CleanFailure, "reports failed", func(b *builder) {
		b.addState(20, nonMember, api.StateCertified)
		b.addState(deadlineSecond+1, 1, api.StateFailed)
	}, nil},
	"success without a quorum": {CleanFailure, "weight 2 was stopped", func(b *builder) {
		b.addFault(FaultDown, 1, 400, 2, 3)
		b.addState(20, 0, api.StateSucceeded)
	}, nil},
	"early failure": {CleanFailure, "before the deadline", func(b *builder) { b.addState(deadlineSecond-5, 0, api.StateFailed) }, nil},
	"running after the deadline": {CleanFailure, "still reports running", func(b *builder) {
		b.addState(deadlineSecond+11, 0, api.StateRunning)
	}, func(b *builder) { b.addFault(FaultPaused, 20, deadlineSecond+10, 0) }},
	"failure certificate with f aborts": {CleanFailure, "invalid failure certificate", func(b *builder) {
		b.addCertificate(deadlineSecond+1, 0, chain.OutcomeFailure, 1)
	}, nil},
	"failure without certificate": {CleanFailure, "served no certificate", func(b *builder) {
		b.addState(deadlineSecond+1, 0, api.StateFailed)
		b.addCall(deadlineSecond+2, 0, Call{Path: "/v1/epochs/1/certificate", Status: http.StatusNotFound})
	}, nil},
	"confirmation after the deadline": {CleanFailure, "confirmed after", func(b *builder) {
		b.addState(deadlineSecond+1, 0, api.StateTimedOut)
		b.addState(deadlineSecond+2, 0, api.StateTimedOut, func(e *api.Epoch) { e.Members[0].Confirmed = true })
	}, loseDisk(0)},
	"aborts meet without failure": {CleanFailure, "remains timed_out with aborts of weight 3", func(b *builder) {
		for _, second := range []int{deadlineSecond + 1, deadlineSecond + 12} {
			b.addState(second, 0, api.StateTimedOut, func(e *api.Epoch) {
				e.Members[0].Aborted, e.Members[1].Aborted, e.Members[2].Aborted = true, true, true
			})
		}
	}, nil},
	"members never abort": {CleanFailure, "fault-free members of weight 3", func(b *builder) {
		b.addFault(FaultCutOff, 1, 400, 3)
		for node := range 3 {
			b.addState(deadlineSecond+11, node, api.StateTimedOut)
		}
	}, func(b *builder) { b.addFault(FaultCutOff, 1, 400, 1) }},
	"two prevotes on different nodes": {ConsistentSigning, "conflicting prevote", func(b *builder) {
		b.addTranscript(1, api.SignedMessage{Kind: "prevote", Subject: chain.Hash{1}})
		b.addTranscript(2, api.SignedMessage{Kind: "prevote", Subject: chain.Hash{2}})
	}, loseDisk(0)},
	"confirmation and abort": {ConsistentSigning, "conflicting", func(b *builder) {
		b.addTranscript(1, api.SignedMessage{Kind: "confirmation"})
		b.addTranscript(2, api.SignedMessage{Kind: "abort"})
	}, func(b *builder) { b.addFault(FaultDiskLost, 20, 30, 0) }},
	"conflict in evidence": {ConsistentSigning, "conflicting report", func(b *builder) {
		b.addEvidence(api.Evidence{Kind: conflictEvidenceKind, Messages: []api.SignedMessage{{Kind: "report"}, {Kind: "report", Body: []byte{1}}}})
	}, nil},
	"new dealing after a lost disk": {ConsistentSigning, "conflicting dealing", func(b *builder) {
		loseDisk(0)(b)
		b.addTranscript(1, api.SignedMessage{Kind: "dealing", Body: []byte{1}})
		b.addTranscript(2, api.SignedMessage{Kind: "dealing", Body: []byte{2}})
	}, nil},
	"dealing hash changes": {ConsistentSigning, "reports dealing", func(b *builder) {
		b.addState(20, 0, api.StateRunning)
		b.addState(30, 0, api.StateRunning, func(e *api.Epoch) { e.DealingHash = chain.Hash{2} })
	}, nil},
	"disqualified member": {NoExclusion, "as disqualified", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded, func(e *api.Epoch) { e.Disqualified = []chain.ValidatorID{b.keys[1].ID()} })
	}, makeMalicious(1)},
	"accused member": {NoExclusion, "invalid_dealing evidence", func(b *builder) { b.addEvidence(api.Evidence{Kind: "invalid_dealing"}) }, nil},
	"returned member without certificate": {NoExclusion, "still reports running", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded)
		b.addFault(FaultDown, 1, 30, 1)
		b.addState(91, 1, api.StateRunning)
	}, func(b *builder) { b.addFault(FaultDown, 25, 90, 0) }},
	"returned member without share": {NoExclusion, "still reports certified", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded)
		b.addFault(FaultDown, 1, 30, 1)
		b.addState(400, 1, api.StateCertified)
	}, func(b *builder) { b.addFault(FaultPaused, 40, 100, 1) }},
	"older record after a restart": {NewestAddress, "replaced version 6", func(b *builder) {
		b.addTable(20, 6)
		b.addFault(FaultDown, 21, 25, 1)
		b.addTable(30, 5)
	}, loseDisk(1)},
	"record disappears": {NewestAddress, "with version 0", func(b *builder) { b.addTable(20, 6); b.addTable(30, 0) }, loseDisk(1)},
	"own version decreases": {NewestAddress, "replaced version 6", func(b *builder) {
		b.publishVersion(20, 6)
		b.publishVersion(30, 5)
	}, nil},
	"record not delivered after a heal": {NewestAddress, "holds version 5", func(b *builder) {
		b.addFault(FaultCutOff, 10, 30, 1)
		b.publishVersion(20, 6)
		b.addTable(91, 5)
	}, func(b *builder) { b.addFault(FaultCutOff, 29, 40, 0) }},
	"missing connection": {CompleteMesh, "no mesh connection", func(b *builder) { b.addPeers(181, 2, 3) },
		func(b *builder) { b.addFault(FaultCutOff, 20, 30, 0) }},
	"two connections": {CompleteMesh, "holds 2 mesh connections", func(b *builder) { b.addPeers(20, 0, 0, 2, 3) }, nil},
	"connection to a departed member": {CompleteMesh, "after the start of epoch 2", func(b *builder) {
		b.announceEpoch(100, 2, b.keys[1:])
		b.addCall(120, 1, Call{Path: "/v1/epochs/2", Reply: encodeJSON(b.t, b.describeSuccessor(api.StateCertified))})
		b.addPeers(100+deadlineSecond+11, 0, 2, 3, nonMember)
	}, func(b *builder) { b.addFault(FaultPaused, 390, 405, 1) }},
	"active committee leaves after a failed epoch": {CompleteMesh, "in epoch 1", func(b *builder) {
		b.addFailedSuccessor()
		b.addPeers(500, 2, 3, nonMember)
	}, func(b *builder) {
		b.addCall(490, 1, Call{Method: http.MethodDelete, Path: "/v1/epochs/1", Reply: []byte("{}")})
	}},
	"beacon stops after a failed epoch": {LiveBeacon, "no current round", func(b *builder) {
		b.addFailedSuccessor()
		b.addCall(500, nonMember, Call{Path: "/v1/beacon/latest", Status: http.StatusServiceUnavailable})
	}, func(b *builder) { b.addFault(FaultDown, 480, 490, 0) }},
	"non-member lacks a round": {LiveBeacon, "does not serve round 6", func(b *builder) {
		b.addFailedSuccessor()
		b.addCall(500, nonMember, Call{Path: "/v1/epochs/1/beacon/public/6", Status: http.StatusNotFound})
	}, func(b *builder) { b.addFault(FaultCutOff, 440, 460, nonMember) }},
	"own message is lost": {ConsistentSigning, "has lost its prevote", func(b *builder) {
		b.addTranscript(1, api.SignedMessage{Kind: "prevote"})
		b.addCall(110, 0, Call{Path: "/v1/epochs/1/transcript", Reply: encodeJSON(b.t, api.TranscriptReply{})})
	}, loseDisk(0)},
	"invalid round": {StableRounds, "invalid value", func(b *builder) {
		b.addFailedSuccessor()
		round := b.signRound(2)
		round.Round = 1
		b.addCall(301, 0, Call{Path: "/v1/epochs/1/beacon/public/1", Reply: encodeJSON(b.t, round)})
	}, nil},
	"served round disappears": {StableRounds, "later did not know it", func(b *builder) {
		b.addCall(301, nonMember, Call{Path: "/v1/epochs/1/beacon/public/1", Reply: encodeJSON(b.t, b.signRound(1))})
		b.addCall(305, nonMember, Call{Path: "/v1/epochs/1/beacon/public/1", Status: http.StatusNotFound})
	}, func(b *builder) { b.addFault(FaultDiskLost, 302, 303, nonMember) }},
	"round pruned after one successor": {StableRounds, "as pruned before", addPrunedRound,
		func(b *builder) { b.announceEpoch(150, 3, b.keys[1:]) }},
	"round pruned before the second successor starts": {StableRounds, "as pruned before", func(b *builder) {
		addPrunedRound(b)
		b.announceEpoch(250, 3, b.keys[1:])
	}, func(b *builder) { b.addFault(FaultWrongClock, 450, 460, nonMember) }},
	"round pruned for a failed successor": {StableRounds, "as pruned before", func(b *builder) {
		b.addFailedSuccessor()
		addPrunedRound(b)
		b.announceEpoch(150, 3, b.keys[1:])
	}, func(b *builder) { b.announceEpoch(160, 4, b.keys[1:]) }},
	"second key in a summary": {UniqueKey, "reports group key", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded)
		b.addSummary(21, nonMember, api.StateCertified, b.commitments[1])
	}, nil},
	"success without a key": {UniqueKey, "reports group key", func(b *builder) { b.addSummary(21, nonMember, api.StateCertified, chain.Point{}) }, nil},
	"share is lost": {DurableSuccess, "and later certified", func(b *builder) {
		b.addSummary(20, 0, api.StateSucceeded, b.commitments[0])
		b.addSummary(30, 0, api.StateCertified, b.commitments[0])
	}, loseDisk(0)},
	"outcome is lost on the second disk": {DurableSuccess, "reported certified, and later running", func(b *builder) {
		b.addState(15, 0, api.StateCertified)
		b.addFault(FaultDiskLost, 16, 17, 0)
		b.addState(20, 0, api.StateCertified)
		b.addSummary(30, 0, api.StateRunning, chain.Point{})
	}, loseDisk(0)},
	"certificate changes": {DurableSuccess, "changed after its success", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded)
		b.addCertificate(21, 0, chain.OutcomeSuccess, 3)
		b.addState(29, 0, api.StateSucceeded)
		b.addCertificate(30, 0, chain.OutcomeSuccess, 4)
	}, loseDisk(0)},
	"certificate contradicts a summary": {CleanFailure, "reports failed", func(b *builder) {
		b.addCertificate(21, 0, chain.OutcomeSuccess, 3)
		b.addSummary(deadlineSecond+1, 1, api.StateFailed, chain.Point{})
	}, nil},
	"two prevotes, and a disk lost after the deadline": {ConsistentSigning, "conflicting prevote", func(b *builder) {
		b.addFault(FaultDiskLost, deadlineSecond+1, deadlineSecond+2, 0)
		b.addTranscript(1, api.SignedMessage{Kind: "prevote", Subject: chain.Hash{1}})
		b.addTranscript(2, api.SignedMessage{Kind: "prevote", Subject: chain.Hash{2}})
	}, makeMalicious(0)},
	"two confirmations after a lost disk": {ConsistentSigning, "conflicting confirmation", func(b *builder) {
		loseDisk(0)(b)
		b.addTranscript(1, api.SignedMessage{Kind: "confirmation", Subject: chain.Hash{1}})
		b.addTranscript(2, api.SignedMessage{Kind: "confirmation", Subject: chain.Hash{2}})
	}, makeMalicious(0)},
	"evidence against an honest member": {NoExclusion, "conflicting_signatures evidence", func(b *builder) {
		makeMalicious(1)(b)
		b.addEvidence(api.Evidence{Kind: conflictEvidenceKind, Offender: b.keys[0].ID()})
	}, makeMalicious(0)},
	"acknowledged record is lost": {NewestAddress, "replaced version 6", func(b *builder) {
		b.publishVersion(20, 6)
		b.addCall(30, 0, Call{Path: "/v1/addresses", Reply: []byte("{}")})
	}, loseDisk(0)},
	"older record after concurrent reads": {NewestAddress, "replaced version 6", func(b *builder) {
		b.addTable(20, 6)
		b.addTable(20, 5)
		b.addTable(30, 5)
	}, loseDisk(1)},
	"invalid latest round": {StableRounds, "invalid value", func(b *builder) {
		b.addState(20, 0, api.StateSucceeded)
		b.addRound(301, 0, 1)
		round := b.signRound(2)
		round.Round = 1
		b.addCall(302, 0, Call{Path: "/v1/epochs/1/beacon/public/latest", Reply: encodeJSON(b.t, round)})
	}, nil},
	"event with a wrong due time": {StableRounds, "gives round 1 the time", func(b *builder) {
		b.addBeaconInfo(30)
		b.addRoundEvent(301, 1, b.announcement.EpochStart.Add(time.Millisecond))
	}, nil},
	"period changes": {StableRounds, "beacon parameters", func(b *builder) {
		b.addBeaconInfo(30)
		b.addBeaconInfo(4)
	}, nil},
}

func TestCheckerReportsEachViolation(t *testing.T) { runViolationCases(t, violationCases, 0) }

func runViolationCases(t *testing.T, cases map[string]violationCase, period chain.BeaconPeriod) {
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			b := newBuilderWithPeriod(t, false, period)
			testCase.build(b)
			result := b.checkHistory()
			if result.Err() == nil || !slices.ContainsFunc(result.Violations, func(violation Violation) bool {
				return violation.Guarantee == testCase.guarantee && strings.Contains(violation.Message, testCase.message)
			}) {
				t.Fatalf("violations are %v, expected %s with %q", result.Violations, testCase.guarantee, testCase.message)
			}
			if testCase.exempt != nil {
				testCase.exempt(b)
				require.NoError(t, b.checkHistory().Err())
			}
		})
	}
}

func buildValidHistory(t testing.TB) *builder {
	b := newBuilder(t, false)
	for node := range nonMember {
		b.addState(15, node, api.StateRunning)
		b.addState(20, node, api.StateSucceeded)
		b.addCall(deadlineSecond+20, node, Call{Path: "/v1/epochs/1", Status: http.StatusOK, Repeated: true})
		b.addCertificate(30, node, chain.OutcomeSuccess, 3)
		b.addSignature(30, node, b.shares[node])
		b.addTranscript(node, api.SignedMessage{Kind: "dealing", Body: []byte{1}})
		b.addTranscript(node, api.SignedMessage{Kind: "prevote", Round: uint32(node), Subject: chain.Hash{byte(node)}})
		b.addTranscript(node, api.SignedMessage{Kind: "complaint", Subject: chain.Hash{byte(node)}})
	}
	b.publishVersion(20, 6)
	b.addTable(21, 5)
	b.addTable(90, 6)
	b.addPeers(181, 0, 2, 3)
	b.announceEpoch(100, 2, b.keys[1:])
	b.addPeers(100+deadlineSecond+11, 2, 3, nonMember)
	return b
}

func TestValidHistoryExercisesEveryGuarantee(t *testing.T) {
	result := buildValidHistory(t).checkHistory()
	require.NoError(t, result.Err())
	if len(result.AssertionCounts) != 8 {
		t.Errorf("assertions are %v, expected some for each of G1 to G8", result.AssertionCounts)
	}
}

func TestFailedCallsCountAsFaultsOnlyIfFaultsAreExternal(t *testing.T) {
	for _, testCase := range []struct {
		externalFaults bool
		callError      string
		isValid        bool
	}{{true, "connection refused", true}, {false, "connection refused", false}, {true, errorCanceled, false}} {
		b := newBuilder(t, testCase.externalFaults)
		b.addCall(20, 2, Call{Path: "/v1/epochs/1", Error: testCase.callError})
		b.addCall(20, 3, Call{Path: "/v1/epochs/1", Error: testCase.callError})
		b.addState(deadlineSecond+1, 0, api.StateFailed)
		b.addCertificate(deadlineSecond+2, 0, chain.OutcomeFailure, 2)
		if err := b.checkHistory().Err(); (err == nil) != testCase.isValid {
			t.Errorf("%+v: result is %v", testCase, err)
		}
	}
}

func FuzzCheckHistory(f *testing.F) {
	f.Add(buildValidHistory(f).content.Bytes())
	f.Fuzz(func(t *testing.T, content []byte) {
		decoded := newRecord()
		if decodeEntries(bytes.NewReader(content), decoded.newReader().addEntry) != nil {
			return
		}
		result := checkRecord(decoded)
		for _, violation := range result.Violations {
			if result.AssertionCounts[violation.Guarantee] == 0 {
				t.Errorf("violation %v has no assertion", violation)
			}
		}
	})
}

func TestEpochIsCheckedAfterItsAnnouncementWasOnlyRead(t *testing.T) {
	b := newBuilder(t, true)
	b.content.Reset()
	b.addEntry(Entry{Header: &Header{ChainID: testChainID}})
	b.addState(20, 0, api.StateSucceeded)
	b.addState(30, 0, api.StateRunning)
	b.addCall(31, 0, Call{Path: "/v1/epochs/1/announcement", Reply: encodeJSON(t, b.announcement)})
	if violations := b.checkHistory().Violations; len(violations) != 1 || violations[0].Guarantee != DurableSuccess {
		t.Errorf("violations are %v, expected the lost success", violations)
	}
}
