//go:build e2e

package tail

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var (
	allKindNames = append([]string{"none", "mixed"}, faultKindNames...)

	binaryFlag      = flag.String("binary", "", "the tuvara executable; default: build this checkout")
	versionFlag     = flag.Uint("version", chain.ProtocolVersion2, "protocol version")
	ceremoniesFlag  = flag.Int("ceremonies", 20, "number of ceremonies in each network")
	networksFlag    = flag.Int("networks", 1, "number of networks that run at the same time")
	nodesFlag       = flag.Int("nodes", 31, "number of processes in each network")
	membersFlag     = flag.Int("members", 0, "committee size; default: all nodes")
	kindsFlag       = flag.String("kinds", strings.Join(allKindNames, ","), "kinds of fault to draw from")
	faultWindowFlag = flag.Duration("fault-window", 400*time.Millisecond, "latest time of a fault after ceremony_start")
	minDurationFlag = flag.Duration("min-duration", 200*time.Millisecond, "lower limit of the longest fault in a ceremony")
	maxDurationFlag = flag.Duration("max-duration", 20*time.Second, "upper limit of the longest fault in a ceremony")
	commitFlag      = flag.Duration("commit", 0, "time to add to each disk commit; needs strace")
	seedFlag        = flag.Uint64("seed", 1, "seed of the faults and lead times")
)

const (
	beaconPeriod    = time.Second
	ceremonyTimeout = time.Minute
	// The first epoch only starts the beacon. Its timeout is warmUpTimeout plus warmUpCommitCount commits.
	warmUpTimeout     = 10 * time.Second
	warmUpCommitCount = 30
	pollInterval      = 250 * time.Millisecond
	// syncsPerCommit is the store's: one for the pages, one for the meta page that refers to them, and one for its copy.
	syncsPerCommit = 3
)

var leadTimes = []time.Duration{0, 100 * time.Millisecond, 500 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second}

func TestMain(m *testing.M) { localnet.Main(m) }

func TestTail(t *testing.T) {
	for name := range strings.SplitSeq(*kindsFlag, ",") {
		if !slices.Contains(allKindNames, name) {
			t.Fatalf("-kinds contains %q, expected some of %v", name, allKindNames)
		}
	}
	localnet.RunInNamespaces(t, func() {
		filter, samples := newPacketFilter(), make([][]sample, *networksFlag)
		var networks sync.WaitGroup
		for index := range samples {
			networks.Go(func() {
				t.Run(fmt.Sprint("network_", index), func(t *testing.T) {
					d := &driver{injector: injector{filter: filter}, t: t, random: rand.New(rand.NewPCG(*seedFlag, uint64(index)))}
					defer func() { samples[index] = d.samples }()
					localnet.Run(t, localnet.Options{
						NodeCount: *nodesFlag, Binary: *binaryFlag, Network: chain.Network{BeaconPeriod: beaconPeriod},
						PollInterval: pollInterval, StartsStopped: true,
					}, d.runCeremonies)
				})
			})
		}
		networks.Wait()
		printReport(slices.Concat(samples...))
	})
}

// driver runs the consecutive ceremonies of one network.
type driver struct {
	injector
	t       *testing.T
	random  *rand.Rand
	samples []sample
}

func (d *driver) runCeremonies(ctx context.Context, network *localnet.Network) error {
	d.network = network
	if *commitFlag > 0 {
		injection := fmt.Sprint("inject=fdatasync:delay_enter=", commitFlag.Microseconds()/syncsPerCommit)
		prefix := []string{"strace", "-Df", "--seccomp-bpf", "-o", os.DevNull, "-e", "trace=fdatasync", "-e", injection}
		for _, node := range network.Nodes {
			network.Launcher.SetOverrides(node, launcher.Overrides{CommandPrefix: prefix})
		}
	}
	if _, err := network.StartNodes(ctx, network.Nodes); err != nil {
		return err
	}
	for index := range uint(1 + *ceremoniesFlag) {
		members, err := network.Manifest.SelectCommittee(cmp.Or(*membersFlag, *nodesFlag), index)
		if err != nil {
			return err
		}
		plan := observer.Plan{Epoch: uint64(1 + index), Members: members, CeremonyTimeout: ceremonyTimeout}
		if *versionFlag == chain.ProtocolVersion2 {
			plan.BeaconPeriod = chain.BeaconPeriod(beaconPeriod)
		}
		if index == 0 {
			err = d.startBeacon(ctx, plan)
		} else {
			err = d.measureCeremony(ctx, plan)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *driver) startBeacon(ctx context.Context, plan observer.Plan) error {
	plan.CeremonyTimeout = warmUpTimeout + warmUpCommitCount**commitFlag
	result, err := d.network.RunEpoch(ctx, plan)
	if err != nil {
		return err
	}
	if result.Report.Outcome != api.StateSucceeded {
		return fmt.Errorf("the first epoch is %s, expected succeeded", result.Report.Outcome)
	}
	return observer.Sleep(ctx, time.Until(result.Announcement.EpochStart))
}

// measureCeremony returns when the faulty members too have their shares and a complete mesh.
func (d *driver) measureCeremony(ctx context.Context, plan observer.Plan) error {
	drawn := sample{kindName: drawElement(d.random, strings.Split(*kindsFlag, ",")), leadTime: drawElement(d.random, leadTimes)}
	drawn.faults = drawFaults(d.random, drawn.kindName, plan.Members, drawn.leadTime)
	healthy := slices.DeleteFunc(slices.Clone(plan.Members), func(member manifest.Node) bool { return drawn.isFaulty(member.Name) })

	var faults errgroup.Group
	measured := make(chan struct{})
	plan.LeadTime = earlyFaultTime + drawn.leadTime
	plan.SelectFailing = func(announcement *chain.Announcement) ([]manifest.Node, error) {
		for _, f := range drawn.faults {
			faults.Go(func() error { return d.runFault(ctx, f, announcement.CeremonyStart, measured) })
		}
		return nil, observer.Sleep(ctx, earlyFaultTime)
	}
	plan.InjectFaults = func(ctx context.Context, watch *observer.Watch) error {
		err := watch.WaitForStates(ctx, healthy, watch.Announcement.CeremonyDeadline, api.StateSucceeded)
		close(measured)
		return errors.Join(err, faults.Wait())
	}
	result, err := d.network.RunEpoch(ctx, plan)
	if err != nil {
		return fmt.Errorf("lead time %v, faults %v: %w", drawn.leadTime, drawn.faults, err)
	}
	if err := drawn.addResult(result); err != nil {
		d.t.Errorf("%v: %v", err, drawn)
	}
	d.samples = append(d.samples, drawn)
	return nil
}
