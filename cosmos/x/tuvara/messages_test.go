package tuvara_test

import (
	"math/big"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// signShareProof answers the challenge of epoch 1 for a member, with the polynomial of chaintest.BuildCertificate.
func (n *testNode) signShareProof(validatorIndex int) tuvara.ShareProof {
	committee, challenge := n.readCommittee(1), n.readStatus().FindEpoch(1).Challenge
	position := slices.IndexFunc(committee.Members, func(member chainstate.Member) bool { return member.Operator == formatOperator(validatorIndex) })
	shareIndexes := committee.ListShareIndexes()
	proof := chainstate.ShareProof{Epoch: 1, ChallengeHeight: challenge.Height, ShareIndex: shareIndexes[position]}
	for shareIndex := proof.ShareIndex; shareIndex < shareIndexes[position+1]; shareIndex++ {
		sum := new(big.Int)
		for range committee.Announcement.Threshold - 1 {
			sum.Mul(sum.Add(sum, big.NewInt(1)), big.NewInt(int64(shareIndex)))
		}
		var share dkg.Share
		sum.Mod(sum.Add(sum, big.NewInt(1000)), fr.Modulus()).FillBytes(share[:])
		proof.Signatures = append(proof.Signatures, beacon.Sign(share, beacon.UserMessage(challenge.EncodeMessage(proof.ShareIndex))))
	}
	return tuvara.NewShareProof(proof)
}

func TestShareProofCreditsTheMemberOnceWhoeverSuppliesIt(t *testing.T) {
	node := startNode(t, newTestParams(), unevenPowers, nil)
	sent, proposed := node.signShareProof(5), node.signShareProof(6)
	message := &tuvara.MsgProveShares{Sender: deriveAccount(0).String(), Proof: sent}
	require.NoError(t, node.sendMessage(message))
	expectError(t, node.sendMessage(message), "already credited")
	node.commitBlock(nil, node.encodeInclusion(tuvara.MsgInclude{ShareProof: &proposed}))
	for index, expected := range map[int]int{0: 0, 5: len(sent.Signatures), 6: len(proposed.Signatures)} {
		credits, err := node.TuvaraKeeper.GetCredits(node.readState(), sdk.ValAddress(deriveAccount(index)))
		require.NoError(t, err)
		if credits.ShareCount != uint64(expected) {
			t.Errorf("validator %d has %+v, expected %d shares", index, credits, expected)
		}
	}
}

func TestJailedValidatorCanReplaceItsKey(t *testing.T) {
	node := startNode(t, newTestParams(), unevenPowers, nil)
	node.commitBlock(func(ctx sdk.Context) { node.jailValidator(ctx, 1) })
	registration := chaintest.SignRegistration(t, 50, formatOperator(1))
	expectError(t, node.sendMessage(&tuvara.MsgReplaceKey{ValidatorAddress: formatOperator(2), Registration: registration}), "is not signed for operator")
	expectError(t, node.sendMessage(&tuvara.MsgReplaceKey{ValidatorAddress: deriveAccount(1).String(), Registration: registration}), "validator_address")
	require.NoError(t, node.sendMessage(&tuvara.MsgReplaceKey{ValidatorAddress: formatOperator(1), Registration: registration}))
	if actual, expected := *node.readAccount(1).Validator, chaintest.DeriveKey(50).Validator(); actual != expected {
		t.Errorf("the key is %v, expected %v", actual, expected)
	}
}

func TestOnlyTheAuthorityChangesParametersAndResetsTheSelection(t *testing.T) {
	node := startNode(t, newTestParams(), unevenPowers, nil)
	params, other := newTestParams(), deriveAccount(0).String()
	params.CommitteeSize = 40
	require.NoError(t, node.sendMessage(&tuvara.MsgUpdateParams{Authority: authority, Params: params}))
	expectError(t, node.sendMessage(&tuvara.MsgUpdateParams{Authority: other, Params: params}), "unauthorized")
	expectError(t, node.sendMessage(&tuvara.MsgResetSelection{Authority: other}), "unauthorized")
	expectError(t, node.sendMessage(&tuvara.MsgUpdateParams{Authority: authority}), "max_delivery_count is 0")
	require.NoError(t, node.sendMessage(&tuvara.MsgResetSelection{Authority: authority}))
	if draw := node.readStatus().Draw; draw.FreezeHeight != node.height {
		t.Errorf("the draw is %+v, expected the stakes of block %d", draw, node.height)
	}
	if weight := node.advanceToAnnouncement().Announcement.TotalWeight(); weight != 40 {
		t.Errorf("the next committee has weight %d, expected 40", weight)
	}
}
