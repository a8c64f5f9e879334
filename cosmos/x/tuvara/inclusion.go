package tuvara

import (
	"bytes"
	"fmt"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/tx"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/sidecar"
)

// This file converts between the types of chainstate and the transaction that a proposer adds to its block.

// maxVoteCount is the number of kinds of timeout.
const maxVoteCount = 2

func newInclusion(proposal sidecar.Proposal, proof *chainstate.ShareProof) *MsgInclude {
	inclusion := &MsgInclude{Rounds: encodeSignatures(proposal.Rounds), Certificate: proposal.Certificate}
	for _, vote := range proposal.Votes {
		inclusion.Votes = append(inclusion.Votes, Vote{Kind: string(vote.Kind), Subject: vote.Subject, Voter: vote.Voter[:], Signature: vote.Signature[:]})
	}
	if proof != nil {
		inclusion.ShareProof = new(newShareProof(*proof))
	}
	return inclusion
}

// encodeInclusion returns a transaction that every client of the chain can decode.
func (k *Keeper) encodeInclusion(inclusion MsgInclude, height int64) ([]byte, error) {
	inclusion.ModuleAddress = k.moduleAddress
	inclusion.Height = height
	message, err := codectypes.NewAnyWithValue(&inclusion)
	if err != nil {
		return nil, err
	}
	return (&tx.Tx{Body: &tx.TxBody{Messages: []*codectypes.Any{message}}, AuthInfo: &tx.AuthInfo{Fee: &tx.Fee{}}}).Marshal()
}

// splitInclusion separates a block's inclusion, which may be nil, from the application's transactions. Only an exact result
// of encodeInclusion within the limits is one, because it counts as a successful transaction: any further message or fee
// in it would seem to have been executed.
func (k *Keeper) splitInclusion(transactions [][]byte, height int64) (*MsgInclude, [][]byte) {
	var decoded tx.Tx
	if len(transactions) == 0 || decoded.Unmarshal(transactions[0]) != nil || decoded.Body == nil || len(decoded.Body.Messages) != 1 {
		return nil, transactions
	}
	inclusion, message := &MsgInclude{}, decoded.Body.Messages[0]
	if message.TypeUrl != sdk.MsgTypeURL(inclusion) || inclusion.Unmarshal(message.Value) != nil {
		return nil, transactions
	}
	if len(inclusion.Rounds) > sidecar.MaxProposalRoundCount || len(inclusion.Votes) > maxVoteCount {
		return nil, transactions
	}
	if expected, err := k.encodeInclusion(*inclusion, height); err != nil || !bytes.Equal(expected, transactions[0]) {
		return nil, transactions
	}
	return inclusion, transactions[1:]
}

func (v Vote) convertToMachine() (chainstate.SignedVote, error) {
	vote := chainstate.SignedVote{Timeout: chainstate.Timeout{Kind: chainstate.TimeoutKind(v.Kind), Subject: v.Subject}}
	if len(v.Voter) != len(vote.Voter) || len(v.Signature) != len(vote.Signature) {
		return vote, fmt.Errorf("voter has %d bytes and signature %d, expected %d and %d", len(v.Voter), len(v.Signature), len(vote.Voter), len(vote.Signature))
	}
	vote.Voter = chain.ValidatorID(v.Voter)
	vote.Signature = chain.Signature(v.Signature)
	return vote, nil
}

func newShareProof(proof chainstate.ShareProof) ShareProof {
	return ShareProof{Epoch: proof.Epoch, ChallengeHeight: proof.ChallengeHeight, ShareIndex: uint32(proof.ShareIndex), Signatures: encodeSignatures(proof.Signatures)}
}

func (p ShareProof) convertToMachine() (chainstate.ShareProof, error) {
	signatures, err := decodeSignatures(p.Signatures)
	return chainstate.ShareProof{Epoch: p.Epoch, ChallengeHeight: p.ChallengeHeight, ShareIndex: int(p.ShareIndex), Signatures: signatures}, err
}

func encodeSignatures(signatures []beacon.Signature) (encoded [][]byte) {
	for _, signature := range signatures {
		encoded = append(encoded, signature[:])
	}
	return encoded
}

func decodeSignatures(encoded [][]byte) (signatures []beacon.Signature, err error) {
	for index, signature := range encoded {
		if expected := len(beacon.Signature{}); len(signature) != expected {
			return nil, fmt.Errorf("signature %d has %d bytes, expected %d", index, len(signature), expected)
		}
		signatures = append(signatures, beacon.Signature(signature))
	}
	return signatures, nil
}
