package ceremonysim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// outcome holds the first results that any honest node reported.
type outcome struct {
	certificates map[chain.Outcome]*chain.Certificate
	polynomial   *dkg.Polynomial
	qualified    []chain.ValidatorID
}

// containsResult reports whether result has the certificate of other, and its share if other has one.
func containsResult(result, other *ceremonyrunner.Result) bool {
	return result.Certificate != nil && (other.Status.State != api.StateSucceeded || slices.Equal(result.Shares, other.Shares)) &&
		bytes.Equal(mustSucceed(result.Certificate.MarshalBinary()), mustSucceed(other.Certificate.MarshalBinary()))
}

// scheduleDeclarationCheck requires that the member stops running at its deadline, but no earlier than after minDelay.
func (p *participant) scheduleDeclarationCheck(minDelay time.Duration) {
	deadline := p.announcement.CeremonyDeadline
	p.declarationCheck.Cancel()
	var check *sim.Event
	check = p.scheduleAction(max(minDelay, deadline.Sub(p.clock.Now()))+time.Millisecond, func() {
		if check == p.declarationCheck && p.machine.State() == api.StateRunning {
			p.reportViolation("G4 declaration: member %d is running %v after its deadline", p.member, p.clock.Now().Sub(deadline))
		}
	})
	p.declarationCheck = check
}

// publishReport receives what the runtime shows to clients: the result after loading, and each publication.
func (p *participant) publishReport(current *ceremonyrunner.Result) {
	if !p.isHonest() {
		return
	}
	previous, state := p.getEpochReport(p.epoch), current.Status.State
	p.reports[p.epoch] = current
	p.traceEvent("member %d reports %s in phase %s of epoch %d", p.member, state, current.Status.Phase, p.announcement.Epoch)
	p.markReached(statePathPrefix + string(state))
	if current.Status.IsNonVoter {
		p.markReached(pathNonVoter)
	}
	// Success outranks failure; checkExclusion limits that to runs with enough double signers.
	hasKey := state == api.StateSucceeded || state == api.StateCertified
	if previous.Status.State == api.StateSucceeded || (previous.Status.State == api.StateFailed && !hasKey) {
		if !containsResult(current, previous) {
			p.reportViolation("G2 finality: the result of member %d changed; it was %s and is %s", p.member, previous.Status.State, state)
		}
		return
	}
	p.checkDisqualified(current.Status)
	if current.Certificate == nil || state == previous.Status.State {
		return
	}
	if !containsResult(p.readDurableResult(), current) {
		p.reportViolation("G2 durability: member %d reports %s, but its disk lacks the certificate or the share", p.member, state)
	}
	p.checkCertificate(current.Certificate)
	if state == api.StateSucceeded && p.violation == nil {
		p.checkSuccess(current)
	}
}

func (p *participant) checkRestoredResult(restored *ceremonyrunner.Result) {
	if status := restored.Status; status.VerifiedCount > status.DealingCount {
		p.reportViolation("status: member %d restored %d results for %d dealings", p.member, status.VerifiedCount, status.DealingCount)
	}
	p.publishReport(restored)
}

// readDurableResult returns what a new process would report from the result records alone.
func (p *participant) readDurableResult() *ceremonyrunner.Result {
	reader := ceremonyrunner.New(p.buildConfig(sim.NewProcessClock(p.clock, nil)))
	return mustSucceed(reader.Load(p.announcement, true)).GetResult()
}

func (p *participant) checkDisqualified(status ceremony.Status) {
	for _, id := range status.Disqualified {
		p.markReached(pathDisqualification)
		if dealer := p.announcement.Position(id); !p.ledger.faultyDealers[dealer] {
			p.reportViolation("G6 proof: member %d disqualified member %d, whose dealing is valid", p.member, dealer)
		}
	}
}

func (p *participant) checkCertificate(certificate *chain.Certificate) {
	requiredWeight := p.quorum
	if certificate.Outcome == chain.OutcomeFailure {
		requiredWeight = p.getMajority()
	}
	if weight := p.sumSigners(certificate); weight < requiredWeight {
		p.reportViolation("G4 certificate: the %s certificate of member %d has signers of weight %d, expected %d",
			certificate.Outcome, p.member, weight, requiredWeight)
	}
	switch first := p.outcome.certificates[certificate.Outcome]; {
	case first == nil:
		p.outcome.certificates[certificate.Outcome] = certificate
		p.checkExclusion()
		if p.hasGossip {
			p.gossipCertificate(certificate)
		}
	case first.GroupKey != certificate.GroupKey || !slices.Equal(first.Commitments, certificate.Commitments):
		p.reportViolation("G1 key: member %d has group key %s, another member %s", p.member, certificate.GroupKey, first.GroupKey)
	}
}

// checkExclusion permits both certificates only if members of weight floor(W/2)+1-f signed both, and each of them may conflict.
func (e *epoch) checkExclusion() {
	success, failure := e.outcome.certificates[chain.OutcomeSuccess], e.outcome.certificates[chain.OutcomeFailure]
	if success == nil || failure == nil {
		return
	}
	e.markReached(pathBothCertificates)
	signatureCounts, doubleSignerWeight := map[int]int{}, 0
	for _, signature := range slices.Concat(success.Signatures, failure.Signatures) {
		signer := e.findSigner(signature.ShareIndex)
		if signatureCounts[signer]++; signatureCounts[signer] == 1 {
			continue
		}
		doubleSignerWeight += e.weights[signer]
		if !e.ledger.mayConflict(signer) {
			e.reportViolation("G4 exclusion: honest member %d is in both certificates", signer)
		}
	}
	if bound := e.getMajority() - e.faultLimit; doubleSignerWeight < bound {
		e.reportViolation("G4 exclusion: both certificates exist with double signers of weight %d, expected at least %d", doubleSignerWeight, bound)
	}
}

// sumSigners weighs the members of a certificate that did sign its content.
func (e *epoch) sumSigners(certificate *chain.Certificate) int {
	expected := statement{kind: ceremony.KindAbort}
	if certificate.Outcome == chain.OutcomeSuccess {
		expected = statement{kind: ceremony.KindConfirmation, subject: certificate.ComputeResultDigest()}
	}
	signers := map[int]bool{}
	for _, signature := range certificate.Signatures {
		message := e.ledger.bySignature[signature.Signature]
		if message != nil && message.Author == e.findSigner(signature.ShareIndex) && getStatement(message) == expected {
			signers[message.Author] = true
		}
	}
	return e.sumWeights(slices.Collect(maps.Keys(signers)))
}

func (p *participant) checkSuccess(current *ceremonyrunner.Result) {
	if p.outcome.polynomial == nil {
		mustSucceed(chain.VerifyCertificate(p.chainID, p.announcement, current.Certificate))
		p.outcome.polynomial = mustSucceed(dkg.ParsePolynomial(current.Certificate.Commitments))
		p.outcome.qualified = current.Status.Qualified
		p.checkInclusion(current.Status)
	}
	p.checkShares(current)
	p.checkDealers(current.Status)
	p.checkSurplusBurns()
	if !slices.Equal(current.Status.Qualified, p.outcome.qualified) {
		p.reportViolation("G1 qualified set: member %d has %v, another member %v", p.member, current.Status.Qualified, p.outcome.qualified)
	}
	p.markSuccessPaths(current.Status)
}

func (p *participant) checkShares(current *ceremonyrunner.Result) {
	firstShare := p.firstShares[p.member]
	if len(current.Shares) != p.weights[p.member] || current.Status.ShareIndex != firstShare {
		p.reportViolation("G2 share: member %d has %d shares from index %d, expected %d from %d",
			p.member, len(current.Shares), current.Status.ShareIndex, p.weights[p.member], firstShare)
	}
	for offset, share := range current.Shares {
		if share.PublicShare() != p.outcome.polynomial.PublicShare(firstShare+offset) {
			p.reportViolation("G2 share: share %d of member %d does not match the certified polynomial", firstShare+offset, p.member)
		}
	}
}
