package main

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const mebibyte = 1 << 20

// phaseSpan is one phase of one member, in seconds after ceremony_start.
type phaseSpan struct {
	phase      api.Phase
	begin, end float64
}

// samples collects one value per member for each quantity, in the order of first use.
type samples struct {
	names  []string
	values map[string][]float64
}

func (s *samples) add(name string, value float64) {
	if s.values[name] == nil {
		s.names = append(s.names, name)
	}
	s.values[name] = append(s.values[name], value)
}

func listPhaseSpans(epoch api.Epoch) []phaseSpan {
	var spans []phaseSpan
	for index := 1; index < len(epoch.Timeline); index++ {
		change := epoch.Timeline[index-1]
		if end := epoch.Timeline[index].At.Sub(epoch.CeremonyStart).Seconds(); end > 0 {
			spans = append(spans, phaseSpan{change.Phase, max(0, change.At.Sub(epoch.CeremonyStart).Seconds()), end})
		}
	}
	return spans
}

func printBreakdown(output io.Writer, result *observer.EpochResult) error {
	collected := samples{values: map[string][]float64{}}
	for _, member := range result.Members {
		if !member.Excluded {
			collected.addPhases(member.Epoch)
			collected.addResources(member)
		}
	}
	if err := collected.addExcess(result); err != nil {
		return err
	}
	report := result.Report
	fmt.Fprintf(output, "epoch %d %s: key %.2f s; %d succeeded, %d qualified, %d disqualified\n",
		report.Epoch, report.Outcome, report.TimeToKeySeconds,
		report.SucceededCount, report.QualifiedCount, report.DisqualifiedCount)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "per member\tmin\tmedian\tmax")
	for _, name := range collected.names {
		values := slices.Sorted(slices.Values(collected.values[name]))
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f\n", name, values[0], values[len(values)/2], values[len(values)-1])
	}
	return table.Flush()
}

func (s *samples) addPhases(epoch api.Epoch) {
	durations, end := map[api.Phase]float64{}, 0.0
	for _, span := range listPhaseSpans(epoch) {
		durations[span.phase] += span.end - span.begin
		end = span.end
	}
	s.add("time to key, s", end)
	for _, style := range phaseStyles {
		s.add(string(style.phase)+", s", durations[style.phase])
	}
	s.add("round of first decision", float64(epoch.DealingRound))
	s.add("round of second decision", float64(epoch.ComplaintRound))
	s.add("burn CPU, s", epoch.BurnCPUSeconds)
	s.add("dealing checks, s", epoch.CheckSeconds)
}

// addResources covers the time from the announcement, or from a later start of the process, to the last snapshot.
func (s *samples) addResources(member observer.MemberResult) {
	if member.After == nil {
		return
	}
	before, after := parseMetrics(member.Before), parseMetrics(member.After)
	if before["process_start_time_seconds"] != after["process_start_time_seconds"] {
		clear(before)
	}
	computeIncrease := func(name string) float64 { return after[name] - before[name] }
	s.add("node CPU, s", computeIncrease("process_cpu_seconds_total"))
	s.add("commits", computeIncrease("tuvara_store_commits_total"))
	s.add("commit time, s", computeIncrease("tuvara_store_commit_seconds_total"))
	s.add("frames sent", computeIncrease(`tuvara_transport_frames_total{direction="sent"}`))
	s.add("sent, MiB", computeIncrease(`tuvara_transport_bytes_total{direction="sent"}`)/mebibyte)
	s.add("mesh dials", computeIncrease("tuvara_mesh_dials_total"))
	s.add("resident memory, MiB", after["process_resident_memory_bytes"]/mebibyte)
}

func parseMetrics(snapshot *observer.Snapshot) map[string]float64 {
	values := map[string]float64{}
	if snapshot == nil {
		return values
	}
	for line := range strings.Lines(snapshot.Metrics) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[name] = value
		}
	}
	return values
}
