package ceremony

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var (
	binaryFlag  = flag.String("binary", "", "the tuvara executable; default: build this checkout")
	membersFlag = flag.Int("members", 150, "committee size")
	offlineFlag = flag.Int("offline", 0, "number of members that are killed before the announcement")
	burnFlag    = flag.Duration("burn", 0, "CPU time per dealing")
	leadFlag    = flag.Duration("lead", 10*time.Second, "time from the first announcement to ceremony_start")
	spreadFlag  = flag.Duration("spread", 0, "time from the first member's announcement to the last one's")
)

const (
	ceremonyTimeout = 30 * time.Minute
	// pollInterval keeps the cost of the observation below 1% of a member's. Times come from the members' timelines.
	pollInterval = time.Second
)

func TestMain(m *testing.M) { localnet.Main(m) }

// usage holds one member's figures by their units.
type usage map[string]float64

func BenchmarkCeremony(b *testing.B) {
	options := localnet.Options{NodeCount: *membersFlag, Binary: *binaryFlag, Burn: *burnFlag, PollInterval: pollInterval}
	members := make([]usage, *membersFlag-*offlineFlag)
	localnet.Run(b, options, func(ctx context.Context, network *localnet.Network) error {
		network.Kill(network.Nodes[len(members):])
		start := time.Now().Add(*leadFlag)
		announcement := &chain.Announcement{Epoch: 1, CeremonyStart: start, CeremonyDeadline: start.Add(ceremonyTimeout), EpochStart: start.Add(ceremonyTimeout)}
		for _, node := range network.Nodes {
			announcement.Members = append(announcement.Members, node.Validator)
		}
		var group errgroup.Group
		for index, node := range network.Nodes[:len(members)] {
			group.Go(func() (err error) {
				if err = observer.Sleep(ctx, *spreadFlag*time.Duration(index)/time.Duration(len(members)-1)); err == nil {
					members[index], err = measureMember(ctx, network, node, announcement)
				}
				return err
			})
		}
		return group.Wait()
	})
	b.ReportMetric(0, "ns/op")
	for unit := range members[0] {
		var values []float64
		for _, member := range members {
			values = append(values, member[unit])
		}
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], unit+"-median")
		b.ReportMetric(values[len(values)-1], unit+"-max")
	}
}

// measureMember covers the time from the member's announcement to its result.
func measureMember(ctx context.Context, network *localnet.Network, node manifest.Node, announcement *chain.Announcement) (usage, error) {
	client := network.Connect(node)
	process, processErr := procfs.NewProc(network.Launcher.GetProcessID(node))
	before, statusErr := client.GetStatus(ctx)
	timesBefore, timesErr := process.Stat()
	if err := errors.Join(processErr, statusErr, timesErr); err != nil {
		return nil, err
	}
	if err := network.WaitUntil(ctx, announcement.CeremonyDeadline, func() error {
		_, err := client.AnnounceEpoch(ctx, announcement)
		return err
	}); err != nil {
		return nil, err
	}
	if err := network.WaitUntil(ctx, announcement.CeremonyDeadline, func() error {
		summaries, err := client.ListEpochs(ctx, 1)
		if err == nil && summaries[0].State != api.StateSucceeded {
			return fmt.Errorf("%s is in state %s, expected succeeded", node.Name, summaries[0].State)
		}
		return err
	}); err != nil {
		return nil, err
	}
	times, timesErr := process.Stat()
	memory, memoryErr := process.NewStatus()
	after, statusErr := client.GetStatus(ctx)
	epoch, epochErr := client.GetEpoch(ctx, 1)
	if err := errors.Join(timesErr, memoryErr, statusErr, epochErr); err != nil {
		return nil, err
	}
	return usage{
		"key-s":     epoch.Timeline[len(epoch.Timeline)-1].At.Sub(announcement.CeremonyStart).Seconds(),
		"omitted":   float64(len(epoch.Absent) - *offlineFlag),
		"views":     float64(epoch.DealingRound + epoch.ComplaintRound),
		"CPU-s":     times.CPUTime() - timesBefore.CPUTime(),
		"MiB":       float64(memory.VmHWM) / (1 << 20),
		"upload-MB": float64(after.BytesSent-before.BytesSent) / 1e6,
	}, nil
}
