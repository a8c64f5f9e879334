//go:build linux

package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// columns return NaN where a trial has no value.
var columns = []struct {
	title, format string
	getValue      func(result) float64
}{
	{"Wall time / burn", "%.3f", func(r result) float64 { return r.divideByBurn(r.elapsed) }},
	{"CPU time / burn", "%.3f", func(r result) float64 { return r.divideByBurn(r.nodeCPU) }},
	{"Heartbeat p50, ms", "%.2f", func(r result) float64 { return computePercentile(r.heartbeats, 0.5) }},
	{"Heartbeat p99, ms", "%.1f", func(r result) float64 { return computePercentile(r.heartbeats, 0.99) }},
	{"Heartbeat max, ms", "%.0f", func(r result) float64 { return computePercentile(r.heartbeats, 1) }},
	{"200 ms job p50, ms", "%.0f", func(r result) float64 { return computePercentile(r.coTenantJobs, 0.5) }},
	{"200 ms job p90, ms", "%.0f", func(r result) float64 { return computePercentile(r.coTenantJobs, 0.9) }},
	{"200 ms job max, ms", "%.0f", func(r result) float64 { return computePercentile(r.coTenantJobs, 1) }},
}

// divideByBurn returns infinity for a trial that timed out.
func (r result) divideByBurn(duration time.Duration) float64 {
	if r.elapsed == 0 {
		return math.Inf(1)
	}
	return duration.Seconds() / getFloor().Seconds()
}

// computePercentile returns milliseconds, by the nearest-rank method.
func computePercentile(samples []time.Duration, fraction float64) float64 {
	if len(samples) == 0 {
		return math.NaN()
	}
	sorted := slices.Sorted(slices.Values(samples))
	return sorted[int(math.Ceil(fraction*float64(len(sorted))))-1].Seconds() * 1000
}

// printReport prints a Markdown table whose cells are "median (worst)" over the repeats.
func printReport(trials []trial, results [][]result) {
	fmt.Print("| Co-tenant | Design |")
	for _, column := range columns {
		fmt.Printf(" %s |", column.title)
	}
	fmt.Printf("\n|%s\n", strings.Repeat("---|", 2+len(columns)))
	specialValues := strings.NewReplacer("NaN (NaN)", "", "+Inf (+Inf)", "timeout", "+Inf", "timeout")
	for index, trial := range trials {
		fmt.Printf("| %s | %s |", trial.coTenant, trial.design)
		for _, column := range columns {
			var values []float64
			for _, result := range results[index] {
				values = append(values, column.getValue(result))
			}
			slices.Sort(values)
			fmt.Print(specialValues.Replace(fmt.Sprintf(" "+column.format+" ("+column.format+") |", values[len(values)/2], values[len(values)-1])))
		}
		fmt.Println()
	}
}
