package attestationsim

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/threshold"
	"github.com/tuvara-chain/tuvara/verifier"
)

// CPU times on one core, as in beaconsim.
const (
	signTime         = 1100 * time.Microsecond
	furtherShareTime = 200 * time.Microsecond
	verifyTime       = 1300 * time.Microsecond
	aggregateTime    = 50 * time.Microsecond
	lookupTime       = 25 * time.Microsecond
)

// computeSignature returns the only valid signature of the member at position, or of the group if position is 0. It begins with digest.
func computeSignature(groupKey chain.Point, position int, digest [32]byte) (signature bls.Signature) {
	tag := sha256.Sum256(binary.BigEndian.AppendUint64(append(groupKey[:], digest[:]...), uint64(position)))
	copy(signature[:], append(digest[:], tag[:]...))
	return signature
}

func (e *chainEpoch) computePartial(position int, digest [32]byte) []byte {
	signature := computeSignature(e.groupKey, position, digest)
	return bytes.Repeat(signature[:], 2*e.announcement.Weights[position-1])
}

// hashKeys implements threshold.Keys with a hash, and adds the time that BLS takes to its process's job.
type hashKeys struct {
	process *process
	epoch   *chainEpoch
}

func (k hashKeys) Sign(message []byte) []byte {
	position := k.epoch.positions[k.process.node]
	k.process.jobTime += signTime + time.Duration(k.epoch.announcement.Weights[position-1]-1)*furtherShareTime
	return k.epoch.computePartial(position, sha256.Sum256(message))
}

func (k hashKeys) Verify(message []byte, signature bls.Signature) bool {
	k.process.jobTime += verifyTime
	return signature == computeSignature(k.epoch.groupKey, 0, sha256.Sum256(message))
}

// FindInvalid takes the time of one pairing check per member, which a search for few invalid ones stays below.
func (k hashKeys) FindInvalid(message []byte, partials []threshold.Partial) (signers []int) {
	for _, partial := range partials {
		k.process.jobTime += verifyTime
		if !bytes.Equal(partial.Encoded, k.epoch.computePartial(partial.Signer, sha256.Sum256(message))) {
			k.process.world.counters["invalid partial found"]++
			signers = append(signers, partial.Signer)
		}
	}
	return signers
}

func (k hashKeys) Aggregate(partials []threshold.Partial) (bls.Signature, error) {
	k.process.jobTime += time.Duration(k.epoch.announcement.Threshold) * aggregateTime
	digest, weight, isCounted := [32]byte(partials[0].Encoded), 0, map[int]bool{}
	for _, partial := range partials {
		if isCounted[partial.Signer] || !bytes.Equal(partial.Encoded, k.epoch.computePartial(partial.Signer, digest)) {
			return bls.Signature{}, nil
		}
		isCounted[partial.Signer] = true
		weight += k.epoch.announcement.Weights[partial.Signer-1]
	}
	if weight < k.epoch.announcement.Threshold {
		return bls.Signature{}, nil
	}
	return computeSignature(k.epoch.groupKey, 0, digest), nil
}

func (p *process) verifyHandover(handover verifier.Handover, previousKey chain.Point) error {
	p.jobTime += verifyTime
	if handover.Signature != computeSignature(previousKey, 0, sha256.Sum256(handover.SigningBytes())) {
		return errors.New("signature does not match the handover")
	}
	return nil
}
