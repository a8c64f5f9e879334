package app

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	database "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/sidecar"
)

const (
	testChainID = chaintest.ChainID
	// Accounts 0 to 6 are registered in the genesis file, and 7 and 8 may register.
	genesisValidatorCount = 7
	accountCount          = 9
)

var (
	genesisTime    = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	testParameters = chainstate.Parameters{
		ProtocolVersion: chain.ProtocolVersion2,
		CommitteeSize:   4, RotationBlockCount: 5, LeadTime: time.Minute, CeremonyTimeout: 30 * time.Minute, HaltThreshold: 2 * time.Minute,
	}
)

func deriveOperatorKey(accountIndex int) ed25519.PrivateKey {
	seed := chaintest.DeriveSeed(accountIndex)
	return ed25519.NewKeyFromSeed(seed[:])
}

// signRegistration is "tuvara register" with the key file of one account and the operator of another.
func signRegistration(t testing.TB, keyIndex, operatorIndex int) []byte {
	return chaintest.SignRegistration(t, keyIndex, GetOperator(deriveOperatorKey(operatorIndex)).String())
}

func buildGenesis(t testing.TB, validatorCount, accountCount int) Genesis {
	genesis := Genesis{Parameters: testParameters}
	for index := range accountCount {
		account := GenesisAccount{Operator: GetOperator(deriveOperatorKey(index)), VotingPower: 1}
		if index < validatorCount {
			account.Registration = signRegistration(t, index, index)
		}
		genesis.Accounts = append(genesis.Accounts, account)
	}
	return genesis
}

// testChain plays CometBFT for one Application, and the sidecars of all committees.
type testChain struct {
	*Application
	t testing.TB
}

func openChain(t testing.TB, db database.DB) *testChain {
	application, err := New(Config{DB: db, Driver: sidecar.New(sidecar.Config{}), OperatorKey: deriveOperatorKey(0)})
	require.NoError(t, err)
	return &testChain{application, t}
}

func (c *testChain) initializeChain(genesis Genesis, initialHeight int64) error {
	_, err := c.InitChain(c.t.Context(), c.buildInitRequest(genesis, initialHeight))
	return err
}

func (c *testChain) buildInitRequest(genesis Genesis, initialHeight int64) *abci.RequestInitChain {
	data, err := json.Marshal(genesis)
	require.NoError(c.t, err)
	parameters := types.DefaultConsensusParams().ToProto()
	return &abci.RequestInitChain{ChainId: testChainID, InitialHeight: initialHeight, AppStateBytes: data, ConsensusParams: &parameters}
}

// startChain ends with the announcement of epoch 1.
func (c *testChain) startChain(genesis Genesis, initialHeight int64) *testChain {
	require.NoError(c.t, c.initializeChain(genesis, initialHeight))
	c.commitBlockAt(genesisTime)
	c.commitBlock()
	return c
}

func newTestChain(t testing.TB) *testChain {
	return openChain(t, database.NewMemDB()).startChain(buildGenesis(t, genesisValidatorCount, accountCount), 1)
}

// forkChain returns another node that has restored c's state from its encoding.
func (c *testChain) forkChain() *testChain {
	db := database.NewMemDB()
	require.NoError(c.t, saveState(db, c.current, nil))
	return openChain(c.t, db)
}

func (c *testChain) executeBlock(blockTime time.Time, transactions ...[]byte) *abci.ResponseFinalizeBlock {
	c.t.Helper()
	response, err := c.FinalizeBlock(c.t.Context(), &abci.RequestFinalizeBlock{Height: c.current.Height + 1, Time: blockTime, Txs: transactions})
	require.NoError(c.t, err)
	_, err = c.Commit(c.t.Context(), nil)
	require.NoError(c.t, err)
	return response
}

// commitBlockAt requires that every transaction is accepted.
func (c *testChain) commitBlockAt(blockTime time.Time, transactions ...[]byte) *abci.ResponseFinalizeBlock {
	c.t.Helper()
	response := c.executeBlock(blockTime, transactions...)
	for index, result := range response.TxResults {
		if result.IsErr() {
			c.t.Fatalf("block %d rejects transaction %d: %s", c.current.Height, index, result.Log)
		}
	}
	return response
}

func (c *testChain) commitBlock(transactions ...[]byte) *abci.ResponseFinalizeBlock {
	c.t.Helper()
	return c.commitBlockAt(c.current.Time.Add(time.Second), transactions...)
}

// expectRejection applies transactions in one block of a fork. The last one must fail, and change nothing.
func (c *testChain) expectRejection(expected string, transactions ...[]byte) {
	c.t.Helper()
	with, without := c.forkAtRejection(expected, transactions)
	with.expectSameState(without)
}

// expectRequestRejection is expectRejection for an authenticated request, which also increments its account's sequence.
func (c *testChain) expectRequestRejection(accountIndex int, expected string, transactions ...[]byte) {
	c.t.Helper()
	with, without := c.forkAtRejection(expected, transactions)
	without.current.Stakes[accountIndex].Sequence++
	var err error
	without.current, err = encodeState(without.current.ledger)
	require.NoError(c.t, err)
	with.expectSameState(without)
}

// forkAtRejection returns the forks with and without the last transaction, which must fail.
func (c *testChain) forkAtRejection(expected string, transactions [][]byte) (with, without *testChain) {
	c.t.Helper()
	last, blockTime := len(transactions)-1, c.current.Time.Add(time.Second)
	with, without = c.forkChain(), c.forkChain()
	result := with.executeBlock(blockTime, transactions...).TxResults[last]
	without.commitBlockAt(blockTime, transactions[:last]...)
	if result.IsOK() || !strings.Contains(result.Log, expected) {
		c.t.Errorf("result is %v, expected an error that contains %q", result, expected)
	}
	return with, without
}

func (c *testChain) expectSameState(other *testChain) {
	c.t.Helper()
	if actual, expected := string(c.current.data), string(other.current.data); actual != expected {
		c.t.Fatalf("state is\n%s\nexpected\n%s", actual, expected)
	}
}

func (c *testChain) getState() *State {
	state, err := c.current.buildState()
	require.NoError(c.t, err)
	return state
}

func (c *testChain) getChainState() api.ChainState {
	chainState, err := sidecar.ReadChainState(c.current.newMachine())
	require.NoError(c.t, err)
	return chainState
}

func (c *testChain) getAnnouncement() *chain.Announcement {
	return &c.getState().FindUndecidedEpoch().Announcement
}

func (c *testChain) getAccountIndex(id chain.ValidatorID) int {
	for index, account := range c.getState().Accounts {
		if account.IsRegistered() && account.Validator.ID == id {
			return index
		}
	}
	c.t.Fatalf("member %s has no account", id)
	return 0
}

func (c *testChain) signCertificate(outcome chain.Outcome) []byte {
	return append([]byte{kindCertificate}, chaintest.EncodeCertificate(c.t, c.getAnnouncement(), outcome)...)
}

func signRound(epoch, round uint64) []byte {
	signature := chaintest.SignRound(chainstate.RoundID{Epoch: epoch, Round: round})
	return append([]byte{kindRound}, signature[:]...)
}

func (c *testChain) signMissingRounds(limit int) (transactions [][]byte) {
	for _, id := range c.current.ListMissingRounds(limit) {
		transactions = append(transactions, signRound(id.Epoch, id.Round))
	}
	return transactions
}

func (c *testChain) newScope(accountIndex int) RequestScope {
	return c.getState().NewRequestScope(&c.getState().Accounts[accountIndex])
}

func (c *testChain) signJoin(accountIndex int) []byte {
	return NewRegistrationTransaction(deriveOperatorKey(accountIndex), c.newScope(accountIndex), signRegistration(c.t, accountIndex, accountIndex))
}

func (c *testChain) signLeave(accountIndex int) []byte {
	return NewLeaveTransaction(deriveOperatorKey(accountIndex), c.newScope(accountIndex))
}

func (c *testChain) signTimeoutVote(accountIndex int) []byte {
	return encodeProposal(deriveOperatorKey(accountIndex), testChainID, sidecar.Proposal{
		Timeouts: []chainstate.Timeout{{Kind: chainstate.CeremonyTimeout, Subject: c.getAnnouncement().Epoch}},
	})[0]
}

func (c *testChain) adoptEpoch() { c.commitBlock(c.signCertificate(chain.OutcomeSuccess)) }

// commitRoundsUntil commits blocks as honest proposers do.
func (c *testChain) commitRoundsUntil(condition func() bool) {
	c.t.Helper()
	for limit := c.current.Height + 100; !condition(); {
		if c.current.Height == limit {
			c.t.Fatalf("the condition is still false at block %d", limit)
		}
		c.commitBlock(c.signMissingRounds(sidecar.MaxProposalRoundCount)...)
	}
}

func (c *testChain) advanceToSelection() {
	c.commitRoundsUntil(func() bool { return c.current.SelectionHeight != 0 })
}

func (c *testChain) advanceToAnnouncement() *chain.Announcement {
	c.commitRoundsUntil(func() bool { return c.current.FindUndecidedEpoch() != nil })
	return c.getAnnouncement()
}

// advanceToDeadline commits empty blocks at the longest interval that is no halt.
func (c *testChain) advanceToDeadline() {
	for c.current.Time.Before(c.getAnnouncement().CeremonyDeadline) {
		c.commitBlockAt(c.current.Time.Add(testParameters.HaltThreshold))
	}
}

// waitForProposal runs the driver against a node that has every round, and returns the first proposal with all of them.
func (c *testChain) waitForProposal() (transactions [][]byte) {
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/epochs/{epoch}/beacon/public/{round}", func(writer http.ResponseWriter, request *http.Request) {
		var id chainstate.RoundID
		_, _ = fmt.Sscan(request.PathValue("epoch")+" "+request.PathValue("round"), &id.Epoch, &id.Round) // The driver formats both.
		_ = json.NewEncoder(writer).Encode(api.BeaconRound{Signature: chaintest.SignRound(id)})
	})
	node := httptest.NewServer(routes)
	defer node.Close()
	tokenFile := filepath.Join(c.t.TempDir(), "api-token")
	require.NoError(c.t, os.WriteFile(tokenFile, []byte("token"), 0o600))
	config := c.config
	config.Driver = sidecar.New(sidecar.Config{Address: node.URL, TokenFile: tokenFile, Logger: slog.New(slog.DiscardHandler)})
	application, err := New(config)
	require.NoError(c.t, err)
	go config.Driver.Run(c.t.Context(), func(chainstate.ShareProof) error { return nil })
	require.Poller{Interval: time.Millisecond, Timeout: time.Minute}.WaitUntil(c.t, "the proposal has all rounds", func() bool {
		response, err := application.PrepareProposal(c.t.Context(), &abci.RequestPrepareProposal{MaxTxBytes: 1 << 20})
		require.NoError(c.t, err)
		transactions = response.Txs
		return int64(len(transactions)) == c.committed.Height-c.committed.SettledHeight
	})
	return transactions
}

// isReleased reports whether the state that goes to the sidecar lets it sign a round.
func (c *testChain) isReleased(id chainstate.RoundID) bool {
	for _, epoch := range c.getChainState().Epochs {
		if epoch.Announcement.Epoch == id.Epoch {
			return epoch.ReleasedRound >= id.Round
		}
	}
	return false
}
