package blackbox

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

type storedEpoch struct {
	diskID
	epoch int
}

var stateOutcomes = map[string]string{"succeeded": "success", "certified": "success", "failed": "failure"}

// deriveKeys fills c.polynomials and c.commitments. It cannot derive the polynomial of a malicious dealer, which may deal any.
func (c *checker) deriveKeys() {
	forEachSuccess(c, "GET {epoch}", func(r reply, view epochView) {
		a := c.announcements[r.epoch]
		if view.State != "succeeded" || c.hasKey(r.epoch) {
			return
		}
		c.commitments[r.epoch] = view.Commitments
		if slices.ContainsFunc(view.Qualified, func(id string) bool { return c.isMalicious(a, id) }) {
			return
		}
		c.polynomials[r.epoch] = derivePolynomial(a, c.keys, view.Qualified)
		c.assert(keyDerivation, slices.EqualFunc(view.Commitments, c.polynomials[r.epoch], func(commitment reference.HexBytes, coefficient fr.Element) bool {
			return bytes.Equal(commitment, computePublicKey(coefficient))
		}), r.Entry, "the commitments are not the sum of the qualified dealers'")
	})
}

func (c *checker) checkDealerCounts() {
	forEachSuccess(c, "GET {epoch}", func(r reply, view epochView) {
		if view.State == "succeeded" && !view.Pruned {
			a, agreed := c.announcements[r.epoch], slices.Concat(view.Qualified, view.Disqualified)
			agreedWeight := a.SumWeights(func(id string) bool { return slices.Contains(agreed, id) })
			if a.Dealers == "threshold" {
				c.assert(noDisqualified, agreedWeight >= a.GetThreshold(), r.Entry, "expected agreed dealers of at least weight t")
				return
			}
			c.assert(noDisqualified, agreedWeight >= a.GetQuorum() && len(agreed)+len(view.Absent) == len(a.Members),
				r.Entry, "expected at least q agreed dealers, and all others absent")
		}
	})
}

// checkDealerLists expects the same lists in all certificates and views of an epoch from version 2 on, also on non-members.
// Without such a certificate, a non-member omits them.
func (c *checker) checkDealerLists() {
	lists := map[int]string{}
	forEachSuccess(c, "GET {epoch}/certificate", func(r reply, body reference.Certificate) {
		if c.announcements[r.epoch].ProtocolVersion >= 2 && body.Outcome == "success" {
			c.assert(dealerLists, matchesFirst(lists, r.epoch, fmt.Sprint(body.Qualified, body.Disqualified)), r.Entry, "the lists differ")
		}
	})
	forEachSuccess(c, "GET {epoch}", func(r reply, view epochView) {
		if a := c.announcements[r.epoch]; a.ProtocolVersion >= 2 && stateOutcomes[view.State] == "success" {
			c.assert(dealerLists, matchesFirst(lists, r.epoch, fmt.Sprint(a.listShareIndexes(view.Qualified), a.listShareIndexes(view.Disqualified))),
				r.Entry, "the lists differ from the certificate's")
		} else if a.GetShareIndex(c.keys[r.Node].ID) == 0 {
			c.assert(dealerLists, view.Qualified == nil && view.Absent == nil && view.Disqualified == nil, r.Entry, "a non-member has lists that it cannot know")
		}
	})
}

// checkStates compares the states that nodes report with the deadline, and with the faults of the scenario.
func (c *checker) checkStates() {
	firstSuccesses := map[storedEpoch]*Entry{}
	forEachSuccess(c, "GET /v1/epochs", func(r reply, list epochList) {
		for _, view := range list.Epochs {
			if view.State == "succeeded" {
				matchesFirst(firstSuccesses, storedEpoch{r.getDiskID(), view.Epoch}, r.Entry)
			}
			if slices.ContainsFunc(c.entries[kindNoQuorum], func(e *Entry) bool { return e.Announcement.Epoch == view.Epoch }) {
				c.assert(oneOutcome, stateOutcomes[view.State] != "success", r.Entry, fmt.Sprintf("epoch %d has a key without a quorum", view.Epoch))
			}
			c.checkDeadline(r, view)
		}
	})
	c.checkSigningAfterSuccess(firstSuccesses)
	c.checkCertificateBytes(firstSuccesses)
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

// checkCertificateBytes expects equal replies after a success. The history checker compares only the decoded fields,
// because a node's release can change during a history.
func (c *checker) checkCertificateBytes(firstSuccesses map[storedEpoch]*Entry) {
	bodies := map[storedEpoch]string{}
	for _, r := range c.replies["GET {epoch}/certificate"] {
		if key := (storedEpoch{r.getDiskID(), r.epoch}); r.Status == http.StatusOK && isBefore(firstSuccesses[key], r) {
			c.assert(durableSuccess, matchesFirst(bodies, key, r.Body), r.Entry, "the certificate changed")
		}
	}
}

// checkSigningAfterSuccess expects a usable share for as long as a disk lasts.
func (c *checker) checkSigningAfterSuccess(firstSuccesses map[storedEpoch]*Entry) {
	for _, r := range c.replies["POST {epoch}/sign"] {
		switch {
		case !isBefore(firstSuccesses[storedEpoch{r.getDiskID(), r.epoch}], r) || r.Status == http.StatusServiceUnavailable:
		case r.Expected != nil && r.Expected.Status != http.StatusOK: // The probe expects a refusal.
		case c.mayBeCancelled(r, r.epoch) && r.Status == http.StatusConflict:
		default:
			mayStandBy := slices.ContainsFunc(c.keys[r.Node+1:], func(other keyFile) bool { return other.ID == c.keys[r.Node].ID }) ||
				c.hasCause(c.keys[r.Node].ID, causeStandby, r)
			c.assert(durableSuccess, r.Status == http.StatusOK || mayStandBy && r.Status == http.StatusConflict, r.Entry, "no partial signature")
		}
	}
}

func (c *checker) checkKeyDerivation() {
	forEachSuccess(c, "GET {epoch}/certificate", func(r reply, body reference.Certificate) {
		c.assert(keyDerivation, !body.IsSuccess() || reflect.DeepEqual(body.Commitments, c.commitments[r.epoch]), r.Entry, "the commitments differ from the members'")
	})
	for node, key := range c.keys {
		identity := ed25519.NewKeyFromSeed(key.deriveSeed("identity"))
		c.assert(keyDerivation, ed25519.PublicKey(reference.DecodeID(key.ID)).Equal(identity.Public()) &&
			bytes.Equal(key.EncryptionKey, computePublicKey(key.deriveEncryptionSecret())), &Entry{Node: node}, "registry entry differs from the derived one")
	}
}
