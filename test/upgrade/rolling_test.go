//go:build e2e

package upgrade_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var (
	committeeSize    = flag.Int("committee", 7, "members per committee; the network has a third more validators")
	ceremonyTimeout  = flag.Duration("ceremony-timeout", 24*time.Second, "timeout of a ceremony with faults")
	faultFreeTimeout = flag.Duration("fault-free-timeout", 6*time.Second, "timeout of the other ceremonies")
	beaconPeriod     = flag.Duration("beacon-period", time.Second, "the network's beacon_period")
	burn             = flag.Duration("burn", 50*time.Millisecond, "CPU time per dealing")
	seed             = flag.Uint64("seed", 1, "seed for the order of the upgrades and the address changes")
)

const (
	// churnRate is in address changes per second.
	churnRate = 2
	// comparedRoundCount is the least number of rounds that each epoch has before the next one is announced.
	comparedRoundCount = 3
	// seatsPerMember is the mean weight in protocol version 3.
	seatsPerMember = 3
	// batchCount is the greatest number of steps in which the last nodes are upgraded.
	batchCount = 5
	// maxKillDelayPerMember follows the time of a migration, which grows with the transcripts.
	maxKillDelayPerMember = 2 * time.Millisecond
)

// rollingUpgrade is a network whose nodes move from the previous release to this checkout.
type rollingUpgrade struct {
	*localnet.Network
	binary, releaseBinary string
	// pending holds the nodes that still run the release, in the order of their upgrades.
	pending []manifest.Node
	epoch   uint64
	random  *rand.Rand
	// active is the announcement of the last epoch with a key, and report lists all epochs.
	active *chain.Announcement
	report observer.Report

	valueCount, roundCount, midCeremonyCount atomic.Int64
}

func TestRollingUpgrade(t *testing.T) {
	release := buildRelease(t)
	localnet.RunInNamespaces(t, func() {
		options := localnet.Options{
			NodeCount: *committeeSize + *committeeSize/3, Binary: release, Burn: *burn,
			Network:      chain.Network{BeaconPeriod: *beaconPeriod, DealingWindow: *ceremonyTimeout / 20, ComplaintWindow: *ceremonyTimeout / 20},
			PollInterval: localnet.DefaultPollInterval + time.Duration(*committeeSize)*3*time.Millisecond,
		}
		upgrade := &rollingUpgrade{binary: buildCurrentBinary(t), releaseBinary: release, random: rand.New(rand.NewPCG(*seed, 0))}
		report := localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error {
			upgrade.Network = network
			for _, index := range upgrade.random.Perm(len(network.Nodes)) {
				upgrade.pending = append(upgrade.pending, network.Nodes[index])
			}
			return upgrade.runEpochs(ctx)
		})
		t.Logf("%d stored values survived, %d of them rounds; %d nodes changed their release during their ceremony; %s",
			upgrade.valueCount.Load(), upgrade.roundCount.Load(), upgrade.midCeremonyCount.Load(), report.History)
		if upgrade.roundCount.Load() == 0 || upgrade.midCeremonyCount.Load() == 0 {
			t.Error("expected at least one stored round and one upgrade during a ceremony")
		}
		for number := 1; number <= 11; number++ {
			if guarantee := history.Guarantee(fmt.Sprint("G", number)); report.History.AssertionCounts[guarantee] == 0 {
				t.Errorf("the history does not exercise %s", guarantee)
			}
		}
	})
}

// epochStep describes one epoch of the test.
type epochStep struct {
	injectFaults func(context.Context, *observer.Watch) error
	lacksQuorum  bool
	// period, unless it is 0, selects protocol version 2 if protocol is zero.
	period   chain.BeaconPeriod
	protocol manifest.Protocol
}

// runEpochs runs one epoch on the release, six on a mixed network and three after the last upgrade. Each part has protocol
// versions 1 and 2 and both kinds of pacing. Two epochs of version 3 follow, with weights and both kinds of dealers.
func (u *rollingUpgrade) runEpochs(ctx context.Context) error {
	churn := observer.NewBackground(ctx)
	defer churn.Stop()
	churn.Go(func(ctx context.Context) { u.Churn(ctx, churnRate, *seed) })
	clockPaced := chain.BeaconPeriod(*beaconPeriod)
	allDealers := manifest.Protocol{ProtocolVersion: chain.ProtocolVersion3, TotalWeight: seatsPerMember * *committeeSize}
	thresholdDealers := allDealers
	thresholdDealers.Dealers = chain.DealersThreshold
	for _, step := range []epochStep{
		{},
		{injectFaults: u.upgradeBlockingMinority}, {injectFaults: u.upgradeWhileMembersArePaused, period: clockPaced},
		{period: chain.ChainPaced}, {}, {lacksQuorum: true}, {injectFaults: u.upgradeRestAfterKillingAllMembers},
		{}, {period: clockPaced}, {period: chain.ChainPaced},
		{protocol: allDealers, period: clockPaced}, {protocol: thresholdDealers, period: chain.ChainPaced, injectFaults: u.killAllMembers},
	} {
		if err := u.runEpoch(ctx, step); err != nil {
			return err
		}
	}
	churn.Stop()
	if err := errors.Join(u.RecordHandover(ctx, u.active, u.Nodes), u.WaitForNewestRecords(ctx, u.Nodes)); err != nil {
		return err
	}
	return u.compareStatesAround(ctx, u.Nodes, func() error {
		u.Kill(u.Nodes)
		return u.expectReleaseRefusesDatabases(ctx)
	})
}

func (u *rollingUpgrade) runEpoch(ctx context.Context, step epochStep) error {
	candidates, err := u.Manifest.SelectCommittee(*committeeSize, uint(u.epoch))
	if err != nil {
		return err
	}
	u.epoch++
	members, weights, err := step.protocol.DrawCommittee(candidates, *seed, u.epoch)
	if err != nil {
		return err
	}
	plan := observer.Plan{
		Epoch: u.epoch, Members: members, Protocol: step.protocol, Weights: weights, LeadTime: *ceremonyTimeout / 20, CeremonyTimeout: *faultFreeTimeout,
		InjectFaults: step.injectFaults, TranscriptCount: 10, BeaconPeriod: step.period,
	}
	if step.injectFaults != nil {
		plan.CeremonyTimeout = *ceremonyTimeout
	}
	expectedState := api.StateSucceeded
	if step.lacksQuorum {
		plan.Down, expectedState = members[:getFaultLimit()+1], api.StateFailed
		u.Kill(plan.Down)
	}
	result, err := u.RunEpoch(ctx, plan)
	if err != nil {
		return err
	}
	for _, member := range result.Members[len(plan.Down):] {
		if member.Epoch.State != expectedState || member.Epoch.EvidenceCount > 0 {
			return fmt.Errorf("epoch %d is %s on %s with %d items of evidence, expected %s and none",
				u.epoch, member.Epoch.State, member.Name, member.Epoch.EvidenceCount, expectedState)
		}
	}
	u.report.Epochs = append(u.report.Epochs, result.Report)
	if step.lacksQuorum {
		return u.Restart(ctx, plan.Down)
	}
	return u.activateEpoch(ctx, members, result.Announcement)
}

// activateEpoch requires every round that the active epoch owed during the ceremony of next, then the first rounds of next and its handover.
func (u *rollingUpgrade) activateEpoch(ctx context.Context, members []manifest.Node, next *chain.Announcement) (err error) {
	if u.active != nil && !u.active.IsChainPaced() {
		end := slices.MinFunc([]time.Time{time.Now(), next.EpochStart}, time.Time.Compare)
		readers := u.Nodes[:min(len(u.Nodes), observer.BeaconReaderCount)]
		if _, err := u.ReadRounds(ctx, u.active, end, readers, func(api.BeaconRound) {}); err != nil {
			return err
		}
	}
	u.active = next
	if next.IsChainPaced() {
		err = u.releaseRounds(ctx)
	} else {
		err = u.waitForRounds(ctx, members, next)
	}
	if err != nil {
		return err
	}
	return u.VerifyHandovers(ctx, &u.report, u.Nodes)
}

func (u *rollingUpgrade) releaseRounds(ctx context.Context) error {
	err := observer.ForEach(u.Nodes, func(_ int, node manifest.Node) error {
		_, err := u.Connect(node).ReleaseRound(ctx, u.epoch, comparedRoundCount)
		return err
	})
	return errors.Join(err, u.ReadReleasedRounds(ctx, u.epoch, 1, comparedRoundCount, u.Nodes, func(api.BeaconRound) {}))
}

func getFaultLimit() int { return (*committeeSize - 1) / 3 }

// waitForRounds waits until every member, of either release, serves the epoch's first rounds.
func (u *rollingUpgrade) waitForRounds(ctx context.Context, members []manifest.Node, announcement *chain.Announcement) error {
	if err := observer.Sleep(ctx, time.Until(announcement.EpochStart)); err != nil {
		return err
	}
	return u.WaitForEach(ctx, members, time.Now().Add(localnet.Timeout), func(member manifest.Node) error {
		_, err := u.Connect(member).GetBeaconRound(ctx, announcement.Epoch, comparedRoundCount+1)
		return err
	})
}

// upgradeBlockingMinority upgrades f+1 members while they verify, so the key depends on their resumed ceremonies.
func (u *rollingUpgrade) upgradeBlockingMinority(ctx context.Context, watch *observer.Watch) error {
	victims := u.selectPending(watch.Members, getFaultLimit()+1)
	if err := watch.WaitForPhase(ctx, victims, api.PhaseVerifying); err != nil {
		return err
	}
	return u.upgradeNodes(ctx, victims)
}

// upgradeWhileMembersArePaused needs every running member for the key, and upgrades a third of the pending nodes among them
// when they begin to vote. The paused members obtain their shares afterwards.
func (u *rollingUpgrade) upgradeWhileMembersArePaused(ctx context.Context, watch *observer.Watch) error {
	paused, running := watch.Members[:getFaultLimit()], watch.Members[getFaultLimit():]
	victims := u.selectPending(running, len(u.pending)/3)
	if err := watch.WaitForPhase(ctx, paused, api.PhaseDealing); err != nil {
		return err
	}
	u.Pause(paused)
	defer u.Resume(paused)
	if err := watch.WaitForPhase(ctx, running, api.PhaseDealingAgreement); err != nil {
		return err
	}
	if err := u.upgradeNodes(ctx, victims); err != nil {
		return err
	}
	return watch.WaitForStates(ctx, running, watch.Announcement.CeremonyDeadline, api.StateSucceeded)
}

// killAllMembers makes the committee resume from its disks.
func (u *rollingUpgrade) killAllMembers(ctx context.Context, watch *observer.Watch) error {
	if err := watch.WaitForPhase(ctx, watch.Members, api.PhaseReporting); err != nil {
		return err
	}
	u.Kill(watch.Members)
	if err := u.Restart(ctx, watch.Members); err != nil {
		return err
	}
	return watch.WaitForStates(ctx, watch.Members, watch.Announcement.CeremonyDeadline, api.StateSucceeded)
}

// upgradeRestAfterKillingAllMembers makes a mixed committee resume from its disks, and then upgrades all pending nodes.
func (u *rollingUpgrade) upgradeRestAfterKillingAllMembers(ctx context.Context, watch *observer.Watch) error {
	if err := u.killAllMembers(ctx, watch); err != nil {
		return err
	}
	for batch := range slices.Chunk(u.pending, 1+(len(u.pending)-1)/batchCount) {
		if err := u.upgradeNodes(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// selectPending returns at most count of candidates that still run the release, in the order of the upgrades.
func (u *rollingUpgrade) selectPending(candidates []manifest.Node, count int) []manifest.Node {
	selected := manifest.Subtract(u.pending, manifest.Subtract(u.Nodes, candidates))
	return selected[:min(count, len(selected))]
}

// upgradeNodes stops half of nodes as the runbook says, and kills the others. It interrupts each one's migration.
func (u *rollingUpgrade) upgradeNodes(ctx context.Context, nodes []manifest.Node) error {
	u.pending = manifest.Subtract(u.pending, nodes)
	killDelays := make([]time.Duration, len(nodes))
	for index := range killDelays {
		killDelays[index] = time.Duration(u.random.Int64N(int64(*committeeSize) * int64(maxKillDelayPerMember)))
	}
	return u.compareStatesAround(ctx, nodes, func() error {
		return observer.ForEach(nodes, func(index int, node manifest.Node) error {
			if index%2 == 0 {
				u.Kill([]manifest.Node{node})
			} else {
				u.Terminate(node)
			}
			u.Launcher.SetOverrides(node, launcher.Overrides{Binary: u.binary})
			return interruptMigration(ctx, u.Launcher, node, killDelays[index])
		})
	})
}

// expectReleaseRefusesDatabases starts the release on the disk of each stopped node.
func (u *rollingUpgrade) expectReleaseRefusesDatabases(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, localnet.Timeout)
	defer cancel()
	return observer.ForEach(u.Nodes, func(_ int, node manifest.Node) error {
		output, err := exec.CommandContext(ctx, u.releaseBinary, "run", "--key", u.Manifest.KeyPath(node), "--network", u.Manifest.NetworkPath(),
			"--data", u.Launcher.DataPath(node), "--listen", node.PeerAddress, "--api", node.APIAddress).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "has format version 3") {
			return errors.Join(err, fmt.Errorf("the release printed %q, expected it to refuse format version 3", output))
		}
		return nil
	})
}

// compareStatesAround calls stopNodes and restarts nodes. They are cut off meanwhile, so no peer can
// replace what they lose.
func (u *rollingUpgrade) compareStatesAround(ctx context.Context, nodes []manifest.Node, stopNodes func() error) error {
	if err := u.CutOff(ctx, nodes); err != nil {
		return err
	}
	before, err := u.readStates(ctx, nodes)
	if err != nil {
		return err
	}
	if err := stopNodes(); err != nil {
		return err
	}
	if err := u.Restart(ctx, nodes); err != nil {
		return err
	}
	after, err := u.readStates(ctx, nodes)
	if err != nil {
		return err
	}
	return errors.Join(u.Heal(ctx), observer.ForEach(nodes, func(index int, _ manifest.Node) error {
		u.countValues(before[index])
		return before[index].checkKeptIn(after[index])
	}))
}

func (u *rollingUpgrade) readStates(ctx context.Context, nodes []manifest.Node) ([]*durableState, error) {
	states := make([]*durableState, len(nodes))
	return states, observer.ForEach(nodes, func(index int, node manifest.Node) (err error) {
		states[index], err = readDurableState(ctx, u.Connect(node), u.epoch)
		return err
	})
}

func (u *rollingUpgrade) countValues(state *durableState) {
	for description := range state.Values {
		if u.valueCount.Add(1); strings.Contains(description, "round") {
			u.roundCount.Add(1)
		}
	}
	if state.hasRunningCeremony {
		u.midCeremonyCount.Add(1)
	}
}
