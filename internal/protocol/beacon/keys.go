package beacon

import (
	"sync"
	"sync/atomic"

	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/committee"
)

type (
	// Signature is a group signature.
	Signature = bls.Signature
	// SignedRound is a round and its alleged group signature.
	SignedRound = bls.SignedRound
	// Schedule maps an epoch's rounds to their due times.
	Schedule = bls.Schedule
)

// Partial holds one member's signatures of a round, one for each of its shares. They are valid or invalid together.
type Partial struct {
	// Signer is the member's position.
	Signer  int
	Encoded []byte
}

// Keys is the threshold signature scheme of one epoch. The simulator has an implementation without pairings.
type Keys interface {
	// Sign returns this node's Partial.Encoded.
	Sign(round uint64) []byte
	// Verify checks a group signature.
	Verify(round uint64, signature Signature) bool
	// VerifyRounds checks several group signatures at once. It does not say which one is invalid.
	VerifyRounds(rounds []SignedRound) bool
	// FindInvalid returns the signers of the invalid partials. Its pairing count does not depend on their weights.
	FindInvalid(round uint64, partials []Partial) (signers []int)
	// Aggregate returns a group signature that is valid if all partials are. They must weigh at least the threshold.
	Aggregate(partials []Partial) (Signature, error)
}

// selectEncoding spends bytes to save a collector one square root per share. The frames of versions 1 and 2 are frozen.
func selectEncoding(announcement *chain.Announcement) bls.Encoding {
	if announcement.ProtocolVersion >= chain.ProtocolVersion3 {
		return bls.Uncompressed
	}
	return bls.Compressed
}

type blsKeys struct {
	groupKey   chain.Point
	committee  *committee.Committee
	encoding   bls.Encoding
	firstIndex int
	shares     []dkg.Share
	// loadPublicShares is lazy, because only a relay or an invalid aggregate needs it.
	loadPublicShares func() (*bls.PublicShares, error)
	loadGroupKey     func() (*bls.PublicKey, error)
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
	groupKey, commitments := certificate.GroupKey, certificate.Commitments
	return &blsKeys{
		groupKey: groupKey, committee: committee.FromAnnouncement(announcement), encoding: selectEncoding(announcement),
		firstIndex: announcement.ShareIndex(self), shares: shares,
		loadPublicShares: sync.OnceValues(func() (*bls.PublicShares, error) { return bls.ParsePublicShares(commitments) }),
		loadGroupKey:     sync.OnceValues(func() (*bls.PublicKey, error) { return bls.ParsePublicKey(groupKey) }),
	}
}

func (k *blsKeys) Sign(round uint64) []byte {
	return k.hashRound(round).SignShares(k.firstIndex, k.shares).Encode(k.encoding)
}

func (k *blsKeys) Verify(round uint64, signature Signature) bool {
	groupKey, err := k.loadGroupKey()
	return err == nil && groupKey.Verify(k.hashRound(round), signature) == nil
}

func (k *blsKeys) VerifyRounds(rounds []SignedRound) bool {
	return bls.VerifyRounds(k.groupKey, rounds) == nil
}

func (k *blsKeys) decodePartial(partial Partial) (bls.MemberSignature, error) {
	firstIndex, _ := k.committee.GetShares(partial.Signer)
	return bls.DecodeMemberSignature(int(firstIndex), int(k.committee.GetWeight(partial.Signer)), k.encoding, partial.Encoded)
}

func (k *blsKeys) FindInvalid(round uint64, partials []Partial) (signers []int) {
	publicShares, loadError := k.loadPublicShares()
	var decoded []bls.MemberSignature
	var decodedSigners []int
	for _, partial := range partials {
		if signature, err := k.decodePartial(partial); err != nil || loadError != nil {
			signers = append(signers, partial.Signer)
		} else {
			decoded = append(decoded, signature)
			decodedSigners = append(decodedSigners, partial.Signer)
		}
	}
	if len(decoded) == 0 {
		return signers
	}
	for _, index := range publicShares.FindInvalid(bls.RoundMessage(round), decoded) {
		signers = append(signers, decodedSigners[index])
	}
	return signers
}

func (k *blsKeys) Aggregate(partials []Partial) (Signature, error) {
	decoded := make([]bls.MemberSignature, len(partials))
	for index, partial := range partials {
		signature, err := k.decodePartial(partial)
		if err != nil {
			return Signature{}, err
		}
		decoded[index] = signature
	}
	return bls.AggregateMembers(int(k.committee.GetThreshold()), decoded)
}
