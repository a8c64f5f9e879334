package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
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

type verificationState struct {
	results  map[chain.Hash]VerifyResult
	inFlight map[chain.Hash]bool
	// startedDealers holds the dealers with a result or a job in flight.
	startedDealers map[int]bool
	// unsignedComplaints holds the results whose complaint this process has not published yet.
	unsignedComplaints []VerifyResult
	recoveries         map[chain.Hash]*recovery
	// isAgreedCountCurrent means that the summary counts the agreed dealings, and no result was added since.
	isAgreedCountCurrent bool
}

func newVerificationState() verificationState {
	return verificationState{
		results:        map[chain.Hash]VerifyResult{},
		inFlight:       map[chain.Hash]bool{},
		startedDealers: map[int]bool{},
		recoveries:     map[chain.Hash]*recovery{},
	}
}

func (v *verificationState) addResult(result VerifyResult) {
	delete(v.inFlight, result.DealingHash)
	v.results[result.DealingHash] = result
	v.startedDealers[result.Dealer] = true
	v.isAgreedCountCurrent = false
	if len(result.Complaint) > 0 {
		v.unsignedComplaints = append(v.unsignedComplaints, result)
	}
}

func (v *verificationState) hasResult(dealing *Message) bool {
	_, ok := v.results[dealing.Hash]
	return ok
}

func (c *Ceremony) newDealingRound() *broadcastRound {
	return c.newBroadcastRound(broadcastRound{
		stage:       StageDealings,
		itemKind:    KindDealing,
		window:      c.config.DealingWindow,
		isValidItem: func(*Message) bool { return true },
		isAwaited:   func(int) bool { return true },
	})
}

func (c *Ceremony) deal() {
	if c.summary.DealingHash != nil {
		return
	}
	if !c.hasSigned(KindDealing) && c.canSign(KindDealing) {
		c.sign(Message{Kind: KindDealing, Body: c.session.Deal(c.self, c.config.Key.DealingSeed())})
	}
	if own := c.transcript.listByAuthor(KindDealing, c.self); len(own) > 0 {
		c.summary.DealingHash, c.isSummaryDirty = own[0].Hash[:], true
	}
}

// HandleResult takes the result of a job from Output.Jobs.
func (c *Ceremony) HandleResult(now timing.Instant, result VerifyResult) Output {
	c.setClock(now)
	if c.verification.inFlight[result.DealingHash] {
		c.verification.addResult(result)
		c.storeResult(result)
		c.summary.BurnCpuNanoseconds += int64(result.BurnCPU)
		c.summary.CheckNanoseconds += int64(result.CheckTime)
		c.isSummaryDirty = true
	}
	return c.advance()
}

// scheduleJobs verifies each dealer's first dealing until the first decision, and the agreed dealings after it. A
// dealer therefore costs at most two burns.
func (c *Ceremony) scheduleJobs() {
	isUseless := c.success == nil && (c.failure != nil || c.isExpired())
	if !c.isStarted || c.isStandby || c.keyError != nil || isUseless || c.isVerified() {
		return
	}
	state := &c.verification
	for _, dealing := range c.dealings.decidedItems {
		if len(state.inFlight) < c.config.JobLimit && !state.hasResult(dealing) && !state.inFlight[dealing.Hash] {
			c.startJob(dealing)
		}
	}
	if c.dealings.decidedItems != nil {
		return
	}
	for dealer := 1; dealer <= c.memberCount() && len(state.inFlight) < c.config.JobLimit; dealer++ {
		if dealing := c.dealings.items[dealer]; dealing != nil && !state.startedDealers[dealer] {
			c.startJob(dealing)
		}
	}
}

func (c *Ceremony) startJob(dealing *Message) {
	c.verification.inFlight[dealing.Hash] = true
	c.verification.startedDealers[dealing.Author] = true
	c.output.Jobs = append(c.output.Jobs, VerifyJob{
		Dealer: dealing.Author, DealingHash: dealing.Hash,
		dealing: dealing.Body, session: c.session, recipient: c.self, secret: c.config.Key.EncryptionSecret(),
	})
}

// updateVerifiedCount counts all results until the first decision, and those of the agreed dealings after it.
func (c *Ceremony) updateVerifiedCount() {
	if c.verification.isAgreedCountCurrent {
		return
	}
	count := len(c.verification.results)
	if c.dealings.decidedItems != nil {
		count, c.verification.isAgreedCountCurrent = 0, true
		for _, dealing := range c.dealings.decidedItems {
			if c.verification.hasResult(dealing) {
				count++
			}
		}
	}
	if uint32(count) != c.summary.VerifiedCount {
		c.summary.VerifiedCount, c.isSummaryDirty = uint32(count), true
	}
}

// isVerified reports whether this member has a result for every agreed dealing.
func (c *Ceremony) isVerified() bool {
	return c.dealings.decidedItems != nil && int(c.summary.VerifiedCount) == len(c.dealings.decidedItems)
}
