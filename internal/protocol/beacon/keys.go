package beacon

import (
	"sync"

	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
)

type (
	// Signature is a partial signature or a group signature.
	Signature = bls.Signature
	// Partial is one member's signature under its share.
	Partial = bls.Partial
	// SignedRound is a round and its alleged group signature.
	SignedRound = bls.SignedRound
	// Schedule maps an epoch's rounds to their due times.
	Schedule = bls.Schedule
)

// Keys is the threshold signature scheme of one epoch. The simulator has an implementation without pairings.
type Keys interface {
	// Sign returns this node's partial signature.
	Sign(round uint64) Signature
	// Verify checks a member's partial signature, or the group signature if shareIndex is 0.
	Verify(shareIndex int, round uint64, signature Signature) bool
	// VerifyRounds checks several group signatures at once. It does not say which one is invalid.
	VerifyRounds(rounds []SignedRound) bool
	// Aggregate returns a group signature that is valid if all partials are.
	Aggregate(partials []Partial) (Signature, error)
}

type blsKeys struct {
	groupKey chain.Point
	share    dkg.Share
	// loadPolynomial is lazy, because only an invalid aggregate needs it.
	loadPolynomial func() (*dkg.Polynomial, error)
}

// NewBLSKeys returns the Keys of a success certificate. share is ignored on a node that does not sign.
func NewBLSKeys(certificate *chain.Certificate, share dkg.Share) Keys {
	commitments := certificate.Commitments
	return &blsKeys{certificate.GroupKey, share, sync.OnceValues(func() (*dkg.Polynomial, error) {
		return dkg.ParsePolynomial(commitments)
	})}
}

func (k *blsKeys) Sign(round uint64) Signature { return bls.Sign(k.share, bls.RoundMessage(round)) }

func (k *blsKeys) Verify(shareIndex int, round uint64, signature Signature) bool {
	publicKey := k.groupKey
	if shareIndex != 0 {
		polynomial, err := k.loadPolynomial()
		if err != nil {
			return false
		}
		publicKey = polynomial.PublicShare(shareIndex)
	}
	return bls.Verify(publicKey, bls.RoundMessage(round), signature) == nil
}

func (k *blsKeys) VerifyRounds(rounds []SignedRound) bool {
	return bls.VerifyRounds(k.groupKey, rounds) == nil
}

func (*blsKeys) Aggregate(partials []Partial) (Signature, error) { return bls.Aggregate(partials) }
