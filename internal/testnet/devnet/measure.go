package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/runner"
)

const (
	measuredHost = "localhost"
	regionCount  = 3
	// The nodes get baseStartupTime, and their share of the cores for the other two, to start and to find each other.
	baseStartupTime = 4 * time.Second
	costPerStart    = 50 * time.Millisecond
	costPerRecord   = 500 * time.Microsecond
	// baseAdoptionDelay covers the waits of a ceremony with a fault, which do not depend on the machine.
	baseAdoptionDelay = 10 * time.Second
)

// Measure runs config.Plan on a new network on this machine. It sets the plan's Start, and its AdoptionDelay if that is 0.
// Of network it uses the number of validators, the windows and the directory. The nodes are in three regions, which
// differ only in their faults. A plan.Shortage that needs namespaces requires namespace.Enter.
func Measure(ctx context.Context, network Config, config runner.Config) (err error) {
	p, cores := &config.Plan, time.Duration(runtime.GOMAXPROCS(0))
	if p.Shortage.CoreCount > 0 {
		cores = min(cores, time.Duration(p.Shortage.CoreCount))
	}
	network.selectSizes()
	p.CommitteeSize = network.CommitteeSize
	ceremonyTime := network.sumOverPairs(p.Burn+costPerDealing) / min(time.Duration(p.CommitteeSize), cores)
	p.AdoptionDelay = cmp.Or(p.AdoptionDelay, (baseAdoptionDelay + p.Outage + 3*ceremonyTime/2).Round(time.Second))
	if err := cmp.Or(network.validate(), p.Validate(), network.checkLimits()); err != nil {
		return err
	}
	if entries, _ := os.ReadDir(config.RecordDirectory); len(entries) > 0 {
		return fmt.Errorf("--report %q is not empty: name a new directory or remove its contents", config.RecordDirectory)
	}
	if network.Directory == "" {
		if network.Directory, err = os.MkdirTemp("", "tuvara-devnet-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(network.Directory)) }()
	}
	nodes, reservation, err := manifest.ReserveLoopback(network.ValidatorCount)
	if err != nil {
		return err
	}
	defer reservation.Close()
	for index := range nodes {
		nodes[index].Host = measuredHost
		nodes[index].Region = fmt.Sprint("region-", index%regionCount)
		if isSelected(index, p.Shortage.LimitedPercent) {
			nodes[index].LinkMbit = p.Shortage.GetLinkMbit()
		}
	}
	generated, err := manifest.Generate(network.Directory, chain.Network{
		ChainID: chainID, AllowPrivateAddresses: true, DealingWindow: network.DealingWindow, ComplaintWindow: network.ComplaintWindow,
	}, nodes)
	if err != nil {
		return err
	}
	if err := applyShortage(ctx, p.Shortage, generated); err != nil {
		return err
	}
	config.Host = measuredHost
	config.Launcher.Manifest = generated
	config.Launcher.DataDirectory = filepath.Join(network.Directory, "data")
	config.Launcher.LogDirectory = filepath.Join(config.RecordDirectory, "logs")
	startupCost := time.Duration(len(nodes))*costPerStart + time.Duration(len(nodes)*len(nodes))*costPerRecord
	p.Start = time.Now().Add(baseStartupTime + startupCost/cores).Round(time.Second).UTC()
	return runner.Run(ctx, config)
}
