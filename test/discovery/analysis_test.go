package main

import (
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/history"
)

var testFaults = []fault{{begin: 10_000, end: 100_000}}

// buildRecording returns a valid recording in which node b misses one record during the fault.
func buildRecording() *recording {
	return &recording{
		Start: 1000, End: 200_000,
		Tables: []*tableLog{
			{Node: "a", Updates: []tableUpdate{{0, 2000, 2010}, {0, 20_000, 20_010}}},
			{Node: "b", Updates: []tableUpdate{{0, 2000, 2500}, {0, 20_000, 107_000}}},
		},
		Meshes: []*meshLog{{Node: "a", Samples: []meshSample{{1000, true}, {30_000, false}, {112_000, true}}}},
	}
}

func TestAnalysisMeasuresFromTheEndOfAFault(t *testing.T) {
	a := analyzeRecording(buildRecording(), testFaults)
	if len(a.violations) > 0 || !slices.Equal(a.periods[0].latency, delays{10, 500}) ||
		!slices.Equal(a.periods[1].backlog, delays{7000}) || !slices.Equal(a.periods[1].mesh, delays{12_000}) {
		t.Errorf("expected latencies of 10 and 500 ms, a backlog of 7 s and a mesh in 12 s, got:\n%sviolations: %v", a, a.violations)
	}
}

func TestAnalysisReportsViolations(t *testing.T) {
	for name, test := range map[string]struct {
		corrupt  func(*recording)
		expected history.Guarantee
	}{
		"late record": {func(r *recording) { r.Tables[1].Updates[1].At = 160_001 }, history.NewestAddress},
		"lost record": {func(r *recording) { r.Tables[1].Updates = r.Tables[1].Updates[:1] }, history.NewestAddress},
		"regression":  {func(r *recording) { r.Tables[0].addUpdate(tableUpdate{0, 2000, 150_000}, 20_000, []int64{20_000}) }, history.NewestAddress},
		"no changes":  {func(r *recording) { r.Tables = nil }, history.NewestAddress},
		"late mesh":   {func(r *recording) { r.Meshes[0].Samples[2].At = 280_001 }, history.CompleteMesh},
		"no mesh":     {func(r *recording) { r.Meshes[0].Samples = r.Meshes[0].Samples[:2] }, history.CompleteMesh},
	} {
		recorded := buildRecording()
		test.corrupt(recorded)
		if violations := analyzeRecording(recorded, testFaults).violations; len(violations) != 1 || violations[0].Guarantee != test.expected {
			t.Errorf("%s: violations are %v, expected one of %s", name, violations, test.expected)
		}
	}
}

func TestParseFaultsRejectsInvalidIntervals(t *testing.T) {
	for _, arguments := range [][]string{{"10"}, {"a-b"}, {"20-10"}, {"0-10"}, {"10-201"}, {"10-30", "20-40"}} {
		if faults, err := parseFaults(arguments, buildRecording()); err == nil {
			t.Errorf("parseFaults(%q) returned %v, expected an error", arguments, faults)
		}
	}
}

func TestRestartRecordIsTimedFromTheRestart(t *testing.T) {
	for shownAt, expectedCount := range map[int64]int{111_000: 0, 171_000: 1} {
		recorded := &recording{Start: 1000, End: 200_000, Tables: []*tableLog{
			{Node: "a", Updates: []tableUpdate{{0, 2000, 2100}, {0, 2001, shownAt}}},
		}}
		if violations := analyzeRecording(recorded, []fault{{100_000, 110_000}}).violations; len(violations) != expectedCount {
			t.Errorf("a record shown at %d ms gives %v, expected %d violations", shownAt, violations, expectedCount)
		}
	}
}
