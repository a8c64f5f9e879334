package history

import (
	"bytes"
	"net/http"
	"reflect"
	"slices"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

// checkUniqueKey checks G1: all replies and certificates name one key, and all successes one polynomial.
func (e *epochChecker) checkUniqueKey() {
	var firstKey []byte
	var firstInstance string
	compareKey := func(instance string, key []byte, isRequired bool) {
		if len(firstKey) == 0 {
			firstKey, firstInstance = key, instance
		}
		if len(key) > 0 || isRequired {
			e.assert(UniqueKey, len(key) > 0 && bytes.Equal(key, firstKey), "%s reports group key %x, but %s reports %x", instance, key, firstInstance, firstKey)
		}
	}
	for view := range e.states.visitReplies {
		compareKey(view.instance, view.value.GroupKey, view.value.hasKey())
	}
	for certificate := range e.certificates.visitReplies {
		compareKey(certificate.instance, certificate.value.GroupKey, certificate.value.IsSuccess())
	}

	ceremonyID := e.announcement.ComputeCeremonyID(e.chainID)
	first, _ := e.findEarliest(stateSucceeded)
	for view := range e.views.visitReplies {
		e.assert(UniqueKey, bytes.Equal(view.value.CeremonyID, ceremonyID) || e.misinformed[view.node],
			"%s reports ceremony ID %x, expected %x", view.instance, view.value.CeremonyID, ceremonyID)
		if view.value.hasShare() {
			isEqual := reflect.DeepEqual(view.value.Commitments, first.value.Commitments) && slices.Equal(view.value.Qualified, first.value.Qualified)
			e.assert(UniqueKey, isEqual, "%s and %s report different commitments or qualified sets", view.instance, first.instance)
		}
	}
}

// checkCertificates checks that each certificate is valid, for G2 or G4.
func (e *epochChecker) checkCertificates() {
	for instance, replies := range e.certificates {
		var previous *reference.Certificate
		for _, reply := range replies {
			if reply.value == nil || reflect.DeepEqual(reply.value, previous) {
				continue
			}
			previous = reply.value
			guarantee := CleanFailure
			if reply.value.IsSuccess() {
				guarantee = DurableSuccess
			}
			err := reply.value.Verify(e.chainID, *e.announcement)
			e.assert(guarantee, err == nil, "%s serves an invalid %s certificate: %v", instance, reply.value.Outcome, err)
		}
	}
}

// checkShares checks the first half of G2: a node that reports success or signs has the share that matches the key.
func (e *epochChecker) checkShares() {
	first, found := e.findEarliest(stateSucceeded)
	if !found {
		return
	}
	commitments, threshold := first.value.Commitments, e.announcement.GetThreshold()
	polynomial, err := reference.ParsePolynomial(commitments)
	isValid := err == nil && len(commitments) == threshold && bytes.Equal(commitments[0], first.value.GroupKey)
	e.assert(DurableSuccess, isValid, "%s reports succeeded without %d valid commitments that begin with the group key", first.instance, threshold)
	if !isValid {
		return
	}
	publicShares := map[int][]byte{}
	getPublicShare := func(index int) []byte {
		if publicShares[index] == nil {
			publicShares[index] = polynomial.ComputePublicShare(index)
		}
		return publicShares[index]
	}
	for view := range e.views.visitReplies {
		if view.value.hasShare() {
			index := e.announcement.GetShareIndex(view.node)
			publicShare := getPublicShare(index)
			e.assert(DurableSuccess, index > 0 && view.value.ShareIndex == index && bytes.Equal(view.value.PublicShare, publicShare),
				"%s reports succeeded with public share %x at index %d, expected %x at index %d",
				view.instance, view.value.PublicShare, view.value.ShareIndex, publicShare, index)
		}
	}
	for reply := range e.signatures.visitReplies {
		partials := reply.value.Partials
		if len(partials) == 0 {
			partials = []reference.IndexedSignature{reply.value.IndexedSignature}
		}
		weight := e.announcement.SumWeights(func(member validatorID) bool { return member == reply.node })
		e.assert(DurableSuccess, len(partials) == weight && reflect.DeepEqual(partials[0], reply.value.IndexedSignature),
			"%s replies %d partial signatures, expected %d that begin with its share_index and signature", reply.instance, len(partials), weight)
		for offset, partial := range partials {
			index := e.announcement.GetShareIndex(reply.node) + offset
			isValid := reference.VerifySignature(getPublicShare(index), reference.EncodeUserMessage(reply.value.message), partial.Signature)
			e.assert(DurableSuccess, isValid && partial.ShareIndex == index, "the partial signature of %s does not match share %d", reply.instance, index)
		}
	}
}

// checkDurableOutcomes checks the second half of G2: a node keeps its outcome, share and certificate until its disk is lost.
func (e *epochChecker) checkDurableOutcomes() {
	for _, holds := range []func(*epochView) bool{(*epochView).hasShare, (*epochView).hasOutcome} {
		visitLaterReplies(e, holds, e.states, func(earlier, later observation[epochView]) {
			e.assert(DurableSuccess, later.value != nil && holds(later.value), "%s reported %s, and later %s", later.instance, earlier.value.State, describeState(later))
		})
	}
	previous := map[string]observation[reference.Certificate]{}
	visitLaterReplies(e, (*epochView).hasShare, e.certificates, func(_ observation[epochView], later observation[reference.Certificate]) {
		e.assert(DurableSuccess, later.value != nil && later.value.IsSuccess(),
			"%s reported succeeded, then served no success certificate (status %d)", later.instance, later.status)
		if earlier, found := previous[later.instance]; found && !e.faults.hasFault(later.node, earlier.start, later.end, FaultDiskLost) {
			e.assert(DurableSuccess, reflect.DeepEqual(earlier.value, later.value), "the certificate of %s changed after its success", later.instance)
		}
		previous[later.instance] = later
	})
}

// visitLaterReplies visits each of replies that follows, on the same disk, a state that satisfies holds. It skips status 503.
func visitLaterReplies[T any](e *epochChecker, holds func(*epochView) bool, replies series[T], visit func(observation[epochView], observation[T])) {
	for instance, states := range e.states {
		states = slices.DeleteFunc(slices.Clone(states), func(view observation[epochView]) bool { return view.value == nil || !holds(view.value) })
		for _, later := range replies[instance] {
			count := countEndedBefore(states, later.start)
			if count > 0 && isOnSameDisk(e.faults, states[count-1], later) && later.status != http.StatusServiceUnavailable {
				visit(states[count-1], later)
			}
		}
	}
}

// isOnSameDisk reports whether later was requested after earlier was answered, with no disk loss in between.
func isOnSameDisk[A, B any](faults faultTable, earlier observation[A], later observation[B]) bool {
	return later.start.After(earlier.end) && !faults.hasFault(later.node, earlier.start, later.end, FaultDiskLost)
}

func describeState(view observation[epochView]) string {
	if view.value == nil {
		return http.StatusText(view.status)
	}
	return string(view.value.State)
}
