// Package chaintest plays the committees and the chain in tests of packages chainstate and sidecar, and of their users.
// All keys derive from small integers, and all signatures are real.
package chaintest

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync"
	"testing"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
)

// ChainID is that of every test chain.
const ChainID = "test"

// identityKeys maps the ID of each result of DeriveKey to its ed25519.PrivateKey.
var identityKeys sync.Map

// DeriveSeed returns a distinct seed for each index up to 65,535.
func DeriveSeed(index int) [32]byte { return [32]byte{byte(index), byte(index >> 8)} }

// DeriveKey returns a key file with which BuildCertificate can sign.
func DeriveKey(keyIndex int) *keyfile.Key {
	key := keyfile.FromSeed(DeriveSeed(keyIndex))
	identityKeys.Store(chain.ValidatorID(key.Identity()[ed25519.SeedSize:]), key.Identity())
	return key
}

// SignRegistration is "tuvara register".
func SignRegistration(t testing.TB, keyIndex int, operator string) []byte {
	registration, err := DeriveKey(keyIndex).SignRegistration(ChainID, operator)
	require.NoError(t, err)
	return registration
}

// SignVote is POST /v1/node/sign for a timeout.
func SignVote(keyIndex int, timeout chainstate.Timeout) chainstate.SignedVote {
	key := DeriveKey(keyIndex)
	signature := ed25519.Sign(key.Identity(), chain.StatementSigningBytes(ChainID, timeout.EncodeMessage()))
	return chainstate.SignedVote{Timeout: timeout, Voter: key.Validator().ID, Signature: chain.Signature(signature)}
}

// DeriveShare is a share of an epoch with threshold 2. Share index 0 gives the group's secret at any threshold.
func DeriveShare(epoch uint64, shareIndex int) dkg.Share {
	return evaluatePolynomial(epoch, 2, shareIndex)
}

// evaluatePolynomial returns 1000*epoch + x + ... + x^(threshold-1), which must fit 64 bits.
func evaluatePolynomial(epoch uint64, threshold, shareIndex int) (share dkg.Share) {
	var sum uint64
	for range threshold - 1 {
		sum = (sum + 1) * uint64(shareIndex)
	}
	binary.BigEndian.PutUint64(share[len(share)-8:], 1000*epoch+sum)
	return share
}

// BuildCertificate is signed by the first members of weight q. In a success of all dealers, only the first member is absent.
func BuildCertificate(announcement *chain.Announcement, outcome chain.Outcome) *chain.Certificate {
	certificate := &chain.Certificate{Epoch: announcement.Epoch, CeremonyID: announcement.CeremonyID(ChainID), Outcome: outcome}
	message := chain.SignedMessage{Kind: chain.KindAbort}
	if outcome == chain.OutcomeSuccess {
		certificate.GroupKey = DeriveShare(announcement.Epoch, 0).PublicShare()
		certificate.Commitments = []chain.Point{certificate.GroupKey}
		for generator := DeriveShare(0, 1).PublicShare(); len(certificate.Commitments) < announcement.Threshold; {
			certificate.Commitments = append(certificate.Commitments, generator)
		}
		certificate.Qualified = listQualified(announcement)
		message = chain.SignedMessage{Kind: chain.KindConfirmation, Subject: certificate.ComputeResultDigest()}
	}
	for index, shareIndex := range announcement.ListShareIndexes() {
		if shareIndex > announcement.Quorum() {
			break
		}
		member := announcement.Members[index]
		message.Author = member.ID
		key, _ := identityKeys.Load(member.ID)
		signature := ed25519.Sign(key.(ed25519.PrivateKey), message.SigningBytes(certificate.CeremonyID))
		certificate.Signatures = append(certificate.Signatures, chain.MemberSignature{ShareIndex: shareIndex, Signature: chain.Signature(signature)})
	}
	return certificate
}

func listQualified(announcement *chain.Announcement) (qualified []int) {
	shareIndexes := announcement.ListShareIndexes()
	if announcement.Dealers != chain.DealersThreshold {
		return shareIndexes[1:]
	}
	weight := 0
	for _, position := range announcement.RankDealers(announcement.CeremonyID(ChainID)) {
		if weight < announcement.Threshold {
			qualified = append(qualified, shareIndexes[position-1])
			weight += announcement.Weight(position)
		}
	}
	slices.Sort(qualified)
	return qualified
}

// EncodeCertificate returns the binary form of BuildCertificate.
func EncodeCertificate(t testing.TB, announcement *chain.Announcement, outcome chain.Outcome) []byte {
	data, err := BuildCertificate(announcement, outcome).MarshalBinary()
	require.NoError(t, err)
	return data
}

// roundSignatures caches the results of SignRound.
var roundSignatures sync.Map

// SignRound returns the group's signature on a round.
func SignRound(id chainstate.RoundID) beacon.Signature {
	signature, isCached := roundSignatures.Load(id)
	if !isCached {
		signature = beacon.Sign(DeriveShare(id.Epoch, 0), beacon.RoundMessage(id.Round))
		roundSignatures.Store(id, signature)
	}
	return signature.(beacon.Signature)
}

// SignShareProof is SignShareProofAtThreshold for the threshold 2.
func SignShareProof(epoch *chainstate.Epoch, shareIndex, weight int) chainstate.ShareProof {
	return SignShareProofAtThreshold(epoch, 2, shareIndex, weight)
}

// SignShareProofAtThreshold answers the challenge of epoch for the member whose shares start at shareIndex.
func SignShareProofAtThreshold(epoch *chainstate.Epoch, threshold, shareIndex, weight int) chainstate.ShareProof {
	proof := chainstate.ShareProof{Epoch: epoch.Number, ChallengeHeight: epoch.Challenge.Height, ShareIndex: shareIndex}
	message := beacon.UserMessage(epoch.Challenge.EncodeMessage(shareIndex))
	for offset := range weight {
		proof.Signatures = append(proof.Signatures, beacon.Sign(evaluatePolynomial(epoch.Number, threshold, shareIndex+offset), message))
	}
	return proof
}
