package beacon

import (
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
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
	sender    chain.ValidatorID
	partials  []Partial

	signature Signature
	isValid   bool
	// isKeyInconsistent means that valid partials gave an invalid aggregate, which takes a malformed certificate.
	isKeyInconsistent bool
	// partialValidity is nil unless an aggregate of this round has failed.
	partialValidity map[int]bool
}

func (p *pendingRound) canAggregate() bool {
	return len(p.partials) >= p.epoch.Announcement.Threshold && p.epoch.canProduce(p.Round)
}

func (p *pendingRound) mustSign() bool { return p.needsPartial && p.epoch.canProduce(p.Round) }

func (m *Machine) isDue(p *pendingRound) bool {
	return p.Round <= p.epoch.schedule.GetCurrentRound(m.now.Wall)
}

func (m *Machine) hasJob(p *pendingRound) bool {
	return !p.isClosed && m.isDue(p) && (p.mustSign() || len(p.candidates) > 0 || p.canAggregate())
}

func (m *Machine) queueJob(p *pendingRound) {
	if p.isQueued || !m.hasJob(p) {
		return
	}
	p.isQueued = true
	index := len(m.jobQueue)
	if p.epoch.isCurrent(p.Round, m.now.Wall) {
		index = 0
	}
	m.jobQueue = slices.Insert(m.jobQueue, index, p)
}

// TakeJob returns the most urgent job, or nil. The caller runs it without a lock and passes it to HandleJob. Jobs are
// taken late, so that of the signatures that arrive together only one is verified.
func (m *Machine) TakeJob() *Job {
	for len(m.jobQueue) > 0 {
		p := m.jobQueue[0]
		m.jobQueue[0], m.jobQueue = nil, m.jobQueue[1:]
		// isQueued stays set while the job runs, so a round has one job at a time.
		if p.isQueued = m.hasJob(p); p.isQueued {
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
		job.kind, job.sender, job.signature = jobVerify, p.candidates[0].sender, p.candidates[0].signature
	default:
		job.kind, job.partialValidity = jobAggregate, maps.Clone(p.verifiedPartials)
		for _, shareIndex := range slices.Sorted(maps.Keys(p.partials)) {
			job.partials = append(job.partials, Partial{ShareIndex: shareIndex, Signature: p.partials[shareIndex]})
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
		j.isValid = j.keys.Verify(0, j.round, j.signature)
	case jobAggregate:
		j.aggregatePartials()
	}
}

// aggregatePartials verifies only the aggregate until that fails once, and each partial signature from then on. A round
// therefore costs at most two aggregations and one verification per member.
func (j *Job) aggregatePartials() {
	if j.partialValidity == nil {
		if j.tryAggregate(j.partials[:j.threshold]) {
			return
		}
		j.partialValidity = map[int]bool{}
	}
	var valid []Partial
	for _, partial := range j.partials {
		isValid := j.partialValidity[partial.ShareIndex] || j.keys.Verify(partial.ShareIndex, j.round, partial.Signature)
		if j.partialValidity[partial.ShareIndex] = isValid; isValid {
			valid = append(valid, partial)
		}
		if len(valid) == j.threshold {
			j.isKeyInconsistent = !j.tryAggregate(valid)
			return
		}
	}
}

func (j *Job) tryAggregate(partials []Partial) bool {
	signature, err := j.keys.Aggregate(partials)
	j.signature, j.isValid = signature, err == nil && j.keys.Verify(0, j.round, signature)
	return j.isValid
}

// HandleJob applies the result of a job that has run.
func (m *Machine) HandleJob(now timing.Instant, job *Job) Output {
	m.now = now
	p := job.pending
	p.isQueued = false
	switch {
	case p.isClosed || !m.isDue(p):
	case job.kind == jobSign:
		m.counters.Signed++
		p.ownPartial = &job.signature
		m.releasePartial(p)
	case job.isValid && job.kind == jobVerify:
		m.counters.Received++
		m.completeRound(p, job.signature, false)
	case job.isValid:
		m.counters.Aggregated++
		m.completeRound(p, job.signature, true)
	case job.kind == jobVerify:
		m.excludePeer(p, job.sender)
	case job.isKeyInconsistent:
		clear(p.partials)
	default:
		p.verifiedPartials = job.partialValidity
	}
	for _, shareIndex := range slices.Sorted(maps.Keys(job.partialValidity)) {
		if !job.partialValidity[shareIndex] {
			delete(p.verifiedPartials, shareIndex)
			m.excludePeer(p, p.epoch.Announcement.Members[shareIndex-1].ID)
		}
	}
	m.queueJob(p)
	m.advance()
	return m.takeOutput()
}

// excludePeer discards the signatures of a peer that sent an invalid one for p, and ignores its later ones in that epoch.
func (m *Machine) excludePeer(p *pendingRound, peer chain.ValidatorID) {
	e := p.epoch
	m.counters.InvalidSignatures++
	m.chargePeer(peer, invalidSignatureCost)
	m.output.Violations = append(m.output.Violations, Violation{p.Key, peer})
	e.excluded[peer] = true
	shareIndex := e.Announcement.ShareIndex(peer)
	for _, other := range e.pending {
		delete(other.partials, shareIndex)
		other.candidates = slices.DeleteFunc(other.candidates, func(c candidate) bool { return c.sender == peer })
	}
}
