//go:build e2e

package upgrade_test

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// The first two releases' fixtures are one member's files after epochs 1 to 3 have succeeded and epoch 4 has failed. The release has pruned
// the transcript of epoch 1. Its key belongs to no real network.
const (
	firstReleaseDirectory  = "testdata/first-release"
	secondReleaseDirectory = "testdata/second-release"
	fixtureLastEpoch       = 4
	fixtureDatabase        = "tuvara.db.gz"
	fixtureKey             = "key"
	fixtureNetwork         = "network.json"
	fixtureState           = "state.json"
)

// thirdReleaseDirectory has the files of a member of version1Epoch to failedEpoch, in database format 2. Its failure certificate has
// f+1 aborts, and its key belongs to no real network.
const thirdReleaseDirectory = "testdata/third-release"

var pastEpochCount = flag.Int("past-epochs", 0, "measure the start of both releases with this many stored announcements of 150 members")

func readFile(t *testing.T, pathElements ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(pathElements...))
	require.NoError(t, err)
	return content
}

// fixtureNode is a process, initially stopped, with a copy of the fixture.
type fixtureNode struct {
	*localnet.Network
	t      *testing.T
	node   manifest.Node
	file   *chain.Network
	client *api.Client
	// source is the fixture's directory.
	source string
}

// runWithFixture uses a private network namespace, because the node dials the loopback addresses in its table.
func runWithFixture(t *testing.T, source string, test func(fixtureNode)) {
	localnet.RunInNamespaces(t, func() {
		localnet.Run(t, localnet.Options{NodeCount: 1, StartsStopped: true, PollInterval: 2 * time.Millisecond}, func(_ context.Context, network *localnet.Network) error {
			node := network.Nodes[0]
			file, err := chain.LoadNetwork(filepath.Join(source, fixtureNetwork))
			require.NoError(t, err)
			unpackData(t, source, network.Launcher.DataPath(node))
			require.NoError(t, errors.Join(
				os.WriteFile(network.Manifest.KeyPath(node), readFile(t, source, fixtureKey), 0o600),
				manifest.WriteJSON(network.Manifest.NetworkPath(), file)))
			test(fixtureNode{network, t, node, file, api.NewClient(node.APIAddress, network.Manifest.Token), source})
			return nil
		})
	})
}

// unpackData fills dataDirectory from a fixture's archive, or from its database if that was the release's only file.
func unpackData(t *testing.T, source, dataDirectory string) {
	require.NoError(t, os.MkdirAll(dataDirectory, 0o700))
	archive, err := zip.OpenReader(filepath.Join(source, fixtureArchive))
	if !errors.Is(err, os.ErrNotExist) {
		require.NoError(t, err)
		require.NoError(t, errors.Join(os.CopyFS(dataDirectory, archive), archive.Close()))
		return
	}
	reader, err := gzip.NewReader(bytes.NewReader(readFile(t, source, fixtureDatabase)))
	require.NoError(t, err)
	database, err := io.ReadAll(reader)
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(dataDirectory, store.FileName), database, 0o600)))
}

func (f fixtureNode) waitUntil(check func() error) {
	f.t.Helper()
	require.NoError(f.t, f.WaitUntil(f.t.Context(), time.Now().Add(localnet.Timeout), check))
}

// startNode returns the time until the API replies.
func (f fixtureNode) startNode() time.Duration {
	startedAt := time.Now()
	require.NoError(f.t, f.Launcher.Start(f.node))
	f.waitUntil(func() error { return f.client.CheckLive(f.t.Context()) })
	return time.Since(startedAt)
}

// checkContent starts the node, compares its replies with the release's, and kills it.
func (f fixtureNode) checkContent() {
	f.startNode()
	defer f.Launcher.Kill(f.node)
	f.checkStoredValues(fixtureLastEpoch)
	f.checkEpochViews()
}

func (f fixtureNode) checkStoredValues(lastEpoch uint64) {
	var expected durableState
	actual, err := readDurableState(f.t.Context(), f.client, lastEpoch)
	require.NoError(f.t, errors.Join(err, json.Unmarshal(readFile(f.t, f.source, fixtureState), &expected)))
	require.NoError(f.t, expected.checkKeptIn(actual))
}

func (f fixtureNode) checkEpochViews() {
	t, ctx := f.t, f.t.Context()
	for epoch, counts := range map[uint64]api.MemberCounts{2: {Connected: 1, Dealt: 4, Reported: 4, Confirmed: 4}, 4: {Connected: 1, Dealt: 2, Aborted: 2}} {
		if view, err := f.client.GetEpoch(ctx, epoch); view.CountMembers() != counts {
			t.Errorf("epoch %d has participants %+v and error %v, expected %+v", epoch, view.CountMembers(), err, counts)
		}
	}
	if _, err := f.client.GetTranscript(ctx, 1); !errors.Is(err, api.ErrPruned) {
		t.Errorf("the transcript of epoch 1 gives error %v, expected pruned", err)
	}
	if status, err := f.client.GetStatus(ctx); status.ActiveEpoch == nil || *status.ActiveEpoch != 3 {
		t.Errorf("status is %+v with error %v, expected active epoch 3", status, err)
	}
}

// addPastEpochs stores, as the release does, the announcements that precede the fixture's by 6 hours each.
func (f fixtureNode) addPastEpochs(count int) {
	members := make([]chain.Validator, chain.DefaultCommitteeSize)
	for index := range members {
		members[index] = keyfile.FromSeed([32]byte{byte(index)}).Validator()
	}
	members[0] = f.file.Validators[0]
	database, err := store.Open(f.t.Context(), slog.Default(), f.Launcher.DataPath(f.node), members[0].ID, f.file.ChainID)
	require.NoError(f.t, err)
	defer database.Close()
	var records []store.Record
	for index := range count {
		start := time.Date(2020, time.January, 1, 6*(index-count), 0, 0, 0, time.UTC)
		number, deadline := uint64(fixtureLastEpoch+1+index), start.Add(chain.DefaultCeremonyTimeout)
		encoded, err := json.Marshal(chain.Announcement{Epoch: number, Members: members, CeremonyStart: start, CeremonyDeadline: deadline, EpochStart: deadline})
		require.NoError(f.t, err)
		records = append(records, store.Record{Bucket: "announcements", Key: binary.BigEndian.AppendUint64(nil, number), Value: encoded})
	}
	require.NoError(f.t, database.Write(records...))
}

// checkPeriodIsPinned expects the node to refuse another beacon_period than the release used.
func (f fixtureNode) checkPeriodIsPinned() {
	changed := *f.file
	changed.BeaconPeriod *= 4
	require.NoError(f.t, manifest.WriteJSON(f.Manifest.NetworkPath(), &changed))
	require.NoError(f.t, f.Launcher.StartInstance(launcher.Instance{Node: f.node, MayExit: true}))
	f.waitUntil(func() error {
		if f.Launcher.IsRunning(f.node) || !bytes.Contains(f.Launcher.ReadLogTail(f.node, math.MaxInt32), []byte("beacon_period 4s")) {
			return errors.New("the node has not refused the changed beacon_period")
		}
		return nil
	})
	require.NoError(f.t, manifest.WriteJSON(f.Manifest.NetworkPath(), f.file))
}

func TestDatabasesOfFourthReleaseOpenWhole(t *testing.T) {
	for _, directory := range []string{memberDirectory, spareDirectory, disputedDirectory} {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			runWithFixture(t, directory, func(f fixtureNode) {
				// The disputed directory's operator has corrected the network file.
				f.file.BeaconPeriod = time.Second
				require.NoError(t, manifest.WriteJSON(f.Manifest.NetworkPath(), f.file))
				// The first start migrates, and the second reads the result.
				for range 2 {
					f.startNode()
					f.checkStoredValues(failedEpoch)
					if info, err := f.client.GetBeaconInfo(t.Context(), version1Epoch); directory != spareDirectory && info.Period != 1 {
						t.Errorf("epoch %d has period %d s and error %v, expected 1 s", version1Epoch, info.Period, err)
					}
					f.Launcher.Kill(f.node)
				}
			})
		})
	}
}

func TestDatabaseOfThirdReleaseOpensWhole(t *testing.T) {
	runWithFixture(t, thirdReleaseDirectory, func(f fixtureNode) {
		// The first start migrates, and the second reads the result.
		for range 2 {
			f.startNode()
			f.checkStoredValues(failedEpoch)
			f.Launcher.Kill(f.node)
		}
	})
}

func TestDatabaseOfSecondReleaseOpensWhole(t *testing.T) {
	runWithFixture(t, secondReleaseDirectory, func(f fixtureNode) {
		// That release lets the period change between announcements. It changes no stored epoch, and is not pinned before an epoch has used it.
		changed := *f.file
		changed.BeaconPeriod *= 4
		require.NoError(t, manifest.WriteJSON(f.Manifest.NetworkPath(), &changed))
		f.checkContent()
		require.NoError(t, manifest.WriteJSON(f.Manifest.NetworkPath(), f.file))
		f.checkContent()
		f.checkPeriodIsPinned()
		f.checkContent()
	})
}

func TestDatabaseOfFirstReleaseOpensWholeAfterInterruptedStarts(t *testing.T) {
	const addedCount, killCount = 900, 3
	runWithFixture(t, firstReleaseDirectory, func(f fixtureNode) {
		f.addPastEpochs(addedCount)
		for range killCount {
			countBatches := func() int {
				return strings.Count(string(f.Launcher.ReadLogTail(f.node, math.MaxInt32)), "indexing the epochs")
			}
			previousCount := countBatches()
			require.NoError(t, f.Launcher.Start(f.node))
			f.waitUntil(func() error {
				if countBatches() < previousCount+2 {
					return errors.New("the node has not begun to index a second batch of epochs")
				}
				return nil
			})
			f.Launcher.Kill(f.node)
		}
		f.checkContent()

		f.checkPeriodIsPinned()
		f.checkContent()
		f.startNode()
		if summaries, err := f.client.ListEpochs(t.Context(), 1000); len(summaries) != addedCount+fixtureLastEpoch {
			t.Errorf("%d epochs are listed with error %v, expected %d", len(summaries), err, addedCount+fixtureLastEpoch)
		}
	})
}

func TestMeasureStartWithPastEpochs(t *testing.T) {
	if *pastEpochCount == 0 {
		t.Skip("needs -past-epochs")
	}
	release := buildRelease(t)
	runWithFixture(t, secondReleaseDirectory, func(f fixtureNode) {
		f.addPastEpochs(*pastEpochCount)
		releaseDirectory := t.TempDir()
		require.NoError(t, os.CopyFS(releaseDirectory, os.DirFS(f.Launcher.DataPath(f.node))))
		peakPattern := regexp.MustCompile(`(VmHWM|RssAnon):\s*\d+ kB`)
		for run := range 8 {
			name, overrides := "release", launcher.Overrides{Binary: release, Arguments: []string{"--data", releaseDirectory}}
			if run%2 == 1 {
				name, overrides = "checkout", launcher.Overrides{}
			}
			f.Launcher.SetOverrides(f.node, overrides)
			duration := f.startNode()
			require.NoError(t, observer.Sleep(t.Context(), time.Second))
			status := readFile(t, "/proc", strconv.Itoa(f.Launcher.GetProcessID(f.node)), "status")
			t.Logf("start %d, %s: %s, %q", 1+run/2, name, duration.Round(time.Millisecond), peakPattern.FindAll(status, -1))
			f.Launcher.Kill(f.node)
		}
	})
}
