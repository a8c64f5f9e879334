//go:build e2e

package upgrade_test

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// fifthReleaseDirectory has the whole data directory of a killed member of weight 3, with its round and transcript files.
// Its key belongs to no real network.
const (
	fifthReleaseDirectory = "testdata/fifth-release"
	fixtureArchive        = "data.zip"
	fixtureMessageIndex   = 7
)

// The epochs of that fixture. All have protocol version 3 and weights.
const (
	// allDealersEpoch is clock-paced.
	allDealersEpoch uint64 = iota + 1
	// thresholdDealersEpoch is chain-paced, and has a handover and a message.
	thresholdDealersEpoch
	abortedEpoch
)

var writesFifthFixture = flag.Bool("write-fifth-fixture", false, "replace "+fifthReleaseDirectory+" with files of the executable of -binary")

func TestDataDirectoryOfFifthReleaseOpensWhole(t *testing.T) {
	runWithFixture(t, fifthReleaseDirectory, func(f fixtureNode) {
		var expected durableState
		require.NoError(t, json.Unmarshal(readFile(t, f.source, fixtureState), &expected))
		// The first start may migrate, and the second reads the result.
		for range 2 {
			f.startNode()
			require.NoError(t, expected.checkKeptIn(readVersion3State(t, f.client)))
			f.Launcher.Kill(f.node)
		}
	})
}

// readVersion3State adds the handovers, the message, the signatures of all shares and the transcripts to the durable state.
func readVersion3State(t *testing.T, client *api.Client) *durableState {
	ctx := t.Context()
	state, stateError := readDurableState(ctx, client, abortedEpoch)
	handovers, handoverError := client.ListHandovers(ctx, 0)
	message, messageError := client.GetMessage(ctx, thresholdDealersEpoch, fixtureMessageIndex)
	partials, signError := client.SignShares(ctx, thresholdDealersEpoch, []byte("upgrade"))
	require.NoError(t, errors.Join(stateError, handoverError, messageError, signError,
		addValue(state, "handovers", handovers), addValue(state, "message", message), addValue(state, "signatures of all shares", partials)))
	for epoch := allDealersEpoch; epoch <= abortedEpoch; epoch++ {
		transcript, err := client.GetTranscript(ctx, epoch)
		require.NoError(t, err)
		var contents [][]byte
		for _, signed := range transcript {
			contents = append(contents, slices.Concat(signed.Signature[:], signed.Body))
		}
		slices.SortFunc(contents, bytes.Compare)
		state.Values[fmt.Sprintf("epoch %d transcript", epoch)] = fmt.Sprintf("%d messages with digest %x", len(contents), sha256.Sum256(slices.Concat(contents...)))
	}
	return state
}

func TestWriteFifthFixture(t *testing.T) {
	if !*writesFifthFixture {
		t.Skip("needs -write-fifth-fixture")
	}
	localnet.Run(t, localnet.Options{NodeCount: 5, Binary: buildCurrentBinary(t)}, func(_ context.Context, network *localnet.Network) error {
		member := network.Nodes[0]
		runVersion3Epochs(t, network)
		network.Kill(network.Nodes[1:])
		state := readVersion3State(t, network.Connect(member))
		network.Kill([]manifest.Node{member})

		file, err := chain.LoadNetwork(network.Manifest.NetworkPath())
		require.NoError(t, err)
		file.Seeds = nil
		var archive bytes.Buffer
		writer := zip.NewWriter(&archive)
		require.NoError(t, writer.AddFS(os.DirFS(network.Launcher.DataPath(member))))
		return errors.Join(writer.Close(), os.MkdirAll(fifthReleaseDirectory, 0o755),
			os.WriteFile(filepath.Join(fifthReleaseDirectory, fixtureArchive), archive.Bytes(), 0o644),
			os.WriteFile(filepath.Join(fifthReleaseDirectory, fixtureKey), readFile(t, network.Manifest.KeyPath(member)), 0o644),
			manifest.WriteJSON(filepath.Join(fifthReleaseDirectory, fixtureNetwork), file),
			manifest.WriteJSON(filepath.Join(fifthReleaseDirectory, fixtureState), state))
	})
}

// runVersion3Epochs uses W = 10. The members that are down in abortedEpoch weigh f+1, which leaves a majority but no quorum.
func runVersion3Epochs(t *testing.T, network *localnet.Network) {
	ctx, weights := t.Context(), manifest.Weights{}
	for index, weight := range []int{3, 1, 2, 2, 2} {
		weights[network.Nodes[index].Validator.ID] = weight
	}
	for epoch := allDealersEpoch; epoch <= abortedEpoch; epoch++ {
		plan := observer.Plan{
			Epoch: epoch, Members: network.Nodes, Weights: weights, Protocol: manifest.Protocol{ProtocolVersion: chain.ProtocolVersion3},
			LeadTime: time.Second, CeremonyTimeout: 5 * time.Second, BeaconPeriod: chain.ChainPaced,
		}
		switch epoch {
		case allDealersEpoch:
			plan.BeaconPeriod = chain.BeaconPeriod(time.Second)
		case thresholdDealersEpoch:
			plan.Protocol.Dealers = chain.DealersThreshold
		case abortedEpoch:
			plan.Down = network.Nodes[3:]
			network.Kill(plan.Down)
		}
		result, err := network.RunEpoch(ctx, plan)
		require.NoError(t, err)
		require.NoError(t, observer.Sleep(ctx, time.Until(result.Announcement.EpochStart)))
		if epoch != thresholdDealersEpoch {
			continue
		}
		require.NoError(t, observer.ForEach(network.Nodes, func(_ int, node manifest.Node) error {
			client := network.Connect(node)
			_, err := client.ReleaseRound(ctx, epoch, releasedRoundCount)
			return errors.Join(err, client.ReleaseMessage(ctx, epoch, fixtureMessageIndex, []byte("state root")),
				network.ReadReleasedRounds(ctx, epoch, 1, releasedRoundCount, []manifest.Node{node}, func(api.BeaconRound) {}))
		}))
	}
}
