package app

import (
	"slices"
	"testing"

	database "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/sidecar"
)

func (c *testChain) expectValidatorUpdate(response *abci.ResponseFinalizeBlock, accountIndex int, power int64, validatorCount int) {
	c.t.Helper()
	expected := abci.Ed25519ValidatorUpdate(c.getState().Accounts[accountIndex].Operator[:], power)
	if updates := response.ValidatorUpdates; len(updates) != 1 || updates[0].String() != expected.String() {
		c.t.Errorf("validator updates are %v, expected %v", updates, expected)
	}
	if registry := c.getChainState().Registry; registry.Height != uint64(c.current.Height) || len(registry.Validators) != validatorCount {
		c.t.Errorf("registry is %v, expected %d validators at height %d", registry, validatorCount, c.current.Height)
	}
}

func TestRegistrationNeedsTheOperatorAndAnUnusedKey(t *testing.T) {
	c := newTestChain(t)
	valid := c.signJoin(7)
	forged := slices.Clone(valid)
	forged[1+len(Operator{})] ^= 1
	key := deriveOperatorKey(7)
	c.expectRejection("kind 0 is unknown", nil)
	c.expectRejection("has 19 bytes", valid[:20])
	c.expectRejection("does not verify", forged)
	c.expectRejection("does not verify", NewRegistrationTransaction(key, RequestScope{ChainID: "other", LastHeight: 10}, signRegistration(t, 7, 7)))
	c.expectRejection("does not verify", append([]byte{kindLeave}, valid[1:]...))
	c.expectRejection("has no account", NewRegistrationTransaction(deriveOperatorKey(9), c.newScope(7), signRegistration(t, 9, 9)))
	c.expectRequestRejection(7, "not signed for operator", NewRegistrationTransaction(key, c.newScope(7), signRegistration(t, 8, 8)))
	c.expectRequestRejection(7, "already registered", NewRegistrationTransaction(key, c.newScope(7), signRegistration(t, 0, 7)))
	c.expectValidatorUpdate(c.commitBlock(valid), 7, 1, 8)
	c.expectRequestRejection(7, "already registered", NewRegistrationTransaction(key, c.newScope(7), signRegistration(t, 8, 7)))
}

func TestKeyReplacementKeepsTheVotingPower(t *testing.T) {
	c := newTestChain(t)
	replaceKey := func(accountIndex, keyIndex int) []byte {
		return NewKeyReplacementTransaction(deriveOperatorKey(accountIndex), c.newScope(accountIndex), signRegistration(t, keyIndex, accountIndex))
	}
	c.expectRequestRejection(7, "not registered", replaceKey(7, 7))
	c.expectRequestRejection(0, "already registered", replaceKey(0, 1))
	leaked, replacement := *c.getState().Accounts[0].Validator, replaceKey(0, 20)
	if response := c.checkInMempool(replacement); response.IsErr() {
		t.Fatalf("the mempool refuses the replacement: %s", response.Log)
	}
	updates := c.commitBlock(replacement).ValidatorUpdates
	if validators := c.getChainState().Registry.Validators; len(updates) != 0 || len(validators) != genesisValidatorCount || slices.Contains(validators, leaked) {
		t.Errorf("validator updates are %v and the registry is %v, expected no update and another key", updates, validators)
	}
	c.expectRejection("does not verify", replacement)
}

func TestStakeChangeStaysWithinTheGenesisPower(t *testing.T) {
	genesis := buildGenesis(t, genesisValidatorCount, accountCount)
	genesis.Accounts[0].VotingPower = 10
	c := openChain(t, database.NewMemDB()).startChain(genesis, 1)
	setPower := func(power int64) []byte { return NewStakeTransaction(deriveOperatorKey(0), c.newScope(0), power) }
	for _, power := range []int64{-1, 0, 11} {
		c.expectRequestRejection(0, "expected 1 to", setPower(power))
	}
	c.expectRequestRejection(0, "has 9 bytes", c.newScope(0).signRequest(deriveOperatorKey(0), kindStake, make([]byte, 9)))
	for _, power := range []int64{3, 10} {
		if updates := c.commitBlock(setPower(power)).ValidatorUpdates; len(updates) != 1 || updates[0].Power != power {
			t.Errorf("validator updates are %v, expected power %d", updates, power)
		}
	}
}

func TestLeaveCompletesAfterTheLastDuty(t *testing.T) {
	c := newTestChain(t)
	id := c.getAnnouncement().Members[0].ID
	index := c.getAccountIndex(id)
	c.adoptEpoch()
	c.commitBlock(c.signLeave(index))
	c.expectRequestRejection(index, "already leaving", c.signLeave(index))
	if c.advanceToAnnouncement().ShareIndex(id) != 0 {
		t.Error("a leaving validator is selected again")
	}
	c.adoptEpoch()
	c.commitBlock()
	if !c.getState().Accounts[index].IsRegistered() {
		t.Fatal("a member has left while blocks wait for its epoch's rounds")
	}
	c.expectValidatorUpdate(c.commitBlock(c.signMissingRounds(sidecar.MaxProposalRoundCount)...), index, 0, 6)
}

func TestProposerCannotRepeatRegistrationOrLeave(t *testing.T) {
	c := newTestChain(t)
	join := c.signJoin(7)
	c.commitBlock(join)
	c.adoptEpoch()
	leave := c.signLeave(7)
	c.expectValidatorUpdate(c.commitBlock(leave), 7, 0, 7)
	c.expectRejection("does not verify", join)
	c.expectRejection("does not verify", c.signJoin(7), leave)
}

// The mempool would admit any number of such transactions of one account, and honest proposers would fill blocks with them.
func TestLeaveHasNoBody(t *testing.T) {
	c := newTestChain(t)
	c.expectRequestRejection(0, "has 1000 bytes", c.newScope(0).signRequest(deriveOperatorKey(0), kindLeave, make([]byte, 1000)))
}

func TestLeavesKeepEnoughCandidatesForCommittee(t *testing.T) {
	c := newTestChain(t)
	c.expectRequestRejection(7, "not registered", c.signLeave(7))
	c.expectRequestRejection(3, "3 validators would remain", c.signLeave(0), c.signLeave(1), c.signLeave(2), c.signLeave(3))
}

// signShareProof signs the challenge of challengeIndex with the share of signerIndex, and claims shareIndex.
// The sender is the operator of the member nearest to shareIndex.
func (c *testChain) signShareProof(epoch *Epoch, shareIndex, signerIndex, challengeIndex int) []byte {
	number := epoch.Announcement.Epoch
	signature := beacon.Sign(chaintest.DeriveShare(number, signerIndex), beacon.UserMessage(epoch.Challenge.EncodeMessage(challengeIndex)))
	members := epoch.Announcement.Members
	operatorKey := deriveOperatorKey(c.getAccountIndex(members[min(max(shareIndex, 1), len(members))-1].ID))
	return NewShareProofTransaction(operatorKey, testChainID, chainstate.ShareProof{
		Epoch: number, ChallengeHeight: epoch.Challenge.Height, ShareIndex: shareIndex, Signatures: []beacon.Signature{signature},
	})
}

// Member 1 has signed the certificate but is not qualified, and member 4 is qualified but has not signed.
func TestCreditsFollowTheQualifiedListAndShareProofs(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	c.commitBlock(c.signMissingRounds(1)...)
	epoch := c.getState().FindNewestAdoptedEpoch()
	proof := c.signShareProof(epoch, 1, 1, 1)
	signAsSecondMember := func(body []byte) []byte {
		operatorKey := deriveOperatorKey(c.getAccountIndex(epoch.Announcement.Members[1].ID))
		return operatorMessage{chainID: testChainID, kind: kindShareProof, body: body}.signTransaction(operatorKey)
	}
	c.expectRejection("has 113 bytes", signAsSecondMember(proof[len(proof)-113:]))
	c.expectRejection("has 115 bytes", signAsSecondMember(proof[len(proof)-115:]))
	c.expectRejection("share index is 1", signAsSecondMember(proof[len(proof)-114:]))
	c.expectRejection("share index is 0", c.signShareProof(epoch, 0, 0, 0))
	c.expectRejection("share index is 5", c.signShareProof(epoch, 5, 5, 5))
	c.expectRejection("does not match", c.signShareProof(epoch, 3, 1, 3))
	// This is the partial signature that interpolation would give if all members signed the challenge of member 1.
	c.expectRejection("does not match", c.signShareProof(epoch, 3, 3, 1))
	c.commitBlock(proof, c.signShareProof(epoch, 4, 4, 4))
	c.expectRejection("already credited", proof)
	for index, expected := range []chainstate.Credits{{ShareCount: 1}, {DealingCount: 1}, {DealingCount: 1}, {DealingCount: 1, ShareCount: 1}} {
		if actual := c.getState().Accounts[c.getAccountIndex(epoch.Announcement.Members[index].ID)].Credits; actual != expected {
			t.Errorf("member %d has %+v, expected %+v", index+1, actual, expected)
		}
	}

	c.advanceToAnnouncement()
	c.adoptEpoch()
	c.settleBlock()
	c.expectRejection("has ended", c.signShareProof(epoch, 2, 2, 2))
}

func TestRejectedLeaveCannotBeRepeated(t *testing.T) {
	c := newTestChain(t)
	leave := c.signLeave(3)
	if c.executeBlock(c.current.Time.Add(1), c.signLeave(0), c.signLeave(1), c.signLeave(2), leave).TxResults[3].IsOK() {
		t.Fatal("the fourth leave is accepted, expected too few remaining validators")
	}
	c.expectRejection("does not verify", c.signJoin(7), leave)
}

func TestOmittedRequestExpires(t *testing.T) {
	c := newTestChain(t)
	join, leave := c.signJoin(7), c.signLeave(0)
	for range RequestBlockCount - 1 {
		c.commitBlock()
	}
	c.forkChain().commitBlock(join, leave)
	c.commitBlock()
	c.expectRejection("last valid block", join)
	c.expectRejection("last valid block", leave)
}

// CometBFT sends a transaction to each peer once, also to one that is a block behind.
func TestPeerThatIsBehindAdmitsARequest(t *testing.T) {
	c := newTestChain(t)
	c.commitBlock()
	peer := c.forkChain()
	c.commitBlock()
	if response := peer.checkInMempool(c.signJoin(7)); response.IsErr() {
		t.Fatalf("the peer refuses the registration: %s", response.Log)
	}
	scope := c.newScope(0)
	scope.LastHeight += RequestBlockCount + 1
	c.expectRejection("last valid block", NewLeaveTransaction(deriveOperatorKey(0), scope))
}

func (c *testChain) checkInMempool(transaction []byte) *abci.ResponseCheckTx {
	response, err := c.CheckTx(c.t.Context(), &abci.RequestCheckTx{Tx: transaction})
	require.NoError(c.t, err)
	return response
}

// CometBFT's cache drops equal bytes only, and an operator can make any number of valid signatures of one request.
func TestMempoolChecksOneRequestPerOperatorAndBlock(t *testing.T) {
	c := newTestChain(t)
	leave := c.signLeave(0)
	forged := slices.Clone(leave)
	forged[1+len(Operator{})] ^= 1
	for range 2 {
		for index, transaction := range [][]byte{forged, leave, leave, c.signLeave(1)} {
			if response := c.checkInMempool(transaction); response.IsOK() != (index%2 == 1) {
				t.Errorf("transaction %d gives %v, expected only 1 and 3 to be admitted", index, response)
			}
		}
		c.commitBlock()
	}
}

func TestForgedShareProofFailsBeforeThePairing(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	c.commitBlock(c.signMissingRounds(1)...)
	epoch := c.getState().FindNewestAdoptedEpoch()
	forged, other := c.signShareProof(epoch, 1, 1, 1), c.signShareProof(epoch, 2, 2, 2)
	offset := len(forged) - len(beacon.Signature{})
	copy(forged[offset:], other[offset:])
	c.expectRejection("signature of operator", forged)
}
