package epochs

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// pinDeletions leave a database as the releases wrote it that pin no period.
var pinDeletions = []store.Record{{Bucket: networkBucket, Key: []byte(beaconPeriodKey)}, {Bucket: networkBucket, Key: []byte(provisionalPeriodKey)}}

func TestChangedNetworkPeriodIsRefused(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		withoutEpoch, withVersion2, ofOlderRelease := network.nodes[0], network.nodes[1], network.nodes[2]
		requireValue(withVersion2.Announce(network.newVersion2Announcement(1, chain.BeaconPeriod(time.Hour))))
		requireValue(ofOlderRelease.Announce(network.newAnnouncement(1)))
		network.storeOlderEpochs(ofOlderRelease, 0, pinDeletions...)
		require.NoError(t, network.openNode(ofOlderRelease))
		for index, node := range []*testNode{withoutEpoch, withVersion2, ofOlderRelease} {
			network.file.BeaconPeriod = time.Hour
			if err := network.openNode(node); err == nil || !strings.Contains(err.Error(), "beacon_period 1h0m0s, but this data directory was used with 1s") {
				t.Errorf("node %d: error is %v, expected one that names both periods", index, err)
			}
			network.file.BeaconPeriod = time.Second
			require.NoError(t, network.openNode(node))
		}
	})
}

func TestContradictedPeriodIsNeitherServedNorPinned(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		requireValue(node.Announce(network.newAnnouncement(1)))
		require.NoError(t, node.CheckDueTimes(1))
		node.periodOfPeers.Store(int64(time.Hour))
		expectKind(t, node.CheckDueTimes(1), api.ErrUnavailable)
		advanceClock(periodCheckInterval)
		node.periodOfPeers.Store(0)
		network.restartNode(node)
		expectKind(t, node.CheckDueTimes(1), api.ErrUnavailable)

		network.file.BeaconPeriod = time.Hour
		network.restartNode(node)
		require.NoError(t, node.CheckDueTimes(1))
		if period := requireValue(node.GetRecord(1)).BeaconPeriod; period != time.Hour {
			t.Errorf("the period is %s after the correction, expected 1h", period)
		}
	})
}

func TestPeriodChangedUnderOlderReleaseIsPinnedOncePeersConfirmIt(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.storeOlderEpochs(node, 1)
		network.restartNode(node)
		network.storeOlderEpochs(node, 0, pinDeletions...)
		node.periodOfPeers.Store(int64(time.Minute))
		for _, period := range []time.Duration{time.Hour, time.Minute} {
			network.file.BeaconPeriod = period
			network.restartNode(node)
			advanceClock(time.Minute)
		}
		if period := requireValue(node.GetRecord(1)).BeaconPeriod; period != time.Second {
			t.Errorf("the stored epoch has period %s, expected 1s", period)
		}
		network.file.BeaconPeriod = time.Hour
		if err := network.openNode(node); err == nil || !strings.Contains(err.Error(), "was used with 1m0s") {
			t.Errorf("error is %v, expected one that names the confirmed period", err)
		}
	})
}

func TestPeersDisputeOnlyUnconfirmedPeriodsAndOverwriteNone(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.storeOlderEpochs(node, 1)
		network.restartNode(node)
		network.storeOlderEpochs(node, 0, pinDeletions...)
		network.file.BeaconPeriod = time.Minute
		node.periodOfPeers.Store(int64(time.Minute))
		node.epochPeriodOfPeers.Store(int64(time.Minute))
		network.restartNode(node)
		// Epoch 2 is stored under a provisional period, and epoch 3 under a confirmed one.
		requireValue(node.Announce(network.newAnnouncement(2)))
		for range 2 {
			expectKind(t, node.CheckDueTimes(1), api.ErrUnavailable)
			advanceClock(time.Minute)
		}
		// Peers of earlier releases stop reporting an epoch when it ends.
		node.epochPeriodOfPeers.Store(0)
		for range 2 {
			advanceClock(time.Minute)
			expectKind(t, node.CheckDueTimes(1), api.ErrUnavailable)
			network.restartNode(node)
		}
		node.epochPeriodOfPeers.Store(int64(time.Second))
		advanceClock(time.Minute)
		requireValue(node.Announce(network.newAnnouncement(3)))
		node.epochPeriodOfPeers.Store(int64(time.Minute))
		advanceClock(time.Minute)

		node.periodOfPeers.Store(int64(time.Hour))
		node.epochPeriodOfPeers.Store(int64(time.Hour))
		for range 2 {
			require.NoError(t, errors.Join(node.CheckDueTimes(1), node.CheckDueTimes(2), node.CheckDueTimes(3)))
			if period := requireValue(node.GetRecord(1)).BeaconPeriod; period != time.Second {
				t.Errorf("the stored epoch has period %s, expected 1s", period)
			}
			network.restartNode(node)
		}
	})
}

func TestFirstWitnessesConfirmNoPeriodBeforeOthersCanConnect(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		requireValue(node.Announce(network.newAnnouncement(1)))
		node.epochPeriodOfPeers.Store(int64(time.Second))
		advanceClock(timing.RedialTime - time.Second)
		node.epochPeriodOfPeers.Store(int64(time.Minute))
		expectKind(t, node.CheckDueTimes(1), api.ErrUnavailable)
	})
}

func expectWitnessedPeriod(t *testing.T, node *testNode, expected time.Duration) {
	t.Helper()
	if period := node.ListWitnessedPeriods()[1]; period != expected {
		t.Errorf("the node reports period %s for epoch 1, expected %s", period, expected)
	}
}

// The node cannot tell a corrected mistake from a change of the network's period, after which the stored one is right.
func TestMistakenPeriodWithoutWitnessIsNotServed(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		requireValue(node.Announce(network.newAnnouncement(1)))
		network.storeOlderEpochs(node, 0, append(pinDeletions, requireValue(node.GetRecord(1)).encodeMarkerDeletion(tagProvisionalPeriod))...)
		network.file.BeaconPeriod = time.Minute
		node.periodOfPeers.Store(int64(time.Minute))
		network.restartNode(node)
		for range 2 {
			expectKind(t, node.CheckDueTimes(1), api.ErrUnavailable)
			expectWitnessedPeriod(t, node, time.Second)
			advanceClock(time.Minute)
		}
		node.epochPeriodOfPeers.Store(int64(time.Second))
		require.NoError(t, node.CheckDueTimes(1))
	})
}

// The network's period was a minute when the epoch started. All files have a second now, and no peer is a witness.
func TestGuessedPeriodWithoutWitnessIsNotServed(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node, announcement := network.nodes[0], network.newAnnouncement(1)
		node.periodOfPeers.Store(int64(time.Second))
		advanceClock(time.Hour)
		requireValue(node.Announce(announcement))
		advanceClock(time.Minute)
		expectKind(t, node.CheckDueTimes(1), api.ErrUnavailable)
		expectAttestedCount(t, node, 0)

		node.hasAttestation.Store(true)
		require.NoError(t, node.CheckDueTimes(1))
		advanceClock(periodCheckInterval)
		node.hasAttestation.Store(false)
		network.restartNode(node)
		require.NoError(t, node.CheckDueTimes(1))
		expectAttestedCount(t, node, 1)

		node.epochPeriodOfPeers.Store(int64(time.Minute))
		expectKind(t, node.CheckDueTimes(1), api.ErrUnavailable)
		expectAttestedCount(t, node, 0)
	})
}

func expectAttestedCount(t *testing.T, node *testNode, expected int) {
	t.Helper()
	if numbers := node.ListAttestedEpochs(node.ListWitnessedPeriods()); len(numbers) != expected {
		t.Errorf("the node attests epochs %v, expected a count of %d", numbers, expected)
	}
}

// As above, but the epoch has ended, and a peer no longer reports it.
func TestGuessedPeriodOfDroppedEpochIsNotServed(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node, announcement := network.nodes[0], network.newAnnouncement(1)
		node.isEpochDropped.Store(true)
		advanceClock(time.Hour)
		requireValue(node.Announce(announcement))
		var violation error
		if node.CheckDueTimes(1) == nil {
			violation = errors.New("epoch 1 is served with period 1s, expected 1m or an error")
		}
		require.KnownBug(t, "retention-4", violation)
	})
}

func TestPinOfThirdReleaseIsNotConfirmed(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.storeOlderEpochs(node, 0, store.Record{Bucket: networkBucket, Key: []byte(provisionalPeriodKey)})
		node.periodOfPeers.Store(int64(time.Minute))
		network.restartNode(node)
		requireValue(node.Announce(network.newAnnouncement(1)))
		expectKind(t, node.CheckDueTimes(1), api.ErrUnavailable)

		advanceClock(time.Minute)
		network.file.BeaconPeriod = time.Minute
		network.restartNode(node)
		advanceClock(time.Minute)
		node.periodOfPeers.Store(int64(time.Hour))
		network.restartNode(node)
		require.NoError(t, node.CheckDueTimes(1))
	})
}

func TestNodeWithContradictedPeriodIsNoWitness(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		requireValue(node.Announce(network.newAnnouncement(1)))
		expectWitnessedPeriod(t, node, time.Second)
		node.periodOfPeers.Store(int64(time.Minute))
		expectWitnessedPeriod(t, node, 0)
		node.periodOfPeers.Store(int64(time.Second))
		node.epochPeriodOfPeers.Store(int64(time.Minute))
		expectWitnessedPeriod(t, node, 0)
	})
}

func TestSingleWitnessOutweighsNoEvidenceAgainstPeriod(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		announcement := network.newAnnouncement(1)
		advanceClock(time.Hour)
		network.nodes[0].periodOfPeers.Store(int64(time.Minute))
		network.nodes[1].epochPeriodOfPeers.Store(int64(time.Minute))
		for _, node := range network.nodes[:2] {
			requireValue(node.Announce(announcement))
			advanceClock(time.Minute)
			node.hasSingleWitness.Store(true)
			node.epochPeriodOfPeers.Store(int64(time.Second))
			advanceClock(time.Minute)
			expectKind(t, node.CheckDueTimes(1), api.ErrUnavailable)
		}
	})
}

func TestOnlyStoredVersion2AnnouncementRaisesTheFormat(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node, format := network.nodes[0], store.BuildFormatRecord()
		expectFormat := func(expected string) {
			t.Helper()
			network.restartNode(node)
			if version := string(requireValue(node.config.Store.Get(format.Bucket, format.Key))); version != expected {
				t.Errorf("format version is %q, expected %q", version, expected)
			}
		}
		network.runEpoch(1, network.nodes)
		_, conflictErr := node.Announce(network.newVersion2Announcement(1, chain.ChainPaced))
		_, invalidErr := node.Announce(network.newVersion2Announcement(2, 0))
		if conflictErr == nil || invalidErr == nil {
			t.Fatalf("errors are %v, expected two", errors.Join(conflictErr, invalidErr))
		}
		expectFormat("1")
		requireValue(node.Announce(network.newVersion2Announcement(2, chain.ChainPaced)))
		expectFormat("2")
	})
}

// The network's period has changed under the second release. Half of the member's links lead to members, which are all
// witnesses, and half to validators that joined later.
func TestMembersConfirmOutdatedPeriodInCommitteeOfAnySize(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		checkDueTimes := func(nodeIndex, memberCount int) error {
			node, announcement := network.nodes[nodeIndex], network.newAnnouncement(1)
			announcement.Members = []chain.Validator{announcement.Members[nodeIndex]}
			for index := range memberCount - 1 {
				announcement.Members = append(announcement.Members, keyfile.FromSeed([32]byte{byte(index), 0xff}).Validator())
			}
			requireValue(node.Announce(announcement))
			network.storeOlderEpochs(node, 0, append(pinDeletions, requireValue(node.GetRecord(1)).encodeMarkerDeletion(tagProvisionalPeriod))...)
			periods := map[chain.ValidatorID]time.Duration{}
			for index := range gossip.MaxLinkCount / 2 {
				periods[announcement.Members[1+index].ID] = time.Second
				periods[chain.ValidatorID{byte(index)}] = 0
			}
			node.periodsByPeer.Store(&periods)
			network.file.BeaconPeriod = time.Minute
			network.restartNode(node)
			return node.CheckDueTimes(1)
		}
		require.NoError(t, checkDueTimes(0, gossip.MaxLinkCount))
		require.KnownBug(t, "period-3", checkDueTimes(1, 2*gossip.MaxLinkCount))
	})
}

func TestAttestationIsStoredWithoutDelay(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node, announcement := network.nodes[0], network.newAnnouncement(1)
		advanceClock(time.Hour + time.Millisecond)
		node.hasAttestation.Store(true)
		requireValue(node.Announce(announcement))
		advanceClock(time.Millisecond)
		if !requireValue(node.catalog.readRecord(1)).IsPeriodAttested {
			t.Error("the stored record has no attestation")
		}
	})
}
