package beaconsim

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
)

// CPU times on one core, from docs/performance/network.md.
const (
	signTime             = 1100 * time.Microsecond
	verifyTime           = 1300 * time.Microsecond
	batchedVerifyTime    = 400 * time.Microsecond
	aggregatePartialTime = 130 * time.Microsecond
	frameTime            = 45 * time.Microsecond
)

// computeSignature returns the only valid signature of a member, or of the group if shareIndex is 0.
func computeSignature(key beacon.Key, shareIndex int) (signature beacon.Signature) {
	input, _ := binary.Append(nil, binary.BigEndian, []uint64{key.Epoch, key.Round, uint64(shareIndex)})
	digest := sha256.Sum256(input)
	copy(signature[:], binary.BigEndian.AppendUint64(digest[:], key.Round))
	return signature
}

// hashKeys implements beacon.Keys with a hash, and occupies its node's core for the time that BLS takes.
type hashKeys struct {
	node       *node
	epoch      *chainEpoch
	shareIndex int
}

func (k hashKeys) Sign(round uint64) beacon.Signature {
	k.node.useCPU(signTime)
	k.node.highestSignedRound = max(k.node.highestSignedRound, round)
	return computeSignature(k.epoch.getKey(round), k.shareIndex)
}

func (k hashKeys) Verify(shareIndex int, round uint64, signature beacon.Signature) bool {
	k.node.useCPU(verifyTime)
	isValid := signature == computeSignature(k.epoch.getKey(round), shareIndex)
	if !isValid && shareIndex != 0 {
		k.node.world.counters["invalid partial found"]++
	}
	if isValid && shareIndex == 0 {
		k.node.process.handleVerifiedRound(k.epoch.getKey(round))
	}
	return isValid
}

func (k hashKeys) VerifyRounds(rounds []beacon.SignedRound) bool {
	k.node.useCPU(verifyTime + time.Duration(len(rounds))*batchedVerifyTime)
	for _, round := range rounds {
		if round.Signature != computeSignature(k.epoch.getKey(round.Round), 0) {
			k.node.world.counters["invalid batch found"]++
			return false
		}
	}
	for _, round := range rounds {
		k.node.process.handleVerifiedRound(k.epoch.getKey(round.Round))
	}
	return true
}

// Aggregate reads the round from the bytes after the hash.
func (k hashKeys) Aggregate(partials []beacon.Partial) (beacon.Signature, error) {
	k.node.useCPU(time.Duration(len(partials)) * aggregatePartialTime)
	key := k.epoch.getKey(binary.BigEndian.Uint64(partials[0].Signature[sha256.Size:]))
	signers := map[int]bool{}
	for _, partial := range partials {
		if partial.Signature != computeSignature(key, partial.ShareIndex) {
			return beacon.Signature{}, nil
		}
		signers[partial.ShareIndex] = true
	}
	if len(signers) < k.epoch.announcement.Threshold {
		return beacon.Signature{}, nil
	}
	return computeSignature(key, 0), nil
}
