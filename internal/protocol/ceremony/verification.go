package ceremony

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
)

// VerifyJob is the check of one dealing. It is safe to run concurrently with the ceremony.
type VerifyJob struct {
	Dealer      int
	DealingHash chain.Hash

	dealing   []byte
	session   *dkg.Session
	recipient int
	secret    *dkg.EncryptionSecret
}

// VerifyResult is the outcome of a VerifyJob. The caller sets BurnCPU and CheckTime.
type VerifyResult struct {
	Dealer      int
	DealingHash chain.Hash
	Share       dkg.Share
	// Complaint is empty if Share is valid.
	Complaint []byte
	BurnCPU   time.Duration
	CheckTime time.Duration
}

// Run does the cryptographic checks. The caller adds the burn.
func (j VerifyJob) Run() VerifyResult {
	share, complaint := j.session.VerifyDealing(j.Dealer, j.dealing, j.recipient, j.secret)
	return VerifyResult{Dealer: j.Dealer, DealingHash: j.DealingHash, Share: share, Complaint: complaint}
}

// verification schedules the jobs and holds their results. It verifies each dealer's first dealing until the first
// decision, and the agreed dealings after it. A dealer therefore costs at most two burns.
type verification struct {
	*committee
	secret   *dkg.EncryptionSecret
	jobLimit int

	results  map[chain.Hash]VerifyResult
	inFlight []*Message
	// startedDealers holds the dealers with a result or a job.
	startedDealers map[int]bool
	// agreed is nil before the first decision. agreedResultCount of its dealings have a result.
	agreed            []*Message
	agreedResultCount int
	// unsignedComplaints holds the results whose complaint this process has not published yet.
	unsignedComplaints []VerifyResult
}

func newVerification(committee *committee, secret *dkg.EncryptionSecret, jobLimit int) *verification {
	return &verification{
		committee: committee, secret: secret, jobLimit: max(1, jobLimit),
		results: map[chain.Hash]VerifyResult{}, startedDealers: map[int]bool{},
	}
}

// setAgreedDealings takes the first decision, and returns the hashes of the running jobs that it has made useless.
func (v *verification) setAgreedDealings(dealings []*Message) (cancelled []chain.Hash) {
	v.agreed = dealings
	for _, dealing := range dealings {
		if v.hasResult(dealing) {
			v.agreedResultCount++
		}
	}
	v.inFlight = slices.DeleteFunc(v.inFlight, func(dealing *Message) bool {
		isUseless := !slices.Contains(dealings, dealing)
		if isUseless {
			cancelled = append(cancelled, dealing.Hash)
		}
		return isUseless
	})
	return cancelled
}

func (v *verification) countUnstartedJobs(dealings *broadcastRound) int {
	if v.agreed != nil {
		return len(v.agreed) - v.agreedResultCount - len(v.inFlight)
	}
	return dealings.itemCount - len(v.startedDealers)
}

// hasLongBacklog reports whether more than half of the dealings wait for a busy worker. The burns of the second half
// overlap with the agreement.
func (v *verification) hasLongBacklog(dealings *broadcastRound) bool {
	freeWorkerCount := v.jobLimit - len(v.inFlight)
	return v.countUnstartedJobs(dealings)-freeWorkerCount > dealings.itemCount/2
}

// startJobs offers one job per worker, and all jobs once fewer than two per worker are left. The caller then divides them
// among the workers, so that none is idle before the end.
func (v *verification) startJobs(dealings *broadcastRound) (jobs []VerifyJob) {
	limit, unstartedCount := v.jobLimit, v.countUnstartedJobs(dealings)
	if len(v.inFlight)+unstartedCount < 2*v.jobLimit {
		limit = 2*v.jobLimit - 1
	}
	if len(v.inFlight) >= limit || unstartedCount <= 0 {
		return nil
	}
	for _, dealing := range dealings.listBurnOrder() {
		if (v.agreed == nil && v.startedDealers[dealing.Author]) || v.hasResult(dealing) || slices.Contains(v.inFlight, dealing) {
			continue
		}
		v.inFlight, v.startedDealers[dealing.Author] = append(v.inFlight, dealing), true
		jobs = append(jobs, VerifyJob{
			Dealer: dealing.Author, DealingHash: dealing.Hash,
			dealing: dealing.Body, session: v.session, recipient: v.self, secret: v.secret,
		})
		if len(v.inFlight) == limit {
			break
		}
	}
	return jobs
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
	v.addResult(result)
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
