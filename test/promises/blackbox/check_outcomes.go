package blackbox

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"slices"
	"time"
)

type storedEpoch struct {
	diskID
	epoch int
}

var stateOutcomes = map[string]string{"succeeded": "success", "certified": "success", "failed": "failure"}

// checkEpochViews also fills c.polynomials and c.commitments, which the other checks read.
func (c *checker) checkEpochViews() {
	qualifiedSets, dealingHashes := map[int]string{}, map[string]string{}
	forEachSuccess(c, "GET {epoch}", func(r reply, view epochView) {
		a, id := c.announcements[r.epoch], c.keys[r.Node].ID
		c.assert(noDisqualified, c.areAllMalicious(a, view.Disqualified), r.Entry, "an honest dealer is disqualified")
		if view.DealingHash != "" {
			c.assert(noConflict, matchesFirst(dealingHashes, fmt.Sprint(id, r.epoch), view.DealingHash), r.Entry, "dealing_hash changed")
		}
		if view.State != "succeeded" {
			return
		}
		if !c.hasKey(r.epoch) {
			c.deriveKey(a, view)
		}
		if !view.Pruned {
			c.assert(oneKey, matchesFirst(qualifiedSets, r.epoch, encodeJSON(view.Qualified)), r.Entry, "qualified sets differ")
			agreedCount := len(view.Qualified) + len(view.Disqualified)
			c.assert(noDisqualified, agreedCount >= a.getQuorum() && agreedCount+len(view.Absent) == len(a.Members),
				r.Entry, "expected at least q agreed dealers, and all others absent")
		}
		index := a.getShareIndex(id)
		c.assert(matchingShare, index > 0 && view.ShareIndex == index &&
			bytes.Equal(view.PublicShare, c.getPublicShare(r.epoch, index)),
			r.Entry, "share_index or public_share differs from the derived one")
	})
}

// deriveKey cannot derive the polynomial of a malicious dealer, which may deal any.
func (c *checker) deriveKey(a announcement, view epochView) {
	if slices.ContainsFunc(view.Qualified, func(id string) bool { return c.isMalicious(a, id) }) {
		c.commitments[a.Epoch] = view.Commitments
		return
	}
	c.polynomials[a.Epoch] = derivePolynomial(a, c.keys, view.Qualified)
	for _, coefficient := range c.polynomials[a.Epoch] {
		c.commitments[a.Epoch] = append(c.commitments[a.Epoch], computePublicKey(coefficient))
	}
}

// checkDealerLists expects the same lists in all certificates and views of a version 2 epoch, also on non-members.
func (c *checker) checkDealerLists() {
	lists := map[int]string{}
	forEachSuccess(c, "GET {epoch}/certificate", func(r reply, body certificate) {
		if c.announcements[r.epoch].ProtocolVersion == 2 && body.Outcome == "success" {
			c.assert(dealerLists, matchesFirst(lists, r.epoch, fmt.Sprint(body.Qualified, body.Disqualified)), r.Entry, "the lists differ")
		}
	})
	forEachSuccess(c, "GET {epoch}", func(r reply, view epochView) {
		if a := c.announcements[r.epoch]; a.ProtocolVersion == 2 && stateOutcomes[view.State] == "success" {
			c.assert(dealerLists, matchesFirst(lists, r.epoch, fmt.Sprint(a.listShareIndexes(view.Qualified), a.listShareIndexes(view.Disqualified))),
				r.Entry, "the lists differ from the certificate's")
		}
	})
}

// checkStates checks the states and keys that nodes report, against each other and against the deadline.
func (c *checker) checkStates() {
	groupKeys, outcomes, firstSuccesses := map[int]string{}, map[int]string{}, map[storedEpoch]*Entry{}
	firstOutcomes := map[storedEpoch]*Entry{}
	for _, e := range c.entries[kindNoQuorum] {
		outcomes[e.Announcement.Epoch] = "failure"
	}
	checkOutcome := func(r reply, epoch int, outcome string, groupKey hexBytes) {
		c.assert(oneOutcome, matchesFirst(outcomes, epoch, outcome), r.Entry, fmt.Sprintf("epoch %d: unexpected %s", epoch, outcome))
		if outcome == "success" {
			c.assert(oneKey, len(groupKey) > 0 && matchesFirst(groupKeys, epoch, string(groupKey)), r.Entry, "group_key differs or is missing")
		}
	}
	forEachSuccess(c, "GET /v1/epochs", func(r reply, list epochList) {
		for _, view := range list.Epochs {
			key, outcome := storedEpoch{r.getDiskID(), view.Epoch}, stateOutcomes[view.State]
			if outcome != "" {
				checkOutcome(r, view.Epoch, outcome, view.GroupKey)
				matchesFirst(firstOutcomes, key, r.Entry)
			}
			if view.State == "succeeded" {
				matchesFirst(firstSuccesses, key, r.Entry)
			}
			if isBefore(firstOutcomes[key], r) {
				c.assert(durableSuccess, view.State == "succeeded" || outcome != "" && !isBefore(firstSuccesses[key], r),
					r.Entry, fmt.Sprintf("epoch %d regressed to %s", view.Epoch, view.State))
			}
			c.checkDeadline(r, view)
		}
	})
	forEachSuccess(c, "GET {epoch}", func(r reply, view epochView) {
		if outcome := stateOutcomes[view.State]; outcome != "" {
			checkOutcome(r, r.epoch, outcome, view.GroupKey)
		}
	})
	forEachSuccess(c, "GET {epoch}/certificate", func(r reply, body certificate) { checkOutcome(r, r.epoch, body.Outcome, body.GroupKey) })
	c.checkRepliesAfterSuccess(firstSuccesses)
}

func isBefore(earlier *Entry, r reply) bool { return earlier != nil && earlier.End.Before(r.Start) }

func (c *checker) checkDeadline(r reply, view epochView) {
	deadline := c.announcements[view.Epoch].Deadline
	description := fmt.Sprintf("epoch %d is %s, %v after its deadline", view.Epoch, view.State, r.Start.Sub(deadline))
	earliest, latest := c.getClockRange(r.Entry)
	switch view.State {
	case "failed": // An abort needs the median clock, which is the true time.
		c.assert(failureDeclared, !r.End.Before(deadline), r.Entry, description)
	case "timed_out":
		c.assert(failureDeclared, !latest.Before(deadline), r.Entry, description)
	case "running":
		isRecent := func(moment time.Time) bool { return moment.Before(r.End) && r.Start.Sub(moment) < reactionTimeout }
		c.assert(failureDeclared, earliest.Sub(deadline) < reactionTimeout ||
			slices.ContainsFunc(slices.Concat(c.entries[kindStart], c.entries[kindResume]),
				func(e *Entry) bool { return e.Node == r.Node && isRecent(e.End) }), r.Entry, description)
	}
}

// checkRepliesAfterSuccess expects the same certificate and a usable share for as long as a disk lasts.
func (c *checker) checkRepliesAfterSuccess(firstSuccesses map[storedEpoch]*Entry) {
	certificates := map[storedEpoch]string{}
	for _, r := range slices.Concat(c.replies["GET {epoch}/certificate"], c.replies["POST {epoch}/sign"]) {
		key := storedEpoch{r.getDiskID(), r.epoch}
		switch {
		case !isBefore(firstSuccesses[key], r) || r.Status == http.StatusServiceUnavailable:
		case r.Expected != nil && r.Expected.Status != http.StatusOK: // The probe expects a refusal.
		case r.Method == http.MethodGet:
			c.assert(durableSuccess, r.Status == http.StatusOK && matchesFirst(certificates, key, r.Body), r.Entry, "the certificate changed")
		case c.mayBeCancelled(r, r.epoch) && r.Status == http.StatusConflict:
		default:
			mayStandBy := slices.ContainsFunc(c.keys[r.Node+1:], func(other keyFile) bool { return other.ID == c.keys[r.Node].ID })
			c.assert(durableSuccess, r.Status == http.StatusOK || mayStandBy && r.Status == http.StatusConflict, r.Entry, "no partial signature")
		}
	}
}

func (c *checker) checkCertificates() {
	verified := map[string]bool{}
	forEachSuccess(c, "GET {epoch}/certificate", func(r reply, body certificate) {
		if key := r.Path + r.Body; !verified[key] {
			verified[key] = true
			c.assert(validCertificate, verifyCertificate(c.announcements[r.epoch], body), r.Entry, "invalid certificate")
		}
		if key := r.Path + string(body.computeResultDigest()); !verified[key] {
			verified[key] = true
			expected := c.commitments[r.epoch]
			for degree, commitment := range body.Commitments {
				c.assert(keyDerivation, degree < len(expected) && bytes.Equal(commitment, expected[degree]),
					r.Entry, fmt.Sprintf("commitment %d is not the sum of the qualified dealers'", degree))
			}
		}
	})
	for node, key := range c.keys {
		identity := ed25519.NewKeyFromSeed(key.deriveSeed("identity"))
		c.assert(keyDerivation, ed25519.PublicKey(decodeID(key.ID)).Equal(identity.Public()) &&
			bytes.Equal(key.EncryptionKey, computePublicKey(key.deriveEncryptionSecret())), &Entry{Node: node}, "registry entry differs from the derived one")
	}
}

func hasValidDealerLists(a announcement, body certificate) bool {
	dealers := slices.Sorted(slices.Values(slices.Concat(body.Qualified, body.Disqualified)))
	if a.ProtocolVersion != 2 || body.Outcome != "success" {
		return body.Qualified == nil && body.Disqualified == nil
	}
	return len(body.Qualified) > 0 && len(dealers) >= a.getQuorum() && slices.IsSorted(body.Qualified) && slices.IsSorted(body.Disqualified) &&
		dealers[0] >= 1 && dealers[len(dealers)-1] <= len(a.Members) && len(slices.Compact(slices.Clone(dealers))) == len(dealers)
}

func verifyCertificate(a announcement, body certificate) bool {
	tag, subject, minSignerCount := "abort", []byte(nil), a.getFaultLimit()+1
	valid := body.Outcome == "failure" && len(body.GroupKey)+len(body.Commitments)+len(body.TranscriptHash) == 0
	if body.Outcome == "success" {
		tag, subject, minSignerCount = "confirmation", body.computeResultDigest(), a.getQuorum()
		valid = len(body.Commitments) == a.getThreshold() && bytes.Equal(body.GroupKey, body.Commitments[0])
	}
	signers := map[int]bool{}
	for _, signature := range body.Signatures {
		index := signature.ShareIndex
		if index < 1 || index > len(a.Members) || signers[index] {
			return false
		}
		signers[index] = true
		id := decodeID(a.Members[index-1].ID)
		valid = valid && ed25519.Verify(id, slices.Concat(encodeTag(tag), []byte(body.CeremonyID), id, subject), signature.Signature)
	}
	return valid && hasValidDealerLists(a, body) && len(signers) >= minSignerCount && body.Epoch == a.Epoch && bytes.Equal(body.CeremonyID, a.computeCeremonyID())
}
