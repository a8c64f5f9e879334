//go:build e2e && linux

package storage_test

import (
	"bytes"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// filledEpochCount is the active epoch and the retained ones, so each further epoch prunes one.
const filledEpochCount = 29

var roundsPerEpoch = flag.Uint64("rounds-per-epoch", 216_000, "stored rounds of each past epoch")

// chainNode releases the rounds of the newest epoch to all nodes, and verifies those that node 0 serves.
type chainNode struct {
	network
	epoch, round uint64
	groupKey     [48]byte
	latencies    []time.Duration
}

func (c *chainNode) announceNextEpoch() {
	now := time.Now()
	announcement := &chain.Announcement{
		Epoch: c.epoch + 1, CeremonyStart: now, CeremonyDeadline: now.Add(time.Hour), EpochStart: now.Add(time.Hour),
		ProtocolVersion: chain.ProtocolVersion2, BeaconPeriod: chain.ChainPaced,
	}
	for _, node := range c.Nodes {
		announcement.Members = append(announcement.Members, node.Validator)
	}
	for _, client := range c.clients {
		_, err := client.AnnounceEpoch(c.t.Context(), announcement)
		require.NoError(c.t, err)
	}
}

// adoptNextEpoch fails until all nodes have its key.
func (c *chainNode) adoptNextEpoch() error {
	for _, client := range c.clients {
		if view, err := client.GetEpoch(c.t.Context(), c.epoch+1); view.State != api.StateSucceeded {
			return fmt.Errorf("epoch %d has state %q and error %w", c.epoch+1, view.State, err)
		}
	}
	certificate, err := c.clients[0].GetCertificate(c.t.Context(), c.epoch+1)
	if err == nil {
		c.epoch, c.round, c.groupKey = c.epoch+1, 0, certificate.GroupKey
	}
	return err
}

func (c *chainNode) runRound() {
	c.round++
	releasedAt := time.Now()
	require.NoError(c.t, observer.ForEach(c.Nodes, func(index int, _ manifest.Node) error {
		_, err := c.clients[index].ReleaseRound(c.t.Context(), c.epoch, c.round)
		return err
	}))
	served, err := c.clients[0].GetBeaconRound(c.t.Context(), c.epoch, c.round)
	c.latencies = append(c.latencies, time.Since(releasedAt))
	require.NoError(c.t, errors.Join(err, beacon.Verify(c.groupKey, beacon.RoundMessage(c.round), served.Signature)))
}

func (c *chainNode) takeLatencies() string {
	sorted := slices.Sorted(slices.Values(c.latencies))
	c.latencies = nil
	return fmt.Sprintf("median %d ms, worst %d ms", sorted[len(sorted)/2].Milliseconds(), sorted[len(sorted)-1].Milliseconds())
}

// buildFiller returns the key and the value of a stored round that takes the space of a real one.
func buildFiller(epoch, round uint64) (key, value []byte) {
	key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, epoch), round)
	digest := sha512.Sum384(key)
	return key, bytes.Repeat(digest[:], 2)
}

// fillDatabase adds the rounds from 2 on to each epoch but the active one, in format 2.
func fillDatabase(path string) error {
	const bucketName = "beacon_rounds"
	database, err := bbolt.Open(path, 0, &bbolt.Options{NoSync: true})
	if err != nil {
		return err
	}
	for epoch := uint64(1); epoch < filledEpochCount && err == nil; epoch++ {
		err = database.Update(func(transaction *bbolt.Tx) error {
			metadata, bucket := transaction.Bucket([]byte("store.metadata")), transaction.Bucket([]byte(bucketName))
			checksumTotal := metadata.Sequence()
			for round := uint64(2); round <= *roundsPerEpoch; round++ {
				key, value := buildFiller(epoch, round)
				checksum := crc32.ChecksumIEEE(slices.Concat([]byte(bucketName), []byte{0}, key, value))
				checksumTotal += uint64(checksum)
				if err := bucket.Put(key, append(binary.BigEndian.AppendUint32(nil, checksum), value...)); err != nil {
					return err
				}
			}
			return metadata.SetSequence(checksumTotal)
		})
	}
	return errors.Join(err, database.Sync(), database.Close())
}

func (c *chainNode) checkStoredRounds() {
	for range 1000 {
		epoch, round := c.epoch-filledEpochCount+1+rand.Uint64N(filledEpochCount-runCount-1), 2+rand.Uint64N(*roundsPerEpoch-1)
		served, err := c.clients[0].GetBeaconRound(c.t.Context(), epoch, round)
		if _, expected := buildFiller(epoch, round); err != nil || !bytes.Equal(served.Signature[:], expected) {
			c.t.Fatalf("round %d of epoch %d is %s with error %v, expected %x", round, epoch, served.Signature, err, expected)
		}
	}
}

func (c *chainNode) measureRun(name string) {
	runBlocks(30, c.runRound)
	c.latencies = nil
	cost := c.measureCost(100, c.runRound)
	latencies := c.takeLatencies()
	c.t.Logf("%s: per round %s, %.2f syncs; %s", name, cost, c.countSyncs(40, c.runRound), latencies)

	c.latencies = nil
	c.announceNextEpoch()
	for c.adoptNextEpoch() != nil {
		runBlocks(1, c.runRound)
	}
	prunedEpoch := c.epoch - filledEpochCount
	for isPruned := false; !isPruned; {
		runBlocks(30, c.runRound)
		_, err := c.clients[0].GetBeaconRound(c.t.Context(), prunedEpoch, 1)
		isPruned = errors.Is(err, api.ErrPruned)
	}
	c.t.Logf("%s: %d rounds from an announcement until after the pruning: %s", name, len(c.latencies), c.takeLatencies())

	c.Launcher.Kill(c.Nodes[0])
	c.t.Logf("%s: restart until a round is served: %s", name, c.startNode(0, func() error {
		_, err := c.clients[0].GetBeaconRound(c.t.Context(), c.epoch, c.round)
		return err
	}))
	c.checkStoredRounds()
}

func TestMeasureWeekOfRounds(t *testing.T) {
	runWithNetwork(t, func(n network) {
		first := chainNode{network: n}
		n.runVersion(n.release, func(time.Duration) {
			// The release votes only in a ceremony that starts well after its confirmation.
			time.Sleep(5 * time.Second)
			for range filledEpochCount {
				first.announceNextEpoch()
				n.waitUntil(first.adoptNextEpoch)
				runBlocks(1, first.runRound)
			}
		})
		require.NoError(t, observer.ForEach(n.Nodes, func(_ int, node manifest.Node) error {
			return fillDatabase(filepath.Join(n.getDataPath(n.release, node), store.FileName))
		}))
		n.copyReleaseData()
		n.runVersion(n.current, func(duration time.Duration) { t.Logf("the start that upgrades the database: %s", duration) })
		second := first
		for range runCount {
			n.runVersion(n.release, func(time.Duration) { first.measureRun(n.release.name) })
			n.runVersion(n.current, func(time.Duration) { second.measureRun(n.current.name) })
		}
	})
}
