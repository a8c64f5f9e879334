package report

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
)

const (
	plotFileName = "report.svg"
	// maxListedProblemCount limits the problems in the Markdown and in an error. The JSON has all.
	maxListedProblemCount = 10
)

// Report is the result of one run.
type Report struct {
	Plan      plan.Plan `json:"plan"`
	NodeCount int       `json:"node_count"`
	HostCount int       `json:"host_count"`
	// Executables lists the distinct hashes of the hosts' executables.
	Executables []string   `json:"executables"`
	Handovers   []Handover `json:"epochs"`
	Checks      Checks     `json:"checks"`

	// rounds holds the latency of each block of the run, and roundSeconds its time.
	rounds       []Quantiles
	roundSeconds []Number
}

// Build merges the record files that paths name, and those below the directories among them.
func Build(paths ...string) (*Report, error) {
	r, err := readRun(paths)
	if err != nil {
		return nil, err
	}
	report := &Report{Plan: r.header.Plan, NodeCount: len(r.nodes), HostCount: len(r.hosts), Checks: r.verifyRun()}
	for _, h := range r.hosts {
		report.Executables = append(report.Executables, h.header.Executable)
	}
	slices.Sort(report.Executables)
	report.Executables = slices.Compact(report.Executables)
	for _, epoch := range r.epochs {
		report.Handovers = append(report.Handovers, r.summarizeEpoch(epoch))
		for round := range epoch.CountRounds() {
			releasedAt := epoch.GetReleaseTime(round + 1)
			report.rounds = append(report.rounds, r.measureLatency("", releasedAt, releasedAt+1).All)
			report.roundSeconds = append(report.roundSeconds, Number(releasedAt.Seconds()))
		}
	}
	return report, nil
}

// WriteFiles writes report.md, report.svg and report.json into directory.
func (r *Report) WriteFiles(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(directory, "report.md"), []byte(r.FormatMarkdown()), 0o644),
		os.WriteFile(filepath.Join(directory, plotFileName), []byte(r.formatPlot()), 0o644),
		manifest.WriteJSON(filepath.Join(directory, "report.json"), r),
	)
}

// Err returns an error that lists the first failed checks, or nil.
func (r *Report) Err() error {
	problems := r.Checks.Problems
	if len(problems) == 0 {
		return nil
	}
	return fmt.Errorf("%d checks failed:\n- %s", len(problems), strings.Join(problems[:min(len(problems), maxListedProblemCount)], "\n- "))
}
