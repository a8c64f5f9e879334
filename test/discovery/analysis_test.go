package main

import (
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/testnet/history"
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
	for _, arguments := range [][]string{{"10"}, {"a-b"}, {"10-20:pause"}, {"20-10"}, {"0-10"}, {"10-201"}, {"10-30", "20-40"}} {
		if faults, err := parseFaults(arguments, buildRecording()); err == nil {
			t.Errorf("parseFaults(%q) returned %v, expected an error", arguments, faults)
		}
	}
}

func TestRestartRecordIsTimedFromTheRestart(t *testing.T) {
	for name, test := range map[string]struct {
		faults                   []string
		previousVersion, shownAt int64
		expectedCount            int
	}{
		"timely":                     {[]string{"100-110:restart"}, 2000, 111_000, 0},
		"late":                       {[]string{"100-110:restart"}, 2000, 171_000, 1},
		"shown before the restart":   {[]string{"100-110:restart"}, 2000, 99_000, 1},
		"partition only":             {[]string{"100-110"}, 2000, 111_000, 1},
		"late until a partition":     {[]string{"10-20:restart", "100-110"}, 2000, 111_000, 1},
		"late until another restart": {[]string{"10-20:restart", "100-110:restart"}, 2000, 111_000, 1},
		"change before the window":   {[]string{"100-110:restart"}, 500, 171_000, 1},
	} {
		recorded := &recording{Start: 1000, End: 200_000, Tables: []*tableLog{
			{Node: "a", Updates: []tableUpdate{{1, 2000, 2100}, {0, test.previousVersion, 2100}, {0, test.previousVersion + 1, test.shownAt}}},
		}}
		faults, err := parseFaults(test.faults, recorded)
		if err != nil {
			t.Fatal(err)
		}
		if violations := analyzeRecording(recorded, faults).violations; len(violations) != test.expectedCount {
			t.Errorf("%s: violations are %v, expected %d", name, violations, test.expectedCount)
		}
	}
}
