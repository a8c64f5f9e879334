package history

import (
	"net/http"
	"slices"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
)

// checkUniqueKey checks G1: all replies and certificates name one key, and all successes one polynomial.
func (e *epochChecker) checkUniqueKey() {
	var firstKey chain.Point
	var firstInstance string
	compareKey := func(instance string, key chain.Point) {
		if firstKey == (chain.Point{}) {
			firstKey, firstInstance = key, instance
		}
		if key != (chain.Point{}) {
			e.assert(UniqueKey, key == firstKey, "%s reports group key %s, but %s reports %s", instance, key, firstInstance, firstKey)
		}
	}
	ceremonyID := e.announcement.CeremonyID(e.chainID)
	firstSuccess, _ := e.findEarliest(api.StateSucceeded)
	for view := range e.views.visitReplies {
		e.assert(UniqueKey, view.value.ceremonyID == ceremonyID, "%s reports ceremony ID %s, expected %s", view.instance, view.value.ceremonyID, ceremonyID)
		compareKey(view.instance, view.value.groupKey)
		if view.value.state == api.StateSucceeded {
			isEqual := slices.Equal(view.value.commitments, firstSuccess.value.commitments) && slices.Equal(view.value.qualified, firstSuccess.value.qualified)
			e.assert(UniqueKey, isEqual, "%s and %s report different commitments or qualified sets", view.instance, firstSuccess.instance)
		}
	}
	for certificate := range e.certificates.visitReplies {
		compareKey(certificate.instance, certificate.value.GroupKey)
	}
}

// checkDurableSuccess checks G2: a node that reports success has the matching share and a valid
// certificate, and keeps them until its disk is lost.
func (e *epochChecker) checkDurableSuccess() {
	for certificate := range e.certificates.visitReplies {
		if certificate.value.Outcome == chain.OutcomeSuccess {
			_, err := chain.VerifyCertificate(e.chainID, e.announcement, certificate.value)
			e.assert(DurableSuccess, err == nil, "%s serves an invalid success certificate: %v", certificate.instance, err)
		}
	}
	firstSuccess, found := e.findEarliest(api.StateSucceeded)
	if !found {
		return
	}
	commitments := firstSuccess.value.commitments
	polynomial, err := dkg.ParsePolynomial(commitments)
	isValid := err == nil && len(commitments) == e.announcement.Threshold && commitments[0] == firstSuccess.value.groupKey
	e.assert(DurableSuccess, isValid, "%s reports succeeded without %d valid commitments that begin with the group key", firstSuccess.instance, e.announcement.Threshold)
	if !isValid {
		return
	}
	for _, views := range e.views {
		if success, ok := findFirst(views, api.StateSucceeded); ok {
			e.checkShare(success, polynomial)
			e.checkSuccessPersists(views)
		}
	}
}

// checkShare compares the share, the certificate and the signatures of one instance with its first success.
func (e *epochChecker) checkShare(success observation[epochView], polynomial *dkg.Polynomial) {
	shareIndex := e.announcement.ShareIndex(success.node)
	e.assert(DurableSuccess, shareIndex > 0, "%s reports succeeded, but is not a member", success.instance)
	if shareIndex == 0 {
		return
	}
	publicShare := chain.Point(polynomial.PublicShare(shareIndex))
	for _, view := range e.views[success.instance] {
		if view.value != nil && view.value.state == api.StateSucceeded {
			e.assert(DurableSuccess, view.value.shareIndex == shareIndex && view.value.publicShare == publicShare && view.value.groupKey != chain.Point{},
				"%s reports succeeded with public share %s at index %d, expected a group key and %s at index %d",
				view.instance, view.value.publicShare, view.value.shareIndex, publicShare, shareIndex)
		}
	}
	for _, certificate := range e.certificates[success.instance] {
		if isOnSameDisk(e.faults, success, certificate) && certificate.status != http.StatusServiceUnavailable {
			e.assert(DurableSuccess, certificate.value != nil && certificate.value.Outcome == chain.OutcomeSuccess,
				"%s reported succeeded, then served no success certificate (status %d)", success.instance, certificate.status)
		}
	}
	for _, signature := range e.signatures[success.instance] {
		if signature.value != nil {
			err := beacon.Verify(publicShare, beacon.UserMessage(signature.value.message), signature.value.Signature)
			e.assert(DurableSuccess, err == nil && signature.value.ShareIndex == shareIndex, "the partial signature of %s does not match share %d", success.instance, shareIndex)
		}
	}
}

func (e *epochChecker) checkSuccessPersists(views []observation[epochView]) {
	var lastSuccess *observation[epochView]
	for _, view := range views {
		isSuccess := view.value != nil && view.value.state == api.StateSucceeded
		if lastSuccess != nil && isOnSameDisk(e.faults, *lastSuccess, view) && view.status != http.StatusServiceUnavailable {
			e.assert(DurableSuccess, isSuccess, "%s reported succeeded, and later %s", view.instance, describeState(view))
		}
		if isSuccess {
			lastSuccess = &view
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
	return string(view.value.state)
}
