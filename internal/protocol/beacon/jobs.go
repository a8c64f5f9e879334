package beacon

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/threshold"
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
	// ClassPresign signs the next round in advance. It has its own runner, so that no current round waits for it.
	ClassPresign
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
	// jobPresign has a pendingRound that is in no table.
	jobPresign
)

// Job is the cryptography of one step of one round, or the verification of several old ones. It shares no mutable state with the Machine.
type Job struct {
	kind      jobKind
	pending   *pendingRound
	keys      Keys
	committee *committee.Committee
	candidate candidate
	partials  []Partial
	// batch holds the rounds of jobVerifyBatch, and signedRounds their candidates.
	batch        []*pendingRound
	signedRounds []SignedRound
	class        Class
	takenAt      time.Duration
	weightCost   time.Duration

	signature Signature
	// ownPartial is the result of jobSign.
	ownPartial []byte
	isValid    bool
	outcome    threshold.Outcome
	// partialValidity is nil unless an aggregate of this round has failed.
	partialValidity map[int]bool
}

// isPartialWithheld reports whether the partial signature of signer must not be aggregated. This node's own
// may predate an earlier end of the epoch, or its cancellation.
func (p *pendingRound) isPartialWithheld(signer int) bool {
	return signer == p.epoch.position && !p.epoch.canSign(p.Round)
}

func (p *pendingRound) canAggregate() bool {
	e, weight := p.epoch, p.partialWeight
	if p.hasPartial(e.position) && p.isPartialWithheld(e.position) {
		weight -= e.committee.GetWeight(e.position)
	}
	return weight >= e.committee.GetThreshold() && e.canCollect(p.Round)
}

// mayComplete reports whether the round only waits for a job, unless a signature is invalid.
func (p *pendingRound) mayComplete() bool { return len(p.candidates) > 0 || p.canAggregate() }

func (p *pendingRound) mustSign() bool {
	return p.signing.isNeeded && p.epoch.canSign(p.Round) && p.epoch.presigning.runningRound != p.Round
}

func (p *pendingRound) hasJob() bool {
	if p.isClosed || p.isRunning || p.epoch.isEarly(p.Round) {
		return false
	}
	return p.mustSign() || p.mayComplete() || len(p.proxy.unverified) > 0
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
	if class == ClassPresign {
		return m.rounds.takePresignJob()
	}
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
	if job.kind != jobVerify || job.candidate.signer != 0 {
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
	job := &Job{pending: p, keys: p.epoch.Keys, committee: p.epoch.committee, class: class, takenAt: now}
	switch {
	case p.mustSign():
		job.kind = jobSign
		job.ownPartial = p.epoch.presigning.signatures[p.Round]
	case len(p.candidates) > 0:
		job.kind = jobVerify
		job.candidate = p.candidates[0]
	case !p.canAggregate():
		job.kind = jobVerify
		job.candidate = p.proxy.unverified[0]
	default:
		job.kind = jobAggregate
		if p.hasFailedAggregate {
			job.partialValidity = map[int]bool{}
		}
		for _, signer := range slices.DeleteFunc(slices.Sorted(maps.Keys(p.partials)), p.isPartialWithheld) {
			partial := p.partials[signer]
			job.partials = append(job.partials, Partial{Signer: signer, Encoded: partial.encoded})
			if p.hasFailedAggregate && partial.isVerified {
				job.partialValidity[signer] = true
			}
		}
	}
	job.weightCost = job.estimateWeightCost()
	return job
}

// Run does the job's computation.
func (j *Job) Run() {
	switch j.kind {
	case jobSign, jobPresign:
		if j.ownPartial == nil {
			j.ownPartial = j.keys.Sign(j.pending.Round)
		}
	case jobVerify:
		j.isValid = j.verifyCandidate()
	case jobAggregate:
		j.aggregatePartials()
	case jobVerifyBatch:
		j.isValid = j.keys.VerifyRounds(j.signedRounds)
	}
}

func (j *Job) verifyCandidate() bool {
	if j.candidate.signer == 0 {
		return j.keys.Verify(j.pending.Round, j.candidate.signature)
	}
	return len(j.keys.FindInvalid(j.pending.Round, []Partial{{Signer: j.candidate.signer, Encoded: j.candidate.encoded}})) == 0
}

// estimateWeightCost returns the time that the job takes for a member's further shares, which is no sign of overload.
func (j *Job) estimateWeightCost() time.Duration {
	signer := j.candidate.signer
	if j.kind == jobSign && j.ownPartial == nil {
		signer = j.pending.epoch.position
	}
	if signer == 0 {
		return 0
	}
	return time.Duration(j.committee.GetWeight(signer)-1) * shareCost
}

func (j *Job) aggregatePartials() {
	aggregation := threshold.Aggregation[uint64]{
		Keys: j.keys, Committee: j.committee, Subject: j.pending.Round, Partials: j.partials, Validity: j.partialValidity,
	}
	j.signature, j.outcome = aggregation.Run()
	j.partialValidity = aggregation.Validity
}

// HandleJob applies the result of a job that has run.
func (m *Machine) HandleJob(now timing.Instant, job *Job) Output {
	m.setTime(now)
	if job.kind == jobPresign {
		m.rounds.applyPresignJob(job)
		return m.outbox.takeOutput()
	}
	if job.kind == jobVerifyBatch {
		m.rounds.applyBatch(job)
		return m.HandleTimer(now)
	}
	p := job.pending
	p.isRunning = false
	if job.class == ClassForeground && job.kind != jobAggregate {
		m.load.addLagSample(max(0, now.Monotonic-job.takenAt-job.weightCost))
	}
	switch {
	case job.kind == jobVerify && !job.isValid:
		m.rounds.excludePeer(p, job.candidate.sender)
	case p.isClosed || p.epoch.isEarly(p.Round):
	case job.kind == jobSign:
		m.outbox.counters.Signed++
		p.signing.signature = job.ownPartial
		m.signer.sendPartial(p)
		if p.proxy.servesLinks {
			m.collector.proxyHeldPartials(p)
		}
	case job.kind == jobVerify && job.candidate.signer != 0:
		m.collector.handleVerifiedPartial(p, job.candidate)
	case job.kind == jobVerify:
		m.outbox.counters.Received++
		m.rounds.completeRound(p, job.candidate.signature, false)
	case job.outcome == threshold.OutcomeSigned:
		m.outbox.counters.Aggregated++
		m.rounds.completeRound(p, job.signature, true)
	case job.outcome == threshold.OutcomeInconsistentKey:
		clear(p.partials)
		p.partialWeight = 0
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
	for _, signer := range slices.Sorted(maps.Keys(validity)) {
		if !validity[signer] {
			t.excludePeer(p, p.epoch.Announcement.Members[signer-1].ID)
		} else if p.hasPartial(signer) {
			p.putPartial(signer, heldPartial{encoded: p.partials[signer].encoded, isVerified: true})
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
	signer := e.positions[peer]
	isFromPeer := func(c candidate) bool { return c.sender == peer }
	for _, other := range e.pending {
		other.deletePartial(signer)
		other.candidates = slices.DeleteFunc(other.candidates, isFromPeer)
		other.proxy.unverified = slices.DeleteFunc(other.proxy.unverified, isFromPeer)
	}
}
