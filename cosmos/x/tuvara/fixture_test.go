package tuvara_test

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"cosmossdk.io/log"
	"cosmossdk.io/math"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	database "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/cosmos/example/app"
	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/sidecar"
)

const unbondingTime = time.Minute

var authority = authtypes.NewModuleAddress("gov").String()

type appOptions map[string]any

func (o appOptions) Get(name string) any { return o[name] }

// testNode is the example application, whose blocks the test decides. Package chaintest plays the committees.
type testNode struct {
	*app.App
	t       testing.TB
	db      database.DB
	wrapped servertypes.Application
	// height and blockTime are those of the last block.
	height    int64
	blockTime time.Time
	// action stands for the next block's transactions.
	action func(sdk.Context)
}

func newTestParams() tuvara.Params {
	params := tuvara.DefaultParams()
	params.CommitteeSize, params.RotationBlockCount = 16, 5
	params.CeremonyTimeout, params.HaltThreshold, params.ValueTimeout = 10*time.Second, 2*time.Second, 5*time.Second
	return params
}

func deriveAccount(index int) sdk.AccAddress {
	digest := sha256.Sum256(fmt.Append(nil, index))
	return digest[:20]
}

func formatOperator(index int) string { return sdk.ValAddress(deriveAccount(index)).String() }

func deriveConsensusKey(index int) *ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(deriveAccount(index))
}

func deriveConsensusAddress(index int) sdk.ConsAddress {
	return deriveConsensusKey(index).PubKey().Address().Bytes()
}

func convertPower(power int64) sdk.Coin {
	return sdk.NewCoin(sdk.DefaultBondDenom, sdk.DefaultPowerReduction.MulRaw(power))
}

func openNode(t testing.TB, db database.DB, options appOptions) *testNode {
	application, err := app.New(log.NewNopLogger(), db, nil, baseapp.SetChainID(chaintest.ChainID))
	require.NoError(t, err)
	node := &testNode{App: application, t: t, db: db, blockTime: time.Now()}
	require.NoError(t, node.Load(false))
	node.SetEndBlocker(func(ctx sdk.Context) (sdk.EndBlock, error) {
		if node.action != nil {
			node.action(ctx)
		}
		return node.EndBlocker(ctx)
	})
	require.NoError(t, node.LoadLatestVersion())
	node.height = node.LastBlockHeight()
	node.wrapped = node.TuvaraKeeper.WrapApplication(application, log.NewNopLogger(), options)
	t.Cleanup(func() { _ = node.wrapped.Close() })
	return node
}

// buildGenesis bonds and registers one validator for each power.
func (n *testNode) buildGenesis(params tuvara.Params, powers []int64) map[string]json.RawMessage {
	staking, bank, randomness := stakingtypes.DefaultGenesisState(), banktypes.DefaultGenesisState(), &tuvara.GenesisState{Params: params}
	staking.Params.MaxValidators, staking.Params.UnbondingTime = uint32(len(powers)), unbondingTime
	var accounts authtypes.GenesisAccounts
	var totalPower int64
	for index, power := range powers {
		operator, account := formatOperator(index), deriveAccount(index)
		validator, err := stakingtypes.NewValidator(operator, deriveConsensusKey(index).PubKey(), stakingtypes.Description{})
		require.NoError(n.t, err)
		validator.Tokens = convertPower(power).Amount
		validator.DelegatorShares = math.LegacyNewDecFromInt(validator.Tokens)
		staking.Validators = append(staking.Validators, validator)
		staking.Delegations = append(staking.Delegations, stakingtypes.NewDelegation(account.String(), operator, validator.DelegatorShares))
		accounts = append(accounts, authtypes.NewBaseAccount(account, nil, uint64(index), 0))
		bank.Balances = append(bank.Balances, banktypes.Balance{Address: account.String(), Coins: sdk.NewCoins(convertPower(1_000_000))})
		registration := hex.EncodeToString(chaintest.SignRegistration(n.t, index, operator))
		randomness.Registrations = append(randomness.Registrations, tuvara.GenesisRegistration{ValidatorAddress: operator, Registration: registration})
		totalPower += power
	}
	pool := authtypes.NewModuleAddress(stakingtypes.NotBondedPoolName).String()
	bank.Balances = append(bank.Balances, banktypes.Balance{Address: pool, Coins: sdk.NewCoins(convertPower(totalPower))})
	genesis := n.DefaultGenesis()
	genesis["auth"] = n.Codec.MustMarshalJSON(authtypes.NewGenesisState(authtypes.DefaultParams(), accounts))
	genesis["bank"] = n.Codec.MustMarshalJSON(bank)
	genesis["staking"] = n.Codec.MustMarshalJSON(staking)
	genesis[tuvara.ModuleName] = n.Codec.MustMarshalJSON(randomness)
	return genesis
}

func (n *testNode) initChain(genesis map[string]json.RawMessage, initialHeight int64) {
	state, err := json.Marshal(genesis)
	require.NoError(n.t, err)
	_, err = n.wrapped.InitChain(&abci.RequestInitChain{
		ChainId: chaintest.ChainID, InitialHeight: initialHeight, Time: n.blockTime, AppStateBytes: state,
		ConsensusParams: new(cmttypes.DefaultConsensusParams().ToProto()),
	})
	require.NoError(n.t, err)
	n.height = initialHeight - 1
}

var unevenPowers = []int64{100, 110, 120, 130, 140, 150, 200}

// startNode returns a chain whose first committee gives values.
func startNode(t testing.TB, params tuvara.Params, powers []int64, options appOptions) *testNode {
	node := openNode(t, database.NewMemDB(), options)
	node.initChain(node.buildGenesis(params, powers), 1)
	node.commitBlock(nil)
	node.commitHonestBlocks(3)
	return node
}

// readState returns a branch of the last block's state.
func (n *testNode) readState() sdk.Context {
	ctx, _ := n.NewUncachedContext(false, cmtproto.Header{ChainID: chaintest.ChainID, Height: n.height, Time: n.blockTime}).CacheContext()
	return ctx
}

func (n *testNode) readMachine() *chainstate.Machine {
	return tuvara.NewKeeperMachine(n.TuvaraKeeper, n.readState())
}

func (n *testNode) readStatus() *chainstate.Status {
	status, err := n.readMachine().GetStatus()
	require.NoError(n.t, err)
	return status
}

func (n *testNode) readAccount(index int) *chainstate.Account {
	account, err := n.readMachine().GetAccount(formatOperator(index))
	require.NoError(n.t, err)
	return account
}

func (n *testNode) readCommittee(epoch uint64) *chainstate.Committee {
	committee, err := n.readMachine().GetCommittee(epoch)
	require.NoError(n.t, err)
	return committee
}

// buildHonestInclusion has all missing rounds, and the success of an undecided epoch.
func (n *testNode) buildHonestInclusion() tuvara.MsgInclude {
	inclusion, status := tuvara.MsgInclude{}, n.readStatus()
	for _, id := range status.ListMissingRounds(sidecar.MaxProposalRoundCount) {
		signature := chaintest.SignRound(id)
		inclusion.Rounds = append(inclusion.Rounds, signature[:])
	}
	if epoch := status.FindUndecidedEpoch(); epoch != nil {
		inclusion.Certificate = chaintest.EncodeCertificate(n.t, &n.readCommittee(epoch.Number).Announcement, chain.OutcomeSuccess)
	}
	return inclusion
}

// buildTransaction returns the next block's inclusion.
func (n *testNode) buildTransaction(inclusion tuvara.MsgInclude) *tx.Tx {
	inclusion.ModuleAddress, inclusion.Height = authtypes.NewModuleAddress(tuvara.ModuleName).String(), n.height+1
	message, err := codectypes.NewAnyWithValue(&inclusion)
	require.NoError(n.t, err)
	return &tx.Tx{Body: &tx.TxBody{Messages: []*codectypes.Any{message}}, AuthInfo: &tx.AuthInfo{Fee: &tx.Fee{}}}
}

func (n *testNode) encodeInclusion(inclusion tuvara.MsgInclude) []byte {
	return n.Codec.MustMarshal(n.buildTransaction(inclusion))
}

func (n *testNode) buildBlock(transactions [][]byte) *abci.RequestFinalizeBlock {
	hash := sha256.Sum256(fmt.Append(nil, n.height, transactions))
	return &abci.RequestFinalizeBlock{Height: n.height + 1, Time: n.blockTime.Add(time.Second), Hash: hash[:], Txs: transactions}
}

// proposeBlock starts an optimistic execution.
func (n *testNode) proposeBlock(transactions ...[]byte) {
	block := n.buildBlock(transactions)
	response, err := n.wrapped.ProcessProposal(&abci.RequestProcessProposal{Height: block.Height, Time: block.Time, Hash: block.Hash, Txs: block.Txs})
	require.NoError(n.t, err)
	if !response.IsAccepted() {
		n.t.Fatalf("block %d is rejected", block.Height)
	}
}

// commitBlock accepts a nil action.
func (n *testNode) commitBlock(action func(sdk.Context), transactions ...[]byte) *abci.ResponseFinalizeBlock {
	n.t.Helper()
	if action != nil {
		n.action = action
	}
	block := n.buildBlock(transactions)
	response, err := n.wrapped.FinalizeBlock(block)
	require.NoError(n.t, err)
	_, err = n.wrapped.Commit()
	require.NoError(n.t, err)
	n.height, n.blockTime, n.action = block.Height, block.Time, nil
	return response
}

func (n *testNode) commitHonestBlocks(count int) {
	n.t.Helper()
	for range count {
		n.commitBlock(nil, n.encodeInclusion(n.buildHonestInclusion()))
	}
}

// runMessage runs a message as a transaction does after its signature check.
func (n *testNode) runMessage(ctx sdk.Context, message sdk.Msg) error {
	branch, commitBranch := ctx.CacheContext()
	_, err := n.MsgServiceRouter().Handler(message)(branch, message)
	if err == nil {
		commitBranch()
	}
	return err
}

// sendMessage commits a block with only that message.
func (n *testNode) sendMessage(message sdk.Msg) (err error) {
	n.commitBlock(func(ctx sdk.Context) { err = n.runMessage(ctx, message) })
	return err
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected one that contains %q", err, expected)
	}
}

func listEventTypes(response *abci.ResponseFinalizeBlock) (eventTypes []string) {
	for _, event := range response.Events {
		if strings.HasPrefix(event.Type, "tuvara_") {
			eventTypes = append(eventTypes, event.Type)
		}
	}
	return eventTypes
}
