package report

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/record"
	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

const hostCount = 4

var secretKey = big.NewInt(7)

// The only epoch of testPlan starts at 1 s, and has rounds at 11, 12, 13 and 14 s.
var testPlan = plan.Plan{
	Start: time.Unix(1_000_000, 0).UTC(), CommitteeSize: hostCount, Protocol: manifest.Protocol{ProtocolVersion: chain.ProtocolVersion2}, Burn: 250 * time.Millisecond,
	BlockInterval: time.Second, LeadTime: time.Second, AdoptionDelay: 10 * time.Second, IdleTime: 4 * time.Second,
}

func signRound(t *testing.T, round uint64) beacon.Signature {
	point, err := bls.HashToG2(beacon.RoundMessage(round), []byte(reference.SignatureDomain))
	require.NoError(t, err)
	return point.ScalarMultiplication(&point, secretKey).Bytes()
}

// buildFile returns the record of a host with one member. It computes for 2 s and then has its key, except that the
// last host's member needs another 2 s, which are steal time.
func buildFile(t *testing.T, index int) []record.Entry {
	keyAt, steal := 3*time.Second, 0
	if index == hostCount-1 {
		keyAt, steal = 5*time.Second, 2000
	}
	host := fmt.Sprint("host-", index)
	entries := []record.Entry{
		{At: -time.Second, Header: &record.Header{
			Plan: testPlan, Host: host, NodeCount: hostCount, Cores: []int{0},
			Placements: []plan.Placement{{Index: index, Name: fmt.Sprint("node-", index), Host: host, Role: plan.RoleAllEpochs}},
		}},
		{At: -time.Second, Process: record.ProcessStarted},
		{At: -time.Second, Process: record.ProcessServing},
		{At: -time.Second, UnitCosts: &record.UnitCosts{SignatureCheck: time.Millisecond}},
		{At: -time.Second, UnitCosts: &record.UnitCosts{SignatureCheck: 2 * time.Millisecond}},
		{At: -time.Millisecond, Baseline: record.Counters{"tuvara_store_commits_total": 10}},
		{At: 500 * time.Millisecond, Mesh: &record.Mesh{QuorumRoundTrip: 100 * time.Millisecond}},
		{At: 2 * time.Second, Phase: api.PhaseVerifying},
		{At: keyAt, Phase: api.PhaseDone},
		{At: keyAt, Usage: &record.Usage{Interval: keyAt - time.Second, Cores: map[int][4]int{0: {2000, steal}}, Nodes: map[int][2]int{index: {1500, 500}}}},
		{At: keyAt + time.Second, Ceremony: &record.Ceremony{Threshold: 2, DealerCount: 4, Counters: record.Counters{"tuvara_store_commits_total": 35}}},
	}
	for round := uint64(1); round <= 4; round++ {
		at := time.Duration(10+round)*time.Second + time.Duration(index+1)*10*time.Millisecond
		entries = append(entries, record.Entry{At: at, Round: round, Signature: signRound(t, round)})
	}
	groupKey := new(bls.G1Affine).ScalarMultiplicationBase(secretKey).Bytes()
	entries = append(entries, record.Entry{At: 20 * time.Second, GroupKey: groupKey}, record.Entry{At: 21 * time.Second, IsEnd: true})
	for entryIndex := range entries {
		entries[entryIndex].Node = index
		entries[entryIndex].Epoch = 1
	}
	return entries
}

// writeRun writes the files of all hosts, after change has edited them, and returns their directory.
func writeRun(t *testing.T, change func(files [][]record.Entry) [][]record.Entry) string {
	var files [][]record.Entry
	for index := range hostCount {
		files = append(files, buildFile(t, index))
	}
	directory := t.TempDir()
	for _, entries := range change(files) {
		output, err := record.Create(directory, entries[0].At, entries[0].Header)
		require.NoError(t, err)
		for _, entry := range entries[1:] {
			output.Add(entry)
		}
		require.NoError(t, output.Close())
	}
	return directory
}

func keepFiles(files [][]record.Entry) [][]record.Entry { return files }

func findEntry(entries []record.Entry, condition func(record.Entry) bool) *record.Entry {
	return &entries[slices.IndexFunc(entries, condition)]
}

func isSecondRound(entry record.Entry) bool { return entry.Round == 2 }

func expectNumbers(t *testing.T, actualAndExpected map[string][2]Number) {
	t.Helper()
	for name, pair := range actualAndExpected {
		if isClose := math.Abs(float64(pair[0]-pair[1])) < 1e-6; !isClose {
			t.Errorf("%s is %v, expected %v", name, pair[0], pair[1])
		}
	}
}

func TestReportOfKnownRecords(t *testing.T) {
	report, err := Build(writeRun(t, keepFiles))
	require.NoError(t, err)
	require.NoError(t, report.Err())
	h := report.Handovers[0]
	expectNumbers(t, map[string][2]Number{
		"median time to key": {h.TimeToKey.Median, 2}, "last time to key": {h.TimeToKey.Max, 4}, "without steal": {h.TimeToKeyWithoutSteal.Max, 2},
		"limit": {h.Limit.Total, 4*0.25 + (4+6*3)*0.001}, "message delays": {h.Limit.MessageDelays, 0.35}, "lead time": {h.LeadTimeNeeded.Max, 0.5},
		"end of dealing": {h.Phases[0].Finished.Max, 1}, "computing while dealing": {h.Phases[0].Use.Computing, (3*0.75 + 0.375) / 4},
		"CPU time": {h.Cost.CPUSeconds.Max, 2}, "commits": {h.Cost.CommitCount.Max, 25},
		"median round": {h.Latency[0].All.Median, 20}, "slowest round": {h.Latency[0].All.P99, 40}, "verified rounds": {Number(report.Checks.RoundCount), 16},
	})
	if !strings.Contains(h.Tail.Cause, "steal time") || h.Tail.LastTenth.TopHost != "host-3" {
		t.Errorf("the tail is %+v, expected steal time on host-3", h.Tail)
	}
	if markdown := report.FormatMarkdown(); !strings.Contains(markdown, "| 1, first | 4 | 2.00 / 4.00 / 4.00 | 2.00 / 2.00 / 2.00 | 1.02 | 2.0 |") {
		t.Errorf("the first table lacks the expected row:\n%s", markdown)
	}
	require.NoError(t, xml.Unmarshal([]byte(report.formatPlot()), &struct{}{}))
}

func TestLatencyIsAlsoGivenWithoutHostsWithStealTime(t *testing.T) {
	report, err := Build(writeRun(t, func(files [][]record.Entry) [][]record.Entry {
		for index, steal := range map[int]int{2: 380, 3: 420} {
			usage := &record.Usage{Interval: 2 * time.Second, Cores: map[int][4]int{0: {0, steal}}}
			files[index] = slices.Insert(files[index], 1, record.Entry{At: 13 * time.Second, Usage: usage})
		}
		return files
	}))
	require.NoError(t, err)
	windows := report.Handovers[0].Latency
	expectNumbers(t, map[string][2]Number{
		"slowest round": {windows[0].All.Max, 40}, "without the last host": {windows[0].LowSteal.Max, 30},
		"omitted hosts": {Number(windows[0].HighStealHostCount), 1}, "slowest round of the next window": {windows[1].LowSteal.Max, 40},
	})
}

func TestFloorIncludesOwnStealTimeAndThatOfTheQuorum(t *testing.T) {
	// The bare burn takes 1 s.
	report, err := Build(writeRun(t, keepFiles))
	require.NoError(t, err)
	expectNumbers(t, map[string][2]Number{"last above the floor": {report.Handovers[0].AboveFloor.Max, 1}})

	// With member 0 paused, all wait for the member with 2 s of steal time.
	report, err = Build(writeRun(t, func(files [][]record.Entry) [][]record.Entry {
		files[0] = slices.Insert(files[0], 7, record.Entry{At: time.Second, Process: record.ProcessPaused})
		for _, entries := range files {
			findEntry(entries, func(entry record.Entry) bool { return entry.Phase == api.PhaseDone }).At = 5 * time.Second
		}
		return files
	}))
	require.NoError(t, err)
	expectNumbers(t, map[string][2]Number{"last above the quorum's floor": {report.Handovers[0].AboveFloor.Max, 1}})
}

func TestTimelineSurvivesAPowerLoss(t *testing.T) {
	report, err := Build(writeRun(t, func(files [][]record.Entry) [][]record.Entry {
		entries := files[hostCount-1]
		keyIndex := slices.IndexFunc(entries, func(entry record.Entry) bool { return entry.Phase == api.PhaseDone })
		restart := slices.Clone(entries[:3])
		for index := range restart {
			restart[index].At = 4 * time.Second
		}
		restart = append(restart, record.Entry{At: 4 * time.Second, Node: hostCount - 1, Epoch: 1, HeldDealingCount: 1},
			record.Entry{At: 4250 * time.Millisecond, Node: hostCount - 1, Epoch: 1, Mesh: &record.Mesh{}})
		return append(files[:hostCount-1], entries[:keyIndex], slices.Concat(restart, entries[keyIndex:]))
	}))
	require.NoError(t, err)
	require.NoError(t, report.Err())
	h := report.Handovers[0]
	expectNumbers(t, map[string][2]Number{
		"end of dealing": {h.Phases[0].Finished.Max, 1}, "last restart": {h.LastRestart, 3}, "limit": {h.Limit.Total, 4.022},
		"first mesh": {h.Mesh.Max, 0.5}, "mesh after the restart": {h.MeshAfterRestart.Max, 0.25},
		"lacked dealings":           {h.Cost.LackedMiB.Max * mebibyte, Number(3 * layout.DealingSize(2, hostCount))},
		"commits since the restart": {h.Cost.CommitCount.Max, 35}, "members killed while verifying": {Number(h.FaultPhases["Verifying"]), 1},
	})
	if !strings.Contains(h.Tail.Cause, "restarted") {
		t.Errorf("the cause is %q, expected the restart", h.Tail.Cause)
	}
}

func TestReportNamesEachFailedCheck(t *testing.T) {
	hasKey := func(entry record.Entry) bool { return entry.GroupKey != chain.Point{} }
	for expected, change := range map[string]func(entries []record.Entry) []record.Entry{
		"round 2 of epoch 1: ": func(entries []record.Entry) []record.Entry {
			findEntry(entries, isSecondRound).Signature = signRound(t, 3)
			return entries
		},
		"before its release": func(entries []record.Entry) []record.Entry {
			findEntry(entries, isSecondRound).At -= time.Second
			return entries
		},
		"two keys": func(entries []record.Entry) []record.Entry {
			findEntry(entries, hasKey).GroupKey[5]++
			return entries
		},
		"lack 1 rounds":               func(entries []record.Entry) []record.Entry { return slices.DeleteFunc(entries, isSecondRound) },
		"1 nodes lack a verified key": func(entries []record.Entry) []record.Entry { return slices.DeleteFunc(entries, hasKey) },
		"host-1 has not completed":    func(entries []record.Entry) []record.Entry { return entries[:6] },
		"cover 3 of 4 nodes":          func([]record.Entry) []record.Entry { return nil },
	} {
		report, err := Build(writeRun(t, func(files [][]record.Entry) [][]record.Entry {
			files[1] = change(files[1])
			return slices.DeleteFunc(files, func(entries []record.Entry) bool { return entries == nil })
		}))
		require.NoError(t, err)
		if err := report.Err(); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(report.FormatMarkdown(), expected) {
			t.Errorf("error is %v, expected %q in it and in the Markdown", err, expected)
		}
		_, err = json.Marshal(report)
		require.NoError(t, err)
		require.NoError(t, xml.Unmarshal([]byte(report.formatPlot()), &struct{}{}))
	}
}

func TestReportWarnsOfAKeyAfterTheAdoption(t *testing.T) {
	for keyAt, isLate := range map[time.Duration]bool{10 * time.Second: false, 12 * time.Second: true} {
		report, err := Build(writeRun(t, func(files [][]record.Entry) [][]record.Entry {
			findEntry(files[0], func(entry record.Entry) bool { return entry.Phase == api.PhaseDone }).At = keyAt
			return files
		}))
		require.NoError(t, err)
		if hasWarning := strings.Contains(report.FormatMarkdown(), "Epoch 1 was adopted after 10s"); hasWarning != isLate {
			t.Errorf("with a key at %s the warning's presence is %t, expected %t", keyAt, hasWarning, isLate)
		}
	}
}

func TestBuildRefusesRecordsOfTwoRuns(t *testing.T) {
	_, err := Build(writeRun(t, func(files [][]record.Entry) [][]record.Entry {
		files[2][0].Header.Plan.BlockInterval /= 2
		return files
	}))
	if err == nil || !strings.Contains(err.Error(), "equal flags") {
		t.Errorf("error for two plans is %v", err)
	}
	if _, err := Build(writeRun(t, keepFiles), writeRun(t, keepFiles)); err == nil || !strings.Contains(err.Error(), "a copy") {
		t.Errorf("error for a copy is %v", err)
	}
}

func TestTruncatedFileIsReadUpToItsLastCompleteEntry(t *testing.T) {
	directory := writeRun(t, keepFiles)
	paths, err := filepath.Glob(filepath.Join(directory, "host-1*"))
	require.NoError(t, err)
	info, err := os.Stat(paths[0])
	require.NoError(t, err)
	for size := info.Size() * 3 / 4; size >= 0; size -= 16 {
		require.NoError(t, os.Truncate(paths[0], size))
		report, err := Build(directory)
		require.NoError(t, err)
		if report.Err() == nil {
			t.Fatalf("a file with %d of %d bytes passed every check", size, info.Size())
		}
	}
}
