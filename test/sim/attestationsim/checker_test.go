package attestationsim

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/attestation"
	"github.com/tuvara-chain/tuvara/verifier"
)

func (w *world) buildSigningBytes(claim attestation.Claim) []byte {
	if claim.Kind == attestation.KindHandover {
		return attestation.Attestation{Claim: claim}.ToHandover().SigningBytes()
	}
	return attestation.Attestation{Claim: claim}.ToMessage(w.findEpoch(claim.Epoch).ceremonyID).SigningBytes()
}

// isTrue reports whether the chain has released the message, or has adopted and started the epoch that a handover describes.
func (w *world) isTrue(claim attestation.Claim) bool {
	e, signing := w.findEpoch(claim.Epoch), w.findEpoch(claim.GetSigningEpoch())
	if e == nil || signing == nil {
		return false
	}
	if claim.Kind == attestation.KindMessage {
		return slices.Contains(e.messages, claim)
	}
	expected := verifier.Handover{
		PreviousEpoch: claim.Index, Epoch: claim.Epoch, CeremonyID: e.ceremonyID, GroupKey: e.groupKey,
		EpochStart: e.announcement.EpochStart, BeaconPeriod: e.announcement.BeaconPeriod,
	}
	return claim.Index < claim.Epoch && w.hasStarted(e) && (attestation.Attestation{Claim: claim}).ToHandover() == expected
}

// checkFrame assumes that the malicious members have signed everything, so that one honest partial signature completes a claim.
func (p *process) checkFrame(frame attestation.Frame) {
	if frame.Partial == nil {
		return
	}
	w, claim := p.world, frame.Partial.Claim
	content, wasSigned := p.signed[claim.Key]
	switch {
	case !w.isTrue(claim):
		w.reportViolation("node %d signs %+v, which the chain has not decided", p.index, claim.Key)
	case p.epochs[claim.Epoch].IsCancelled || p.epochs[claim.GetSigningEpoch()].IsCancelled:
		w.reportViolation("node %d signs %+v although it has a cancellation", p.index, claim.Key)
	case claim.Kind == attestation.KindMessage && p.disk[claim.Key].Claim != claim:
		w.reportViolation("node %d signs %+v without the release on its disk", p.index, claim.Key)
	case wasSigned && content != claim.Content:
		w.reportViolation("node %d signs two contents for %+v", p.index, claim.Key)
	}
	p.signed[claim.Key] = claim.Content
}

func (p *process) checkRecord(record attestation.Attestation) {
	w := p.world
	switch {
	case !w.isTrue(record.Claim):
		w.reportViolation("node %d stores %+v, which the chain has not decided", p.index, record.Key)
	case p.disk[record.Key].IsSigned():
		w.reportViolation("node %d replaces its attestation %+v", p.index, record.Key)
	case record.IsSigned() && record.Signature != computeSignature(w.findEpoch(record.GetSigningEpoch()).groupKey, 0, sha256.Sum256(w.buildSigningBytes(record.Claim))):
		w.reportViolation("node %d stores an invalid signature for %+v", p.index, record.Key)
	}
}

func (w *world) listHonest() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.strategy != nil || n.process == nil })
}

// checkComplete returns nil if a client of each running honest node can follow the handovers from epoch 1 to each epoch that has
// started and is not cancelled, and read the messages of those whose key the node has.
func (w *world) checkComplete() error {
	for _, n := range w.listHonest() {
		reached := []uint64{1}
		for _, e := range w.epochs {
			number := e.getNumber()
			for _, previous := range slices.Backward(reached) {
				if n.disk[attestation.Key{Kind: attestation.KindHandover, Epoch: number, Index: previous}].IsSigned() {
					reached = append(reached, number)
					break
				}
			}
			if e.isCancelled || !w.hasStarted(e) {
				continue
			}
			if reached[len(reached)-1] != number {
				return fmt.Errorf("the handovers of node %d lead to the epochs %v, but not to %d", n.index, reached, number)
			}
			for _, claim := range slices.Backward(e.messages) {
				if n.epochs[number].HasKey() && !n.disk[claim.Key].IsSigned() {
					return fmt.Errorf("node %d lacks %+v", n.index, claim.Key)
				}
			}
		}
	}
	return nil
}

// measureCompletion returns the time until checkComplete passes.
func (w *world) measureCompletion(timeout time.Duration) (time.Duration, error) {
	start := w.Elapsed()
	err := w.runUntil(timeout, w.checkComplete)
	return w.Elapsed() - start, err
}

// usage is the highest use of any honest node since the last call of takeUsage.
type usage struct {
	frameCount int
	cpuTime    time.Duration
}

func (w *world) takeUsage() (highest usage) {
	for _, n := range w.listHonest() {
		highest = usage{max(highest.frameCount, n.frameCount), max(highest.cpuTime, n.cpuTime)}
		n.frameCount, n.cpuTime = 0, 0
	}
	return highest
}
