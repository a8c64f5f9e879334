package dkg_test

import (
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// vectorPath freezes protocol version 1. test/interop recomputes it with another library.
const vectorPath = "testdata/vectors-v1.json"

type memberVector struct {
	EncryptionSeed string `json:"encryption_seed"`
	DealingSeed    string `json:"dealing_seed"`
	EncryptionKey  string `json:"encryption_key"`
	Dealing        string `json:"dealing"`
	// Complaint is this member's complaint if dealer 1 sent it an invalid share.
	Complaint string `json:"complaint_against_dealer_1"`
	Share     string `json:"share"`
	Partial   string `json:"partial_signature_of_round_1"`
}

type ceremonyVector struct {
	CeremonyID  string         `json:"ceremony_id"`
	Threshold   int            `json:"threshold"`
	Members     []memberVector `json:"members"`
	Commitments []string       `json:"commitments"`
}

func TestBytesMatchFrozenVectors(t *testing.T) {
	const label = "vectors"
	committee := dkgtest.NewCommittee(label, 5, 3)
	session := committee.Session
	vector := ceremonyVector{CeremonyID: fmt.Sprintf("%x", session.CeremonyID()), Threshold: session.Threshold()}
	for position, secret := range committee.Secrets {
		index := position + 1
		share := committee.ComputeShare(index)
		_, complaint := session.VerifyDealing(1, dkgtest.CorruptShares(session, committee.Dealings[0], index), index, secret)
		vector.Members = append(vector.Members, memberVector{
			EncryptionSeed: fmt.Sprintf("%x", dkgtest.DeriveSeed(label, "encryption", index)),
			DealingSeed:    fmt.Sprintf("%x", dkgtest.DeriveSeed(label, "dealing", index)),
			EncryptionKey:  fmt.Sprintf("%x", secret.PublicKey()),
			Dealing:        hex.EncodeToString(committee.Dealings[position]),
			Complaint:      hex.EncodeToString(complaint),
			Share:          hex.EncodeToString(share[:]),
			Partial:        beacon.Sign(share, beacon.RoundMessage(1)).String(),
		})
	}
	for _, commitment := range committee.ComputeCommitments() {
		vector.Commitments = append(vector.Commitments, hex.EncodeToString(commitment[:]))
	}
	require.MatchesVectors(t, vectorPath, vector)
}

// weightedVectorPath freezes protocol version 3. test/interop recomputes it with another library.
const weightedVectorPath = "testdata/vectors-v3.json"

type weightedMemberVector struct {
	Weight         int    `json:"weight"`
	EncryptionSeed string `json:"encryption_seed"`
	DealingSeed    string `json:"dealing_seed"`
	Dealing        string `json:"dealing"`
	Digest         string `json:"digest"`
	PackedHeader   string `json:"packed_header"`
	Opening        string `json:"opening_from_dealer_1"`
	// Complaint is this member's complaint if dealer 1 sent it an invalid share.
	Complaint string `json:"complaint_against_dealer_1"`
	Ticket    string `json:"ticket_of_stage_1_round_2"`
	Rank      uint64 `json:"rank,string"`
	Shares    string `json:"shares"`
	Partials  string `json:"uncompressed_partial_signatures_of_round_1"`
}

func TestBytesMatchWeightedVectors(t *testing.T) {
	const label = "weighted vectors"
	committee := dkgtest.NewWeightedCommittee(label, []int{1, 6, 3, 2, 5}, 7)
	session := committee.Session
	vector := struct {
		CeremonyID  string                 `json:"ceremony_id"`
		Threshold   int                    `json:"threshold"`
		Members     []weightedMemberVector `json:"members"`
		Commitments []string               `json:"commitments"`
	}{CeremonyID: fmt.Sprintf("%x", session.CeremonyID()), Threshold: session.Threshold()}
	for position, secret := range committee.Secrets {
		member := position + 1
		firstIndex, weight := session.ShareRange(member)
		parts, ticket := extractParts(session, committee.Dealings, member), session.DrawTicket(member, 1, 2, secret)
		corrupted := dkgtest.CorruptShares(session, committee.Dealings[0], firstIndex)
		shares, encodedShares := sumVerdicts(t, verifyDealings(t, committee, committee.Dealings, member)), ""
		for _, share := range shares {
			encodedShares += hex.EncodeToString(share[:])
		}
		vector.Members = append(vector.Members, weightedMemberVector{
			Weight:         weight,
			EncryptionSeed: fmt.Sprintf("%x", dkgtest.DeriveSeed(label, "encryption", member)),
			DealingSeed:    fmt.Sprintf("%x", dkgtest.DeriveSeed(label, "dealing", member)),
			Dealing:        hex.EncodeToString(committee.Dealings[position]),
			Digest:         fmt.Sprintf("%x", parts[position].Digest()),
			PackedHeader:   hex.EncodeToString(parts[position].PackHeader()),
			Opening:        hex.EncodeToString(parts[0].Opening()),
			Complaint:      hex.EncodeToString(dkgtest.VerifyDealing(session, 1, corrupted, member, secret).Complaint),
			Ticket:         hex.EncodeToString(ticket[:]),
			Rank:           ticket.ComputeWeightedRank(weight),
			Shares:         encodedShares,
			Partials:       hex.EncodeToString(beacon.SignShares(firstIndex, shares, beacon.RoundMessage(1)).Encode(beacon.Uncompressed)),
		})
	}
	for _, commitment := range committee.ComputeCommitments() {
		vector.Commitments = append(vector.Commitments, hex.EncodeToString(commitment[:]))
	}
	require.MatchesVectors(t, weightedVectorPath, vector)
}
