package ceremony

import (
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
)

// VerifyJob is the check of one dealing. It is safe to run concurrently with the ceremony.
//
// Checks are cheaper in a batch, so a job may also check other dealings in advance. Each of those still gets its own job,
// and so its own full burn, before the member uses the verdict.
type VerifyJob struct {
	Dealer      int
	DealingHash chain.Hash

	// dealings starts with the job's own. The others are checked in advance. They are copies, because the ceremony replaces a Body.
	dealings []Message
	// knownVerdict is set if an earlier job has checked this dealing.
	knownVerdict *dkg.Verdict
	session      *dkg.Session
	recipient    int
	secret       *dkg.EncryptionSecret
}

// VerifyResult is the outcome of a VerifyJob. The caller sets BurnCPU and CheckTime.
type VerifyResult struct {
	Dealer      int
	DealingHash chain.Hash
	// Shares holds all of this member's shares of the dealing. It is empty if any is invalid, and Complaint otherwise.
	Shares    []dkg.Share
	Complaint []byte
	BurnCPU   time.Duration
	CheckTime time.Duration

	batch *batchResult
}

// batchResult is what a job has learned beyond its own verdict.
type batchResult struct {
	advanceVerdicts map[chain.Hash]*dkg.Verdict
	subtotal        *dkg.Subtotal
}

// Run does the cryptographic checks. The caller adds the burn.
func (j VerifyJob) Run() VerifyResult {
	result := VerifyResult{Dealer: j.Dealer, DealingHash: j.DealingHash}
	verdicts, subtotal := j.checkDealings()
	result.Shares = verdicts[0].Shares
	result.Complaint = verdicts[0].Complaint
	if len(verdicts) > 1 {
		result.batch = &batchResult{advanceVerdicts: map[chain.Hash]*dkg.Verdict{}, subtotal: subtotal}
		for index := 1; index < len(verdicts); index++ {
			result.batch.advanceVerdicts[j.dealings[index].Hash] = &verdicts[index]
		}
	}
	return result
}

func (j VerifyJob) checkDealings() ([]dkg.Verdict, *dkg.Subtotal) {
	if j.knownVerdict != nil {
		return []dkg.Verdict{*j.knownVerdict}, nil
	}
	parts := make([]*dkg.Part, len(j.dealings))
	for index, checked := range j.dealings {
		part, err := parsePart(j.session, &checked, j.recipient)
		if err != nil {
			// Only versions 1 and 2 admit a dealing of a wrong size, and their jobs have one dealing.
			_, complaint := j.session.VerifyDealing(checked.Author, checked.Body, j.recipient, j.secret)
			return []dkg.Verdict{{Complaint: complaint}}, nil
		}
		parts[index] = part
	}
	verdicts, subtotal, err := j.session.VerifyParts(j.recipient, j.secret, parts)
	if err != nil {
		// A member whose announced key is not its own starts no job.
		panic(fmt.Errorf("verify the dealing of member %d: %w", j.Dealer, err))
	}
	return verdicts, subtotal
}
