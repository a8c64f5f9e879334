package epochs

import (
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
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

// The fourth release has stored epoch 1 under a disputed period. It has confirmed that of epoch 2, and the second release has stored epoch 3.
func TestDisputedPeriodIsReplacedOnce(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		records := []store.Record{pinDeletions[0], {Bucket: networkBucket, Key: []byte(provisionalPeriodKey), Value: encodeNumber(uint64(time.Second))}}
		for index, tags := range []string{"dlpuw", "kp", ""} {
			announcement := announceTo(network.nodes[:1], network.newAnnouncement(uint64(1+index)))
			for _, tag := range []byte(tags) {
				records = append(records, encodeMarker(requireValue(node.GetRecord(announcement.Epoch)), indexTag(tag)))
			}
		}
		network.storeOlderEpochs(node, 0, records...)
		network.file.BeaconPeriod = time.Minute
		for range 2 {
			network.restartNode(node)
			for index, expected := range []time.Duration{time.Minute, time.Second, time.Second} {
				if period := requireValue(node.GetRecord(uint64(1 + index))).BeaconPeriod; period != expected {
					t.Errorf("epoch %d has period %s, expected %s", 1+index, period, expected)
				}
			}
		}
		network.file.BeaconPeriod = time.Hour
		if err := network.openNode(node); err == nil || !strings.Contains(err.Error(), "was used with 1m0s") {
			t.Errorf("error is %v, expected one that names the replaced period", err)
		}
	})
}

// The second release pins no period, and applies a changed one from the next announcement on.
func TestPeriodChangedUnderOlderReleaseAppliesOnlyToNewEpochs(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		requireValue(node.Announce(network.newAnnouncement(1)))
		network.storeOlderEpochs(node, 0, pinDeletions...)
		for _, period := range []time.Duration{time.Hour, time.Minute} {
			network.file.BeaconPeriod = period
			network.restartNode(node)
		}
		requireValue(node.Announce(network.newAnnouncement(2)))
		network.restartNode(node)
		if stored, added := requireValue(node.GetRecord(1)).BeaconPeriod, requireValue(node.GetRecord(2)).BeaconPeriod; stored != time.Second || added != time.Minute {
			t.Errorf("the stored epoch has period %s and the new one %s, expected 1s and 1m", stored, added)
		}
		network.file.BeaconPeriod = time.Hour
		if err := network.openNode(node); err == nil || !strings.Contains(err.Error(), "was used with 1m0s") {
			t.Errorf("error is %v, expected one that names the pinned period", err)
		}
	})
}
