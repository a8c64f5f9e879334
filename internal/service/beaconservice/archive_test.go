package beaconservice

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

func TestRoundsOfADeletedFileAreUnavailableAndFetchedAgain(t *testing.T) {
	const lastRound = 3
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member, peers := network.members[0], network.members[1:testThreshold]
		network.addChainPacedEpoch(chainPacedEpoch)
		for round := uint64(1); round <= lastRound; round++ {
			releaseRound(t, network.members[:testThreshold], round, round)
			advanceBy(time.Second)
		}
		network.stopMembers(network.members[:testThreshold]...)
		directory := member.store.GetDirectory()
		require.NoError(t, member.store.Close())
		require.NoError(t, os.RemoveAll(filepath.Join(directory, store.RoundDirectoryName)))
		member.openStore(directory)
		network.startMembers(member)
		// A release ends the catch-up, during which every absent round is unavailable.
		releaseRound(t, network.members[:1], 1, lastRound)
		for round := uint64(1); round <= lastRound; round++ {
			requireRoundError(t, member, chainPacedEpoch, round, api.ErrUnavailable, "not ready")
		}
		network.startMembers(peers[0])
		advanceBy(time.Minute)
		for round := uint64(1); round <= lastRound; round++ {
			if !member.isSynced(beacon.Key{Epoch: chainPacedEpoch, Round: round}) {
				t.Errorf("round %d is not stored again", round)
			}
			member.requireRound(chainPacedEpoch, round, 0)
		}
	})
}

// stalledDeletionStore blocks each Delete until recovered is closed.
type stalledDeletionStore struct {
	Store
	recovered chan struct{}
}

func (s stalledDeletionStore) Delete(uint64) error {
	<-s.recovered
	return nil
}

func TestPruningDelaysNoRound(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		disk := stalledDeletionStore{member.store.GetRounds(), make(chan struct{})}
		network.restartWithStore(t.Context(), member, disk)
		result := make(chan error)
		go func() { result <- member.service.DeleteRounds(9) }()
		network.advanceTo(2, time.Second)
		member.requireRound(1, 2, 0)
		close(disk.recovered)
		require.NoError(t, <-result)
	})
}
