//go:build e2e

package ceremonysim

import (
	"cmp"
	"path"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// withheldSupport makes every quorum depend on all honest members, some of which have no link to each other.
const withheldSupport = `missing_links=2 fetch_reply.delay=never confirmation.delay=never
	prevote/1.delay=never precommit/1.delay=never round_change/1.delay=never
	prevote/2.delay=never precommit/2.delay=never round_change/2.delay=never `

// worstPlans holds attacks, most of them results of TestSearch, each with a seed at which it was effective.
var worstPlans = []struct {
	name string
	seed uint64
	// positions is omitted with -sim.large, where the seed draws the faulty members.
	positions, text string
}{
	{"late_liveness_replies", 0, "leading/1=2 leading/2=2", withheldSupport +
		`proposal/1.delay=never proposal/2.delay=never liveness_reply.delay=3s liveness_reply.growth=1.9`},
	{"inflated_latency", 973, "leading/2=f", `missing_links=2 clock_skew=100ms slow_commit=200ms victims=proposers/1
		dealing.delay=22s fetch_reply.delay=never inventory_request.delay=4s inventory_request.from=half
		liveness_reply.delay=2.5s liveness_reply.growth=1.3 prevote/1.delay=never prevote/1.to=half prevote/2.conflict=all
		precommit/2.delay=3s views=view_inflation script=confirmation_and_abort voter=eager_votes voter.from=last`},
	{"skipped_proposers", 490, "leading/1=4 leading/2=half", `missing_links=2 slow_commit=200ms views=view_inflation
		bad_shares=accomplice bad_shares.from=second_half dealing.delay=29s prevote/1.delay=never proposer=early_proposer
		report.conflict=all`},
	{"lone_suspicions", 5, "leading/1=1", `missing_links=2 views=view_inflation prevote/1.delay=never precommit/1.delay=never
		dealing.conflict=half proposal/1.conflict=half`},
	{"late_conflicting_dealings", 888, "leading/1=1 leading/2=1", `missing_links=2 batch.delay=1s dealing.delay=29s
		dealing.conflict=last script=two_dealings fetch_reply.delay=never fetch_reply.to=second_half proposal/1.delay=300ms
		report.delay=never round_change/1.conflict=last round_change/1.delay=600ms voter=double_votes voter.from=half`},
	{"dealings_after_the_window", 305, "leading/1=1", `dealing.delay=never proposer=wasteful_proposer victims=proposers/1
		batch.delay=never batch.to=last inventory.delay=never inventory.to=all_but_one report.conflict=one
		liveness_reply.delay=29s liveness_reply.to=all_but_one missing_links=2`},
	{"split_values", 191, "leading/1=1 leading/2=1", `missing_links=2 dealing.conflict=all_but_f
		bad_shares=accomplice bad_shares.from=all_but_one complaint.delay=29s complaint.to=second_half fetch_reply.delay=2s
		inventory.delay=800ms inventory_request.after=view/2 inventory_request.delay=0s prevote/2.delay=never proposal/2.conflict=f+1`},
	{"late_complaints", 0, "leading/2=2", withheldSupport + `bad_shares=accomplice report.delay=never
		complaint.after=prevote/2 complaint.delay=0s complaint.to=half proposal/2.conflict=half`},
	{"late_dealings_and_split_views", 0, "leading/2=2", `missing_links=2 dealing.after=dealing dealing.delay=29s
		split_views=half split_views.stages=second`},
	{"withheld_liveness_replies", 4, "", `missing_links=1 slow_commit=200ms dealing.after=view/1 dealing.conflict=f+1 dealing.delay=0s
		liveness_reply.after=precommit/2 liveness_reply.delay=800ms liveness_reply.to=f+1
		prevote/1.conflict=f+1 prevote/1.delay=15s proposal/1.conflict=all_but_f`},
}

// maxPlanDelays bounds the delay apart from the burns of the faulty members' dealings, for the positions of worstPlans at the
// default size. That of version 3 is the target of docs/performance/ceremony.md.
var maxPlanDelays = map[uint32]time.Duration{
	chain.ProtocolVersion: time.Minute, chain.ProtocolVersion2: 10 * time.Second, chain.ProtocolVersion3: 15 * time.Second,
}

// G12 allows one burn for each faulty member, whose dealing can arrive when the workers have long been idle.
// With -sim.large -sim.seeds=0-99 -v the test prints the figures of docs/performance/ceremony.md.
func TestWorstPlansStayWithinLimits(t *testing.T) {
	runVersions(t, selectProtocolVersions(1, 2, 3), []int{1, 16}, func(t *testing.T, base trial) {
		runWorstPlans(t, base, func(result trialResult) time.Duration {
			faultBurnTime := time.Duration(result.faultyCount) * cmp.Or(result.burn, defaultTiming.burn) / time.Duration(result.scaleWorkerCount())
			return maxPlanDelays[result.protocolVersion] + faultBurnTime
		})
	})
}

// worstLongBurnTrials holds results of TestSearch in version 3, with the burn of 512 seats and equal weights.
var worstLongBurnTrials = []struct {
	name        string
	seed        uint64
	dealers     chain.Dealers
	faultyOrder faultyOrder
	text        string
}{
	{"wasted_burn_and_split_views", 97, chain.DealersAll, lightestFaulty, `bad_shares=accomplice clock_skew=500ms dealing.conflict=all_but_f
		proposal/2.delay=never proposal/2.to=all_but_f report.delay=never split_views=all_but_f voter=useless_first_prevotes`},
	{"split_views_in_both_stages", 981, chain.DealersThreshold, heaviestFaulty, `batch.delay=22s batch.to=last dealing.conflict=one
		dealing.conflict.from=half proposal/1.delay=1s proposal/1.to=f+1 proposal/2.delay=4s proposal/2.to=all_but_f
		split_views=half split_views.delay=200ms split_views.stages=second voter=eager_votes`},
	{"unasked_dealers_replace_conflicting_ones", 325, chain.DealersThreshold, randomFaulty, `inventory_request.delay=never script=two_dealings
		split_views=one split_views.stages=second views=view_inflation`},
}

// The burns of 512 seats outlast the dealing window, so late dealings cost nothing, and worstPlans must meet the target. The voting
// rules still let a value waste one burn per worker, with which worstLongBurnTrials can miss it; see journal/adversarial-search.md.
func TestWorstPlansWithLongBurnsWasteAtMostOneBurn(t *testing.T) {
	const burn = 8500 * time.Millisecond
	computeLimit := func(result trialResult) time.Duration {
		workerCount := result.scaleWorkerCount()
		return maxPlanDelays[chain.ProtocolVersion3] + time.Duration(min(result.surplusBurnCount, workerCount))*burn/time.Duration(workerCount)
	}
	runVersions(t, []uint32{chain.ProtocolVersion3}, []int{4}, func(t *testing.T, base trial) {
		base.burn = burn
		runWorstPlans(t, base, func(trialResult) time.Duration { return maxPlanDelays[chain.ProtocolVersion3] })
		for _, worst := range worstLongBurnTrials {
			t.Run(worst.name, func(t *testing.T) {
				base.weightProfile, base.dealers, base.faultyOrder = equalWeights, worst.dealers, worst.faultyOrder
				base.plan = mustSucceed(parsePlan(worst.text + " leading/1=2 leading/2=2"))
				checkPlanDelays(t, base, worst.seed, computeLimit)
			})
		}
	})
}

func checkPlanDelays(t *testing.T, planned trial, firstSeed uint64, computeLimit func(trialResult) time.Duration) {
	for _, result := range runPlanSeeds(t, planned, sim.SeedRange{First: firstSeed, Count: 4}) {
		if limit := computeLimit(result); !*largeFlag && result.getDelay() > limit {
			t.Errorf("expected a delay of at most %v: %v", limit, result)
		}
	}
}

// runWorstPlans uses both kinds of dealers in version 3, unless -sim.dealers selects one.
func runWorstPlans(t *testing.T, base trial, computeLimit func(trialResult) time.Duration) {
	dealerKinds := []chain.Dealers{base.dealers}
	if base.protocolVersion >= chain.ProtocolVersion3 && *dealersFlag == "" {
		dealerKinds = append(dealerKinds, chain.DealersThreshold)
	}
	for _, dealers := range dealerKinds {
		for _, worst := range worstPlans {
			t.Run(path.Join(worst.name, string(dealers)), func(t *testing.T) {
				planned := base
				planned.dealers = dealers
				planned.plan = mustSucceed(parsePlan(worst.text + " " + worst.positions))
				if *largeFlag {
					planned.plan = mustSucceed(parsePlan(worst.text))
					planned.memberCount = fullSize
				}
				checkPlanDelays(t, planned, worst.seed, computeLimit)
			})
		}
	}
}

// A member without a link to one honest member needs a malicious reply for its quorum. Only a large committee has enough
// views for those replies to inflate its timeouts past the deadline.
func TestLateLivenessRepliesDoNotStopTheKey(t *testing.T) {
	runSettings(t, []int{1}, func(t *testing.T, base trial) {
		base.plan = mustSucceed(parsePlan(worstPlans[0].text))
		base.memberCount = fullSize
		for _, result := range runPlanSeeds(t, base, sim.SeedRange{Count: 3}) {
			if limit := maxPlanDelays[result.protocolVersion]; result.getDelay() > limit {
				t.Errorf("expected a delay of at most %v: %v", limit, result)
			}
		}
	})
}
