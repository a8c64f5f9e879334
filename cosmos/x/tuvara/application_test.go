package tuvara_test

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	database "github.com/cosmos/cosmos-db"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/tx"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

var waitUntil = require.Poller{Interval: 5 * time.Millisecond, Timeout: time.Minute}.WaitUntil

// startMockSidecar serves the released rounds of epoch 1.
func startMockSidecar(t *testing.T) (options appOptions, releasedRound *atomic.Uint64) {
	releasedRound = &atomic.Uint64{}
	router := http.NewServeMux()
	router.HandleFunc("/v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(api.Status{ChainID: chaintest.ChainID, ID: chaintest.DeriveKey(99).Validator().ID})
	})
	router.HandleFunc("/v1/epochs/1/release", func(writer http.ResponseWriter, request *http.Request) {
		var release struct{ Round uint64 }
		_ = json.NewDecoder(request.Body).Decode(&release)
		releasedRound.Store(release.Round)
		_ = json.NewEncoder(writer).Encode(map[string]uint64{"round": release.Round})
	})
	router.HandleFunc("/v1/epochs/1/beacon/public/{round}", func(writer http.ResponseWriter, request *http.Request) {
		if round, _ := strconv.ParseUint(request.PathValue("round"), 10, 64); round <= releasedRound.Load() {
			_ = json.NewEncoder(writer).Encode(api.BeaconRound{Signature: chaintest.SignRound(chainstate.RoundID{Epoch: 1, Round: round})})
		} else {
			writer.WriteHeader(http.StatusNotFound)
		}
	})
	server, home := httptest.NewServer(router), t.TempDir()
	t.Cleanup(server.Close)
	require.NoError(t, os.WriteFile(filepath.Join(home, "api-token"), []byte("token"), 0o600))
	return appOptions{"home": home, "tuvara.address": server.URL, "tuvara.token-file": "api-token"}, releasedRound
}

func TestRoundIsReleasedOnlyByFinalizeBlockAndAgainAfterARestart(t *testing.T) {
	options, releasedRound := startMockSidecar(t)
	node := startNode(t, newTestParams(), unevenPowers, options)
	executed := make(chan struct{})
	node.action = func(sdk.Context) { close(executed) }
	node.proposeBlock()
	<-executed
	_, err := node.wrapped.Info(&abci.RequestInfo{})
	require.NoError(t, err)
	if height := tuvara.GetSidecarHeight(node.wrapped); height != 4 {
		t.Errorf("the driver has block %d after the optimistic execution of block 5, expected 4", height)
	}
	_, err = node.wrapped.FinalizeBlock(node.buildBlock(nil))
	require.NoError(t, err)
	waitUntil(t, "round 5 is released before the commit", func() bool { return releasedRound.Load() == 5 })
	_, err = node.wrapped.Commit()
	require.NoError(t, err)

	options, releasedRound = startMockSidecar(t)
	_, err = openNode(t, node.db, options).wrapped.Info(&abci.RequestInfo{})
	require.NoError(t, err)
	waitUntil(t, "round 5 is released without a new block", func() bool { return releasedRound.Load() == 5 })
}

func TestProposalFitsTheBlock(t *testing.T) {
	options, _ := startMockSidecar(t)
	node := startNode(t, newTestParams(), unevenPowers, options)
	// The application's handler fails on these, and the SDK then returns all of them.
	pending := [][]byte{bytes.Repeat([]byte{1}, 100), bytes.Repeat([]byte{2}, 100)}
	prepareProposal := func(maxSize int64) [][]byte {
		response, err := node.wrapped.PrepareProposal(&abci.RequestPrepareProposal{Height: node.height + 1, MaxTxBytes: maxSize, Txs: pending})
		require.NoError(t, err)
		return response.Txs
	}
	waitUntil(t, "the round is fetched", func() bool { return len(prepareProposal(1000)) == 3 })
	whole := append([][]byte{node.encodeInclusion(node.buildHonestInclusion())}, pending...)
	size := cmttypes.ComputeProtoSizeForTxs(cmttypes.ToTxs(whole))
	for maxSize, expected := range map[int64][][]byte{size: whole, size - 1: whole[:2], 102: pending[:1]} {
		if actual := prepareProposal(maxSize); !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Errorf("the proposal for %d bytes is %x, expected %x", maxSize, actual, expected)
		}
	}
}

func TestInvalidPartsOfAnInclusionAreIgnored(t *testing.T) {
	node := startNode(t, newTestParams(), unevenPowers, nil)
	for range 5 {
		node.commitBlock(nil)
	}
	rounds := node.buildHonestInclusion().Rounds
	timeout, err := node.readStatus().GetTimeout(chainstate.ValueTimeout)
	require.NoError(t, err)
	signed := chaintest.SignVote(0, timeout)
	vote := tuvara.Vote{Kind: string(timeout.Kind), Subject: timeout.Subject, Voter: signed.Voter[:], Signature: signed.Signature[:]}
	forged := vote
	forged.Voter = new(chaintest.DeriveKey(1).Validator().ID)[:]
	proof := &tuvara.ShareProof{Epoch: 1, ChallengeHeight: 4, ShareIndex: 1, Signatures: rounds[:1]}
	for _, testCase := range []struct {
		inclusion tuvara.MsgInclude
		expected  []string
	}{
		{tuvara.MsgInclude{Rounds: [][]byte{{1}}, Certificate: []byte{1}, Votes: []tuvara.Vote{{}}, ShareProof: &tuvara.ShareProof{}}, nil},
		{tuvara.MsgInclude{Rounds: rounds[1:], Votes: []tuvara.Vote{forged}, ShareProof: proof}, nil},
		{tuvara.MsgInclude{Rounds: rounds[1:], Votes: []tuvara.Vote{forged, vote}}, []string{"tuvara_vote"}},
		{tuvara.MsgInclude{Rounds: [][]byte{rounds[0], rounds[0], rounds[1]}}, []string{"tuvara_value"}},
	} {
		response := node.commitBlock(nil, node.encodeInclusion(testCase.inclusion))
		if events := listEventTypes(response); !slices.Equal(events, testCase.expected) || len(response.TxResults) != 1 || response.TxResults[0].IsErr() {
			t.Errorf("%v gives the events %q and %v, expected %q and a success", testCase.inclusion, events, response.TxResults, testCase.expected)
		}
	}
}

func TestOnlyAnExactFirstTransactionIsAnInclusion(t *testing.T) {
	node := startNode(t, newTestParams(), unevenPowers, nil)
	inclusion := node.buildHonestInclusion()
	earlier := node.encodeInclusion(inclusion)
	if response, err := node.wrapped.CheckTx(&abci.RequestCheckTx{Tx: earlier}); err != nil || response.IsOK() {
		t.Errorf("the mempool replies %v and %v, expected a rejection", response, err)
	}
	encodeModified := func(modify func(*tx.Tx)) [][]byte {
		transaction := node.buildTransaction(inclusion)
		modify(transaction)
		return [][]byte{node.Codec.MustMarshal(transaction)}
	}
	node.commitBlock(nil)
	for name, buildBlock := range map[string]func() [][]byte{
		"another height":  func() [][]byte { return [][]byte{earlier} },
		"second position": func() [][]byte { return [][]byte{{}, node.encodeInclusion(inclusion)} },
		"too many rounds": func() [][]byte {
			return [][]byte{node.encodeInclusion(tuvara.MsgInclude{Rounds: slices.Repeat(inclusion.Rounds, 33)})}
		},
		"a fee": func() [][]byte {
			return encodeModified(func(transaction *tx.Tx) { transaction.AuthInfo.Fee.Amount = sdk.NewCoins(convertPower(1)) })
		},
		"two messages": func() [][]byte {
			return encodeModified(func(transaction *tx.Tx) { transaction.Body.Messages = slices.Repeat(transaction.Body.Messages, 2) })
		},
	} {
		response := node.commitBlock(nil, buildBlock()...)
		if slices.ContainsFunc(response.TxResults, (*abci.ExecTxResult).IsOK) || node.readStatus().SettledHeight != 3 {
			t.Errorf("%s: the results are %v, expected only failures and no value", name, response.TxResults)
		}
	}
}

// drawCorruptTransaction returns the honest inclusion with one change, before or after its encoding.
func (n *testNode) drawCorruptTransaction(random *rand.Rand) []byte {
	inclusion := n.buildHonestInclusion()
	corrupt := func(data []byte) []byte {
		if len(data) == 0 || random.IntN(4) == 0 {
			return data[:random.IntN(len(data)+1)]
		}
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		return data
	}
	switch random.IntN(5) {
	case 0:
		return corrupt(n.encodeInclusion(inclusion))
	case 1:
		inclusion.Certificate = corrupt(inclusion.Certificate)
	case 2:
		random.Shuffle(len(inclusion.Rounds), reflect.Swapper(inclusion.Rounds))
	case 3:
		inclusion.Rounds = append(inclusion.Rounds[:random.IntN(len(inclusion.Rounds)+1)], corrupt(make([]byte, len(beacon.Signature{}))))
	default:
		if epoch := n.readStatus().Epochs[0]; epoch.Challenge != nil {
			inclusion.ShareProof = &tuvara.ShareProof{
				Epoch: epoch.Number, ChallengeHeight: epoch.Challenge.Height, ShareIndex: random.Uint32() >> random.IntN(33), Signatures: inclusion.Rounds,
			}
		}
	}
	return n.encodeInclusion(inclusion)
}

// One node also executes proposals that are then abandoned. The other sees only the final blocks, as in a block sync.
func TestCorruptAndAbandonedProposalsLeaveNodesInAgreement(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	voter, follower := openNode(t, database.NewMemDB(), nil), openNode(t, database.NewMemDB(), nil)
	follower.blockTime = voter.blockTime
	for _, node := range []*testNode{voter, follower} {
		node.initChain(node.buildGenesis(newTestParams(), unevenPowers), 1)
		node.commitBlock(nil)
		node.commitBlock(nil)
	}
	for range 60 {
		final := follower.drawCorruptTransaction(random)
		for range random.IntN(3) {
			voter.proposeBlock(follower.drawCorruptTransaction(random))
		}
		if random.IntN(2) == 0 {
			voter.proposeBlock(final)
		}
		actual, expected := voter.commitBlock(nil, final), follower.commitBlock(nil, final)
		if !bytes.Equal(actual.AppHash, expected.AppHash) || !bytes.Equal(cmttypes.NewResults(actual.TxResults).Hash(), cmttypes.NewResults(expected.TxResults).Hash()) {
			t.Fatalf("block %d gives the results %v, expected %v", voter.height, actual, expected)
		}
	}
	voter.commitHonestBlocks(1)
	if status := voter.readStatus(); status.SettledHeight != status.Height-1 || status.Spans[0].Epoch < 3 {
		t.Errorf("block %d of %d has the last value, and epoch %d signs, expected the previous block and at least epoch 3", status.SettledHeight, status.Height, status.Spans[0].Epoch)
	}
}
