package dkg_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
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
	actual, err := json.MarshalIndent(vector, "", "  ")
	if err != nil {
		t.Fatal(err)
	}
	expected, err := os.ReadFile(vectorPath)
	if err != nil || !bytes.Equal(actual, bytes.TrimSpace(bytes.ReplaceAll(expected, []byte("\r"), nil))) {
		t.Fatalf("output differs from %s (%v), which requires a new protocol version:\n%s", vectorPath, err, actual)
	}
}
