package app

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
)

const testChainID = "test"

// testChain applies blocks to a State in which operators 1 to 4 are registered and operator 5 may register.
type testChain struct {
	State
	t    *testing.T
	keys map[chain.ValidatorID]*keyfile.Key
}

func deriveOperatorKey(index byte) (ed25519.PrivateKey, Operator) {
	key := ed25519.NewKeyFromSeed(slices.Repeat([]byte{index}, ed25519.SeedSize))
	return key, Operator(key[ed25519.SeedSize:])
}

func newTestChain(t *testing.T) *testChain {
	c := &testChain{t: t, keys: map[chain.ValidatorID]*keyfile.Key{}, State: State{ChainID: testChainID, Parameters: Parameters{
		CommitteeSize: 4, BeaconPeriod: 30 * time.Second, ClockMargin: 2 * time.Second,
		RotationDelay: time.Hour, LeadTime: time.Minute, CeremonyTimeout: 30 * time.Minute, InclusionTimeout: time.Minute,
	}}}
	var registrations [][]byte
	for index := byte(1); index <= 5; index++ {
		_, operator := deriveOperatorKey(index)
		c.Parameters.AllowedOperators = append(c.Parameters.AllowedOperators, operator)
		registrations = append(registrations, c.signRegistration(index, index, index))
	}
	c.applyBlock(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), registrations[:4]...)
	return c
}

func (c *testChain) applyBlock(blockTime time.Time, transactions ...[]byte) {
	c.t.Helper()
	c.beginBlock(c.Height+1, blockTime)
	for _, transaction := range transactions {
		require.NoError(c.t, c.applyTransaction(transaction))
	}
	c.endBlock()
}

func (c *testChain) expectRejection(transaction []byte, expected string) {
	c.t.Helper()
	if err := c.applyTransaction(transaction); err == nil || !strings.Contains(err.Error(), expected) {
		c.t.Errorf("error is %v, expected it to contain %q", err, expected)
	}
}

func (c *testChain) signRegistration(sender, boundOperator, keyIndex byte) []byte {
	senderKey, _ := deriveOperatorKey(sender)
	_, operator := deriveOperatorKey(boundOperator)
	key := keyfile.FromSeed([32]byte{keyIndex})
	c.keys[key.ID()] = key
	registration, err := key.SignRegistration(testChainID, operator.String())
	require.NoError(c.t, err)
	return NewRegistrationTransaction(senderKey, registration)
}

func deriveGroupSecret(epoch uint64) dkg.Share { return dkg.Share{31: byte(epoch)} }

func (c *testChain) signCertificate(announcement chain.Announcement, outcome chain.Outcome) []byte {
	certificate := chain.Certificate{Epoch: announcement.Epoch, CeremonyID: announcement.CeremonyID(testChainID), Outcome: outcome}
	message := chain.SignedMessage{Kind: chain.KindAbort}
	if outcome == chain.OutcomeSuccess {
		certificate.GroupKey = deriveGroupSecret(announcement.Epoch).PublicShare()
		certificate.Commitments = []chain.Point{certificate.GroupKey, certificate.GroupKey}
		message = chain.SignedMessage{Kind: chain.KindConfirmation, Subject: chain.ResultDigest(certificate.Commitments, chain.Hash{})}
	}
	for index, member := range announcement.Members {
		message.Author = member.ID
		signature := ed25519.Sign(c.keys[member.ID].Identity(), message.SigningBytes(certificate.CeremonyID))
		certificate.Signatures = append(certificate.Signatures, chain.MemberSignature{ShareIndex: index + 1, Signature: chain.Signature(signature)})
	}
	data, err := certificate.MarshalBinary()
	require.NoError(c.t, err)
	return append([]byte{kindCertificate}, data...)
}

func signRound(id RoundID) []byte {
	signature := beacon.Sign(deriveGroupSecret(id.Epoch), beacon.RoundMessage(id.Round))
	return append([]byte{kindRound}, signature[:]...)
}

// announceSecondEpoch adopts the key of epoch 1, and applies a block per minute until epoch 2 is announced.
func (c *testChain) announceSecondEpoch() chain.Announcement {
	c.applyBlock(c.Time.Add(time.Minute), c.signCertificate(c.FindUndecidedEpoch().Announcement, chain.OutcomeSuccess))
	for c.FindUndecidedEpoch() == nil {
		var rounds [][]byte
		for _, request := range c.Requests {
			if request.DueTime.Before(c.Time) {
				rounds = append(rounds, signRound(request.RoundID))
			}
		}
		c.applyBlock(c.Time.Add(time.Minute), rounds...)
	}
	return c.FindUndecidedEpoch().Announcement
}

func TestRegistrationNeedsTheOperatorAndAnUnusedKey(t *testing.T) {
	c := newTestChain(t)
	valid := c.signRegistration(5, 5, 5)
	forged := slices.Clone(valid)
	forged[1+len(Operator{})] ^= 1
	c.expectRejection(nil, "kind 0 is unknown")
	c.expectRejection(valid[:20], "has 19 bytes")
	c.expectRejection(forged, "signature of operator")
	c.expectRejection(c.signRegistration(6, 6, 6), "not allowed")
	c.expectRejection(c.signRegistration(5, 6, 6), "not signed for operator")
	c.expectRejection(c.signRegistration(5, 5, 1), "already registered")
	c.applyBlock(c.Time.Add(time.Second), valid)
	c.expectRejection(c.signRegistration(5, 5, 6), "already registered")
	if len(c.Registry.Validators) != 5 || c.Registry.Height != 2 {
		t.Errorf("registry is %v, expected 5 validators at height 2", c.Registry)
	}
}

func TestFirstDecisionOnAnEpochIsFinal(t *testing.T) {
	for outcome, expectedEpoch := range map[chain.Outcome]uint64{chain.OutcomeSuccess: 2, chain.OutcomeFailure: 1, "": 1} {
		c := newTestChain(t)
		second := c.announceSecondEpoch()
		var transactions [][]byte
		if outcome != "" {
			transactions = append(transactions, c.signCertificate(second, outcome))
		}
		c.applyBlock(second.EpochStart.Add(-c.getMaxRoundDelay()), transactions...)
		c.expectRejection(c.signCertificate(second, chain.OutcomeSuccess), "no epoch waits")
		c.expectRejection(c.signCertificate(second, chain.OutcomeFailure), "no epoch waits")
		c.applyBlock(second.EpochStart.Add(-c.Parameters.ClockMargin - 1))
		if request := c.Requests[len(c.Requests)-1]; request.Epoch != expectedEpoch || request.DueTime.Before(second.EpochStart) {
			t.Errorf("outcome %q: the request at the handover is %v, expected epoch %d", outcome, request, expectedEpoch)
		}
	}
}

func TestProposerCannotChooseTheRound(t *testing.T) {
	c := newTestChain(t)
	c.expectRejection(signRound(RoundID{1, 1}), "no block waits")
	c.announceSecondEpoch()
	requested := c.Requests[0].RoundID
	for _, id := range []RoundID{{1, requested.Round - 1}, {1, requested.Round + 1}, {2, requested.Round}} {
		c.expectRejection(signRound(id), "does not match")
	}
	c.expectRejection(signRound(requested)[:50], "has 49 bytes")
	require.NoError(t, c.applyTransaction(signRound(requested)))
}
