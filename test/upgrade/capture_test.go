//go:build e2e

package upgrade_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// The fourth release's fixture has three directories of one network, whose keys belong to no real network.
const (
	// memberDirectory is that of a member of all epochs.
	memberDirectory = "testdata/fourth-release/member"
	// spareDirectory has the member's key. It was declared a spare, and took over without the voting right.
	spareDirectory = "testdata/fourth-release/spare"
	// disputedDirectory is that of a non-member whose network file had disputedPeriod, which its peers contradicted.
	disputedDirectory = "testdata/fourth-release/disputed"
	disputedPeriod    = 3 * time.Second
)

// The epochs of that fixture. All but the first have protocol version 2.
const (
	version1Epoch uint64 = iota + 1
	clockPacedEpoch
	chainPacedEpoch
	cancelledEpoch
	failedEpoch
)

const releasedRoundCount = 40

var writesFixture = flag.Bool("write-fixture", false, "replace testdata/fourth-release with files of the given release")

func TestWriteFixture(t *testing.T) {
	if !*writesFixture {
		t.Skip("needs -write-fixture")
	}
	options := localnet.Options{NodeCount: 6, Binary: buildRelease(t), Network: chain.Network{BeaconPeriod: time.Second}, StartsStopped: true}
	localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error {
		member, disputed := network.Nodes[0], network.Nodes[5]
		file, err := chain.LoadNetwork(network.Manifest.NetworkPath())
		require.NoError(t, err)
		disputedFile, disputedPath := *file, filepath.Join(network.Directory, "disputed.json")
		disputedFile.BeaconPeriod = disputedPeriod
		require.NoError(t, manifest.WriteJSON(disputedPath, &disputedFile))
		network.Launcher.SetOverrides(disputed, launcher.Overrides{Arguments: []string{"--network", disputedPath}})
		_, err = network.StartNodes(ctx, network.Nodes)
		require.NoError(t, err)
		runFixtureEpochs(t, network)
		file.Seeds, disputedFile.Seeds = nil, nil

		client := network.Connect(disputed)
		state, err := readDurableState(ctx, client, failedEpoch)
		if !errors.Is(err, api.ErrUnavailable) {
			t.Fatalf("reading the state gives error %v, expected a disputed period", err)
		}
		round, err := client.GetBeaconRound(ctx, version1Epoch, 1)
		require.NoError(t, errors.Join(err, addValue(state, fmt.Sprintf("epoch %d round 1", version1Epoch), round)))
		network.Kill([]manifest.Node{disputed})
		writeFixture(t, disputedDirectory, network.Launcher.DataPath(disputed), network.Manifest.KeyPath(disputed), &disputedFile, state)

		state, err = readDurableState(ctx, network.Connect(member), failedEpoch)
		require.NoError(t, err)
		network.Kill([]manifest.Node{member})
		writeFixture(t, memberDirectory, network.Launcher.DataPath(member), network.Manifest.KeyPath(member), file, state)

		require.NoError(t, network.Restart(ctx, network.Nodes[2:4]))
		spare, state := runSpare(t, network, member)
		writeFixture(t, spareDirectory, network.Launcher.DataPath(spare), network.Manifest.KeyPath(member), file, state)
		return nil
	})
}

// runSpare replaces the stopped member until the spare holds the share and the rounds of chainPacedEpoch, and stops it.
func runSpare(t *testing.T, network *localnet.Network, member manifest.Node) (manifest.Node, *durableState) {
	ctx := t.Context()
	spare := localnet.ReserveNodes(t, 1)[0]
	spare.Name = "spare"
	directory := network.Launcher.DataPath(spare)
	require.NoError(t, errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, "spare"), nil, 0o600)))
	require.NoError(t, network.Launcher.StartInstance(launcher.Instance{Node: spare, KeyPath: network.Manifest.KeyPath(member)}))
	client := api.NewClient(spare.APIAddress, network.Manifest.Token)
	defer network.Launcher.Kill(spare)
	announcement, err := network.Connect(network.Nodes[1]).GetAnnouncement(ctx, chainPacedEpoch)
	require.NoError(t, err)
	require.NoError(t, network.WaitUntil(ctx, time.Now().Add(localnet.Timeout), func() error {
		_, announceError := client.AnnounceEpoch(ctx, announcement)
		_, releaseError := client.ReleaseRound(ctx, chainPacedEpoch, releasedRoundCount)
		_, signError := client.Sign(ctx, chainPacedEpoch, []byte("upgrade"))
		_, roundError := readRound(ctx, client, chainPacedEpoch, 1)
		return errors.Join(announceError, releaseError, signError, roundError)
	}))
	state, err := readDurableState(ctx, client, failedEpoch)
	require.NoError(t, err)
	return spare, state
}

func runFixtureEpochs(t *testing.T, network *localnet.Network) {
	ctx, members := t.Context(), network.Nodes[:4]
	for epoch := version1Epoch; epoch <= failedEpoch; epoch++ {
		plan := observer.Plan{Epoch: epoch, Members: members, LeadTime: time.Second, CeremonyTimeout: 5 * time.Second, BeaconPeriod: chain.ChainPaced}
		switch epoch {
		case version1Epoch:
			plan.BeaconPeriod = 0
		case clockPacedEpoch:
			plan.BeaconPeriod = chain.BeaconPeriod(time.Second)
		case failedEpoch:
			plan.Down = members[2:]
			network.Kill(plan.Down)
		}
		result, err := network.RunEpoch(ctx, plan)
		require.NoError(t, err)
		require.NoError(t, observer.Sleep(ctx, time.Until(result.Announcement.EpochStart)))
		require.NoError(t, observer.ForEach(network.Nodes, func(_ int, node manifest.Node) (err error) {
			switch epoch {
			case chainPacedEpoch:
				if _, err = network.Connect(node).ReleaseRound(ctx, epoch, releasedRoundCount); err == nil {
					err = network.ReadReleasedRounds(ctx, epoch, 1, releasedRoundCount, []manifest.Node{node}, func(api.BeaconRound) {})
				}
			case cancelledEpoch:
				err = network.Connect(node).CancelEpoch(ctx, epoch)
			}
			return err
		}))
	}
}

func writeFixture(t *testing.T, directory, dataDirectory, keyPath string, file *chain.Network, state *durableState) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(readFile(t, dataDirectory, "tuvara.db"))
	require.NoError(t, errors.Join(err, writer.Close(), os.MkdirAll(directory, 0o755),
		os.WriteFile(filepath.Join(directory, fixtureDatabase), compressed.Bytes(), 0o644),
		os.WriteFile(filepath.Join(directory, fixtureKey), readFile(t, keyPath), 0o644),
		manifest.WriteJSON(filepath.Join(directory, fixtureNetwork), file),
		manifest.WriteJSON(filepath.Join(directory, fixtureState), state)))
}
