package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/devnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/faults"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/runner"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// protocolFlags select the announcements' version and its options.
type protocolFlags struct {
	ProtocolVersion uint32     `group:"Protocol" placeholder:"N" help:"The announcements' protocol_version: 1, 2 or 3. Default: 3, or that of testnet generate."`
	TotalWeight     int        `group:"Protocol" placeholder:"N" help:"Draw this many seats from uneven stakes, among the validators that --committee selects. Default: one seat each."`
	Stakes          stakesFile `group:"Protocol" placeholder:"FILE" help:"The stakes for --total-weight, one per line. Default: generated ones."`
	Dealers         string     `group:"Protocol" placeholder:"all|threshold" help:"The announcements' dealers. Default: all."`
}

func (f protocolFlags) buildProtocol(defaults manifest.Protocol) manifest.Protocol {
	protocol := manifest.Protocol{
		ProtocolVersion: f.ProtocolVersion, TotalWeight: f.TotalWeight, Stakes: f.Stakes.stakes, Dealers: chain.Dealers(strings.ToLower(f.Dealers)),
	}
	return protocol.ApplyDefaults(defaults)
}

type devnetCommand struct {
	Validators int           `placeholder:"N" help:"Number of node processes. Default: 16, or a third more than the committee."`
	Committee  int           `placeholder:"N" help:"Members per committee. Default: 10, or all validators if there are fewer or with --total-weight."`
	Epochs     int           `default:"2" help:"Number of epochs. Each replaces a third of the committee."`
	Burn       time.Duration `default:"100ms" help:"CPU time per dealing."`
	Dir        string        `placeholder:"DIR" help:"New or empty directory that keeps keys, data, logs and the history. Default: a temporary one."`
	Keep       bool          `help:"After the last epoch, print the API addresses and keep the nodes running until Ctrl-C."`
	JSON       bool          `help:"Print the result as one JSON object."`

	protocolFlags `embed:""`

	Offline    int      `group:"Faults" placeholder:"N" help:"Keep members of this weight in each committee down."`
	Faults     string   `group:"Faults" placeholder:"SCENARIO[:PHASE]" help:"Run a fault scenario during the first epoch."`
	ListFaults bool     `group:"Faults" help:"Print the values of --faults and exit."`
	Seed       uint64   `group:"Faults" default:"1" help:"Seed for the stakes, and for the choice and timing of faults and address changes."`
	Churn      *float64 `group:"Faults" placeholder:"RATE" help:"Address changes per second. Default: 10 with --faults or --report, else none."`

	CeremonyTimeout time.Duration      `group:"Timing" placeholder:"D" help:"Time from a ceremony's start to its deadline. Default: 20s plus three times its estimated duration."`
	LeadTime        time.Duration      `group:"Timing" placeholder:"D" help:"Time from the announcement to the ceremony's start. Default: 1s plus the estimated time to connect; 10s with --report."`
	DealingWindow   time.Duration      `group:"Timing" placeholder:"D" help:"The network's dealing_window. Default: a sixth of the ceremony timeout, at most 30s."`
	ComplaintWindow time.Duration      `group:"Timing" placeholder:"D" help:"The network's complaint_window. Default: a twelfth of the ceremony timeout, at most 10s."`
	BeaconPeriod    chain.BeaconPeriod `group:"Timing" placeholder:"D" help:"The beacon_period: whole seconds, or chain, with which this command releases one round per block. Default: 1s, or more for a large network."`
	BlockInterval   time.Duration      `group:"Timing" placeholder:"D" help:"Time between two blocks with --beacon-period chain. Default: 1s, or more for a large network; 400ms with --report."`
	BeaconWait      time.Duration      `group:"Timing" default:"45s" help:"Follow the beacon across the handovers if the last epoch starts within this time after its ceremony."`

	Report           string `group:"Measurement" placeholder:"DIR" help:"Run timed handovers under a chain-paced beacon, and write where the time goes into this new directory."`
	measurementFlags `embed:""`

	UploadMbit     float64 `group:"Shortage" placeholder:"RATE" help:"Limit a node's upload, in Mbit/s, behind a router queue of 200ms."`
	DownloadMbit   float64 `group:"Shortage" placeholder:"RATE" help:"The same for its download."`
	LimitedPercent int     `group:"Shortage" placeholder:"N" help:"The percentage of the nodes that have these limits. Default: 100."`
	ClosedPercent  int     `group:"Shortage" placeholder:"N" help:"The percentage of the nodes that accept no connection. Seeds do."`
	Cores          int     `group:"Shortage" placeholder:"N" help:"Run all nodes on at most this many cores."`
}

func (c *devnetCommand) buildShortage() plan.Shortage {
	shortage := plan.Shortage{
		UploadMbit: c.UploadMbit, DownloadMbit: c.DownloadMbit, LimitedPercent: c.LimitedPercent, ClosedPercent: c.ClosedPercent, CoreCount: c.Cores,
	}
	if shortage.HasLimitedLinks() {
		shortage.LimitedPercent = cmp.Or(shortage.LimitedPercent, 100)
	}
	return shortage
}

// enterNamespaces returns nil only inside private namespaces. Outside, it runs the command again in new ones, and returns its exit code.
func enterNamespaces(ctx context.Context, stdout io.Writer, stderr errorWriter) error {
	if namespace.IsInside() {
		return namespace.Enter()
	}
	code, err := namespace.Rerun(ctx, os.Args[1:], stdout, stderr.Writer)
	if err != nil {
		return err
	}
	return exitCodeError{code: code}
}

func (c *devnetCommand) Run(ctx context.Context, stdout io.Writer, stderr errorWriter) error {
	if c.ListFaults {
		_, err := fmt.Fprintln(stdout, strings.Join(faults.ListScenarios(), "\n"))
		return err
	}
	config, err := c.buildConfig()
	if err != nil {
		return err
	}
	if c.Report != "" {
		return c.measureHandovers(ctx, config, stdout, stderr)
	}
	if len(c.Handovers) > 0 || c.AdoptionDelay != 0 || c.Binary != "" || c.buildShortage() != (plan.Shortage{}) {
		return errors.New("--handovers, --adoption-delay, --binary and the flags of a shortage need --report")
	}
	if err := config.Normalize(); err != nil {
		return err
	}
	if config.Scenario != nil && config.Scenario.NeedsNamespaces {
		if err := enterNamespaces(ctx, stdout, stderr); err != nil {
			return err
		}
	}
	progress := observer.NewProgress(stderr.Writer)
	if c.Keep {
		return c.runAndKeep(ctx, config, progress, stdout)
	}
	report, err := devnet.Run(ctx, config, progress, nil)
	return printNetworkReport(stdout, networkReport{Report: report}, c.JSON, err)
}

func (c *devnetCommand) buildConfig() (config devnet.Config, err error) {
	config = devnet.Config{
		ValidatorCount: c.Validators, CommitteeSize: c.Committee, EpochCount: c.Epochs, Burn: c.Burn, Directory: c.Dir,
		OfflineWeight: c.Offline, Seed: c.Seed, ChurnRate: getChurnRate(c.Churn, 0), CeremonyTimeout: c.CeremonyTimeout, LeadTime: c.LeadTime,
		DealingWindow: c.DealingWindow, ComplaintWindow: c.ComplaintWindow, BeaconPeriod: c.BeaconPeriod, BeaconWait: c.BeaconWait,
		Protocol: c.buildProtocol(manifest.Protocol{}), BlockInterval: c.BlockInterval,
	}
	if c.Faults != "" {
		config.Scenario, err = faults.ParseScenario(c.Faults)
		if err != nil {
			return config, fmt.Errorf("--faults: %w", err)
		}
	}
	config.Binary, err = c.findBinary()
	return config, err
}

func (c *devnetCommand) measureHandovers(ctx context.Context, network devnet.Config, stdout io.Writer, stderr errorWriter) error {
	if c.Faults != "" || c.Offline != 0 || c.Keep || c.CeremonyTimeout != 0 || c.BeaconPeriod > 0 {
		return errors.New("--report excludes --faults, --offline, --keep, --ceremony-timeout and a clock-paced --beacon-period: use --handovers and --adoption-delay")
	}
	config := runner.Config{RecordDirectory: c.Report, Progress: observer.NewProgress(stderr.Writer), Plan: plan.Plan{
		Protocol: network.Protocol, ChurnRate: getChurnRate(c.Churn, measuredChurnRate), Seed: c.Seed, Burn: c.Burn,
		BlockInterval: c.BlockInterval, LeadTime: c.LeadTime, Shortage: c.buildShortage(),
	}}
	if err := c.completeConfig(&config, c.Epochs-1); err != nil {
		return err
	}
	if config.Plan.Shortage.NeedsNamespaces() {
		if err := enterNamespaces(ctx, stdout, stderr); err != nil {
			return err
		}
	}
	if err := devnet.Measure(ctx, network, config); err != nil {
		return err
	}
	return (&testnetReportCommand{Records: []string{c.Report}, Output: c.Report, JSON: c.JSON}).Run(stdout)
}

// runAndKeep prints the report while the nodes run. A signal then is the normal way to stop.
func (c *devnetCommand) runAndKeep(ctx context.Context, config devnet.Config, progress *observer.Progress, stdout io.Writer) error {
	var reportError error
	_, err := devnet.Run(ctx, config, progress, func(networkContext context.Context, network *manifest.Manifest, report *observer.Report) error {
		reportError = printNetworkReport(stdout, networkReport{
			Report: report, NetworkFile: network.NetworkPath(), APITokenFile: network.TokenPath(), Nodes: network.Nodes,
		}, c.JSON, nil)
		progress.Printf("the network keeps running; press Ctrl-C to stop it")
		<-networkContext.Done()
		if ctx.Err() == nil {
			return context.Cause(networkContext) // A node has exited.
		}
		return nil
	})
	if err != nil {
		return err
	}
	return reportError
}
