package follower

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// fillDirectory leaves a stopped follower's directory, and returns the check of its whole content.
func fillDirectory(n *testNetwork) (Config, func(*testFollower)) {
	const period = chain.BeaconPeriod(time.Hour)
	n.signRounds(1, 45)
	handovers := []api.Handover{n.handOver(1, 2, chain.ChainPaced, 2), n.handOver(2, 3, period, 1)}
	message := n.signMessage(2, 0)
	info, _ := n.GetBeaconInfo(3)
	defer n.startUpstream("validator", n.honest)()
	config := n.newConfig("validator")
	follower := n.startFollower("follower", config)
	defer follower.stop()
	advanceTime(3 * time.Second)
	follower.expectReply("/v1/epochs/2/messages/0", message)
	return config, func(follower *testFollower) {
		follower.expectRounds(n, 1, 45)
		follower.expectRounds(n, 2, 2)
		follower.expectReply("/v1/handovers?after=0", api.HandoversReply{Handovers: handovers})
		follower.expectReply("/v1/epochs/2/messages/0", message)
		follower.expectReply("/v1/epochs/3/beacon/info", info)
		follower.expectReply("/v1/beacon/latest", n.buildRound(3, 1))
	}
}

func TestRestartServesEverythingWithoutAnUpstream(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(_ *testing.T, n *testNetwork) {
		config, checkContent := fillDirectory(n)
		checkContent(n.startFollower("follower", config))
	})
}

func TestDamagedFileIsFetchedAgain(t *testing.T) {
	flipBits := func(content []byte) []byte {
		for offset := 40; offset < len(content); offset += 1000 {
			content[offset] ^= 1
		}
		return content
	}
	flipDataPage := func(content []byte) []byte { return append(content[:8192], flipBits(content[8192:])...) }
	for name, test := range map[string]struct {
		path   string
		damage func([]byte) []byte
	}{
		"handovers": {"handovers/0.rounds", flipBits}, "rounds": {"rounds/1.rounds", flipBits}, "old rounds": {"rounds/1.rounds", flipDataPage},
		"messages": {"messages/2.rounds", flipBits}, "empty announcement": {"announcements/3.json", func([]byte) []byte { return nil }},
		"chain ID": {"announcements/3.json", func(content []byte) []byte { return []byte(strings.Replace(string(content), testChainID, "other", 1)) }},
	} {
		t.Run(name, func(t *testing.T) {
			runNetworkTest(t, chain.ChainPaced, func(t *testing.T, n *testNetwork) {
				config, checkContent := fillDirectory(n)
				path := filepath.Join(config.DataDirectory, rootName, test.path)
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, test.damage(content), 0o600))
				stopUpstream := n.startUpstream("validator", n.honest)
				follower := n.startFollower("follower", config)
				advanceTime(3 * time.Second)
				checkContent(follower)
				follower.stop()
				stopUpstream()
				checkContent(n.startFollower("follower", config))
			})
		})
	}
}

func TestOldEpochsLoseTheirRoundsAndKeepTheirHandovers(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(t *testing.T, n *testNetwork) {
		config, _ := fillDirectory(n)
		config.RetainEpochs = 2
		n.startUpstream("validator", n.honest)
		follower := n.startFollower("follower", config)
		follower.expectStatus("/v1/epochs/1/beacon/public/1", http.StatusGone)
		follower.expectRounds(n, 2, 2)
		n.handOver(3, 4, chain.ChainPaced, 1)
		advanceTime(time.Second)
		n.signRounds(2, 1)
		n.signMessage(2, 1)
		advanceTime(time.Second)
		follower.expectStatus("/v1/epochs/2/messages/0", http.StatusGone)
		follower.expectStatus("/v1/epochs/2/handover", http.StatusOK)
		if paths, _ := filepath.Glob(filepath.Join(config.DataDirectory, rootName, "*", "[12].*")); len(paths) > 0 {
			t.Errorf("pruned epochs have the files %q, expected none", paths)
		}
	})
}

func TestFailedWriteStopsTheFollowerBeforeItServesTheRound(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(t *testing.T, n *testNetwork) {
		n.signRounds(1, 1)
		n.startUpstream("validator", n.honest)
		config := n.newConfig("validator")
		opened, err := Open(config)
		require.NoError(t, err)
		defer opened.Close()
		require.NoError(t, os.Remove(filepath.Join(config.DataDirectory, rootName, roundDirectoryName)))
		if err := opened.Run(context.Background(), n.listen("follower")); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Run returned %v, expected the write's error", err)
		}
		if round, err := opened.GetBeaconRound(t.Context(), 1, 1); err == nil {
			t.Errorf("round %+v is served, expected an error", round)
		}
	})
}

func TestForeignDirectoryIsRefused(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(t *testing.T, n *testNetwork) {
		expectError := func(config Config, expectedText string) {
			t.Helper()
			if _, err := Open(config); err == nil || !strings.Contains(err.Error(), expectedText) {
				t.Errorf("error is %v, expected %q", err, expectedText)
			}
		}
		config := n.newConfig("validator")
		follower := n.startFollower("follower", config)
		expectError(config, "locked by another process")
		follower.stop()
		otherKey, otherEpoch := config, config
		otherKey.TrustedKey.GroupKey, otherEpoch.TrustedKey.Epoch = deriveSecret(2).PublicShare(), 2
		expectError(otherKey, "it belongs to the trusted key")
		expectError(otherEpoch, "it belongs to the trusted key")

		config.DataDirectory = t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, store.FileName), nil, 0o600))
		expectError(config, "it belongs to a validator")
		if entries, _ := os.ReadDir(config.DataDirectory); len(entries) != 1 {
			t.Errorf("the validator's directory has %d entries, expected 1", len(entries))
		}
	})
}

// A second upstream's verification of a round can end after the first one's commit.
func TestRoundThatIsVerifiedTwiceHasOneEvent(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(t *testing.T, n *testNetwork) {
		round, eventCount := n.signRounds(1, 1), 0
		opened, err := openArchive(n.newConfig(), func(api.Event) { eventCount++ }, func(err error) { t.Error(err) })
		require.NoError(t, err)
		defer opened.directory.close()
		require.NoError(t, opened.addRound(1, 1, round.Signature))
		opened.unsynced[roundKey{1, 1}] = round.Signature
		require.NoError(t, opened.commitRounds())
		if eventCount != 1 {
			t.Errorf("the round has %d events, expected 1", eventCount)
		}
	})
}
