package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/history"
)

type checkCommand struct {
	Out   string   `required:"" help:"Output directory of watch."`
	Fault []string `placeholder:"BEGIN-END[:restart]" help:"Unix times in seconds of one fault, such as a partition and its heal. Append :restart if nodes restarted. Repeatable, in time order."`
}

// Run prints the convergence times, and returns an error if the record violates a guarantee.
func (c *checkCommand) Run(output io.Writer) error {
	outages, err := parseOutages(c.Fault)
	if err != nil {
		return err
	}
	convergence, result, err := history.MeasureConvergence(filepath.Join(c.Out, historyFileName), outages)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "%s%s\n", convergence, result)
	return result.Err()
}

// parseOutages accepts only disjoint, ascending intervals.
func parseOutages(arguments []string) (outages []history.Outage, err error) {
	var earliest float64
	for _, argument := range arguments {
		interval, isRestart := strings.CutSuffix(argument, ":restart")
		beginText, endText, _ := strings.Cut(interval, "-")
		begin, beginErr := strconv.ParseFloat(beginText, 64)
		end, endErr := strconv.ParseFloat(endText, 64)
		if errors.Join(beginErr, endErr) != nil || begin < earliest || end < begin {
			return nil, fmt.Errorf("--fault is %q, expected BEGIN-END[:restart] with %.3f <= BEGIN <= END", argument, earliest)
		}
		outage := history.Outage{Begin: time.UnixMilli(int64(begin * 1000)), End: time.UnixMilli(int64(end * 1000)), IsRestart: isRestart}
		outages, earliest = append(outages, outage), end
	}
	return outages, nil
}
