package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"text/tabwriter"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/report"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/runner"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// The defaults of a measured run.
const (
	measuredBlockInterval = 400 * time.Millisecond
	measuredLeadTime      = 10 * time.Second
	measuredChurnRate     = 10.0
	measuredAdoptionDelay = time.Minute
)

// measurementFlags are common to devnet --report and testnet run.
type measurementFlags struct {
	Handovers     []string      `group:"Measurement" placeholder:"FAULT[:D]" help:"One handover per value, after the first epoch: none, stop, heaviest-down, kill-all or kill-region. D replaces --adoption-delay. Default: no fault."`
	AdoptionDelay time.Duration `group:"Measurement" placeholder:"D" help:"Time from a ceremony's start to the epoch's first block; it must exceed the time to key. Default: an estimate in devnet, 1m in testnet."`
	IdleTime      time.Duration `group:"Measurement" default:"10s" help:"Time from an epoch's first block to the next announcement."`
	FaultDelay    time.Duration `group:"Measurement" default:"250ms" help:"Time from a ceremony's start to its fault."`
	Outage        time.Duration `group:"Measurement" default:"3s" help:"Time from a kill to the restart."`
	Binary        string        `group:"Measurement" placeholder:"FILE" help:"The nodes' executable, such as an earlier release. Default: this one."`
}

// completeConfig adds the flags' values and the default times to config. Without --handovers the plan has defaultHandoverCount.
func (f *measurementFlags) completeConfig(config *runner.Config, defaultHandoverCount int) (err error) {
	p := &config.Plan
	if p.Handovers, err = plan.ParseHandovers(f.Handovers); err != nil {
		return err
	}
	for len(f.Handovers) == 0 && len(p.Handovers) < min(defaultHandoverCount, plan.MaxHandoverCount+1) {
		p.Handovers = append(p.Handovers, plan.Handover{Fault: plan.FaultNone})
	}
	p.BlockInterval = cmp.Or(p.BlockInterval, measuredBlockInterval)
	p.LeadTime = cmp.Or(p.LeadTime, measuredLeadTime)
	p.AdoptionDelay = f.AdoptionDelay
	p.IdleTime = f.IdleTime
	p.FaultDelay = f.FaultDelay
	p.Outage = f.Outage
	config.Launcher.ConfirmsTakeover = f.Binary != ""
	config.Launcher.Binary, err = f.findBinary()
	return err
}

func (f *measurementFlags) findBinary() (string, error) {
	if f.Binary == "" {
		return os.Executable()
	}
	path, err := exec.LookPath(f.Binary)
	if err != nil {
		return "", fmt.Errorf("--binary: %w", err)
	}
	return path, nil
}

type testnetRunCommand struct {
	hostFlags `embed:""`

	Records       string `required:"" placeholder:"DIR" help:"Directory for this host's record files."`
	Start         int64  `required:"" placeholder:"UNIX_TIME" help:"Time of the first announcement, in seconds. Leave the nodes time to start and to find each other."`
	PrintSchedule bool   `help:"Print each epoch's times and exit."`

	Committee     int           `group:"Epochs" default:"${default_committee_size}" help:"Members per committee."`
	LeadTime      time.Duration `group:"Epochs" placeholder:"D" help:"Time from the announcement to the ceremony's start. Default: 10s."`
	BlockInterval time.Duration `group:"Epochs" placeholder:"D" help:"Time between two blocks, each of which releases a round. Default: 400ms."`
	Churn         *float64      `group:"Epochs" placeholder:"RATE" help:"Address changes per second, over all hosts. Default: 10."`
	Seed          uint64        `group:"Epochs" default:"1" help:"Seed for the choice of stopped members and address changes."`

	protocolFlags    `embed:""`
	measurementFlags `embed:""`
}

func getChurnRate(flag *float64, defaultRate float64) float64 {
	if flag == nil {
		return defaultRate
	}
	return *flag
}

func (c *testnetRunCommand) Run(ctx context.Context, stdout io.Writer, stderr errorWriter) error {
	processes, err := c.buildLauncherConfig()
	if err != nil {
		return err
	}
	config := runner.Config{Launcher: processes, Host: c.Host, RecordDirectory: c.Records, Progress: observer.NewProgress(stderr.Writer), Plan: plan.Plan{
		Start: time.Unix(c.Start, 0).UTC(), CommitteeSize: c.Committee, Protocol: c.buildProtocol(processes.Manifest.Protocol),
		ChurnRate: getChurnRate(c.Churn, measuredChurnRate), Seed: c.Seed, Burn: c.Burn,
		BlockInterval: c.BlockInterval, LeadTime: c.LeadTime,
	}}
	if err := c.completeConfig(&config, 1); err != nil {
		return err
	}
	config.Plan.AdoptionDelay = cmp.Or(config.Plan.AdoptionDelay, measuredAdoptionDelay)
	if err := config.Plan.Validate(); err != nil {
		return err
	}
	if c.PrintSchedule {
		return printSchedule(stdout, &config.Plan, processes.Manifest)
	}
	if delay := time.Until(config.Plan.Start); delay > time.Hour {
		return fmt.Errorf("--start is %d, expected a Unix time in seconds within the next hour", c.Start)
	}
	return runner.Run(ctx, config)
}

func printSchedule(stdout io.Writer, p *plan.Plan, network *manifest.Manifest) error {
	if _, err := p.PlaceNodes(network.Nodes); err != nil {
		return err
	}
	toUnixTime := func(at time.Duration) float64 { return float64(p.Start.Add(at).UnixMilli()) / 1000 }
	table := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "EPOCH\tFAULT\tANNOUNCEMENT\tCEREMONY_START\tFIRST_BLOCK\tEND")
	for _, epoch := range p.ListEpochs() {
		fmt.Fprintf(table, "%d\t%s\t%.3f\t%.3f\t%.3f\t%.3f\n", epoch.Number, epoch.Fault,
			toUnixTime(epoch.AnnounceAt), toUnixTime(epoch.StartAt), toUnixTime(epoch.AdoptAt), toUnixTime(epoch.EndAt))
	}
	return table.Flush()
}

type testnetReportCommand struct {
	Records []string `arg:"" help:"The record files of one run, or directories that contain them."`
	Output  string   `required:"" placeholder:"DIR" help:"Directory for report.md, report.svg and report.json."`
	JSON    bool     `help:"Print the report as one JSON object."`
}

func (c *testnetReportCommand) Run(stdout io.Writer) error {
	merged, err := report.Build(c.Records...)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(stdout).Encode(merged)
	} else {
		_, err = io.WriteString(stdout, merged.FormatMarkdown())
	}
	return errors.Join(err, merged.WriteFiles(c.Output), merged.Err())
}
