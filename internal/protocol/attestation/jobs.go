package attestation

import (
	"cmp"
	"maps"
	"time"

	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/threshold"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// Job is the cryptography of one step of one attestation. It shares no mutable state with the Machine.
type Job struct {
	takenAt time.Duration
	compute func()
	apply   func()
}

// Run does the job's computation. It may call Config.LookUpEpoch.
func (j *Job) Run() { j.compute() }

// TakeJob returns the next job, or nil. The caller runs it without a lock, and passes it to HandleJob before it takes another.
//
// This node's own claims, the candidates that it can always verify, and those of older epochs take turns, so peers can take
// no more than their part of the time.
func (m *Machine) TakeJob(now timing.Instant) *Job {
	if m.cpu.getReadyTime() > now.Monotonic {
		return nil
	}
	for range 1 + len(m.candidates) {
		m.jobTurn = (m.jobTurn + 1) % (1 + len(m.candidates))
		var job *Job
		if m.jobTurn == len(m.candidates) {
			job = m.takeOwnJob()
		} else if next, isFound := m.candidates[m.jobTurn].popCandidate(m.isNeeded); isFound {
			job = m.newVerification(next)
		}
		if job != nil {
			job.takenAt = now.Monotonic
			return job
		}
	}
	return nil
}

// HandleJob applies the result of a job that has run.
func (m *Machine) HandleJob(now timing.Instant, job *Job) Output {
	m.now = now
	m.cpu.useTime(job.takenAt, min(now.Monotonic-job.takenAt, maxJobDuration)*cpuShareDivisor)
	job.apply()
	return m.HandleTimer(now)
}

// takeOwnJob completes the messages that have their partial signatures before it signs further ones.
func (m *Machine) takeOwnJob() *Job {
	var unsigned *pending
	for _, p := range m.pending.entries {
		switch {
		case p.canAggregate():
			return m.newAggregation(p)
		case !p.mustSign():
		case p.Kind == KindHandover:
			return m.newSigning(p)
		case unsigned == nil || p.openedAt < unsigned.openedAt:
			unsigned = p
		}
	}
	if unsigned == nil {
		return nil
	}
	return m.newSigning(unsigned)
}

func (m *Machine) isOpen(p *pending) bool { return m.pending.findPending(p.Key) == p }

func (m *Machine) newSigning(p *pending) *Job {
	keys, message := p.epoch.Keys, p.buildSigningBytes(p.epoch.CeremonyID)
	var encoded []byte
	return &Job{compute: func() { encoded = keys.Sign(message) }, apply: func() {
		if m.isOpen(p) && p.maySign() {
			p.ownPartial = encoded
			p.addPartial(p.epoch.position, encoded)
			m.sender.sendFirstPartial(p)
		}
	}}
}

func (m *Machine) newAggregation(p *pending) *Job {
	e := p.epoch
	aggregation := threshold.Aggregation[[]byte]{
		Keys: e.Keys, Committee: e.committee, Subject: p.buildSigningBytes(e.CeremonyID), Partials: p.listPartials(), Validity: maps.Clone(p.validity),
	}
	var signature bls.Signature
	var outcome threshold.Outcome
	return &Job{compute: func() { signature, outcome = aggregation.Run() }, apply: func() {
		for _, partial := range aggregation.Partials {
			if isValid, isKnown := aggregation.Validity[partial.Signer]; isKnown && !isValid {
				m.excludePeer(e.Announcement.Members[partial.Signer-1].ID, p.Key)
			}
		}
		p.validity = aggregation.Validity
		switch {
		case !m.isOpen(p) || !p.isActive() || !e.canCollect():
		case outcome == threshold.OutcomeSigned:
			m.spreadAttestation(Attestation{p.Claim, signature}, m.listConnectedMembers(e), m.Self)
			m.addAttestation(Attestation{p.Claim, signature})
		case outcome == threshold.OutcomeInconsistentKey:
			clear(p.partials)
			p.weight = 0
		}
	}}
}

// verdict is the result of a verification.
type verdict uint8

const (
	verdictInvalid verdict = iota
	verdictValid
	// verdictUnknownKey means that neither a certificate nor a handover has given this node the signing epoch's key.
	verdictUnknownKey
)

func (m *Machine) newVerification(c candidate) *Job {
	var result verdict
	job := &Job{apply: func() { m.applyVerdict(c, result) }}
	if c.Kind == KindHandover {
		provenKey := m.archive.provenKeys[c.Index]
		job.compute = func() { result = m.verifyHandover(c.Attestation, provenKey) }
		return job
	}
	e := m.findEpoch(c.Epoch)
	keys, message := e.Keys, c.buildSigningBytes(e.CeremonyID)
	job.compute = func() {
		if keys.Verify(message, c.Signature) {
			result = verdictValid
		}
	}
	return job
}

// verifyHandover prefers this node's own announcements and certificates to any handover, because the shares of a past committee
// may have leaked. provenKey is zero if no handover has proven the previous epoch's key.
func (c *Config) verifyHandover(received Attestation, provenKey chain.Point) verdict {
	handover := received.ToHandover()
	previous, _ := c.LookUpEpoch(handover.PreviousEpoch)
	previousKey := cmp.Or(previous.GroupKey, provenKey)
	if previousKey == (chain.Point{}) {
		return verdictUnknownKey
	}
	if own, announced := c.LookUpEpoch(handover.Epoch); own != (Identity{}) {
		own.GroupKey = cmp.Or(own.GroupKey, handover.GroupKey)
		if received.Claim != newHandoverClaim(handover.PreviousEpoch, own, announced) {
			return verdictInvalid
		}
	}
	if c.VerifyHandover(handover, previousKey) != nil {
		return verdictInvalid
	}
	return verdictValid
}

func (m *Machine) applyVerdict(c candidate, result verdict) {
	switch {
	case result == verdictInvalid:
		m.excludePeer(c.sender, c.Key)
	case result == verdictUnknownKey:
		m.chargePeer(c.sender, unusedSignatureCost)
	case !m.isNeeded(c):
	case c.isSwept:
		m.synchronizer.recordSweptAttestation()
		m.addAttestation(c.Attestation)
	default:
		m.spreadAttestation(c.Attestation, nil, c.sender)
		m.addAttestation(c.Attestation)
	}
}
