package beacon

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// priority orders the cryptography of rounds. A lower value goes first.
type priority uint8

const (
	priorityCurrent priority = iota
	// priorityUrgent is for a round that a client of this node or of a peer waits for.
	priorityUrgent
	priorityBackfill
	priorityCount
)

// Class selects the jobs of one runner.
type Class uint8

const (
	// ClassForeground holds the current rounds, and then those that a client waits for. They go before the burns.
	ClassForeground Class = iota
	// ClassBackground holds backfill, for this node or for a peer. It yields to the burns and to a chain node.
	ClassBackground
)

// computePriority treats the newest rounds of a clock-paced epoch like those of a chain-paced one. Otherwise an overload
// that delays rounds by one period would turn all of them into backfill.
func (e *epochState) computePriority(round uint64, isUrgent bool) priority {
	dueRound := e.marks.due
	switch {
	case round > dueRound || dueRound-round < currentRoundCount || e.hasTimers(round):
		return priorityCurrent
	case isUrgent:
		return priorityUrgent
	}
	return priorityBackfill
}

// jobQueue holds the pending rounds that may have a job, in one list per priority. A round whose priority has risen is in
// several lists. Current rounds are ordered by descending epoch and ascending round, so that in a burst the first ones
// complete before the last ones are signed. The other lists are FIFO.
type jobQueue [priorityCount][]*pendingRound

func (q *jobQueue) pushRound(p *pendingRound, level priority) {
	if p.isQueued[level] {
		return
	}
	p.isQueued[level] = true
	index := len(q[level])
	if level == priorityCurrent {
		index, _ = slices.BinarySearchFunc(q[level], p, func(a, b *pendingRound) int {
			return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(a.Round, b.Round))
		})
	}
	q[level] = slices.Insert(q[level], index, p)
}

// popRound returns the first round of class, or nil.
func (q *jobQueue) popRound(class Class) *pendingRound {
	for level := range priorityCount {
		isBackground := level == priorityBackfill
		if isBackground == (class == ClassBackground) && len(q[level]) > 0 {
			p := q[level][0]
			q[level][0] = nil
			q[level] = q[level][1:]
			p.isQueued[level] = false
			return p
		}
	}
	return nil
}

type jobKind uint8

const (
	jobSign jobKind = iota
	jobVerify
	jobAggregate
	// jobVerifyBatch checks group signatures of one sender, so a failure needs no search for the invalid one.
	jobVerifyBatch
)

// Job is the cryptography of one step of one round, or the verification of several old ones. It shares no mutable state with the Machine.
type Job struct {
	kind      jobKind
	pending   *pendingRound
	keys      Keys
	threshold int
	candidate candidate
	partials  []Partial
	// batch holds the rounds of jobVerifyBatch, and signedRounds their candidates.
	batch        []*pendingRound
	signedRounds []SignedRound
	class        Class
	takenAt      time.Duration

	signature Signature
	isValid   bool
	// isKeyInconsistent means that valid partials gave an invalid aggregate, which takes a malformed certificate.
	isKeyInconsistent bool
	// partialValidity is nil unless an aggregate of this round has failed.
	partialValidity map[int]bool
}

// isPartialWithheld reports whether the partial signature of shareIndex must not be aggregated. This node's own
// may predate an earlier end of the epoch, or its cancellation.
func (p *pendingRound) isPartialWithheld(shareIndex int) bool {
	return shareIndex == p.epoch.ShareIndex && !p.epoch.canSign(p.Round)
}

func (p *pendingRound) canAggregate() bool {
	e, partialCount := p.epoch, len(p.partials)
	if p.hasPartial(e.ShareIndex) && p.isPartialWithheld(e.ShareIndex) {
		partialCount--
	}
	return committee.Weight(partialCount) >= e.committee.GetThreshold() && e.canCollect(p.Round)
}

// mayComplete reports whether the round only waits for a job, unless a signature is invalid.
func (p *pendingRound) mayComplete() bool { return len(p.candidates) > 0 || p.canAggregate() }

func (p *pendingRound) mustSign() bool { return p.signing.isNeeded && p.epoch.canSign(p.Round) }

func (p *pendingRound) hasJob() bool {
	if p.isClosed || p.isRunning || p.epoch.isEarly(p.Round) {
		return false
	}
	return p.mustSign() || p.mayComplete() || len(p.relay.unverified) > 0
}

func (t *roundTable) queueJob(p *pendingRound) {
	if p.hasJob() {
		t.jobs.pushRound(p, p.epoch.computePriority(p.Round, p.isUrgent))
	}
}

// HasBackgroundJobs reports whether TakeJob may return a job of ClassBackground.
func (m *Machine) HasBackgroundJobs() bool { return len(m.rounds.jobs[priorityBackfill]) > 0 }

// TakeJob returns the most urgent job of class, or nil. The caller runs it without a lock and passes it to HandleJob. Jobs
// are taken late, so that of the signatures that arrive together only one is verified.
func (m *Machine) TakeJob(class Class) *Job {
	for p := m.rounds.jobs.popRound(class); p != nil; p = m.rounds.jobs.popRound(class) {
		if p.hasJob() {
			p.isRunning = true
			job := newJob(p, class, m.now.Monotonic)
			if class == ClassBackground {
				m.rounds.extendToBatch(job)
			}
			return job
		}
	}
	return nil
}

// extendToBatch adds the next queued rounds to the verification of a group signature, while they have the same sender.
func (t *roundTable) extendToBatch(job *Job) {
	if job.kind != jobVerify || job.candidate.shareIndex != 0 {
		return
	}
	batch := []*pendingRound{job.pending}
	for len(batch) < maxVerifiedCount && len(t.jobs[priorityBackfill]) > 0 {
		p := t.jobs[priorityBackfill][0]
		hasSameSender := len(p.candidates) > 0 && p.candidates[0].sender == job.candidate.sender
		if !hasSameSender || p.epoch != job.pending.epoch || !p.hasJob() {
			break
		}
		t.jobs.popRound(ClassBackground)
		p.isRunning = true
		batch = append(batch, p)
	}
	if len(batch) == 1 {
		return
	}
	job.kind = jobVerifyBatch
	job.batch = batch
	for _, p := range batch {
		job.signedRounds = append(job.signedRounds, SignedRound{Round: p.Round, Signature: p.candidates[0].signature})
	}
}

func newJob(p *pendingRound, class Class, now time.Duration) *Job {
	job := &Job{pending: p, keys: p.epoch.Keys, threshold: int(p.epoch.committee.GetThreshold()), class: class, takenAt: now}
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
		for _, shareIndex := range slices.DeleteFunc(slices.Sorted(maps.Keys(p.partials)), p.isPartialWithheld) {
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
		j.signature = j.keys.Sign(j.pending.Round)
	case jobVerify:
		j.isValid = j.keys.Verify(j.candidate.shareIndex, j.pending.Round, j.candidate.signature)
	case jobAggregate:
		j.aggregatePartials()
	case jobVerifyBatch:
		j.isValid = j.keys.VerifyRounds(j.signedRounds)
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
		isValid := j.partialValidity[partial.ShareIndex] || j.keys.Verify(partial.ShareIndex, j.pending.Round, partial.Signature)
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
	j.isValid = err == nil && j.keys.Verify(0, j.pending.Round, signature)
}

// HandleJob applies the result of a job that has run.
func (m *Machine) HandleJob(now timing.Instant, job *Job) Output {
	m.setTime(now)
	if job.kind == jobVerifyBatch {
		m.rounds.applyBatch(job)
		return m.HandleTimer(now)
	}
	p := job.pending
	p.isRunning = false
	if job.class == ClassForeground && job.kind != jobAggregate {
		m.load.addLagSample(now.Monotonic - job.takenAt)
	}
	switch {
	case job.kind == jobVerify && !job.isValid:
		m.rounds.excludePeer(p, job.candidate.sender)
	case p.isClosed || p.epoch.isEarly(p.Round):
	case job.kind == jobSign:
		m.outbox.counters.Signed++
		p.signing.signature = &job.signature
		m.signer.sendPartial(p)
		if p.relay.servesLinks {
			m.collector.relayHeldPartials(p)
		}
	case job.kind == jobVerify && job.candidate.shareIndex != 0:
		m.collector.handleVerifiedPartial(p, job.candidate)
	case job.kind == jobVerify:
		m.outbox.counters.Received++
		m.rounds.completeRound(p, job.candidate.signature, false)
	case job.isValid:
		m.outbox.counters.Aggregated++
		m.rounds.completeRound(p, job.signature, true)
	case job.isKeyInconsistent:
		clear(p.partials)
	default:
		p.hasFailedAggregate = true
	}
	m.rounds.applyPartialValidity(p, job.partialValidity)
	if len(m.rounds.jobs[priorityCurrent]) > 0 {
		m.rounds.restartLaterTimers(p)
	}
	m.rounds.queueJob(p)
	return m.HandleTimer(now)
}

func (t *roundTable) applyBatch(job *Job) {
	if !job.isValid {
		t.excludePeer(job.pending, job.candidate.sender)
	}
	for index, p := range job.batch {
		p.isRunning = false
		if job.isValid && !p.isClosed && !p.epoch.isEarly(p.Round) {
			t.outbox.counters.Received++
			t.completeRound(p, job.signedRounds[index].Signature, false)
		}
		t.queueJob(p)
	}
}

func (t *roundTable) applyPartialValidity(p *pendingRound, validity map[int]bool) {
	for _, shareIndex := range slices.Sorted(maps.Keys(validity)) {
		if !validity[shareIndex] {
			t.excludePeer(p, p.epoch.Announcement.Members[shareIndex-1].ID)
		} else if p.hasPartial(shareIndex) {
			p.partials[shareIndex] = heldPartial{signature: p.partials[shareIndex].signature, isVerified: true}
		}
	}
}

// excludePeer discards the signatures of a peer that sent an invalid one for p, and ignores its later ones in that epoch.
func (t *roundTable) excludePeer(p *pendingRound, peer chain.ValidatorID) {
	e := p.epoch
	t.outbox.counters.InvalidSignatures++
	t.outbox.chargePeer(peer, invalidSignatureCost)
	t.outbox.Violations = append(t.outbox.Violations, Violation{p.Key, peer})
	e.excluded[peer] = true
	shareIndex := e.Announcement.ShareIndex(peer)
	isFromPeer := func(c candidate) bool { return c.sender == peer }
	for _, other := range e.pending {
		delete(other.partials, shareIndex)
		other.candidates = slices.DeleteFunc(other.candidates, isFromPeer)
		other.relay.unverified = slices.DeleteFunc(other.relay.unverified, isFromPeer)
	}
}
