//go:build e2e

package faults

import (
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/api"
)

func TestEveryListedScenarioParses(t *testing.T) {
	for _, name := range append(ListScenarios(), " Kill:DEALING\r") {
		if scenario, err := ParseScenario(name); err != nil || !slices.Contains(triggerPhases, scenario.phase) {
			t.Errorf("%q gives %+v with error %v", name, scenario, err)
		}
	}
	for _, name := range []string{"", "kill:", "kill:done", "no-quorum:dealing", "kill:dealing:dealing"} {
		if _, err := ParseScenario(name); err == nil {
			t.Errorf("%q was accepted", name)
		}
	}
}

func TestSplitSizesAt150(t *testing.T) {
	expected := [][]int{{101, 49}, {100, 50}, {75, 75}, {38, 38, 37, 37}}
	for index, sizeSides := range []sizeFunc{sizeWithQuorum, sizeBelowQuorum, sizeEqually(2), sizeEqually(4)} {
		if sizes := sizeSides(150, 49); !slices.Equal(sizes, expected[index]) {
			t.Errorf("sizes are %v, expected %v", sizes, expected[index])
		}
	}
}

func TestExpectedStatesDuringSplitAt150(t *testing.T) {
	for _, testCase := range []struct {
		side                signatureCounts
		totalConfirmedCount int
		expected            []api.State
	}{
		{signatureCounts{abortedCount: 76}, 0, []api.State{api.StateFailed}},
		{signatureCounts{abortedCount: 75}, 75, []api.State{api.StateTimedOut}},
		{signatureCounts{confirmedCount: 100}, 100, []api.State{api.StateTimedOut}},
		{signatureCounts{confirmedCount: 101}, 101, []api.State{api.StateSucceeded}},
		{signatureCounts{confirmedCount: 100}, 101, []api.State{api.StateSucceeded, api.StateCertified, api.StateTimedOut}},
	} {
		states := selectStatesDuringSplit(testCase.side, signatureCounts{confirmedCount: testCase.totalConfirmedCount}, 150, 49)
		if !slices.Equal(states, testCase.expected) {
			t.Errorf("%+v: states are %v", testCase, states)
		}
	}
}
