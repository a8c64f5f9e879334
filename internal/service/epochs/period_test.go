package epochs

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// pinDeletion leaves a database as the releases wrote it that pin no period.
var pinDeletion = store.Record{Bucket: networkBucket, Key: []byte(beaconPeriodKey)}

func TestChangedNetworkPeriodIsRefused(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		withoutEpoch, withVersion2, ofOlderRelease := network.nodes[0], network.nodes[1], network.nodes[2]
		requireValue(withVersion2.Announce(network.newVersion2Announcement(1, chain.BeaconPeriod(time.Hour))))
		requireValue(ofOlderRelease.Announce(network.newAnnouncement(1)))
		network.storeOlderEpochs(ofOlderRelease, 0, pinDeletion)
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
