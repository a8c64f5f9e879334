package ceremony

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
)

// minChecksPerBurn is the shortest burn, in durations of a check, with which dealings are screened. That adds at most 1%.
const minChecksPerBurn = 50

// A job of version 3 also checks minAdvanceCount to maxAdvanceCount waiting dealings. Fewer would save little, and so would
// more.
const (
	minAdvanceCount = 32
	maxAdvanceCount = 512
)

// With a burn below shortBurn the checks are the whole cost, and a batch halves them. So while dealings arrive, a job waits
// until it has a third of them or awaitedBatchSize, which a core checks in less time than the agreement takes.
const (
	shortBurn        = time.Millisecond
	awaitedBatchSize = 256
)

// verification schedules the jobs and holds their results. It verifies each dealer's first dealing until the first
// decision, and the agreed dealings after it. A dealer therefore costs at most two burns.
//
// With threshold dealers, only the uncontested dealings of primary dealers start before the decision. A late dealing can
// displace any other, so malicious members could otherwise waste a burn for each of their own.
type verification struct {
	*parameters
	secret   *dkg.EncryptionSecret
	jobLimit int
	burn     time.Duration

	results  map[chain.Hash]VerifyResult
	inFlight []*Message
	// isEnabled is false while this member must not burn.
	isEnabled bool
	// awaitsDealings is true while this member expects further dealings for its own value.
	awaitsDealings bool
	// queue holds the dealings without a job. Those after sealedCount arrived since the last result, and ascend by dealer.
	// So a late dealing cannot overtake the others, and its dealer's second one has time to turn up.
	queue       []*Message
	sealedCount int
	// contested holds the dealings that left the queue because their dealer has signed another. They are burned last.
	contested   []*Message
	dealerCount int
	// offered holds, by dealer and in the order of their arrival, the dealings that may start before the decision.
	offered map[int][]*Message
	// startedDealers holds the dealers with a result or a job.
	startedDealers map[int]bool
	// agreed is nil before the first decision. agreedResultCount of its dealings have a result.
	agreed            []*Message
	agreedResultCount int
	// unscreened holds the agreed dealings that screenDealing has yet to check, with runCheck.
	unscreened []*Message
	runCheck   func(VerifyJob) VerifyResult
	// advanceVerdicts has an entry for each dealing that a job checks in advance. It is nil until that job's result.
	advanceVerdicts map[chain.Hash]*dkg.Verdict
	// unsignedComplaints holds the results whose complaint this process has not published yet.
	unsignedComplaints []VerifyResult
}

func newVerification(parameters *parameters, config Config) *verification {
	v := &verification{
		parameters: parameters, secret: config.Key.EncryptionSecret(), jobLimit: max(1, config.JobLimit), burn: config.Burn, runCheck: config.RunCheck,
		results: map[chain.Hash]VerifyResult{}, offered: map[int][]*Message{}, startedDealers: map[int]bool{},
		advanceVerdicts: map[chain.Hash]*dkg.Verdict{},
	}
	if v.runCheck == nil {
		v.runCheck = VerifyJob.Run
	}
	return v
}

// offerDealing takes each dealing that is added to the transcript, as a part and again when it is whole.
func (v *verification) offerDealing(dealing *Message) {
	dealings := v.offered[dealing.Author]
	if !v.dealers.isPrimary(dealing.Author) || slices.Contains(dealings, dealing) {
		return
	}
	dealings = append(dealings, dealing)
	v.offered[dealing.Author] = dealings
	first := dealings[0]
	if len(dealings) == 1 {
		v.dealerCount++
	}
	switch {
	case v.agreed != nil || v.startedDealers[first.Author]:
	case len(dealings) == 1:
		index, _ := slices.BinarySearchFunc(v.queue[v.sealedCount:], first.Author, compareAuthor)
		v.queue = slices.Insert(v.queue, v.sealedCount+index, first)
	case len(dealings) == 2 && v.dealers.isThreshold:
		v.removeQueued(slices.Index(v.queue, first))
	case len(dealings) == 2:
		v.contested = append(v.contested, v.removeQueued(slices.Index(v.queue, first)))
	}
}

func (v *verification) removeQueued(index int) *Message {
	dealing := v.queue[index]
	v.queue = slices.Delete(v.queue, index, index+1)
	if index < v.sealedCount {
		v.sealedCount--
	}
	return dealing
}

// setAgreedDealings takes the first decision, and returns the hashes of the running jobs that it has made useless.
func (v *verification) setAgreedDealings(dealings []*Message) (cancelled []chain.Hash) {
	v.agreed = dealings
	v.queue = nil
	v.sealedCount = 0
	v.contested = nil
	for _, dealing := range dealings {
		if v.hasResult(dealing) {
			v.agreedResultCount++
		}
		if !v.isStarted(dealing) {
			v.queue = append(v.queue, dealing)
		}
	}
	v.unscreened = slices.Clone(v.queue)
	v.inFlight = slices.DeleteFunc(v.inFlight, func(dealing *Message) bool {
		isUseless := !slices.Contains(dealings, dealing)
		if isUseless {
			cancelled = append(cancelled, dealing.Hash)
		}
		return isUseless
	})
	return cancelled
}

func (v *verification) countUnfinishedJobs() int {
	return len(v.inFlight) + len(v.queue) + len(v.contested)
}

// hasLongBacklog reports whether more than half of the dealings wait for a busy worker. The burns of the second half
// outlast the agreement, so waiting costs no time until then.
func (v *verification) hasLongBacklog() bool {
	return v.isEnabled && !v.isAwaitingBatch() && v.countUnfinishedJobs()-v.jobLimit > v.dealerCount/2
}

// isAwaitingBatch reports whether the next job would check too few dealings, and more are coming.
func (v *verification) isAwaitingBatch() bool {
	batchSize := min(awaitedBatchSize, v.memberCount/3)
	if v.burn >= shortBurn || !v.awaitsDealings || !v.hasDealingDigests() || batchSize <= minAdvanceCount {
		return false
	}
	return len(v.queue) > 0 && len(v.queue) < batchSize+v.jobLimit && v.advanceVerdicts[v.queue[0].Hash] == nil
}

// startJobs offers one job per worker, and all jobs once fewer than two per worker are left. The caller then divides them
// among the workers, so that none is idle before the end.
func (v *verification) startJobs() (jobs []VerifyJob) {
	limit := v.countUnfinishedJobs()
	// Few jobs are left at the start too. Dealers with two dealings could waste them all, which is more than a value may cost.
	if limit >= 2*v.jobLimit || v.awaitsDealings {
		limit = min(limit, v.jobLimit)
	}
	for v.isEnabled && len(v.inFlight) < limit && !v.isAwaitingBatch() {
		if len(v.queue) == 0 {
			v.queue = append(v.queue, v.contested[0])
			v.contested = v.contested[1:]
		}
		dealing := v.removeQueued(0)
		v.inFlight = append(v.inFlight, dealing)
		v.startedDealers[dealing.Author] = true
		job := v.buildJob(dealing)
		if job.knownVerdict == nil && v.announcement.ProtocolVersion >= chain.ProtocolVersion3 {
			job.dealings = append(job.dealings, v.takeAdvanceDealings()...)
		}
		jobs = append(jobs, job)
	}
	return jobs
}

func (v *verification) buildJob(dealing *Message) VerifyJob {
	return VerifyJob{
		Dealer: dealing.Author, DealingHash: dealing.Hash,
		dealings: []Message{*dealing}, knownVerdict: v.advanceVerdicts[dealing.Hash],
		session: v.session, recipient: v.self, secret: v.secret,
	}
}

// takeAdvanceDealings selects from the end of the queue, whose jobs start only after the verdicts have arrived. It leaves
// the other workers their fraction of the queue.
func (v *verification) takeAdvanceDealings() (dealings []Message) {
	limit := min(max(len(v.queue)/v.jobLimit, minAdvanceCount), maxAdvanceCount)
	for index := len(v.queue) - 1; index >= v.jobLimit-1 && len(dealings) < limit; index-- {
		if _, isTaken := v.advanceVerdicts[v.queue[index].Hash]; !isTaken {
			dealings = append(dealings, *v.queue[index])
		}
	}
	if len(dealings) < minAdvanceCount {
		return nil
	}
	for _, dealing := range dealings {
		v.advanceVerdicts[dealing.Hash] = nil
	}
	return dealings
}

// screenDealing runs after each job. It checks the last dealing of the queue that it has not checked before, and moves it to
// the front if it is invalid. A member thus finds all cheaters in the first half of its burns, so its complaints count
// even if it is slower than the others. Only the order changes: every result still comes from a job, with its full burn.
func (v *verification) screenDealing(finished VerifyResult) {
	if len(v.unscreened) == 0 || finished.BurnCPU <= minChecksPerBurn*finished.CheckTime {
		return
	}
	dealing := v.unscreened[len(v.unscreened)-1]
	v.unscreened = v.unscreened[:len(v.unscreened)-1]
	if index := slices.Index(v.queue, dealing); index > 0 && len(v.runCheck(v.buildJob(dealing)).Complaint) > 0 {
		v.removeQueued(index)
		v.queue = slices.Insert(v.queue, 0, dealing)
	}
}

// finishJob reports whether the result belongs to a running job.
func (v *verification) finishJob(result VerifyResult) bool {
	index := slices.IndexFunc(v.inFlight, func(dealing *Message) bool { return dealing.Hash == result.DealingHash })
	if index < 0 {
		return false
	}
	v.inFlight = slices.Delete(v.inFlight, index, index+1)
	if v.agreed != nil {
		v.agreedResultCount++
	}
	if result.batch != nil {
		maps.Copy(v.advanceVerdicts, result.batch.advanceVerdicts)
		result.batch = nil // It refers to the dealings' bodies.
	}
	v.addResult(result)
	v.sealedCount = len(v.queue)
	return true
}

func (v *verification) addResult(result VerifyResult) {
	v.results[result.DealingHash] = result
	v.startedDealers[result.Dealer] = true
	if len(result.Complaint) > 0 {
		v.unsignedComplaints = append(v.unsignedComplaints, result)
	}
}

func (v *verification) hasResult(dealing *Message) bool {
	_, ok := v.results[dealing.Hash]
	return ok
}

func (v *verification) isStarted(dealing *Message) bool {
	return v.hasResult(dealing) || slices.Contains(v.inFlight, dealing)
}

// countResults counts all results until the first decision, and those of the agreed dealings after it.
func (v *verification) countResults() int {
	if v.agreed != nil {
		return v.agreedResultCount
	}
	return len(v.results)
}

// isComplete reports whether every agreed dealing has a result.
func (v *verification) isComplete() bool {
	return v.agreed != nil && v.agreedResultCount == len(v.agreed)
}
