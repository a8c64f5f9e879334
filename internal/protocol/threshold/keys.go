// Package threshold turns the partial signatures of a committee's members into its group signature. Rounds and attestations
// share it: the keys, the search for invalid partial signatures, and the order of collectors.
//
// A member is named by its position, and its partial signature covers all its shares.
package threshold

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"sync"

	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/committee"
)

// Partial holds one member's signatures of a subject, one for each of its shares. They are valid or invalid together.
type Partial struct {
	// Signer is the member's position.
	Signer  int
	Encoded []byte
}

// Keys is the threshold signature scheme of one epoch. The simulators have implementations without pairings.
type Keys[Subject any] interface {
	// Sign returns this node's Partial.Encoded.
	Sign(subject Subject) []byte
	// Verify checks a group signature.
	Verify(subject Subject, signature bls.Signature) bool
	// FindInvalid returns the signers of the invalid partials. Its pairing count does not depend on their weights.
	FindInvalid(subject Subject, partials []Partial) (signers []int)
	// Aggregate returns a group signature that is valid if all partials are. They must weigh at least the threshold.
	Aggregate(partials []Partial) (bls.Signature, error)
}

// SelectEncoding spends bytes to save a collector one square root per share. Each version's encoding is frozen.
func SelectEncoding(announcement *chain.Announcement) bls.Encoding {
	if announcement.ProtocolVersion >= chain.ProtocolVersion3 {
		return bls.Uncompressed
	}
	return bls.Compressed
}

// ComputeRank turns uniform into an exponential variable whose rate is weight. Ascending ranks are then a draw by weight
// without replacement, so a member gains nothing by splitting its weight. Equal weights keep the order of uniform.
func ComputeRank(uniform uint64, weight committee.Weight) float64 {
	return -math.Log1p(-float64(uniform)/(1<<64)) / float64(weight)
}

// RankMember returns a member's rank in the order of the collectors of an epoch's subject with the given number.
func RankMember(epoch, number uint64, id chain.ValidatorID, weight committee.Weight) float64 {
	input := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, sha256.BlockSize), epoch), number)
	digest := sha256.Sum256(append(input, id[:]...))
	return ComputeRank(binary.BigEndian.Uint64(digest[:]), weight)
}

// BLSKeys implements Keys for signed bytes. It is safe for concurrent use.
type BLSKeys struct {
	committee  *committee.Committee
	encoding   bls.Encoding
	firstIndex int
	shares     []dkg.Share
	// loadPublicShares is lazy, because only a proxy or an invalid aggregate needs it.
	loadPublicShares func() (*bls.PublicShares, error)
	loadGroupKey     func() (*bls.PublicKey, error)
}

// NewBLSKeys returns the keys of a success certificate. shares are those of self, or nil on a node that does not sign.
func NewBLSKeys(announcement *chain.Announcement, certificate *chain.Certificate, self chain.ValidatorID, shares []dkg.Share) *BLSKeys {
	groupKey, commitments := certificate.GroupKey, certificate.Commitments
	return &BLSKeys{
		committee: committee.FromAnnouncement(announcement), encoding: SelectEncoding(announcement),
		firstIndex: announcement.ShareIndex(self), shares: shares,
		loadPublicShares: sync.OnceValues(func() (*bls.PublicShares, error) { return bls.ParsePublicShares(commitments) }),
		loadGroupKey:     sync.OnceValues(func() (*bls.PublicKey, error) { return bls.ParsePublicKey(groupKey) }),
	}
}

// Sign implements Keys.
func (k *BLSKeys) Sign(message []byte) []byte { return k.SignHashed(bls.HashMessage(message)) }

// SignHashed is Sign without the hashing.
func (k *BLSKeys) SignHashed(message bls.HashedMessage) []byte {
	return message.SignShares(k.firstIndex, k.shares).Encode(k.encoding)
}

// Verify implements Keys.
func (k *BLSKeys) Verify(message []byte, signature bls.Signature) bool {
	return k.VerifyHashed(bls.HashMessage(message), signature)
}

// VerifyHashed is Verify without the hashing.
func (k *BLSKeys) VerifyHashed(message bls.HashedMessage, signature bls.Signature) bool {
	groupKey, err := k.loadGroupKey()
	return err == nil && groupKey.Verify(message, signature) == nil
}

func (k *BLSKeys) decodePartial(partial Partial) (bls.MemberSignature, error) {
	firstIndex, _ := k.committee.GetShares(partial.Signer)
	return bls.DecodeMemberSignature(int(firstIndex), int(k.committee.GetWeight(partial.Signer)), k.encoding, partial.Encoded)
}

// FindInvalid implements Keys.
func (k *BLSKeys) FindInvalid(message []byte, partials []Partial) (signers []int) {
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
	for _, index := range publicShares.FindInvalid(message, decoded) {
		signers = append(signers, decodedSigners[index])
	}
	return signers
}

// Aggregate implements Keys.
func (k *BLSKeys) Aggregate(partials []Partial) (bls.Signature, error) {
	decoded := make([]bls.MemberSignature, len(partials))
	for index, partial := range partials {
		signature, err := k.decodePartial(partial)
		if err != nil {
			return bls.Signature{}, err
		}
		decoded[index] = signature
	}
	return bls.AggregateMembers(int(k.committee.GetThreshold()), decoded)
}
