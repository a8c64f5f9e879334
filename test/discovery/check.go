package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tuvara-chain/tuvara/internal/testnet/history"
)

type checkCommand struct {
	Out   string   `required:"" help:"Output directory of watch."`
	Fault []string `placeholder:"BEGIN-END[:restart]" help:"Unix times in seconds of one fault, such as a partition and its heal. Append :restart if nodes restarted. Repeatable, in time order."`
}

// Run prints the convergence times, and returns an error if the record violates a guarantee.
func (c *checkCommand) Run(output io.Writer) error {
	recorded, err := readRecording(c.Out)
	if err != nil {
		return err
	}
	faults, err := parseFaults(c.Fault, recorded)
	if err != nil {
		return err
	}
	analyzed := analyzeRecording(recorded, faults)
	fmt.Fprint(output, analyzed)
	result, err := history.CheckFiles(filepath.Join(c.Out, historyFileName))
	if err != nil {
		return err
	}
	result.Violations = append(result.Violations, analyzed.violations...)
	fmt.Fprintln(output, result)
	return result.Err()
}

// parseFaults accepts only disjoint, ascending intervals inside the recorded window.
func parseFaults(arguments []string, recorded *recording) ([]fault, error) {
	var faults []fault
	earliest := recorded.Start
	for _, argument := range arguments {
		interval, isRestart := strings.CutSuffix(argument, ":restart")
		beginText, endText, _ := strings.Cut(interval, "-")
		begin, beginErr := strconv.ParseFloat(beginText, 64)
		end, endErr := strconv.ParseFloat(endText, 64)
		parsed := fault{begin: int64(math.Round(begin * 1000)), end: int64(math.Round(end * 1000)), isRestart: isRestart}
		if errors.Join(beginErr, endErr) != nil || parsed.begin < earliest || parsed.end < parsed.begin || parsed.end > recorded.End {
			return nil, fmt.Errorf("--fault is %q, expected BEGIN-END[:restart] with %.3f <= BEGIN <= END <= %.3f",
				argument, float64(earliest)/1000, float64(recorded.End)/1000)
		}
		faults, earliest = append(faults, parsed), parsed.end
	}
	return faults, nil
}

func writeRecording(outputDirectory string, recorded *recording) error {
	data, err := json.Marshal(recorded)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(outputDirectory, recordingFileName), data, 0o644)
}

func readRecording(outputDirectory string) (*recording, error) {
	data, err := os.ReadFile(filepath.Join(outputDirectory, recordingFileName))
	if err != nil {
		return nil, err
	}
	var recorded recording
	if err := json.Unmarshal(data, &recorded); err != nil {
		return nil, fmt.Errorf("parse %s: %w", recordingFileName, err)
	}
	return &recorded, nil
}
