package epochs

import (
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// storeOlderEpochs writes epochs 1 to epochCount, an hour apart and all in the past, as a release without the index does.
func (n *testNetwork) storeOlderEpochs(node *testNode, epochCount int, records ...store.Record) {
	node.stop()
	for index := range epochCount {
		announcement := n.newAnnouncement(uint64(1 + index))
		announcement.CeremonyStart = time.Now().Add(time.Duration(index-epochCount) * time.Hour)
		announcement.CeremonyDeadline = announcement.CeremonyStart.Add(time.Minute)
		announcement.EpochStart = announcement.CeremonyDeadline
		records = append(records, store.Record{Bucket: announcementBucket, Key: encodeNumber(announcement.Epoch), Value: requireValue(json.Marshal(announcement))})
	}
	database := requireValue(store.Open(n.t.Context(), slog.Default(), node.directory, node.key.ID(), n.file.ChainID))
	require.NoError(n.t, errors.Join(database.Write(records...), database.Close()))
}

func TestInterruptedIndexingResumes(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		const batchCount = 4
		node := network.nodes[0]
		network.storeOlderEpochs(node, batchCount*migrationBatchSize)
		writeCount, openCount := 0, 1
		failEverySecondWrite := func() error {
			if writeCount++; writeCount%2 == 0 {
				return errors.New("power loss")
			}
			return nil
		}
		node.beforeWrite.Store(&failEverySecondWrite)
		for network.openNode(node) != nil && openCount <= batchCount {
			openCount++
		}
		records := requireValue(node.ListRecords(1000))
		if openCount != batchCount || len(records) != batchCount*migrationBatchSize {
			t.Errorf("%d starts indexed %d epochs, expected %d and %d", openCount, len(records), batchCount, batchCount*migrationBatchSize)
		}
	})
}

func TestIndexingRefusesPeriodThatMakesPublicRoundFuture(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.storeOlderEpochs(node, 1, pinDeletions...)
		network.storeOlderEpochs(node, 0, store.Record{Bucket: olderRoundBucket, Key: slices.Concat(encodeNumber(1), encodeNumber(3000)), Value: []byte{1}})
		network.file.BeaconPeriod = 4 * time.Second
		if err := network.openNode(node); err == nil || !strings.Contains(err.Error(), "beacon_period 4s") {
			t.Errorf("error is %v, expected one that names the period", err)
		}
		network.file.BeaconPeriod = time.Second
		require.NoError(t, network.openNode(node))
		if period := requireValue(node.GetRecord(1)).BeaconPeriod; period != time.Second {
			t.Errorf("period is %s, expected 1s", period)
		}
	})
}

func TestStartDoesNotDependOnNumberOfPastEpochs(t *testing.T) {
	require.E2E(t)
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		for index, epochCount := range []int{2 * indexPageSize, 8 * indexPageSize} {
			network.nodes[index].isIsolated.Store(true)
			network.storeOlderEpochs(network.nodes[index], epochCount)
			network.restartNode(network.nodes[index])
		}
		for epoch := range uint64(testRetainEpochs + 1) {
			network.runEpoch(10_000+epoch, network.nodes)
		}
		for _, node := range network.nodes[:2] {
			node.stop()
			node.readCount.Store(0)
			network.restartNode(node)
		}
		short, long := network.nodes[0], network.nodes[1]
		if short.readCount.Load() != long.readCount.Load() || len(long.listEpochs()) != handover.GossipWindowSize {
			t.Errorf("starts read %d and %d records, and the second holds %d epochs; expected equal counts and %d",
				short.readCount.Load(), long.readCount.Load(), len(long.listEpochs()), handover.GossipWindowSize)
		}
	})
}
