package multihost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// ObserveConfig describes a series of epochs on a running network.
type ObserveConfig struct {
	Manifest        *manifest.Manifest
	OutputDirectory string
	FirstEpoch      uint64
	EpochCount      int
	CommitteeSize   int
	// Rotation is the number of rotations applied to the first committee. Rotate adds one for each further epoch.
	Rotation uint
	Rotate   bool
	// DownHosts run nodes that are down or may fail at any time.
	DownHosts []string
	// FailingProposerWeight is the weight of the first proposers of the second agreement that may fail.
	FailingProposerWeight int
	TranscriptCount       int
	Protocol              manifest.Protocol
	// BeaconPeriod defaults to that of Manifest, and then to the network file's.
	BeaconPeriod chain.BeaconPeriod
	// FinalBlockCount blocks follow the adoption of the last chain-paced epoch, each after BlockInterval.
	FinalBlockCount int
	BlockInterval   time.Duration

	LeadTime, CeremonyTimeout                          time.Duration
	PollInterval, DiscoveryTimeout, UnreachableTimeout time.Duration
}

func (c *ObserveConfig) validate() error {
	_, err := c.Manifest.SelectCommittee(c.CommitteeSize, c.Rotation)
	totalWeight := cmp.Or(c.Protocol.TotalWeight, c.CommitteeSize)
	switch {
	case err != nil:
		return err
	case c.EpochCount < 1:
		return fmt.Errorf("--epochs is %d, expected at least 1", c.EpochCount)
	case c.FailingProposerWeight < 0 || c.FailingProposerWeight >= totalWeight:
		return fmt.Errorf("--failing-proposers is %d, expected 0 to %d", c.FailingProposerWeight, totalWeight-1)
	case c.FinalBlockCount < 0:
		return fmt.Errorf("--final-blocks is %d, expected at least 0", c.FinalBlockCount)
	case c.TranscriptCount < 0:
		return fmt.Errorf("--transcripts is %d, expected at least 0", c.TranscriptCount)
	}
	requirePositive := func(flag string, value time.Duration) error {
		if value <= 0 {
			return fmt.Errorf("%s is %s, expected a positive duration", flag, value)
		}
		return nil
	}
	return errors.Join(
		requirePositive("--lead-time", c.LeadTime), requirePositive("--ceremony-timeout", c.CeremonyTimeout),
		requirePositive("--poll-interval", c.PollInterval), requirePositive("--discovery-timeout", c.DiscoveryTimeout),
		requirePositive("--unreachable-timeout", c.UnreachableTimeout), requirePositive("--block-interval", c.BlockInterval),
	)
}

// selectBeaconPeriod returns the period of the announcements, which is 0 in protocol version 1.
func (c *ObserveConfig) selectBeaconPeriod() (chain.BeaconPeriod, error) {
	network, err := chain.LoadNetwork(c.Manifest.NetworkPath())
	if err != nil {
		return 0, err
	}
	networkPeriod := chain.BeaconPeriod(network.BeaconPeriod)
	period := cmp.Or(c.BeaconPeriod, c.Manifest.BeaconPeriod, networkPeriod)
	if c.Protocol.ProtocolVersion == chain.ProtocolVersion && period > 0 && period != networkPeriod {
		return 0, fmt.Errorf("--beacon-period is %s, but protocol version 1 uses the network file's %s", period, networkPeriod)
	}
	return c.Protocol.SelectBeaconPeriod(period)
}

func (c *ObserveConfig) formatOutputPath(epoch uint64, suffix string) string {
	return filepath.Join(c.OutputDirectory, fmt.Sprintf("epoch-%d-%s", epoch, suffix))
}

// Observe runs the epochs, writes their details into config.OutputDirectory and checks the history. The
// report is nil if config is invalid.
func Observe(ctx context.Context, config ObserveConfig, progress *observer.Progress) (*observer.Report, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	down, err := config.Manifest.SelectByHost(config.DownHosts...)
	if err != nil {
		return nil, fmt.Errorf("--down: %w", err)
	}
	config.BeaconPeriod, err = config.selectBeaconPeriod()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	observerConfig := observer.Config{Manifest: config.Manifest, Progress: progress, PollInterval: config.PollInterval}
	return observer.RunSession(observerConfig, config.formatOutputPath(config.FirstEpoch, "history.jsonl.gz"), true,
		func(o *observer.Observer, report *observer.Report) (err error) {
			o.Recorder.BeginFault(history.FaultExternal, manifest.CollectIDs(down))
			running := manifest.Subtract(config.Manifest.Nodes, down)
			report.TimeToTablesSeconds, err = o.WaitForTables(ctx, running, config.DiscoveryTimeout)
			if err != nil {
				return err
			}
			if err := config.checkEpochOrder(ctx, o, running); err != nil {
				return err
			}
			return config.runEpochs(ctx, o, report, down)
		})
}

// checkEpochOrder refuses a first epoch that nodes would order before one of an earlier run.
func (c *ObserveConfig) checkEpochOrder(ctx context.Context, o *observer.Observer, running []manifest.Node) error {
	epochStart := time.Now().Add(c.LeadTime + c.CeremonyTimeout + time.Second - 1).Truncate(time.Second)
	return observer.ForEach(running[:min(1, len(running))], func(_ int, node manifest.Node) error {
		latest, err := o.Connect(node).ListEpochs(ctx, 1)
		if err == nil && len(latest) > 0 && epochStart.Before(latest[0].EpochStart) {
			err = fmt.Errorf("epoch %d has epoch_start %s, after that of epoch %d: raise --ceremony-timeout or --lead-time by %s",
				latest[0].Epoch, latest[0].EpochStart, c.FirstEpoch, latest[0].EpochStart.Sub(epochStart))
		}
		return err
	})
}

func (c *ObserveConfig) runEpochs(ctx context.Context, o *observer.Observer, report *observer.Report, down []manifest.Node) error {
	blocks, background := observer.NewChain(c.Manifest.Nodes, c.BlockInterval), observer.NewBackground(ctx)
	defer background.Stop()
	background.Go(func(ctx context.Context) { blocks.Run(ctx, o.Connect) })
	for epochIndex := range c.EpochCount {
		result, err := c.runEpoch(ctx, o, epochIndex, down)
		if result != nil {
			report.Epochs = append(report.Epochs, result.Report)
			err = errors.Join(err, manifest.WriteJSON(c.formatOutputPath(result.Report.Epoch, "result.json"), result))
		}
		if err != nil {
			return err
		}
		blocks.AdoptResult(result)
	}
	if err := blocks.WaitForBlocks(ctx, c.FinalBlockCount); err != nil {
		return err
	}
	blocks.SetHalted(true)
	return readResults(ctx, o, report, blocks, down)
}

// readResults verifies the released rounds and the handovers. It reads from nodes that reply now, because another program may have stopped any of them.
func readResults(ctx context.Context, o *observer.Observer, report *observer.Report, blocks *observer.Chain, down []manifest.Node) error {
	var readers []manifest.Node
	for _, node := range manifest.Subtract(o.Manifest.SelectEvenly(observer.BeaconReaderCount), down) {
		if o.Connect(node).CheckLive(ctx) == nil {
			readers = append(readers, node)
		}
	}
	if len(readers) == 0 {
		return errors.New("none of the nodes from which the rounds are read replies")
	}
	for _, index := range report.ListRetainedEpochs() {
		epoch := &report.Epochs[index]
		roundCount := blocks.CountRounds(epoch.Epoch)
		if roundCount == 0 {
			continue
		}
		if err := o.ReadReleasedRounds(ctx, epoch.Epoch, 1, roundCount, readers, func(api.BeaconRound) {}); err != nil {
			return err
		}
		epoch.RoundCount = roundCount
	}
	return o.VerifyHandovers(ctx, report, readers)
}

func (c *ObserveConfig) runEpoch(ctx context.Context, o *observer.Observer, epochIndex int, down []manifest.Node) (*observer.EpochResult, error) {
	rotation := c.Rotation
	if c.Rotate {
		rotation += uint(epochIndex)
	}
	candidates, err := c.Manifest.SelectCommittee(c.CommitteeSize, rotation)
	if err != nil {
		return nil, err
	}
	members, weights, err := c.Protocol.DrawCommittee(candidates, 0, uint64(rotation))
	if err != nil {
		return nil, err
	}
	var failing []manifest.Node
	defer func() {
		o.Recorder.EndFault(history.FaultExternal, manifest.CollectIDs(manifest.Subtract(failing, down)))
	}()
	return o.RunEpoch(ctx, observer.Plan{
		Epoch: c.FirstEpoch + uint64(epochIndex), Members: members, LeadTime: c.LeadTime, CeremonyTimeout: c.CeremonyTimeout,
		Down: down, UnreachableTimeout: c.UnreachableTimeout, TranscriptCount: c.TranscriptCount, ReadsMetrics: true,
		BeaconPeriod: c.BeaconPeriod, Protocol: c.Protocol, Weights: weights,
		SelectFailing: func(announcement *chain.Announcement) ([]manifest.Node, error) {
			failing = weights.SelectAtMost(o.OrderByProposer(announcement, members), c.FailingProposerWeight)
			o.Recorder.BeginFault(history.FaultExternal, manifest.CollectIDs(failing))
			healthy := manifest.Subtract(members, slices.Concat(failing, down))
			return failing, errors.Join(
				manifest.WriteJSON(c.formatOutputPath(announcement.Epoch, "announcement.json"), announcement),
				writeHosts(c.formatOutputPath(announcement.Epoch, "member-hosts.txt"), members),
				writeHosts(c.formatOutputPath(announcement.Epoch, "failing-hosts.txt"), manifest.Subtract(members, healthy)),
			)
		},
	})
}

// writeHosts writes the host of each of nodes on its own line.
func writeHosts(path string, nodes []manifest.Node) error {
	var lines strings.Builder
	for _, node := range nodes {
		fmt.Fprintln(&lines, node.Host)
	}
	return os.WriteFile(path, []byte(lines.String()), 0o644)
}
