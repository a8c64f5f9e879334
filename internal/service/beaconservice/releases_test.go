package beaconservice

import (
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/require"
)

const chainPacedEpoch = 2

// releaseRound releases round on each of members, and checks the release mark in the reply.
func releaseRound(t *testing.T, members []*testMember, round, expectedMark uint64) {
	t.Helper()
	for _, member := range members {
		mark, err := member.service.ReleaseRound(chainPacedEpoch, round)
		if err != nil || mark != expectedMark {
			t.Fatalf("the release of round %d gave mark %d (%v), expected %d", round, mark, err, expectedMark)
		}
	}
}

func advanceBy(duration time.Duration) {
	<-time.After(duration)
	synctest.Wait()
}

func (m *testMember) isSynced(key beacon.Key) bool {
	value, err := m.store.GetRounds().Get(key.Epoch, key.Round)
	require.NoError(m.network.t, err)
	return value != nil
}

func TestLastReleaseNeverFalls(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, network *testNetwork) {
		network.addChainPacedEpoch(chainPacedEpoch)
		releaseRound(t, network.members[:1], 5, 5)
		releaseRound(t, network.members[:1], 3, 5)
		if actual, expected := network.members[0].service.GetLastRelease(), (beacon.Key{Epoch: chainPacedEpoch, Round: 5}); actual != expected {
			t.Fatalf("the last release is %v, expected %v", actual, expected)
		}
	})
}

func TestThresholdOfReleasesStartsTheEpochOnAllMembers(t *testing.T) {
	runNetwork(t, testMemberCount, func(t *testing.T, network *testNetwork) {
		network.addChainPacedEpoch(chainPacedEpoch)
		releaseRound(t, network.members[:testThreshold-1], 5, 5)
		advanceBy(10 * time.Second)
		last := network.members[testMemberCount-1]
		requireRoundError(t, last, chainPacedEpoch, 1, api.ErrNotFound, "not released: the release mark is 0")
		if count := last.service.GetCounters().Signed; count != 0 || last.startedEpoch.Load() != 0 {
			t.Fatalf("a member without a release has signed %d rounds, and started epoch %d", count, last.startedEpoch.Load())
		}
		if status := network.members[0].service.ListStatuses()[1]; status.MissingFor != 10*time.Second || status.DueRound != 5 {
			t.Fatalf("status is %+v, expected round 5 missing for 10s", status)
		}

		releaseRound(t, network.members[testThreshold-1:testThreshold], 4, 4)
		advanceBy(2 * time.Second)
		for _, member := range network.members {
			for round := uint64(1); round <= 4; round++ {
				member.requireRound(chainPacedEpoch, round, 0)
			}
			if epoch := member.startedEpoch.Load(); epoch != chainPacedEpoch {
				t.Fatalf("the started epoch is %d, expected %d", epoch, chainPacedEpoch)
			}
		}
		releaseRound(t, []*testMember{last}, 1, 4)
		requireRoundError(t, last, chainPacedEpoch, 5, api.ErrNotFound, "the release mark is 4")
	})
}

func TestInvalidReleaseChangesNothing(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, network *testNetwork) {
		network.addChainPacedEpoch(chainPacedEpoch)
		service := network.members[0].service
		for key, expected := range map[beacon.Key]error{
			{Epoch: 1, Round: 1}: api.ErrConflict, {Epoch: chainPacedEpoch}: api.ErrInvalid, {Epoch: 3, Round: 1}: api.ErrNotFound,
		} {
			_, err := service.ReleaseRound(key.Epoch, key.Round)
			if mark := service.GetReleaseMark(key.Epoch); !errors.Is(err, expected) || mark != 0 {
				t.Errorf("the release of %v gave %v and mark %d, expected %v and 0", key, err, mark, expected)
			}
		}
		if _, err := service.GetSchedule(chainPacedEpoch); !errors.Is(err, api.ErrConflict) {
			t.Errorf("GetSchedule gave %v, expected %v", err, api.ErrConflict)
		}
	})
}

func TestReleaseBeforeTheCertificateIsKept(t *testing.T) {
	runNetwork(t, 0, func(t *testing.T, network *testNetwork) {
		members := network.members[:testThreshold]
		network.addChainPacedEpoch(chainPacedEpoch)
		certificate, _ := members[0].GetCertificate(chainPacedEpoch)
		certificate.Outcome = ""
		network.startMembers(members...)
		releaseRound(t, members, 2, 2)
		certificate.Outcome = chain.OutcomeSuccess
		for _, member := range members {
			member.service.NotifyEpochChange()
		}
		members[0].requireRound(chainPacedEpoch, 2, testLinkDelay)
	})
}

func TestHighestPossibleReleaseLeavesLowerRoundsAvailable(t *testing.T) {
	require.E2E(t)
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		network.addChainPacedEpoch(chainPacedEpoch)
		member := network.members[0]
		releaseRound(t, network.members[:testThreshold], math.MaxUint64, math.MaxUint64)
		member.requireRound(chainPacedEpoch, math.MaxUint64, testLinkDelay)
		advanceBy(30 * time.Second)
		member.requireRound(chainPacedEpoch, 7, time.Second)
		if count := member.service.GetCounters().Signed; count != 65 {
			t.Fatalf("%d rounds are signed, expected the 64 current ones and the client's", count)
		}
	})
}

func TestReadOfTheNewestRoundWaitsOneSecondIfThereIsNone(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, network *testNetwork) {
		network.addChainPacedEpoch(chainPacedEpoch)
		releaseRound(t, network.members[:1], 1, 1)
		requestedAt := time.Now()
		_, err := network.members[0].service.GetNewestRound(t.Context(), chainPacedEpoch)
		if elapsed := time.Since(requestedAt); !errors.Is(err, api.ErrUnavailable) || elapsed != time.Second {
			t.Errorf("the read gave %v after %s, expected %v after 1s", err, elapsed, api.ErrUnavailable)
		}
	})
}

func TestUnansweredFetchIsOverdueWhileOtherRoundsArrive(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		const firstRound = 1 << 30
		network.addChainPacedEpoch(chainPacedEpoch)
		members := network.members[:testThreshold]
		for _, member := range members {
			member.isBacklogged = true
		}
		for round := uint64(firstRound); round < firstRound+6; round++ {
			releaseRound(t, members, round, round)
			members[0].service.FetchRound(beacon.Key{Epoch: chainPacedEpoch, Round: 1})
			advanceBy(time.Second)
		}
		if status := members[0].service.ListStatuses()[1]; status.MissingFor != 6*time.Second || status.NewestRound != status.DueRound {
			t.Errorf("status is %+v, expected the newest round, and round 1 missing for 6s", status)
		}
	})
}

func TestRoundIsSyncedBeforeItIsServed(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		network.addChainPacedEpoch(chainPacedEpoch)
		member := network.members[0]
		for round := uint64(1); round <= 3; round++ {
			releaseRound(t, network.members[:testThreshold], round, round)
			member.requireRound(chainPacedEpoch, round, testLinkDelay)
			if !member.isSynced(beacon.Key{Epoch: chainPacedEpoch, Round: round}) {
				t.Fatalf("round %d is served, but not synced", round)
			}
		}
	})
}

func TestOnlyBackfillWaitsForTheBurn(t *testing.T) {
	require.E2E(t)
	runNetwork(t, 0, func(t *testing.T, network *testNetwork) {
		members := network.members[:testThreshold]
		for _, member := range members {
			member.isBurning = true
		}
		network.addChainPacedEpoch(chainPacedEpoch)
		network.startMembers(members...)
		releaseRound(t, members, 20_000, 20_000)
		advanceBy(40 * time.Second)
		members[0].requireRound(chainPacedEpoch, 7, time.Second)
		releaseRound(t, members, 20_001, 20_001)
		members[1].requireRound(chainPacedEpoch, 20_001, testLinkDelay)
		if count := members[2].service.GetCounters().Signed; count != 66 {
			t.Fatalf("%d rounds are signed, expected 65 current ones and the client's", count)
		}
	})
}
