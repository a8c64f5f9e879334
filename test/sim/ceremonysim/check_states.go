package ceremonysim

import (
	"bytes"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// report is what a node shows to its clients.
type report struct {
	status      ceremony.Status
	certificate *chain.Certificate
	share       dkg.Share
}

// outcome holds the first results that any honest node reported.
type outcome struct {
	certificates map[chain.Outcome]*chain.Certificate
	polynomial   *dkg.Polynomial
	qualified    []chain.ValidatorID
}

func buildReport(machine *ceremony.Ceremony) report {
	share, _ := machine.Share()
	return report{machine.Status(), machine.Certificate(), share}
}

// containsResult reports whether r has the certificate of other, and its share if other has one.
func (r report) containsResult(other report) bool {
	return r.certificate != nil && (other.status.State != ceremony.StateSucceeded || r.share == other.share) &&
		bytes.Equal(mustSucceed(r.certificate.MarshalBinary()), mustSucceed(other.certificate.MarshalBinary()))
}

// observeState runs after every event of an honest process.
func (p *process) observeState() {
	state, deadline := p.machine.State(), p.announcement.CeremonyDeadline
	if state == ceremony.StateRunning && (!p.clock.Now().Before(deadline) || p.wakeAt == 0 || p.readClock().ConvertToWall(p.wakeAt).After(deadline)) {
		p.reportViolation("G4 declaration: member %d would be running after the deadline; its timer is at %v", p.member, p.wakeAt)
	}
	if state != p.state {
		p.state = state
		current := buildReport(p.machine)
		p.runAfterSync(func() { p.publishReport(current) })
	}
}

func (n *node) publishReport(current report) {
	previous, state := n.lastReport, current.status.State
	n.lastReport = current
	n.traceEvent("member %d reports %s", n.member, state)
	n.markReached(statePathPrefix + string(state))
	// Success outranks failure; checkExclusion limits that to runs with a double signer.
	hasKey := state == ceremony.StateSucceeded || state == ceremony.StateCertified
	if previous.status.State == ceremony.StateSucceeded || (previous.status.State == ceremony.StateFailed && !hasKey) {
		if !current.containsResult(previous) {
			n.reportViolation("G2 finality: the result of member %d changed; it was %s and is %s", n.member, previous.status.State, state)
		}
		return
	}
	n.checkDisqualified(current.status)
	if current.certificate == nil {
		return
	}
	config := n.buildConfig()
	config.IsArchived = true
	if durable := buildReport(mustSucceed(ceremony.New(config, n.readRecords(ceremony.ResultPrefix)))); !durable.containsResult(current) {
		n.reportViolation("G2 durability: member %d reports %s, but its disk gives %s", n.member, state, durable.status.State)
	}
	n.checkCertificate(current.certificate)
	if state == ceremony.StateSucceeded && n.violation == nil {
		n.checkSuccess(current)
	}
}

func (n *node) checkDisqualified(status ceremony.Status) {
	for _, id := range status.Disqualified {
		n.markReached(pathDisqualification)
		if dealer := n.announcement.ShareIndex(id); !n.ledger.faultyDealers[dealer] {
			n.reportViolation("G6 proof: member %d disqualified member %d, whose dealing is valid", n.member, dealer)
		}
	}
}

func (n *node) checkCertificate(certificate *chain.Certificate) {
	requiredCount := n.quorum
	if certificate.Outcome == chain.OutcomeFailure {
		requiredCount = n.faultLimit + 1
	}
	if count := n.countSigners(certificate); count < requiredCount {
		n.reportViolation("G4 certificate: the %s certificate of member %d has %d signers, expected %d",
			certificate.Outcome, n.member, count, requiredCount)
	}
	switch first := n.outcome.certificates[certificate.Outcome]; {
	case first == nil:
		n.outcome.certificates[certificate.Outcome] = certificate
		n.checkExclusion()
		if n.hasGossip {
			n.gossipCertificate(certificate)
		}
	case first.GroupKey != certificate.GroupKey || !slices.Equal(first.Commitments, certificate.Commitments):
		n.reportViolation("G1 key: member %d has group key %s, another member %s", n.member, certificate.GroupKey, first.GroupKey)
	}
}

// checkExclusion permits both certificates only if every member that signed both is Byzantine. Their sizes imply that
// there is such a member.
func (s *simulation) checkExclusion() {
	success, failure := s.outcome.certificates[chain.OutcomeSuccess], s.outcome.certificates[chain.OutcomeFailure]
	if success == nil || failure == nil {
		return
	}
	s.markReached(pathBothCertificates)
	signatureCounts := map[int]int{}
	for _, signature := range slices.Concat(success.Signatures, failure.Signatures) {
		signer := signature.ShareIndex
		if signatureCounts[signer]++; signatureCounts[signer] > 1 && !s.ledger.byzantine[signer] {
			s.reportViolation("G4 exclusion: correct member %d is in both certificates", signer)
		}
	}
}

// countSigners counts the members of a certificate that did sign its content.
func (s *simulation) countSigners(certificate *chain.Certificate) int {
	expected := statement{kind: ceremony.KindAbort}
	if certificate.Outcome == chain.OutcomeSuccess {
		expected = statement{kind: ceremony.KindConfirmation, subject: chain.ResultDigest(certificate.Commitments, certificate.TranscriptHash)}
	}
	signers := map[int]bool{}
	for _, signature := range certificate.Signatures {
		message := s.ledger.bySignature[signature.Signature]
		if message != nil && message.Author == signature.ShareIndex && getStatement(message) == expected {
			signers[message.Author] = true
		}
	}
	return len(signers)
}

func (n *node) checkSuccess(current report) {
	if n.outcome.polynomial == nil {
		mustSucceed(chain.VerifyCertificate(chainID, n.announcement, current.certificate))
		n.outcome.polynomial = mustSucceed(dkg.ParsePolynomial(current.certificate.Commitments))
		n.outcome.qualified = current.status.Qualified
	}
	if current.share.PublicShare() != n.outcome.polynomial.PublicShare(n.member) {
		n.reportViolation("G2 share: the share of member %d does not match the certified polynomial", n.member)
	}
	if !slices.Equal(current.status.Qualified, n.outcome.qualified) {
		n.reportViolation("G1 qualified set: member %d has %v, another member %v", n.member, current.status.Qualified, n.outcome.qualified)
	}
	n.markSuccessPaths(current.status)
}
