package beaconsim

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
)

// Measured CPU times on one core.
const (
	signTime          = 1100 * time.Microsecond
	furtherShareTime  = 200 * time.Microsecond
	verifyTime        = 1300 * time.Microsecond
	batchedVerifyTime = 400 * time.Microsecond
	frameTime         = 45 * time.Microsecond
	// An aggregation takes these times per share.
	compressedAggregateTime   = 130 * time.Microsecond
	uncompressedAggregateTime = 50 * time.Microsecond
)

// computeSignature returns the only valid signature of the member at position, or of the group if position is 0.
func computeSignature(key beacon.Key, position int) (signature beacon.Signature) {
	input, _ := binary.Append(nil, binary.BigEndian, []uint64{key.Epoch, key.Round, uint64(position)})
	digest := sha256.Sum256(input)
	copy(signature[:], binary.BigEndian.AppendUint64(digest[:], key.Round))
	return signature
}

// getShareSize returns the bytes that each share adds to a partial signature.
func (e *chainEpoch) getShareSize() int {
	if e.announcement.ProtocolVersion >= 3 {
		return 192
	}
	return 96
}

// getWeight does not use the product's arithmetic.
func (e *chainEpoch) getWeight(position int) int {
	if e.announcement.Weights == nil {
		return 1
	}
	return e.announcement.Weights[position-1]
}

func (e *chainEpoch) computePartial(round uint64, position int) []byte {
	signature := computeSignature(e.getKey(round), position)
	return bytes.Repeat(signature[:], e.getWeight(position)*e.getShareSize()/len(signature))
}

func (e *chainEpoch) isValidPartial(round uint64, position int, encoded []byte) bool {
	return bytes.Equal(encoded, e.computePartial(round, position))
}

// hashKeys implements beacon.Keys with a hash, and occupies its node's core for the time that BLS takes.
type hashKeys struct {
	node     *node
	epoch    *chainEpoch
	position int
}

func (k hashKeys) Sign(round uint64) []byte {
	k.node.useCPU(signTime + time.Duration(k.epoch.getWeight(k.position)-1)*furtherShareTime)
	if k.epoch.IsChainPaced() && round > k.epoch.honestRelease {
		k.node.world.counters["round signed ahead"]++
	}
	k.node.highestSignedRound = max(k.node.highestSignedRound, round)
	return k.epoch.computePartial(round, k.position)
}

func (k hashKeys) Verify(round uint64, signature beacon.Signature) bool {
	k.node.useCPU(verifyTime)
	isValid := signature == computeSignature(k.epoch.getKey(round), 0)
	if isValid {
		k.node.process.handleVerifiedRound(k.epoch.getKey(round))
	}
	return isValid
}

// FindInvalid takes the time of one pairing check per member, which a search for few invalid ones stays below.
func (k hashKeys) FindInvalid(round uint64, partials []beacon.Partial) (signers []int) {
	for _, partial := range partials {
		k.node.useCPU(verifyTime + time.Duration(k.epoch.getWeight(partial.Signer)-1)*furtherShareTime)
		if !k.epoch.isValidPartial(round, partial.Signer, partial.Encoded) {
			k.node.world.counters["invalid partial found"]++
			signers = append(signers, partial.Signer)
		}
	}
	return signers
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
	k.node.useCPU(time.Duration(k.epoch.announcement.Threshold) * k.node.world.aggregatePartialTime)
	round := binary.BigEndian.Uint64(partials[0].Encoded[sha256.Size:])
	weight, isCounted := 0, map[int]bool{}
	for _, partial := range partials {
		if !k.epoch.isValidPartial(round, partial.Signer, partial.Encoded) || isCounted[partial.Signer] {
			return beacon.Signature{}, nil
		}
		isCounted[partial.Signer] = true
		weight += k.epoch.getWeight(partial.Signer)
	}
	if weight < k.epoch.announcement.Threshold {
		return beacon.Signature{}, nil
	}
	return computeSignature(k.epoch.getKey(round), 0), nil
}
