package beaconservice

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

func requireRoundError(t *testing.T, member *testMember, epoch, round uint64, kind error, text string) {
	t.Helper()
	if _, err := member.service.GetRound(t.Context(), beacon.Key{Epoch: epoch, Round: round}); !errors.Is(err, kind) || !strings.Contains(err.Error(), text) {
		t.Fatalf("epoch %d round %d: error is %v, expected %q containing %q", epoch, round, err, kind, text)
	}
}

func requireLatest(t *testing.T, member *testMember, epoch, expected uint64) {
	t.Helper()
	if reply, err := member.service.GetNewestRound(t.Context(), epoch); err != nil || reply.Round != expected {
		t.Fatalf("latest round is %d (%v), expected %d", reply.Round, err, expected)
	}
}

func TestRoundTakesOneRoundTripThroughThreeCollectors(t *testing.T) {
	runNetwork(t, testMemberCount, func(t *testing.T, network *testNetwork) {
		for round := 1; round <= 3; round++ {
			network.advanceTo(round, 2*testLinkDelay)
			for _, member := range network.members {
				member.requireRound(1, uint64(round), 0)
				requireLatest(t, member, 1, uint64(round))
			}
		}
		if count, expected := len(network.takeSentFrames()), 3*3*2*(testMemberCount-1); count != expected {
			t.Fatalf("%d frames were sent, expected %d", count, expected)
		}
	})
}

func TestRoundNeedsExactlyThresholdMembers(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member, returning := network.members[0], network.members[1]
		network.advanceTo(1, -time.Second)
		member.requireRound(1, 1, time.Second+testLinkDelay)
		returning.requireRound(1, 1, 0)

		network.stopMembers(returning)
		network.advanceTo(2, 0)
		requireRoundError(t, member, 1, 2, api.ErrUnavailable, "holds 2 of 3 partial signatures")
		requireLatest(t, member, 1, 1)

		network.startMembers(returning)
		member.requireRound(1, 2, testLinkDelay)
	})
}

func TestRoundsOutsideTheScheduleAreRefused(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		requireRoundError(t, member, 1, 1, api.ErrNotFound, "not due until")
		requireRoundError(t, member, 1, math.MaxInt64/uint64(testPeriod), api.ErrNotFound, "not due until")
		requireRoundError(t, member, 1, math.MaxUint64, api.ErrNotFound, "not due until")
		requireRoundError(t, member, 9, 1, api.ErrNotFound, "")
		if _, err := member.service.GetNewestRound(t.Context(), 1); !errors.Is(err, api.ErrNotFound) {
			t.Fatalf("GetNewestRound before the epoch's start: %v", err)
		}
	})
}

func TestPartialsFromClocksAheadAreKeptButNotServedEarly(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		network.advanceTo(1, -time.Second)
		for _, sender := range network.members[1:] {
			member.injectFrame(sender, encodeFrame(beacon.KindPartial, 1, 1, sender.signRound(1)))
			member.injectFrame(sender, encodeRequest(1, 1))
		}
		member.requireRound(1, 1, time.Second)
		if time.Now().Before(network.start) {
			t.Fatal("round 1 was served before the epoch's start")
		}
	})
}

func TestRestartedMemberBackfillsAndKeepsRounds(t *testing.T) {
	runNetwork(t, 4, func(_ *testing.T, network *testNetwork) {
		member := network.members[0]
		network.advanceTo(1, time.Second)
		network.stopMembers(member)
		network.advanceTo(12, time.Second)
		network.startMembers(member)
		member.requireRound(1, 11, 2*testLinkDelay)

		network.advanceTo(12, 5*time.Second)
		network.stopMembers(network.members...)
		network.startMembers(member)
		for round := uint64(1); round <= 12; round++ {
			member.requireRound(1, round, 0)
		}
	})
}

func TestRoundsMissedByAllMembersAreProducedLater(t *testing.T) {
	runNetwork(t, 0, func(_ *testing.T, network *testNetwork) {
		network.addEpoch(2, network.start.Add(20*testPeriod))
		network.advanceTo(21, time.Second)
		network.startMembers(network.members[:testThreshold]...)
		network.advanceTo(21, 2*time.Second)
		network.members[0].requireRound(1, 19, 2*testLinkDelay)
		network.advanceTo(21, 10*time.Second)
		for round := uint64(1); round <= 20; round++ {
			network.members[1].requireRound(1, round, 0)
		}
	})
}

func TestNewConnectionIsAskedForMissingRounds(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, network *testNetwork) {
		network.advanceTo(1, 20*time.Second)
		network.takeSentFrames()
		network.members[0].service.PeerConnected(chain.ValidatorID{1, 0xff})
		network.members[0].service.PeerConnected(network.members[1].id)
		if frames := network.takeSentFrames(); len(frames) != 1 || frames[0].GetRequest() == nil {
			t.Fatalf("sent frames are %v, expected one request", frames)
		}
	})
}

func TestRoundsStopAtTheNextEpochAndArePruned(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		for epoch := uint64(2); epoch <= 4; epoch++ {
			network.addEpoch(epoch, network.start.Add(time.Duration(epoch-1)*2*testPeriod))
		}
		network.advanceTo(3, -time.Second)
		network.takeSentFrames()
		member.requireRound(2, 1, time.Second+testLinkDelay)
		network.advanceTo(5, time.Second)
		member.injectFrame(network.members[1], encodeRequest(2, 3))
		for _, frame := range network.takeSentFrames() {
			if frame.GetRound() > 2 {
				t.Fatalf("frame %v is after the end of its epoch", frame)
			}
		}
		requireRoundError(t, member, 1, 3, api.ErrNotFound, "last round is 2")
		requireLatest(t, member, 1, 2)

		network.advanceTo(7, time.Second)
		// The epoch has left retention by this node's clock, which may be wrong.
		member.service.NotifyEpochChange()
		member.requireRound(1, 2, 0)
		requireLatest(t, member, 1, 2)
		requireRoundError(t, member, 1, 3, api.ErrUnavailable, "clock")
		require.NoError(t, member.service.DeleteRounds(1))
		member.prunedEpoch.Store(1)
		requireRoundError(t, member, 1, 2, api.ErrPruned, "epoch 1")
		member.requireRound(2, 2, 0)
	})
}

func TestRoundAfterAnUnscheduledEndIsNotDueUntilALaterOneArrives(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		network.addChainPacedEpoch(chainPacedEpoch)
		network.advanceTo(1, time.Second)
		network.stopMembers(network.members[1:]...)
		network.advanceTo(3, 0)
		member.verifiedEpoch.Store(chainPacedEpoch)
		member.service.NotifyEpochChange()
		advanceBy(time.Second)
		requireRoundError(t, member, 1, 2, api.ErrNotFound, "after the end")

		var partials []bls.Partial
		for index, signer := range network.members[:testThreshold] {
			partials = append(partials, bls.Partial{ShareIndex: index + 1, Signature: signer.signRound(3)})
		}
		signature, err := bls.Aggregate(partials)
		require.NoError(t, err)
		member.injectFrame(network.members[1], encodeFrame(beacon.KindRound, 1, 3, signature))
		member.requireRound(1, 3, 0)
		requireRoundError(t, member, 1, 2, api.ErrUnavailable, "not ready")
	})
}

func TestLatestRoundIsAtMostTwoPeriodsOld(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		requireResult := func(expected beacon.Key, expectedErr error) {
			t.Helper()
			if round, err := network.members[0].service.GetLatestRound(t.Context()); round.Key != expected || !errors.Is(err, expectedErr) {
				t.Fatalf("the latest round is %v (%v), expected %v (%v)", round.Key, err, expected, expectedErr)
			}
		}
		network.addEpoch(2, network.start.Add(testPeriod))
		requireResult(beacon.Key{}, api.ErrUnavailable)
		network.advanceTo(1, 0)
		requireResult(beacon.Key{Epoch: 1, Round: 1}, nil)
		network.advanceTo(2, 0)
		requireResult(beacon.Key{Epoch: 2, Round: 1}, nil)
		network.stopMembers(network.members[1])
		network.advanceTo(4, -latestWaitTimeout)
		requireResult(beacon.Key{Epoch: 2, Round: 1}, nil)
		requireResult(beacon.Key{}, api.ErrUnavailable)
	})
}

func TestStandbyMemberSignsNothing(t *testing.T) {
	runNetwork(t, 4, func(t *testing.T, network *testNetwork) {
		member := network.members[4]
		network.advanceTo(9, time.Second)
		network.stopMembers(network.members...)
		network.startMembers(member)
		member.setStandby(true)
		member.service.NotifyEpochChange()
		member.service.PeerConnected(network.members[0].id)
		network.takeSentFrames()
		member.injectFrame(network.members[0], encodeRequest(1, 8))
		network.advanceTo(10, time.Second)
		for _, frame := range network.takeSentFrames() {
			if frame.GetPartialSignature() != nil {
				t.Fatalf("frame %v was sent in standby", frame)
			}
		}
		requireRoundError(t, member, 1, 10, api.ErrUnavailable, "no peer has sent it")

		network.startMembers(network.members[:4]...)
		member.setStandby(false)
		member.service.NotifyEpochChange()
		network.advanceTo(10, 15*time.Second)
		member.requireRound(1, 10, 0)
	})
}

// stalledStore fails each write when failure is closed, and blocks it until then.
type stalledStore struct {
	Store
	failure chan struct{}
}

func (s stalledStore) Write(uint64, ...roundfile.Record) error {
	<-s.failure
	return store.ErrClosed
}

// restartWithStore returns a channel for the result of Run.
func (n *testNetwork) restartWithStore(ctx context.Context, member *testMember, disk Store) <-chan error {
	config := member.service.config
	config.Store = disk
	return n.restartWithConfig(ctx, member, config)
}

func (n *testNetwork) restartWithConfig(ctx context.Context, member *testMember, config Config) <-chan error {
	n.stopMembers(member)
	peers, service, result := n.listRunningMembers(), New(config), make(chan error, 1)
	member.setService(service)
	go func() { result <- service.Run(ctx) }()
	for _, peer := range peers {
		service.PeerConnected(peer.id)
		peer.service.PeerConnected(member.id)
	}
	return result
}

func TestRoundsThatWaitForADiskAreNoStall(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		network.advanceTo(1, time.Second)
		disk := stalledStore{member.store.GetRounds(), make(chan struct{})}
		defer close(disk.failure)
		network.restartWithStore(t.Context(), member, disk)
		network.advanceTo(3, 0)
		if round, err := member.service.GetLatestRound(t.Context()); err != nil || round.Round != 1 {
			t.Errorf("the latest round is %d (%v), expected round 1, which was two periods old at the request", round.Round, err)
		}
		_, err := member.service.GetLatestRound(t.Context())
		if status, _ := member.service.GetStatus(); status.IsStalled(time.Now()) || !errors.Is(err, api.ErrUnavailable) {
			t.Errorf("status is %+v and the next read gives %v, expected no stall and %v", status, err, api.ErrUnavailable)
		}
	})
}

// failingReadStore fails each read of a value, where a stalled disk would block it.
type failingReadStore struct{ Store }

func (failingReadStore) Get(_, _ uint64) ([]byte, error) { return nil, store.ErrClosed }

func TestAbsentRoundNeedsNoRead(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		network.restartWithStore(t.Context(), member, failingReadStore{member.store.GetRounds()})
		network.advanceTo(1, 0)
		requireRoundError(t, member, 1, 1, api.ErrUnavailable, "partial signatures")
	})
}

func TestAbsentRoundIsUnavailableUntilTheNodeHasCaughtUp(t *testing.T) {
	for name, catchUp := range map[string]func(*testing.T, *testMember){
		"release":     func(t *testing.T, member *testMember) { releaseRound(t, []*testMember{member}, 1, 1) },
		"gossip sync": func(_ *testing.T, member *testMember) { member.service.HandleLinkOpened(member.ListLinks()[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 0, func(t *testing.T, network *testNetwork) {
				member := network.members[0]
				network.addChainPacedEpoch(chainPacedEpoch)
				network.addEpoch(3, network.start.Add(testPeriod))
				network.advanceTo(3, 0)
				member.isIsolated = true
				network.startMembers(member)
				advanceBy(time.Minute)
				requireRoundError(t, member, chainPacedEpoch, 2, api.ErrUnavailable, "may exist")
				requireRoundError(t, member, 1, 2, api.ErrUnavailable, "may exist")
				requireRoundError(t, member, 3, 1000, api.ErrNotFound, "not due until")

				catchUp(t, member)
				requireRoundError(t, member, chainPacedEpoch, 2, api.ErrNotFound, "not released")
				requireRoundError(t, member, 1, 2, api.ErrNotFound, "after the end")
			})
		})
	}
}

func TestStalledDiskServesNoRoundButSignsAndAFailedWriteStopsRun(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		disk := stalledStore{member.store.GetRounds(), make(chan struct{})}
		result := network.restartWithStore(t.Context(), member, disk)
		// The two peers need this member's signature.
		network.advanceTo(1, testLinkDelay)
		network.members[1].requireRound(1, 1, 0)
		requestedAt := time.Now()
		requireRoundError(t, member, 1, 1, api.ErrUnavailable, "has not synced it")
		if elapsed := time.Since(requestedAt); elapsed > syncWaitTimeout+testLinkDelay {
			t.Errorf("the reply took %s, expected %s after the verification", elapsed, syncWaitTimeout)
		}

		// A new member gets the round from this one alone.
		network.stopMembers(network.members[1:testThreshold]...)
		network.startMembers(network.members[testThreshold])
		network.members[testThreshold].requireRound(1, 1, time.Second)

		network.startMembers(network.members[1:testThreshold]...)
		network.advanceTo(3, time.Second)
		for round := uint64(1); round <= 3; round++ {
			network.members[1].requireRound(1, round, 0)
		}
		for round := uint64(1); round <= 3; round++ {
			requireRoundError(t, member, 1, round, api.ErrUnavailable, "has not synced it")
		}
		close(disk.failure)
		if err := <-result; !errors.Is(err, store.ErrClosed) {
			t.Fatalf("Run returned %v, expected %v", err, store.ErrClosed)
		}
	})
}

// fixedEpochs keeps one snapshot, and counts the reads of each epoch's record.
type fixedEpochs struct {
	Epochs
	snapshot   *epochs.Snapshot
	readCounts map[uint64]int
}

func (e fixedEpochs) GetSnapshot() *epochs.Snapshot { return e.snapshot }

func (e fixedEpochs) GetRecord(epoch uint64) (epochs.Record, error) {
	e.readCounts[epoch]++
	return e.Epochs.GetRecord(epoch)
}

func TestReadsOfAPrunedEpochReloadNoOtherEpoch(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		network.addEpoch(2, network.start.Add(testPeriod))
		network.advanceTo(2, time.Second)
		member.prunedEpoch.Store(1)
		config, source := member.service.config, fixedEpochs{member, member.GetSnapshot(), map[uint64]int{}}
		config.Epochs = source
		service := New(config)
		for range 10 {
			if _, err := service.GetRound(t.Context(), beacon.Key{Epoch: 1, Round: 1}); !errors.Is(err, api.ErrPruned) {
				t.Fatalf("error is %v, expected %v", err, api.ErrPruned)
			}
		}
		if count := source.readCounts[2]; count != 1 {
			t.Errorf("epoch 2 was loaded %d times, expected 1", count)
		}
	})
}

func TestScheduleRequiresSuccessCertificate(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		expected := beacon.Schedule{Start: network.start, Period: testPeriod}
		if schedule, err := member.service.GetSchedule(1); err != nil || schedule != expected {
			t.Fatalf("schedule is %+v (%v), expected %+v", schedule, err, expected)
		}
		certificate, _ := member.GetCertificate(1)
		certificate.Outcome = chain.OutcomeFailure
		if _, err := member.service.GetSchedule(1); !errors.Is(err, api.ErrNotFound) {
			t.Fatalf("GetSchedule of a failed epoch: %v", err)
		}
	})
}

// A cancellation can return an epoch to retention while its rounds are being deleted.
func TestRoundsDeletedFromRetainedEpochAreFetchedAgain(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		network.advanceTo(3, time.Second)
		require.NoError(t, member.service.DeleteRounds(1))
		member.requireRound(1, 1, time.Second)
	})
}
