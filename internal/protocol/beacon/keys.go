package beacon

import (
	"sync/atomic"

	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/threshold"
)

type (
	// Signature is a group signature.
	Signature = bls.Signature
	// SignedRound is a round and its alleged group signature.
	SignedRound = bls.SignedRound
	// Schedule maps an epoch's rounds to their due times.
	Schedule = bls.Schedule
	// Partial holds one member's signatures of a round.
	Partial = threshold.Partial
)

// Keys signs and verifies the rounds of one epoch.
type Keys interface {
	threshold.Keys[uint64]
	// VerifyRounds checks several group signatures at once. It does not say which one is invalid.
	VerifyRounds(rounds []SignedRound) bool
}

type blsKeys struct {
	*threshold.BLSKeys
	groupKey chain.Point
	// hashedRounds is indexed by the round's remainder, so that signing a round also hashes it for its verification.
	hashedRounds [hashedRoundCount]atomic.Pointer[hashedRound]
}

// hashedRoundCount covers the rounds in flight and the one that is signed ahead.
const hashedRoundCount = 4

type hashedRound struct {
	round   uint64
	message bls.HashedMessage
}

func (k *blsKeys) hashRound(round uint64) bls.HashedMessage {
	slot := &k.hashedRounds[round%hashedRoundCount]
	hashed := slot.Load()
	if hashed == nil || hashed.round != round {
		hashed = &hashedRound{round, bls.HashMessage(bls.RoundMessage(round))}
		slot.Store(hashed)
	}
	return hashed.message
}

// NewBLSKeys returns the Keys of a success certificate. shares are those of self, or nil on a node that does not sign.
func NewBLSKeys(announcement *chain.Announcement, certificate *chain.Certificate, self chain.ValidatorID, shares []dkg.Share) Keys {
	return &blsKeys{BLSKeys: threshold.NewBLSKeys(announcement, certificate, self, shares), groupKey: certificate.GroupKey}
}

func (k *blsKeys) Sign(round uint64) []byte { return k.SignHashed(k.hashRound(round)) }

func (k *blsKeys) Verify(round uint64, signature Signature) bool {
	return k.VerifyHashed(k.hashRound(round), signature)
}

func (k *blsKeys) VerifyRounds(rounds []SignedRound) bool {
	return bls.VerifyRounds(k.groupKey, rounds) == nil
}

func (k *blsKeys) FindInvalid(round uint64, partials []Partial) (signers []int) {
	return k.BLSKeys.FindInvalid(bls.RoundMessage(round), partials)
}
