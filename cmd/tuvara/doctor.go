package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/tuvara-chain/tuvara/api"
)

type doctorCommand struct {
	View viewFlags `embed:""`
}

func (c *doctorCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.View.queryNode(ctx, func(ctx context.Context, client *api.Client) error {
		checks, err := client.RunChecks(ctx)
		if err != nil {
			return err
		}
		counts := map[api.CheckResult]int{}
		for _, check := range checks {
			counts[check.Result]++
		}
		if c.View.JSON {
			err = printReply(stdout, api.ChecksReply{Checks: checks})
		} else {
			verdict := fmt.Sprintf("%d of %d checks passed", counts[api.CheckPassed], len(checks))
			err = printView(stdout, selectLabel(counts[api.CheckPassed] == len(checks)), verdict, listCheckRows(checks))
		}
		if err == nil && counts[api.CheckFailed] > 0 {
			return exitCodeError{code: exitCodeFailure}
		}
		return err
	})
}

func listCheckRows(checks []api.Check) [][]string {
	var rows [][]string
	for _, check := range checks {
		rows = append(rows, []string{strings.ToUpper(string(check.Result)), check.Name, check.Detail})
		if check.Action != "" {
			rows = append(rows, []string{"", "", check.Action})
		}
	}
	return rows
}
