package interfaces

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

// measuredEpoch is active and has succeeded. The epochs below it are the node's history.
const measuredEpoch = 1000

type networkSize struct {
	name                                        string
	validatorCount, memberCount, pastEpochCount int
	ceremonyTimeout                             time.Duration
}

// fixture is a member with a full address table, in a committee of which a quorum runs.
type fixture struct {
	size    networkSize
	network *nodetest.Network
	node    *nodetest.Node
}

func startFixture(b *testing.B, size networkSize) fixture {
	network := nodetest.NewNetwork(b, size.validatorCount)
	network.File.DealingWindow, network.File.BeaconPeriod = time.Second, time.Hour
	f := fixture{size: size, network: network, node: network.StartNode(b, 0)}
	runningCount := network.NewAnnouncement(0, size.memberCount, 0).Quorum()
	f.publishRecordsFrom(b, runningCount)
	f.announcePastEpochs(b)
	for index := 1; index < runningCount; index++ {
		f.restrictRegistry(index, network.File.Validators[:runningCount]...)
		network.StartNode(b, index)
	}
	nodetest.AnnounceEpoch(b, network.NewAnnouncement(measuredEpoch, size.memberCount, size.ceremonyTimeout), network.Nodes[:runningCount]...)
	f.node.WaitForState(b, measuredEpoch, api.StateSucceeded)
	nodetest.WaitUntil(b, "the epoch is active and the table is full", func() bool {
		status := f.node.GetStatus()
		return status.LatestRound != nil && status.RecordCount == size.validatorCount
	})
	return f
}

// restrictRegistry keeps a node that is not measured from verifying and holding the whole address table.
func (f fixture) restrictRegistry(index int, validators ...chain.Validator) {
	file := *f.network.File
	file.Validators = validators
	f.network.Configs[index].Network = &file
}

// publishRecordsFrom runs each validator from firstIndex on until the measured node has its record. A few stop before that
// has arrived, and run again.
func (f fixture) publishRecordsFrom(b *testing.B, firstIndex int) {
	for isComplete := false; !isComplete; {
		isComplete = true
		for index := firstIndex; index < f.size.validatorCount; index++ {
			if _, err := f.node.GetAddress(f.network.File.Validators[index].ID); err != nil {
				isComplete = false
				f.runPublisher(b, index)
			}
		}
	}
}

func (f fixture) runPublisher(b *testing.B, index int) {
	validators := f.network.File.Validators
	f.restrictRegistry(index, validators[0], validators[index])
	publisher := f.network.StartNode(b, index)
	nodetest.WaitUntil(b, "the publisher is connected", func() bool { return len(publisher.GetPeers()) > 0 })
	// The reachability check is usually a round trip behind the record on the same connection.
	require.NoError(b, errors.Join(dropResult(publisher.RunChecks(b.Context())), publisher.Stop()))
	f.network.Nodes[index] = nil
}

func (f fixture) announcePastEpochs(b *testing.B) {
	for age := f.size.pastEpochCount; age > 0; age-- {
		start := time.Now().Add(-time.Duration(age) * time.Hour)
		nodetest.AnnounceEpoch(b, &chain.Announcement{
			Epoch: uint64(measuredEpoch - age), Members: f.network.File.Validators[:f.size.memberCount],
			CeremonyStart: start, CeremonyDeadline: start.Add(time.Minute), EpochStart: start.Add(time.Minute),
		}, f.node)
	}
}

func createJSONFile[Document *chain.Network | *chain.Announcement | *chain.Certificate](b *testing.B, document Document) string {
	path := filepath.Join(b.TempDir(), "document.json")
	data, err := json.Marshal(document)
	require.NoError(b, err)
	require.NoError(b, os.WriteFile(path, data, 0o600))
	return path
}
