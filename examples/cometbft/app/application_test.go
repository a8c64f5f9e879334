package app

import (
	"bytes"
	"encoding/json"
	"fmt"
	"runtime"
	"strings"
	"testing"

	database "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func (c *testChain) queryHeight(height string) *abci.ResponseQuery {
	response, err := c.Query(c.t.Context(), &abci.RequestQuery{Data: []byte(height)})
	require.NoError(c.t, err)
	return response
}

func (c *testChain) expectInfo(height int64, appHash []byte) {
	c.t.Helper()
	info, err := c.Info(c.t.Context(), nil)
	require.NoError(c.t, err)
	if info.LastBlockHeight != height || !bytes.Equal(info.LastBlockAppHash, appHash) {
		c.t.Errorf("Info returns %v, expected height %d and app hash %X", info, height, appHash)
	}
}

func TestRestartContinuesFromTheLastCommit(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	c.advanceToAnnouncement()
	appHash := c.commitBlock().AppHash
	height := c.current.Height
	request := &abci.RequestFinalizeBlock{Height: height + 1, Time: c.current.Time.Add(1), Txs: c.signMissingRounds(2)}
	_, err := c.FinalizeBlock(t.Context(), request)
	require.NoError(t, err)

	restarted := openChain(t, c.config.DB)
	restarted.expectInfo(height, appHash)
	if proposal := restarted.waitForProposal(); len(proposal) != 2 || !bytes.Equal(proposal[1], request.Txs[1]) {
		t.Errorf("the proposal before the next block is %x, expected the rounds up to block %d", proposal, height)
	}
	restarted.commitBlockAt(request.Time, request.Txs...)
	restarted.expectSameState(c)
	var first chainstate.BlockRandomness
	require.NoError(t, json.Unmarshal(restarted.queryHeight("1").Value, &first))
	id := chainstate.RoundID{Epoch: 1, Round: 1}
	if expected := (chainstate.BlockRandomness{Height: 1, RoundID: id, Value: chaintest.SignRound(id).Randomness(), InclusionHeight: 4}); first != expected {
		t.Errorf("block 1 has %+v, expected %+v", first, expected)
	}
}

func TestStateSyncAcceptsOnlyTheVerifiedState(t *testing.T) {
	source, synced := newTestChain(t), openChain(t, database.NewMemDB())
	source.adoptEpoch()
	source.advanceToAnnouncement()
	var appHash []byte
	for source.current.Height < (snapshotCount+1)*snapshotInterval {
		appHash = source.commitBlock().AppHash
	}
	list, err := source.ListSnapshots(t.Context(), nil)
	require.NoError(t, err)
	loadChunk := func(height uint64) []byte {
		response, err := source.LoadSnapshotChunk(t.Context(), &abci.RequestLoadSnapshotChunk{Height: height})
		require.NoError(t, err)
		return response.Chunk
	}
	if len(list.Snapshots) != snapshotCount || loadChunk(snapshotInterval) != nil {
		t.Fatalf("snapshots are %v, expected only the last %d", list.Snapshots, snapshotCount)
	}

	for _, index := range []int{1, 0} {
		offer, err := synced.OfferSnapshot(t.Context(), &abci.RequestOfferSnapshot{Snapshot: list.Snapshots[index], AppHash: appHash})
		require.NoError(t, err)
		if isAccepted := offer.Result == abci.ResponseOfferSnapshot_ACCEPT; isAccepted != (index == 0) {
			t.Fatalf("the offer of snapshot %d gives %s, expected only snapshot 0 to be accepted", index, offer.Result)
		}
	}
	for _, index := range []int{1, 0} {
		applied, err := synced.ApplySnapshotChunk(t.Context(), &abci.RequestApplySnapshotChunk{Chunk: loadChunk(list.Snapshots[index].Height)})
		require.NoError(t, err)
		if isAccepted := applied.Result == abci.ResponseApplySnapshotChunk_ACCEPT; isAccepted != (index == 0) {
			t.Fatalf("the chunk of snapshot %d gives %s, expected only that of snapshot 0 to be accepted", index, applied.Result)
		}
	}
	synced = openChain(t, synced.config.DB)
	synced.expectInfo(source.current.Height, appHash)
	for _, node := range []*testChain{source, synced} {
		node.adoptEpoch()
		node.advanceToAnnouncement()
	}
	synced.expectSameState(source)
	for height, expected := range map[string]string{"1": "state sync", "9999": "no value yet", "one": "decimal height"} {
		if response := synced.queryHeight(height); response.IsOK() || !strings.Contains(response.Log, expected) {
			t.Errorf("the query for %q gives %v, expected an error that contains %q", height, response, expected)
		}
	}
}

func TestStateEncodingIsThatOfTheJSONPackage(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	c.advanceToAnnouncement()
	if expected, err := json.Marshal(c.current.ledger); err != nil || !bytes.Equal(c.current.data, expected) {
		t.Errorf("the encoding is\n%s\nexpected\n%s", c.current.data, expected)
	}
}

func TestInfoReportsTheVersionOfTheGenesisFile(t *testing.T) {
	c := newTestChain(t)
	for _, db := range []database.DB{database.NewMemDB(), c.config.DB} {
		application, err := New(Config{DB: db, Driver: c.config.Driver, Version: 7})
		require.NoError(t, err)
		if info, _ := application.Info(t.Context(), nil); info.AppVersion != 7 {
			t.Errorf("Info returns %v, expected app version 7", info)
		}
	}
}

func TestLargeInitialHeightAllocatesNoMore(t *testing.T) {
	genesis := buildGenesis(t, genesisValidatorCount, accountCount)
	measureAllocatedBytes := func(initialHeight int64) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c := openChain(t, database.NewMemDB()).startChain(genesis, initialHeight)
		c.adoptEpoch()
		c.advanceToAnnouncement()
		runtime.ReadMemStats(&after)
		if c.queryHeight(fmt.Sprint(initialHeight)).IsErr() || c.queryHeight(fmt.Sprint(initialHeight-1)).IsOK() {
			t.Errorf("the first block with a value is not %d", initialHeight)
		}
		return after.TotalAlloc - before.TotalAlloc
	}
	if small, large := measureAllocatedBytes(1), measureAllocatedBytes(5_200_791); large > 2*small {
		t.Errorf("the first epoch allocates %d bytes, but %d at initial_height 1", large, small)
	}
}

func TestInvalidGenesisIsRefused(t *testing.T) {
	for expected, modify := range map[string]func(*Genesis){
		"committee_size is 8":       func(g *Genesis) { g.Parameters.CommitteeSize = 8 },
		"rotation_block_count is 0": func(g *Genesis) { g.Parameters.RotationBlockCount = 0 },
		"lead_time_ns is -1ns":      func(g *Genesis) { g.Parameters.LeadTime = -1 },
		"halt_threshold_ns is 30m":  func(g *Genesis) { g.Parameters.HaltThreshold = g.Parameters.CeremonyTimeout },
		"halt_threshold_ns is 15m":  func(g *Genesis) { g.Parameters.HaltThreshold = g.Parameters.CeremonyTimeout / 2 },
		"listed twice":              func(g *Genesis) { g.Accounts[8] = g.Accounts[7] },
		"[1]: voting_power is 0":    func(g *Genesis) { g.Accounts[1].VotingPower = 0 },
		"not signed for operator":   func(g *Genesis) { g.Accounts[7].Registration = g.Accounts[0].Registration },
		"has 10001 entries":         func(g *Genesis) { g.Accounts = make([]GenesisAccount, maxAccountCount+1) },
	} {
		genesis := buildGenesis(t, genesisValidatorCount, accountCount)
		modify(&genesis)
		if err := openChain(t, database.NewMemDB()).initializeChain(genesis, 1); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("InitChain returns %v, expected an error that contains %q", err, expected)
		}
	}
}

func TestMempoolAdmitsOnlyValidUserTransactions(t *testing.T) {
	c := newTestChain(t)
	unchanged := c.forkChain()
	for index, transaction := range [][]byte{c.signJoin(7), c.signLeave(0), c.signLeave(7), c.signCertificate(chain.OutcomeSuccess), nil} {
		response, err := c.CheckTx(t.Context(), &abci.RequestCheckTx{Tx: transaction})
		require.NoError(t, err)
		if response.IsOK() != (index < 2) {
			t.Errorf("transaction %d gives %v, expected only the first two to be admitted", index, response)
		}
	}
	c.commitBlock()
	unchanged.commitBlock()
	c.expectSameState(unchanged)
}

// BenchmarkFullSize has 2,000 validators and a committee of 150. Its database is in memory.
func BenchmarkFullSize(b *testing.B) {
	genesis := buildGenesis(b, 2000, 2000)
	genesis.Parameters.CommitteeSize = 150
	c := openChain(b, database.NewMemDB()).startChain(genesis, 1)
	c.adoptEpoch()
	c.advanceToAnnouncement()
	state := c.current
	for _, block := range []struct {
		name        string
		transaction []byte
	}{
		{"empty", nil},
		{"round", c.signMissingRounds(1)[0]},
		{"certificate", c.signCertificate(chain.OutcomeSuccess)},
		// The fixture's shares fit only a threshold of 2, so this proof fails in its last step, the pairing.
		{"share proof", c.signShareProof(c.getState().FindNewestAdoptedEpoch(), 150, 150, 150)},
	} {
		b.Run(block.name, func(b *testing.B) {
			for b.Loop() {
				c.current = state
				c.executeBlock(state.Time, block.transaction)
			}
			b.ReportMetric(float64(len(c.current.data)), "state-bytes")
		})
	}
}
