// Command member measures one real member's CPU time and peak memory, by default without a burn, in a first epoch and in a handover
// that replaces a third. The other members are scripted in this process, so a committee of 1,000 needs two cores. They
// do not gossip. With -block-interval it also measures how long the first epoch's rounds spend in the member.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	// startupTime lets the member find its file confirm-takeover, because it has no gossip peer that could confirm it.
	startupTime = 3 * time.Second
	// The lead time lets the scripted members compute their dealings and connect.
	baseLeadTime      = 2 * time.Second
	leadTimePerMember = 8 * time.Millisecond
	// The first epoch is clock-paced, because no round could start it. It starts at its deadline.
	baseCeremonyTimeout      = 5 * time.Second
	ceremonyTimeoutPerMember = 15 * time.Millisecond
	// leadTimeDialLimit is the number of peers that dial at a time, except after a restart.
	leadTimeDialLimit = 8
	// settleTime follows the first epoch's start, so that the handover does not pay for it.
	settleTime = 2 * time.Second
)

type options struct {
	memberCount, silentCount int
	protocolVersion          uint
	dealers                  string
	blockInterval, burn      time.Duration
	commandPrefix            string
	profileDirectory         string
	restart                  restartMoment
	polls                    bool
}

// cost is what the member spent from an announcement to its key.
type cost struct {
	cpuSeconds      float64
	peakMemoryBytes uint64
	epoch           api.Epoch
	announcement    *chain.Announcement
	// origin is the time from which the phases count, and details what the options have added.
	origin  time.Time
	details string
}

func main() {
	log.SetFlags(0)
	var o options
	flag.IntVar(&o.memberCount, "members", 150, "committee size")
	flag.IntVar(&o.silentCount, "silent", 0, "number of members that send their dealing and nothing else in the handover")
	flag.StringVar(&o.commandPrefix, "prefix", "", "command that executes the member, such as 'taskset -c 0'")
	flag.UintVar(&o.protocolVersion, "version", chain.ProtocolVersion3, "protocol version, 2 or 3")
	flag.StringVar(&o.dealers, "dealers", "", "'threshold' selects threshold dealers")
	flag.StringVar(&o.profileDirectory, "profile", "", "existing directory for the member's CPU and heap profiles of the handover")
	flag.Var(&o.restart, "restart", "kill the member before its 'dealing' or at its first 'vote' of the handover, empty its page cache, and measure from its restart")
	flag.BoolVar(&o.polls, "poll", false, "request the status, the health and the metrics during the handover, and print the slowest replies")
	flag.DurationVar(&o.blockInterval, "block-interval", 0, "time between rounds during the handover, or 0 for none")
	flag.DurationVar(&o.burn, "burn", 0, "the member's burn per dealing")
	flag.Parse()
	if flag.NArg() == 0 || o.memberCount < chain.MinCommitteeSize || o.silentCount < 0 || o.silentCount > (o.memberCount-1)/3 {
		log.Fatal("usage: member [-members N] [-silent 0..(N-1)/3] [-version V] [-dealers threshold] [-block-interval D] [-burn D] [-prefix COMMAND] [-profile DIRECTORY] [-restart dealing|vote] [-poll] TUVARA_EXECUTABLE...")
	}
	for _, binary := range flag.Args() {
		first, handover, err := measureMember(binary, o)
		if err != nil {
			log.Fatalf("%s: %v", binary, err)
		}
		fmt.Printf("%s, first epoch: %s\n%s, handover: %s\n", binary, first, binary, handover)
	}
}

func (c cost) String() string {
	text := fmt.Sprintf("%.2f CPU-s, peak RSS %d MiB, %d dealers;", c.cpuSeconds, c.peakMemoryBytes>>20, len(c.epoch.Qualified))
	for _, change := range c.epoch.Timeline {
		if change.At.After(c.origin) {
			text += fmt.Sprintf(" %s %.2f", change.Phase, change.At.Sub(c.origin).Seconds())
		}
	}
	return text + c.details
}

// benchmark is one real member and its scripted peers.
type benchmark struct {
	options
	network   *manifest.Manifest
	processes *launcher.Launcher
	member    manifest.Node
	client    *api.Client
	peers     map[chain.ValidatorID]*peer
	rounds    atomic.Pointer[roundDriver]
}

func measureMember(binary string, o options) (first, handover cost, err error) {
	ctx, cancelWithCause := context.WithCancelCause(context.Background())
	defer cancelWithCause(nil)
	ctx, cancel := context.WithTimeout(ctx, time.Minute+3*(o.computeLeadTime()+o.computeFirstTimeout()))
	defer cancel()
	directory, err := os.MkdirTemp("", "tuvara-member-")
	if err != nil {
		return first, handover, err
	}
	defer os.RemoveAll(directory)
	nodes, reservation, err := manifest.ReserveLoopback(o.memberCount + o.memberCount/3)
	if err != nil {
		return first, handover, err
	}
	defer reservation.Close()
	b := &benchmark{options: o, peers: map[chain.ValidatorID]*peer{}}
	b.network, err = manifest.Generate(filepath.Join(directory, "network"), chain.Network{ChainID: "bench", AllowPrivateAddresses: true}, nodes)
	if err != nil {
		return first, handover, err
	}
	b.processes, err = launcher.New(launcher.Config{
		Binary: binary, Manifest: b.network, DataDirectory: directory, LogDirectory: directory,
		ExtraArguments: []string{"--workers", "1"}, Burn: o.burn, ConfirmsTakeover: true, OnExit: cancelWithCause,
	})
	if err != nil {
		return first, handover, err
	}
	defer b.processes.Close()
	first, handover, err = b.runEpochs(ctx)
	if err != nil {
		err = fmt.Errorf("%w; the member's log ends with:\n%s", errors.Join(err, context.Cause(ctx)), b.processes.ReadLogTail(b.member, 2000))
	}
	return first, handover, err
}

func (b *benchmark) runEpochs(ctx context.Context) (first, handover cost, err error) {
	// The cost of checking a dealing grows with the share index.
	b.member = b.network.Nodes[b.memberCount/3+b.memberCount*59/100-1]
	b.client = api.NewClient(b.member.APIAddress, b.network.Token)
	b.processes.SetOverrides(b.member, launcher.Overrides{CommandPrefix: strings.Fields(b.commandPrefix), Environment: []string{"GOMAXPROCS="}})
	if err := errors.Join(b.processes.Start(b.member), observer.Sleep(ctx, startupTime)); err != nil {
		return first, handover, err
	}
	if b.blockInterval > 0 {
		return b.runEpochsWithRounds(ctx)
	}
	if first, err = b.runEpoch(ctx, epochPlan{number: 1, timeout: b.computeFirstTimeout(), period: chain.BeaconPeriod(time.Hour)}); err != nil {
		return first, handover, err
	}
	if err := observer.Sleep(ctx, time.Until(first.epoch.EpochStart)+settleTime); err != nil {
		return first, handover, err
	}
	handover, err = b.runHandover(ctx)
	return first, handover, err
}

func (b *benchmark) runHandover(ctx context.Context) (handover cost, err error) {
	var profiles errgroup.Group
	if b.profileDirectory != "" {
		profiles.Go(func() error { return b.saveProfile(ctx, api.ProfileCPU, 2*b.computeLeadTime()) })
	}
	plan := epochPlan{number: 2, timeout: chain.DefaultCeremonyTimeout, period: chain.ChainPaced, silentCount: b.silentCount}
	plan.restart = b.restart
	if b.restart == restartAtVote {
		plan.withheld = make(chan ceremony.Message, 1)
		plan.onVote = withholdFirstVote(plan.withheld)
	}
	describePolls := func() string { return "" }
	if b.polls {
		describePolls = b.startPolling(ctx)
	}
	handover, err = b.runEpoch(ctx, plan)
	handover.details += describePolls()
	if err == nil && b.profileDirectory != "" {
		err = b.saveProfile(ctx, "heap", 0)
	}
	return handover, errors.Join(err, profiles.Wait())
}

func (o options) computeLeadTime() time.Duration {
	return baseLeadTime + time.Duration(o.memberCount)*leadTimePerMember
}

func (o options) computeFirstTimeout() time.Duration {
	return (baseCeremonyTimeout + time.Duration(o.memberCount)*(ceremonyTimeoutPerMember+o.burn)).Truncate(time.Second)
}

func (b *benchmark) saveProfile(ctx context.Context, name string, duration time.Duration) error {
	profile, err := b.client.GetProfile(ctx, api.ProfileRequest{Name: name, Seconds: uint64(duration.Seconds())})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(b.profileDirectory, name+".pprof"), profile, 0o600)
}

// epochPlan describes one epoch.
type epochPlan struct {
	number      uint64
	timeout     time.Duration
	period      chain.BeaconPeriod
	silentCount int
	restart     restartMoment
	// onVote passes withheld the vote at which the member restarts. Both may be nil.
	onVote   func(ceremony.Message) bool
	withheld chan ceremony.Message
}

// runEpoch returns when the member has succeeded, for which it has checked its share against the public polynomial.
func (b *benchmark) runEpoch(ctx context.Context, plan epochPlan) (cost, error) {
	members, err := b.network.SelectCommittee(b.memberCount, uint(plan.number-1))
	if err != nil {
		return cost{}, err
	}
	start := time.Now().Add(b.computeLeadTime()).Truncate(time.Second)
	draft := chain.Announcement{
		Epoch: plan.number, CeremonyStart: start, CeremonyDeadline: start.Add(plan.timeout), EpochStart: start.Add(plan.timeout),
		ProtocolVersion: uint32(b.protocolVersion), Dealers: chain.Dealers(b.dealers), BeaconPeriod: plan.period,
	}
	for _, node := range members {
		draft.Members = append(draft.Members, node.Validator)
	}
	announcement, err := draft.Normalize()
	if err != nil {
		return cost{}, err
	}
	scripts, err := b.preparePeers(announcement, members, plan)
	if err != nil {
		return cost{}, err
	}

	b.processes.ResetPeakMemory(b.member)
	before, beforeErr := b.readCPUSeconds()
	_, announceErr := b.client.AnnounceEpoch(ctx, announcement)
	if err := errors.Join(beforeErr, announceErr, b.connectPeers(ctx, scripts, leadTimeDialLimit)); err != nil {
		return cost{}, err
	}
	result := cost{announcement: announcement, origin: start}
	if plan.restart != "" {
		before = 0
		if result, err = b.restartMember(ctx, scripts, plan); err != nil {
			return cost{}, err
		}
	}
	if err := b.waitForKey(ctx, plan.number); err != nil {
		return cost{}, fmt.Errorf("epoch %d: %w", plan.number, err)
	}
	if plan.restart == restartBeforeDealing {
		result.details += scripts[0].deliveries.describe(result.origin)
	}
	after, afterErr := b.readCPUSeconds()
	result.cpuSeconds, result.peakMemoryBytes = after-before, b.processes.ReadPeakMemory(b.member)
	result.epoch, err = b.client.GetEpoch(ctx, plan.number)
	if count := len(result.epoch.Disqualified); count > 0 {
		err = fmt.Errorf("epoch %d has %d disqualified dealers, expected none", plan.number, count)
	}
	return result, errors.Join(afterErr, err)
}

func (b *benchmark) readCPUSeconds() (float64, error) {
	process, err := procfs.NewProc(b.processes.GetProcessID(b.member))
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.CPUTime(), err
}

func (b *benchmark) waitForKey(ctx context.Context, number uint64) error {
	events, err := b.client.StreamEvents(ctx, api.EventEpoch)
	if err != nil {
		return err
	}
	defer events.Close()
	summaries, err := b.client.ListEpochs(ctx, 1)
	if err != nil {
		return err
	}
	last := summaries[0]
	for last.State != api.StateSucceeded {
		event, err := events.Next()
		if err == nil && event.Epoch.Epoch == number {
			last = *event.Epoch
		}
		if err != nil || last.State == api.StateTimedOut || last.State == api.StateFailed {
			return errors.Join(err, fmt.Errorf("state %q, phase %q, reason %q", last.State, last.Phase, last.Reason))
		}
	}
	return nil
}
