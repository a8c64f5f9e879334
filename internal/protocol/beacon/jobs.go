package beacon

import (
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

type jobKind uint8

const (
	jobSign jobKind = iota
	jobVerify
	jobAggregate
)

// Job is the cryptography of one step of one round. It shares no mutable state with the Machine.
type Job struct {
	kind      jobKind
	pending   *pendingRound
	round     uint64
	keys      Keys
	threshold int
	candidate candidate
	partials  []Partial

	signature Signature
	isValid   bool
	// isKeyInconsistent means that valid partials gave an invalid aggregate, which takes a malformed certificate.
	isKeyInconsistent bool
	// partialValidity is nil unless an aggregate of this round has failed.
	partialValidity map[int]bool
}

func (p *pendingRound) canAggregate() bool {
	return len(p.partials) >= p.epoch.Announcement.Threshold && p.epoch.canCollect(p.Round)
}

func (p *pendingRound) mustSign() bool { return p.signing.isNeeded && p.epoch.canSign(p.Round) }

func (m *Machine) hasJob(p *pendingRound) bool {
	if p.isClosed || p.isRunning || p.epoch.isEarly(p.Round, m.now.Wall) {
		return false
	}
	return p.mustSign() || len(p.candidates) > 0 || p.canAggregate() || len(p.relay.unverified) > 0
}

func (m *Machine) queueJob(p *pendingRound) {
	if m.hasJob(p) {
		m.jobs.pushRound(p, p.epoch.computePriority(p.Round, p.isUrgent, m.now.Wall))
	}
}

// HasBackgroundJobs reports whether TakeJob may return a job of ClassBackground.
func (m *Machine) HasBackgroundJobs() bool { return len(m.jobs[priorityBackfill]) > 0 }

// TakeJob returns the most urgent job of class, or nil. The caller runs it without a lock and passes it to HandleJob. Jobs
// are taken late, so that of the signatures that arrive together only one is verified.
func (m *Machine) TakeJob(class Class) *Job {
	for p := m.jobs.popRound(class); p != nil; p = m.jobs.popRound(class) {
		if m.hasJob(p) {
			p.isRunning = true
			return newJob(p)
		}
	}
	return nil
}

func newJob(p *pendingRound) *Job {
	job := &Job{pending: p, round: p.Round, keys: p.epoch.Keys, threshold: p.epoch.Announcement.Threshold}
	switch {
	case p.mustSign():
		job.kind = jobSign
	case len(p.candidates) > 0:
		job.kind = jobVerify
		job.candidate = p.candidates[0]
	case !p.canAggregate():
		job.kind = jobVerify
		job.candidate = p.relay.unverified[0]
	default:
		job.kind = jobAggregate
		if p.hasFailedAggregate {
			job.partialValidity = map[int]bool{}
		}
		for _, shareIndex := range slices.Sorted(maps.Keys(p.partials)) {
			partial := p.partials[shareIndex]
			job.partials = append(job.partials, Partial{ShareIndex: shareIndex, Signature: partial.signature})
			if p.hasFailedAggregate && partial.isVerified {
				job.partialValidity[shareIndex] = true
			}
		}
	}
	return job
}

// Run does the job's computation.
func (j *Job) Run() {
	switch j.kind {
	case jobSign:
		j.signature = j.keys.Sign(j.round)
	case jobVerify:
		j.isValid = j.keys.Verify(j.candidate.shareIndex, j.round, j.candidate.signature)
	case jobAggregate:
		j.aggregatePartials()
	}
}

// aggregatePartials verifies only the aggregate until that fails once, and each partial signature from then on. A round
// therefore costs at most two aggregations and one verification per member.
func (j *Job) aggregatePartials() {
	if j.partialValidity == nil {
		j.computeAggregate(j.partials[:j.threshold])
		if j.isValid {
			return
		}
		j.partialValidity = map[int]bool{}
	}
	var valid []Partial
	for _, partial := range j.partials {
		isValid := j.partialValidity[partial.ShareIndex] || j.keys.Verify(partial.ShareIndex, j.round, partial.Signature)
		j.partialValidity[partial.ShareIndex] = isValid
		if isValid {
			valid = append(valid, partial)
		}
		if len(valid) == j.threshold {
			j.computeAggregate(valid)
			j.isKeyInconsistent = !j.isValid
			return
		}
	}
}

func (j *Job) computeAggregate(partials []Partial) {
	signature, err := j.keys.Aggregate(partials)
	j.signature = signature
	j.isValid = err == nil && j.keys.Verify(0, j.round, signature)
}

// HandleJob applies the result of a job that has run.
func (m *Machine) HandleJob(now timing.Instant, job *Job) Output {
	m.now = now
	p := job.pending
	p.isRunning = false
	switch {
	case job.kind == jobVerify && !job.isValid:
		m.excludePeer(p, job.candidate.sender)
	case p.isClosed || p.epoch.isEarly(p.Round, now.Wall):
	case job.kind == jobSign:
		m.counters.Signed++
		p.signing.signature = &job.signature
		m.sendPartial(p)
	case job.kind == jobVerify && job.candidate.shareIndex != 0:
		m.handleVerifiedPartial(p, job.candidate)
	case job.kind == jobVerify:
		m.counters.Received++
		m.completeRound(p, job.candidate.signature, false)
	case job.isValid:
		m.counters.Aggregated++
		m.completeRound(p, job.signature, true)
	case job.isKeyInconsistent:
		clear(p.partials)
	default:
		p.hasFailedAggregate = true
	}
	m.applyPartialValidity(p, job.partialValidity)
	if len(m.jobs[priorityCurrent]) > 0 {
		m.restartLaterTimers(p)
	}
	m.queueJob(p)
	m.advance()
	return m.takeOutput()
}

func (m *Machine) applyPartialValidity(p *pendingRound, validity map[int]bool) {
	for _, shareIndex := range slices.Sorted(maps.Keys(validity)) {
		if !validity[shareIndex] {
			m.excludePeer(p, p.epoch.Announcement.Members[shareIndex-1].ID)
		} else if p.hasPartial(shareIndex) {
			p.partials[shareIndex] = heldPartial{signature: p.partials[shareIndex].signature, isVerified: true}
		}
	}
}

// excludePeer discards the signatures of a peer that sent an invalid one for p, and ignores its later ones in that epoch.
func (m *Machine) excludePeer(p *pendingRound, peer chain.ValidatorID) {
	e := p.epoch
	m.counters.InvalidSignatures++
	m.chargePeer(peer, invalidSignatureCost)
	m.output.Violations = append(m.output.Violations, Violation{p.Key, peer})
	e.excluded[peer] = true
	shareIndex := e.Announcement.ShareIndex(peer)
	isFromPeer := func(c candidate) bool { return c.sender == peer }
	for _, other := range e.pending {
		delete(other.partials, shareIndex)
		other.candidates = slices.DeleteFunc(other.candidates, isFromPeer)
		other.relay.unverified = slices.DeleteFunc(other.relay.unverified, isFromPeer)
	}
}
