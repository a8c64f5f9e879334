package app

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	database "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// openRelease opens a state that 32be1b4 has stored for the chain of newTestChain.
func openRelease(t *testing.T, name string) (c *testChain, old legacyState) {
	for index := range accountCount {
		chaintest.DeriveKey(index)
	}
	data, err := os.ReadFile(filepath.Join("testdata", "32be1b4", name+".json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &old))
	db := database.NewMemDB()
	require.NoError(t, db.Set([]byte(stateKey), data))
	c = openChain(t, db)
	c.expectInfo(old.Height, computeAppHash(data))
	return c, old
}

func TestStateOfTheReleaseContinues(t *testing.T) {
	for _, name := range []string{"first-ceremony", "selection", "timeout-votes", "two-keys"} {
		t.Run(name, func(t *testing.T) {
			c, old := openRelease(t, name)
			state := c.getState()
			for index, account := range state.Accounts {
				expected := old.Accounts[index]
				if expected.LeaveHeight != 0 && expected.IsRegistered() {
					expected.LeaveHeight = old.Height
				}
				if !reflect.DeepEqual(account, expected) {
					t.Errorf("account %d is %+v, expected %+v", index, account, expected)
				}
			}
			var expectedRounds []chainstate.RoundID
			for height := old.SettledHeight + 1; height <= old.Height; height++ {
				if epoch := findElement(old.Epochs, func(epoch *legacyEpoch) bool { return epoch.FirstHeight != 0 && epoch.FirstHeight <= height }); epoch != nil {
					expectedRounds = append(expectedRounds, chainstate.RoundID{Epoch: epoch.Announcement.Epoch, Round: uint64(height - epoch.FirstHeight + 1)})
				}
			}
			if actual := state.ListMissingRounds(1000); !slices.Equal(actual, expectedRounds) {
				t.Errorf("the missing rounds are %v, expected %v", actual, expectedRounds)
			}
			for index, epoch := range c.getChainState().Epochs {
				if expected := old.Epochs[index]; !reflect.DeepEqual(epoch.Announcement, expected.Announcement) ||
					!reflect.DeepEqual(epoch.Certificate, expected.Certificate) || epoch.Cancelled != expected.Cancelled {
					t.Errorf("the sidecar gets %+v, expected %+v", epoch, expected)
				}
			}

			restored := c.forkChain()
			for _, node := range []*testChain{c, restored} {
				for range 3 {
					node.advanceToAnnouncement()
					node.adoptEpoch()
					node.settleBlock()
				}
			}
			restored.expectSameState(c)
			for index, account := range c.getState().Accounts {
				if expected := old.Accounts[index]; account.IsRegistered() != (expected.IsRegistered() && expected.LeaveHeight == 0) {
					t.Errorf("account %d is %+v after three epochs, expected exactly the leaving ones to have left", index, account)
				}
			}
		})
	}
}

func TestNoSnapshotFromBeforeTheMigrationIsOfferedOrAccepted(t *testing.T) {
	c, _ := openRelease(t, "two-keys")
	require.NoError(t, c.config.DB.Set(encodeKey(snapshotPrefix, 0), c.current.data))
	appHash := computeAppHash(c.current.data)
	offer, err := c.OfferSnapshot(t.Context(), &abci.RequestOfferSnapshot{Snapshot: &abci.Snapshot{Format: 1, Chunks: 1, Hash: appHash}, AppHash: appHash})
	require.NoError(t, err)
	for c.current.Height < snapshotInterval {
		c.commitBlock()
	}
	list, err := c.ListSnapshots(t.Context(), nil)
	require.NoError(t, err)
	if len(list.Snapshots) != 1 || list.Snapshots[0].Height != snapshotInterval || offer.Result != abci.ResponseOfferSnapshot_REJECT_FORMAT {
		t.Errorf("the snapshots are %v and an old offer gives %s, expected only that of block %d, and a rejection", list.Snapshots, offer.Result, snapshotInterval)
	}
}

func TestTimeoutVotesOfTheReleaseCount(t *testing.T) {
	c, _ := openRelease(t, "timeout-votes")
	number := c.getAnnouncement().Epoch
	c.expectRejection("per operator", c.signTimeoutVote(1))
	c.commitBlock(c.signTimeoutVote(3))
	if !c.current.FindEpoch(number).Cancelled {
		t.Errorf("epoch %d is undecided after the third of 8 votes, expected a cancellation", number)
	}
}
