//go:build e2e

package beacon_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
	"github.com/tuvara-chain/tuvara/internal/testnet/roundwatch"
)

var (
	validatorCount  = flag.Int("beacon.validators", 14, "number of processes in TestClientReadsEveryRoundAcrossHandovers")
	committeeSize   = flag.Int("beacon.committee", 7, "committee size in that test")
	roundCount      = flag.Int("beacon.rounds", 3, "number of rounds whose delays and bytes it measures")
	pollInterval    = flag.Duration("beacon.poll-interval", localnet.DefaultPollInterval, "time between its equal requests to one node")
	period          = flag.Duration("beacon.period", time.Second, "beacon_period")
	leadTime        = flag.Duration("beacon.lead-time", time.Second, "time from an announcement to its ceremony")
	ceremonyTimeout = flag.Duration("beacon.ceremony-timeout", 10*time.Second, "time from a ceremony's start to its epoch's start")
)

func TestMain(m *testing.M) { localnet.Main(m) }

// pacing is the beacon_period of a test's announcements.
type pacing chain.BeaconPeriod

const (
	version1   pacing = 0
	chainPaced        = pacing(chain.ChainPaced)
)

// runWithEachPacing runs test in parallel subtests.
func runWithEachPacing(t *testing.T, test func(*testing.T, pacing)) {
	t.Parallel()
	for name, p := range map[string]pacing{"version_1": version1, "chain_paced": chainPaced} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, p)
		})
	}
}

func releaseRound(ctx context.Context, network *localnet.Network, nodes []manifest.Node, epoch, round uint64) error {
	return observer.ForEach(nodes, func(_ int, node manifest.Node) error {
		_, err := network.Connect(node).ReleaseRound(ctx, epoch, round)
		return err
	})
}

// runEpoch runs a ceremony, which must succeed exactly if no member is down.
func (p pacing) runEpoch(ctx context.Context, network *localnet.Network, number uint64, members, down []manifest.Node) (*chain.Announcement, error) {
	result, err := network.RunEpoch(ctx, observer.Plan{
		Epoch: number, Members: members, Down: down, LeadTime: *leadTime, CeremonyTimeout: *ceremonyTimeout, BeaconPeriod: chain.BeaconPeriod(p),
	})
	if err != nil {
		return nil, err
	}
	if isComplete := len(manifest.Subtract(members, down)) == len(members); (result.Report.Outcome == api.StateSucceeded) != isComplete {
		return nil, fmt.Errorf("epoch %d is %s with %d nodes down", number, result.Report.Outcome, len(down))
	}
	return result.Announcement, nil
}

// waitForLatestRound waits until the latest round of each of nodes belongs to epoch and is not due before dueAt.
func waitForLatestRound(ctx context.Context, network *localnet.Network, nodes []manifest.Node, epoch uint64, dueAt time.Time) error {
	return network.WaitForEach(ctx, nodes, dueAt.Add(localnet.Timeout), func(node manifest.Node) error {
		round, err := network.Connect(node).GetLatestRound(ctx)
		if err == nil && (round.Epoch != epoch || round.Time.Before(dueAt)) {
			return fmt.Errorf("the latest round is %d of epoch %d, expected one of epoch %d from %s on", round.Round, round.Epoch, epoch, dueAt)
		}
		return err
	})
}

// sequence is a network whose reader is in no committee.
type sequence struct {
	*localnet.Network
	// committees[0] serves epoch 1, committees[1] epoch 2, and committees[2] the three attempts to replace it.
	committees         [3][]manifest.Node
	nonMembers, reader []manifest.Node
	// totalBytes is a non-member's traffic per period during epoch 1.
	totalBytes float64
}

func TestClientReadsEveryRoundAcrossHandovers(t *testing.T) {
	t.Parallel()
	options := localnet.Options{NodeCount: *validatorCount, Network: chain.Network{BeaconPeriod: *period}, PollInterval: *pollInterval}
	localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) (err error) {
		s := &sequence{Network: network}
		for index := range s.committees {
			if s.committees[index], err = network.Manifest.SelectCommittee(*committeeSize, uint(index)); err != nil {
				return err
			}
		}
		s.nonMembers = manifest.Subtract(network.Nodes, slices.Concat(s.committees[:]...))
		if len(s.nonMembers) == 0 {
			return fmt.Errorf("all %d validators serve in a committee: raise -beacon.validators", *validatorCount)
		}
		s.reader = s.nonMembers[len(s.nonMembers)-1:]
		reader, err := startReader(ctx, api.NewClient(s.reader[0].APIAddress, network.Manifest.Token))
		if err != nil {
			return err
		}
		defer reader.stop()
		for _, step := range []func(context.Context) error{s.runFirstEpoch, s.runHandover, s.runFailedEpoch, s.runCancelledEpoch, s.runRetry} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		reader.stop()
		t.Logf("the client read %d rounds, with at most %s between two", len(reader.rounds), reader.maxInterval.Round(time.Millisecond))
		if err := reader.checkRounds(ctx, network.Connect(s.reader[0]), []uint64{1, 2, 4, 5}); err != nil {
			return err
		}
		return s.reportBytes(ctx)
	})
}

// runUntilStart runs an epoch, and waits for a round of activeEpoch that is due two periods after that epoch's start.
func (s *sequence) runUntilStart(ctx context.Context, number uint64, members, down []manifest.Node, activeEpoch uint64) error {
	announcement, err := version1.runEpoch(ctx, s.Network, number, members, down)
	if err != nil {
		return err
	}
	return waitForLatestRound(ctx, s.Network, s.reader, activeEpoch, announcement.EpochStart.Add(2**period))
}

// runFirstEpoch also measures the delays and the bytes.
func (s *sequence) runFirstEpoch(ctx context.Context) (err error) {
	if err := s.runUntilStart(ctx, 1, s.committees[0], nil, 1); err != nil {
		return err
	}
	var delays roundwatch.Delays
	s.totalBytes, err = s.measureBytesPerPeriod(ctx, func() (err error) {
		delays, err = roundwatch.MeasureDelays(ctx, s.Nodes, s.Manifest.Token, 1, *roundCount)
		return err
	})
	s.Progress.Printf("round delay on members: %s", roundwatch.FormatPercentiles(delays.ListSamples(s.committees[0])))
	s.Progress.Printf("round delay on non-members: %s", roundwatch.FormatPercentiles(delays.ListSamples(manifest.Subtract(s.Nodes, s.committees[0]))))
	return err
}

// reportBytes cancels the remaining epochs to measure the traffic without a beacon. Before the first epoch, discovery
// would dominate it.
func (s *sequence) reportBytes(ctx context.Context) error {
	window := time.Duration(*roundCount) * *period
	if err := errors.Join(s.cancelEpochs(ctx, 1, 2, 5), observer.Sleep(ctx, window/2)); err != nil {
		return err
	}
	idleBytes, err := s.measureBytesPerPeriod(ctx, func() error { return observer.Sleep(ctx, window) })
	if s.totalBytes > 0 {
		s.Progress.Printf("wire bytes per non-member per round, sent and received: %.0f (%.0f with the beacon, %.0f without)",
			s.totalBytes-idleBytes, s.totalBytes, idleBytes)
	}
	return err
}

func (s *sequence) cancelEpochs(ctx context.Context, numbers ...uint64) error {
	return s.WaitForEach(ctx, s.Nodes, time.Now().Add(localnet.Timeout), func(node manifest.Node) (err error) {
		for _, number := range numbers {
			err = errors.Join(err, s.Connect(node).CancelEpoch(ctx, number))
		}
		return err
	})
}

// measureBytesPerPeriod returns the mean wire bytes of a non-member during run, or 0 on a system without ss(8).
func (s *sequence) measureBytesPerPeriod(ctx context.Context, run func() error) (float64, error) {
	apiAddresses := map[int]string{}
	for _, node := range s.nonMembers {
		apiAddresses[s.Launcher.GetProcessID(node)] = node.APIAddress
	}
	before, beforeErr := roundwatch.ReadTraffic(ctx, apiAddresses)
	if err := run(); err != nil || errors.Is(beforeErr, exec.ErrNotFound) {
		return 0, err
	}
	after, afterErr := roundwatch.ReadTraffic(ctx, apiAddresses)
	return after.ComputeRate(before) * period.Seconds() / float64(len(s.nonMembers)), errors.Join(beforeErr, afterErr)
}

func (s *sequence) runHandover(ctx context.Context) error {
	return s.runUntilStart(ctx, 2, s.committees[1], nil, 2)
}

// runFailedEpoch stops 40% of the members, which is 60 of 150.
func (s *sequence) runFailedEpoch(ctx context.Context) error {
	down := s.committees[2][:(2**committeeSize+4)/5]
	s.Kill(down)
	if err := s.runUntilStart(ctx, 3, s.committees[2], down, 2); err != nil {
		return err
	}
	announcement, err := s.Connect(s.reader[0]).GetAnnouncement(ctx, 3)
	if err := errors.Join(err, s.Restart(ctx, down)); err != nil {
		return err
	}
	return observer.ForEach(down, func(_ int, node manifest.Node) error {
		_, err := s.Connect(node).AnnounceEpoch(ctx, announcement)
		return err
	})
}

// runCancelledEpoch cancels the failed epoch and one that has become active, so that epoch 2 must resume.
func (s *sequence) runCancelledEpoch(ctx context.Context) error {
	if err := s.runUntilStart(ctx, 4, s.committees[2], nil, 4); err != nil {
		return err
	}
	if err := s.cancelEpochs(ctx, 3, 4); err != nil {
		return err
	}
	if err := waitForLatestRound(ctx, s.Network, s.reader, 2, time.Now()); err != nil {
		return err
	}
	return s.waitForMesh(ctx, s.committees[1])
}

func (s *sequence) runRetry(ctx context.Context) error {
	if err := s.runUntilStart(ctx, 5, s.committees[2], nil, 5); err != nil {
		return err
	}
	return s.waitForMesh(ctx, s.committees[2])
}

// waitForMesh waits until members are connected to each other, and no other mesh connection is open.
func (s *sequence) waitForMesh(ctx context.Context, members []manifest.Node) error {
	isMember := map[chain.ValidatorID]bool{}
	for _, member := range members {
		isMember[member.ID()] = true
	}
	return s.WaitForEach(ctx, slices.Concat(s.committees[:]...), time.Now().Add(localnet.Timeout), func(node manifest.Node) error {
		peers, err := s.Connect(node).GetPeers(ctx)
		peers = slices.DeleteFunc(peers, func(peer api.Peer) bool { return peer.Kind != api.PeerKindMesh })
		for _, peer := range peers {
			if !isMember[node.ID()] || !isMember[peer.ID] {
				return fmt.Errorf("the mesh connection to %s is open, but one end is not a member", peer.ID.Short())
			}
		}
		if err == nil && isMember[node.ID()] && len(peers) != len(members)-1 {
			return fmt.Errorf("%d mesh connections are open, expected %d", len(peers), len(members)-1)
		}
		return err
	})
}
