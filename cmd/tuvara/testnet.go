package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/multihost"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

type testnetCommand struct {
	Generate testnetGenerateCommand `cmd:"" help:"Write keys, a network file, an API token and a manifest for a list of hosts."`
	Run      testnetRunCommand      `cmd:"" help:"Run this host's nodes through timed handovers under a running beacon, and record them."`
	Report   testnetReportCommand   `cmd:"" help:"Merge the hosts' records into tables and a plot of where the time goes. Exit 1: a failed check."`
	Start    testnetStartCommand    `cmd:"" help:"Run this host's nodes in the foreground."`
	Churn    testnetChurnCommand    `cmd:"" help:"Change the addresses of Zipf-distributed validators at a fixed rate."`
	Observe  testnetObserveCommand  `cmd:"" help:"Announce epochs, record the history and check it. Exit codes are those of devnet."`
	Check    testnetCheckCommand    `cmd:"" help:"Check recorded histories of one devnet or testnet against the guarantees. Exit 1: a violation."`
}

type testnetGenerateCommand struct {
	Hosts            string             `required:"" placeholder:"FILE" help:"File with one \"HOST [COUNT] [NAME=VALUE...]\" per line."`
	Dir              string             `required:"" placeholder:"DIR" help:"New or empty directory for the network."`
	BasePort         uint16             `default:"7400" help:"First port on each host. Each node uses three."`
	DedicatedMembers bool               `help:"Form committees only from hosts that run one node."`
	ChainID          string             `default:"tuvara-testnet" help:"The network's chain_id."`
	DealingWindow    time.Duration      `default:"${default_dealing_window}" help:"The network's dealing_window."`
	ComplaintWindow  time.Duration      `default:"${default_complaint_window}" help:"The network's complaint_window."`
	BeaconPeriod     chain.BeaconPeriod `default:"${default_beacon_period}" help:"The beacon_period: whole seconds, or chain, with which observe releases one round per block."`

	protocolFlags `embed:""`
}

func (c *testnetGenerateCommand) Run(stdout io.Writer) error {
	protocol := c.buildProtocol(manifest.Protocol{})
	if _, err := protocol.SelectBeaconPeriod(c.BeaconPeriod); err != nil {
		return err
	}
	hosts, err := os.ReadFile(c.Hosts)
	if err != nil {
		return fmt.Errorf("--hosts: %w", err)
	}
	nodes, err := manifest.ParseHosts(string(hosts), c.BasePort, c.DedicatedMembers)
	if err != nil {
		return fmt.Errorf("hosts file %q: %w", c.Hosts, err)
	}
	generated, err := manifest.Generate(c.Dir, chain.Network{
		ChainID: c.ChainID, AllowPrivateAddresses: true,
		DealingWindow: c.DealingWindow, ComplaintWindow: c.ComplaintWindow, BeaconPeriod: max(0, time.Duration(c.BeaconPeriod)),
	}, nodes)
	if err != nil {
		return err
	}
	generated.Protocol = protocol
	generated.BeaconPeriod = c.BeaconPeriod
	if err := generated.WriteFile(); err != nil {
		return err
	}
	_, err = fmt.Fprintf(stdout, "Generated %d validators in %s. Copy that directory to every host.\n", len(nodes), c.Dir)
	return err
}

// hostFlags say where and how one host runs its nodes.
type hostFlags struct {
	Dir  string        `required:"" placeholder:"DIR" help:"Directory written by testnet generate."`
	Host string        `required:"" placeholder:"HOST" help:"This host's name in the hosts file."`
	Data string        `required:"" placeholder:"DIR" help:"Parent of the nodes' data directories."`
	Logs string        `placeholder:"DIR" help:"Directory for the nodes' logs. Default: that of --data."`
	Bind string        `placeholder:"IP" help:"Listen on this IP, such as 0.0.0.0. Default: the address of --host."`
	Burn time.Duration `default:"${default_burn}" help:"CPU time per dealing."`

	RunFlags []string `arg:"" optional:"" help:"Further flags for tuvara run, after \"--\"."`
}

func (f *hostFlags) buildLauncherConfig() (config launcher.Config, err error) {
	config = launcher.Config{DataDirectory: f.Data, LogDirectory: cmp.Or(f.Logs, f.Data), Burn: f.Burn, BindHost: f.Bind, ExtraArguments: f.RunFlags}
	config.Manifest, err = manifest.Load(f.Dir)
	if err != nil {
		return config, err
	}
	config.Binary, err = os.Executable()
	return config, err
}

type testnetStartCommand struct {
	hostFlags `embed:""`
}

func (c *testnetStartCommand) Run(ctx context.Context, stderr errorWriter) error {
	config, err := c.buildLauncherConfig()
	if err != nil {
		return err
	}
	return multihost.RunHost(ctx, config, c.Host, observer.NewProgress(stderr.Writer))
}

type testnetChurnCommand struct {
	Dir      string        `required:"" placeholder:"DIR" help:"Directory written by testnet generate."`
	History  string        `required:"" placeholder:"FILE" help:"New file for the history."`
	Rate     float64       `default:"10" help:"Address changes per second."`
	Duration time.Duration `default:"1h" help:"Stop after this time, or at SIGINT or SIGTERM."`
	Seed     uint64        `default:"1" help:"Seed for the choice of validators."`
}

func (c *testnetChurnCommand) Run(ctx context.Context, stdout io.Writer, stderr errorWriter) (err error) {
	if c.Duration <= 0 {
		return fmt.Errorf("--duration is %s, expected a positive duration", c.Duration)
	}
	config := multihost.ChurnConfig{Rate: c.Rate, Seed: c.Seed, HistoryPath: c.History}
	config.Manifest, err = manifest.Load(c.Dir)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Calls in flight at the end are canceled, not timed out: a timeout would record the node as unreachable.
	defer time.AfterFunc(c.Duration, cancel).Stop()
	report, err := multihost.RunChurn(ctx, config, observer.NewProgress(stderr.Writer))
	if report.History == nil {
		return err
	}
	return errors.Join(err, json.NewEncoder(stdout).Encode(report))
}

type testnetObserveCommand struct {
	Dir    string `required:"" placeholder:"DIR" help:"Directory written by testnet generate."`
	Output string `required:"" placeholder:"DIR" help:"Directory for the history and each epoch's announcement, host lists and result."`
	JSON   bool   `help:"Print the result as one JSON object."`

	FirstEpoch      uint64        `group:"Epochs" default:"1" help:"Number of the first epoch; above every epoch announced before."`
	Epochs          int           `group:"Epochs" default:"1" help:"Number of consecutive epochs."`
	Committee       int           `group:"Epochs" default:"${default_committee_size}" help:"Members per committee."`
	Rotation        uint          `group:"Epochs" default:"0" help:"Begin with the committee after this many rotations of a third."`
	Rotate          bool          `group:"Epochs" help:"Replace a third of the committee in each further epoch."`
	LeadTime        time.Duration `group:"Epochs" default:"30s" help:"Time from the announcement to the ceremony's start."`
	CeremonyTimeout time.Duration `group:"Epochs" default:"${default_ceremony_timeout}" help:"Time from a ceremony's start to its deadline, which is also a clock-paced epoch's start."`

	BeaconPeriod  chain.BeaconPeriod `group:"Beacon" placeholder:"D" help:"The beacon_period: whole seconds, or chain, with which this command releases one round per block. Default: that of testnet generate."`
	BlockInterval time.Duration      `group:"Beacon" default:"1s" help:"Time between two blocks of a chain-paced epoch."`
	FinalBlocks   int                `group:"Beacon" default:"2" help:"Number of further blocks after the last chain-paced epoch has started."`

	protocolFlags `embed:""`

	Down               []string      `group:"Faults" placeholder:"HOST" help:"Hosts whose nodes are down or may fail. Nothing waits for them."`
	FailingProposers   int           `group:"Faults" placeholder:"N" help:"The first proposers of the second agreement, up to weight N, may fail. Nothing waits for them."`
	UnreachableTimeout time.Duration `group:"Faults" default:"2m" help:"Once a certificate exists, stop waiting for a member that has not replied for this long."`

	PollInterval     time.Duration `group:"Observation" default:"10s" help:"Time between two polls of one node."`
	DiscoveryTimeout time.Duration `group:"Observation" default:"3m" help:"Time limit for complete address tables."`
	Transcripts      int           `group:"Observation" default:"4" help:"Number of members whose transcripts are checked."`
}

func (c *testnetObserveCommand) Run(ctx context.Context, stdout io.Writer, stderr errorWriter) error {
	network, err := manifest.Load(c.Dir)
	if err != nil {
		return err
	}
	report, err := multihost.Observe(ctx, multihost.ObserveConfig{
		Manifest: network, OutputDirectory: c.Output, FirstEpoch: c.FirstEpoch, EpochCount: c.Epochs, CommitteeSize: c.Committee,
		Rotation: c.Rotation, Rotate: c.Rotate, LeadTime: c.LeadTime, CeremonyTimeout: c.CeremonyTimeout,
		DownHosts: c.Down, FailingProposerWeight: c.FailingProposers, UnreachableTimeout: c.UnreachableTimeout,
		PollInterval: c.PollInterval, DiscoveryTimeout: c.DiscoveryTimeout, TranscriptCount: c.Transcripts,
		Protocol: c.buildProtocol(network.Protocol), BeaconPeriod: c.BeaconPeriod, BlockInterval: c.BlockInterval, FinalBlockCount: c.FinalBlocks,
	}, observer.NewProgress(stderr.Writer))
	return printNetworkReport(stdout, networkReport{Report: report}, c.JSON, err)
}

type testnetCheckCommand struct {
	History []string `arg:"" help:"History files."`
	JSON    bool     `help:"Print the result, with every violation, as one JSON object."`
}

func (c *testnetCheckCommand) Run(stdout io.Writer) error {
	result, err := history.CheckFiles(c.History...)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(stdout).Encode(result)
	} else {
		_, err = fmt.Fprintln(stdout, result)
	}
	return errors.Join(err, result.Err())
}
