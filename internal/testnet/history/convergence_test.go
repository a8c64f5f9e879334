//go:build e2e

package history

import (
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

var sampledOwner = chain.ValidatorID{1}

func buildSample(instance string, version uint64, atMs int64) Sample {
	return Sample{At: time.UnixMilli(atMs), Instance: instance, Owner: sampledOwner, Version: version}
}

func buildOutage(beginSeconds, endSeconds int64, isRestart bool) Outage {
	return Outage{Begin: time.Unix(beginSeconds, 0), End: time.Unix(endSeconds, 0), IsRestart: isRestart}
}

// buildConvergenceLog returns a valid log in which node b misses one record during an outage from 10 to 100 s.
func buildConvergenceLog() (*convergenceLog, []Outage) {
	log := &convergenceLog{samples: []Sample{
		buildSample("a", 2, 2010), buildSample("a", 3, 20_010), buildSample("b", 2, 2500), buildSample("b", 3, 107_000),
		{At: time.Unix(1, 0), Instance: "a", IsMeshComplete: true},
		{At: time.Unix(30, 0), Instance: "a"},
		{At: time.Unix(112, 0), Instance: "a", IsMeshComplete: true},
	}}
	log.addPublication(sampledOwner, 2, time.Unix(2, 0))
	log.addPublication(sampledOwner, 3, time.Unix(20, 0))
	return log, []Outage{buildOutage(10, 100, false)}
}

func TestConvergenceCountsFromTheEndOfAnOutage(t *testing.T) {
	a := analyzeConvergence(buildConvergenceLog())
	if len(a.violations) > 0 || !slices.Equal(a.periods[0].Latency, Delays{10 * time.Millisecond, 500 * time.Millisecond}) ||
		!slices.Equal(a.periods[1].Backlog, Delays{7 * time.Second}) || !slices.Equal(a.periods[1].Mesh, Delays{12 * time.Second}) {
		t.Errorf("expected latencies of 10 and 500 ms, a backlog of 7 s and a mesh in 12 s, got:\n%sviolations: %v", a.periods, a.violations)
	}
}

func TestConvergenceReportsViolations(t *testing.T) {
	for name, test := range map[string]struct {
		corrupt  func(*convergenceLog)
		expected Guarantee
	}{
		"late record": {func(l *convergenceLog) { l.samples[3].At = time.UnixMilli(160_001) }, NewestAddress},
		"lost record": {func(l *convergenceLog) { l.samples = slices.Delete(l.samples, 3, 4) }, NewestAddress},
		"regression":  {func(l *convergenceLog) { l.samples = append(l.samples, buildSample("a", 2, 150_000)) }, NewestAddress},
		"no changes":  {func(l *convergenceLog) { l.samples = l.samples[4:] }, NewestAddress},
		"late mesh":   {func(l *convergenceLog) { l.samples[6].At = time.UnixMilli(280_001) }, CompleteMesh},
		"no mesh":     {func(l *convergenceLog) { l.samples = l.samples[:6] }, CompleteMesh},
	} {
		log, outages := buildConvergenceLog()
		test.corrupt(log)
		if violations := analyzeConvergence(log, outages).violations; len(violations) != 1 || violations[0].Guarantee != test.expected {
			t.Errorf("%s: violations are %v, expected one of %s", name, violations, test.expected)
		}
	}
}

func TestRestartRecordIsTimedFromTheRestart(t *testing.T) {
	earlyRestart, restart, partition := buildOutage(10, 20, true), buildOutage(100, 110, true), buildOutage(100, 110, false)
	for name, test := range map[string]struct {
		outages       []Outage
		shownAtMs     int64
		expectedCount int
	}{
		"timely":                     {[]Outage{restart}, 111_000, 0},
		"late":                       {[]Outage{restart}, 171_000, 1},
		"late until a partition":     {[]Outage{earlyRestart, partition}, 111_000, 1},
		"late until another restart": {[]Outage{earlyRestart, restart}, 111_000, 1},
	} {
		log := &convergenceLog{samples: []Sample{buildSample("a", 2, 2100), buildSample("a", 3, test.shownAtMs)}}
		if violations := analyzeConvergence(log, test.outages).violations; len(violations) != test.expectedCount {
			t.Errorf("%s: violations are %v, expected %d", name, violations, test.expectedCount)
		}
	}
}

func TestRecordThatNoCallReturnedIsTimedFromItsCause(t *testing.T) {
	causeAt := time.Unix(10, 0)
	for name, cause := range map[string]Entry{
		"restart":            {Fault: &Fault{At: causeAt, Kind: FaultDown, Nodes: []chain.ValidatorID{sampledOwner}}},
		"call without reply": {Call: &Call{Node: sampledOwner, Start: causeAt, Method: http.MethodPut, Path: "/v1/node/addresses", Error: "timeout"}},
	} {
		for shownAtMs, expectedCount := range map[int64]int{70_000: 0, 70_001: 1} {
			b, previous, sample := newBuilder(t, false), buildSample("a", 2, 2100), buildSample("a", 3, shownAtMs)
			for _, entry := range []Entry{{Sample: &previous}, cause, {Sample: &sample}} {
				b.addEntry(entry)
			}
			decoded := newRecord()
			require.NoError(t, decodeEntries(&b.content, decoded.newReader().addEntry))
			if violations := analyzeConvergence(&decoded.convergence, nil).violations; len(violations) != expectedCount {
				t.Errorf("%s, shown at %d ms: violations are %v, expected %d", name, shownAtMs, violations, expectedCount)
			}
		}
	}
}

func TestOutageOutsideTheFaultWindowIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	synctest.Test(t, func(t *testing.T) {
		recorder, err := NewRecorder(path, Header{ChainID: "test"})
		require.NoError(t, err)
		begin := time.Now()
		recorder.BeginFault(FaultExternal, []chain.ValidatorID{sampledOwner})
		end := <-time.After(time.Hour)
		recorder.EndFault(FaultExternal, []chain.ValidatorID{sampledOwner})
		require.NoError(t, recorder.Close())
		for outage, isAllowed := range map[Outage]bool{
			{Begin: begin.Add(time.Minute), End: end.Add(-time.Minute)}:  true,
			{Begin: begin.Add(-time.Minute), End: end.Add(-time.Minute)}: false,
			{Begin: begin.Add(time.Minute), End: end.Add(time.Minute)}:   false,
		} {
			if _, _, err := MeasureConvergence(path, []Outage{outage}); (err == nil) != isAllowed {
				t.Errorf("outage %v gives the error %v; it is allowed: %t", outage, err, isAllowed)
			}
		}
	})
}
