package app

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"log/slog"
	"strings"
	"testing"
	"time"

	database "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
)

const (
	testChainID = "test"
	// Accounts 0 to 6 are registered in the genesis file, and 7 and 8 may register.
	genesisValidatorCount = 7
	accountCount          = 9
)

var (
	genesisTime    = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	testParameters = Parameters{
		CommitteeSize: 4, RotationBlockCount: 5, LeadTime: time.Minute, CeremonyTimeout: 30 * time.Minute, HaltThreshold: 2 * time.Minute,
	}
)

func deriveSeed(accountIndex int) [32]byte {
	return [32]byte{byte(accountIndex), byte(accountIndex >> 8)}
}

func deriveOperatorKey(accountIndex int) ed25519.PrivateKey {
	seed := deriveSeed(accountIndex)
	return ed25519.NewKeyFromSeed(seed[:])
}

// signRegistration is "tuvara register" with the key file of one account and the operator of another.
func signRegistration(t testing.TB, keyIndex, operatorIndex int) []byte {
	registration, err := keyfile.FromSeed(deriveSeed(keyIndex)).SignRegistration(testChainID, GetOperator(deriveOperatorKey(operatorIndex)).String())
	require.NoError(t, err)
	return registration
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
	sidecar := NewSidecar(SidecarConfig{OperatorKey: deriveOperatorKey(0), Logger: slog.New(slog.DiscardHandler)})
	application, err := New(db, sidecar)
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
	without.current.Accounts[accountIndex].Sequence++
	var err error
	without.current, err = encodeState(without.current.State)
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

func (c *testChain) getAnnouncement() *chain.Announcement {
	return &c.current.FindUndecidedEpoch().Announcement
}

func (c *testChain) getAccountIndex(id chain.ValidatorID) int {
	for index, account := range c.current.Accounts {
		if account.IsRegistered() && account.Validator.ID == id {
			return index
		}
	}
	c.t.Fatalf("member %s has no account", id)
	return 0
}

// deriveShare evaluates an epoch's secret polynomial, which is 1000*epoch + x. Share index 0 gives the group's secret.
func deriveShare(epoch uint64, shareIndex int) (share dkg.Share) {
	binary.BigEndian.PutUint64(share[len(share)-8:], 1000*epoch+uint64(shareIndex))
	return share
}

// buildCertificate is signed by the first q members. In a success, the first member is not a qualified dealer.
func (c *testChain) buildCertificate(outcome chain.Outcome) *chain.Certificate {
	announcement := c.getAnnouncement()
	certificate := &chain.Certificate{Epoch: announcement.Epoch, CeremonyID: announcement.CeremonyID(testChainID), Outcome: outcome}
	message := chain.SignedMessage{Kind: chain.KindAbort}
	if outcome == chain.OutcomeSuccess {
		certificate.GroupKey = deriveShare(announcement.Epoch, 0).PublicShare()
		certificate.Commitments = []chain.Point{certificate.GroupKey}
		for len(certificate.Commitments) < announcement.Threshold {
			certificate.Commitments = append(certificate.Commitments, deriveShare(0, 1).PublicShare())
		}
		for shareIndex := 2; shareIndex <= len(announcement.Members); shareIndex++ {
			certificate.Qualified = append(certificate.Qualified, shareIndex)
		}
		message = chain.SignedMessage{Kind: chain.KindConfirmation, Subject: certificate.ComputeResultDigest()}
	}
	for index, member := range announcement.Members[:announcement.Quorum()] {
		message.Author = member.ID
		signature := ed25519.Sign(keyfile.FromSeed(deriveSeed(c.getAccountIndex(member.ID))).Identity(), message.SigningBytes(certificate.CeremonyID))
		certificate.Signatures = append(certificate.Signatures, chain.MemberSignature{ShareIndex: index + 1, Signature: chain.Signature(signature)})
	}
	return certificate
}

func (c *testChain) signCertificate(outcome chain.Outcome) []byte {
	transaction, err := newCertificateTransaction(c.buildCertificate(outcome))
	require.NoError(c.t, err)
	return transaction
}

func computeRoundSignature(id RoundID) beacon.Signature {
	return beacon.Sign(deriveShare(id.Epoch, 0), beacon.RoundMessage(id.Round))
}

func signRound(id RoundID) []byte { return newRoundTransaction(computeRoundSignature(id)) }

func (c *testChain) signMissingRounds(limit int) (transactions [][]byte) {
	for _, id := range c.current.listMissingRounds(limit) {
		transactions = append(transactions, signRound(id))
	}
	return transactions
}

func (c *testChain) newScope(accountIndex int) RequestScope {
	return c.current.NewRequestScope(&c.current.Accounts[accountIndex])
}

func (c *testChain) signJoin(accountIndex int) []byte {
	return NewRegistrationTransaction(deriveOperatorKey(accountIndex), c.newScope(accountIndex), signRegistration(c.t, accountIndex, accountIndex))
}

func (c *testChain) signLeave(accountIndex int) []byte {
	return NewLeaveTransaction(deriveOperatorKey(accountIndex), c.newScope(accountIndex))
}

func (c *testChain) signTimeoutVote(accountIndex int) []byte {
	return newTimeoutVoteTransaction(deriveOperatorKey(accountIndex), testChainID, c.getAnnouncement().Epoch)
}

func (c *testChain) adoptEpoch() { c.commitBlock(c.signCertificate(chain.OutcomeSuccess)) }

// commitRoundsUntil commits blocks as honest proposers do.
func (c *testChain) commitRoundsUntil(condition func() bool) {
	c.t.Helper()
	for limit := c.current.Height + 100; !condition(); {
		if c.current.Height == limit {
			c.t.Fatalf("the condition is still false at block %d", limit)
		}
		c.commitBlock(c.signMissingRounds(maxRoundsPerProposal)...)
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

// isReleased reports whether the state that goes to the sidecar lets it sign a round.
func (c *testChain) isReleased(id RoundID) bool {
	for _, epoch := range c.current.buildChainState().Epochs {
		if epoch.Announcement.Epoch == id.Epoch {
			return epoch.ReleasedRound >= id.Round
		}
	}
	return false
}
