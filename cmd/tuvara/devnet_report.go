package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// networkReport is the output of devnet and of testnet observe. Only a network that keeps running has the optional fields.
type networkReport struct {
	*observer.Report
	NetworkFile  string          `json:"network_file,omitempty"`
	APITokenFile string          `json:"api_token_file,omitempty"`
	Nodes        []manifest.Node `json:"nodes,omitempty"`
}

// printNetworkReport prints what a run completed, and returns the error that gives the command's exit code.
func printNetworkReport(stdout io.Writer, report networkReport, asJSON bool, runError error) error {
	if report.Report == nil {
		return runError
	}
	var printError error
	if asJSON {
		printError = json.NewEncoder(stdout).Encode(report)
	} else if len(report.Epochs) > 0 {
		printError = printNetworkTables(stdout, report)
	}
	if err := errors.Join(runError, printError); err != nil {
		return err
	}
	if report.HasFailedEpoch() {
		return exitCodeError{code: exitCodeEpochFailed}
	}
	return nil
}

func printNetworkTables(stdout io.Writer, report networkReport) error {
	table := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nEPOCH\tOUTCOME\tSUCCEEDED\tFAILED\tQUALIFIED\tDISQUALIFIED\tDIALS\tMESH\tKEY\tSIGNATURE\tROUNDS")
	for _, epoch := range report.Epochs {
		timeToKey, signature := "-", "-"
		if epoch.Outcome == api.StateSucceeded {
			timeToKey, signature = fmt.Sprintf("%.2fs", epoch.TimeToKeySeconds), epoch.DescribeSignature()
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%d\t%d\t%d\t%.2fs\t%s\t%s\t%d\n", epoch.Epoch, epoch.Outcome, epoch.SucceededCount, epoch.FailedCount,
			epoch.QualifiedCount, epoch.DisqualifiedCount, epoch.DialCount, epoch.TimeToMeshSeconds, timeToKey, signature, epoch.RoundCount)
	}
	fmt.Fprintln(table)
	if report.History != nil {
		fmt.Fprintln(table, report.History)
	}
	if cpu := report.MemberCPUSeconds; cpu != nil {
		fmt.Fprintf(table, "CPU time per member, from the operating system: %.1fs to %.1fs\n", cpu.Min, cpu.Max)
	}
	if len(report.Nodes) > 0 {
		fmt.Fprintln(table, "\nNODE\tID\tAPI")
		for _, node := range report.Nodes {
			fmt.Fprintf(table, "%s\t%s\thttp://%s\n", node.Name, node.ID().Short(), node.APIAddress)
		}
		fmt.Fprintf(table, "\nnetwork file: %s\nAPI token file: %s\n", report.NetworkFile, report.APITokenFile)
	}
	return table.Flush()
}
