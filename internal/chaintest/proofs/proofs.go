// Package proofs signs handovers, rounds and messages with publicly known keys, for the tests of the light clients.
package proofs

import (
	"crypto/sha256"
	"fmt"
	"math/big"
	"time"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/lightclient"
	"github.com/tuvara-chain/tuvara/verifier"
)

// Chain is a chain ID, from which all keys and ceremony IDs derive.
type Chain string

func (c Chain) deriveSecret(epoch uint64) dkg.Share {
	secret := sha256.Sum256(fmt.Appendf(nil, "secret %s %d", c, epoch))
	secret[0] = 0
	return secret
}

// GetKey returns an epoch's group key and ceremony ID.
func (c Chain) GetKey(epoch uint64) lightclient.TrustedKey {
	secret := c.deriveSecret(epoch)
	groupKey := new(bls.G1Affine).ScalarMultiplicationBase(new(big.Int).SetBytes(secret[:]))
	return lightclient.TrustedKey{Epoch: epoch, GroupKey: groupKey.Bytes(), CeremonyID: sha256.Sum256(fmt.Appendf(nil, "ceremony %s %d", c, epoch))}
}

// Sign returns the group signature of an epoch.
func (c Chain) Sign(epoch uint64, signingBytes []byte) beacon.Signature {
	return beacon.Sign(c.deriveSecret(epoch), signingBytes)
}

// SignHandover returns a handover to a clock-paced epoch if that is odd, and otherwise to a chain-paced one.
func (c Chain) SignHandover(previousEpoch, epoch uint64) verifier.Handover {
	key := c.GetKey(epoch)
	handover := verifier.Handover{PreviousEpoch: previousEpoch, Epoch: epoch, CeremonyID: key.CeremonyID, GroupKey: key.GroupKey,
		EpochStart: time.Unix(1_800_000_000+int64(epoch%10_000)*21_600, 123_456_789).UTC(), BeaconPeriod: chain.ChainPaced}
	if epoch%2 == 1 {
		handover.BeaconPeriod = chain.BeaconPeriod(90 * time.Second)
	}
	handover.Signature = c.Sign(previousEpoch, handover.SigningBytes())
	return handover
}

// SignSuccession returns the count handovers from each epoch to the next, beginning at firstEpoch.
func (c Chain) SignSuccession(firstEpoch, count uint64) (handovers []verifier.Handover) {
	for offset := range count {
		handovers = append(handovers, c.SignHandover(firstEpoch+offset, firstEpoch+offset+1))
	}
	return handovers
}

// SignRound returns a round.
func (c Chain) SignRound(epoch, round uint64) Round {
	signature := c.Sign(epoch, beacon.RoundMessage(round))
	return Round{Epoch: epoch, Round: round, Randomness: signature.Randomness(), Signature: signature}
}

// SignMessage returns a signed message.
func (c Chain) SignMessage(epoch, index uint64, text string) verifier.SignedMessage {
	message := verifier.SignedMessage{Epoch: epoch, CeremonyID: c.GetKey(epoch).CeremonyID, Index: index, MessageHash: sha256.Sum256([]byte(text))}
	message.Signature = c.Sign(epoch, message.SigningBytes())
	return message
}

// Round has the JSON form of the API.
type Round struct {
	Epoch      uint64           `json:"epoch"`
	Round      uint64           `json:"round"`
	Randomness chain.Hash       `json:"randomness"`
	Signature  beacon.Signature `json:"signature"`
}

// Scenario is an element of clients/vectors.json. A new client starts from TrustedKey, and performs the steps in order.
type Scenario struct {
	Name       string `json:"name"`
	TrustedKey string `json:"trusted_key"`
	Steps      []Step `json:"steps"`
}

// Step has a handover to apply, or a round or message to verify.
type Step struct {
	Name     string                  `json:"name"`
	Result   Result                  `json:"result"`
	Handover *verifier.Handover      `json:"handover,omitempty"`
	Round    *Round                  `json:"round,omitempty"`
	Message  *verifier.SignedMessage `json:"message,omitempty"`
}

// Result is the expected result of a step.
type Result string

// The results.
const (
	Valid          Result = "valid"
	Invalid        Result = "invalid"
	UntrustedEpoch Result = "untrusted_epoch"
	ExpiredEpoch   Result = "expired_epoch"
	Conflict       Result = "conflict"
)
