package ceremonysim

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	fullSize = 150
	// trialLeadTime lets the mesh and the clock offsets settle.
	trialLeadTime = time.Minute
	// sampleInterval is the resolution of the measured times.
	sampleInterval = 50 * time.Millisecond
)

// trial is one replayable run of a plan, with the default windows, in three regions.
type trial struct {
	protocolVersion uint32
	memberCount     int
	// workerCount applies to a committee of fullSize. A smaller one gets fewer workers, so that its burns take as long.
	workerCount int
	// burn is 0 for the default.
	burn time.Duration
	plan plan
	seed uint64
	// The remaining fields apply from version 3.
	weightProfile weightProfile
	dealers       chain.Dealers
	faultyOrder   faultyOrder
	seats         string
}

// faultyOrder says which members a plan makes faulty beyond its leading proposers.
type faultyOrder string

const (
	randomFaulty faultyOrder = "random"
	// heaviestFaulty are also the first dealers.
	heaviestFaulty faultyOrder = "heaviest"
	lightestFaulty faultyOrder = "lightest"
)

// measurement describes the honest members of one run.
type measurement struct {
	// timeToKey is the slowest member's.
	timeToKey time.Duration
	// excess is the worst member's time to key minus its floor, or minus the q-th lowest floor if that is higher.
	excess time.Duration
	// windowWait is the part of the excess in which a member waited for items, within the two windows.
	windowWait time.Duration
	// With threshold dealers, that includes the time in the dealing window for which its workers were idle.
	// lateBurnTime is the part of the delay in which a member burned dealings that arrived late in the window.
	lateBurnTime time.Duration
	// omittedDealerCount counts healthy members, and omittedComplaintCount the qualified dealers that cheated one.
	omittedDealerCount, omittedComplaintCount int
	highestView                               uint32
	// surplusBurnCount is the most burns of one member for dealings that the decision lacks.
	surplusBurnCount int
	// failedLotteryCount counts the lotteries that did not decide although an honest member won them.
	failedLotteryCount int
	violation          error
}

type trialResult struct {
	trial
	measurement
	faultyCount int
}

// getDelay returns the excess beyond the waits of the two windows.
func (m measurement) getDelay() time.Duration { return m.excess - m.windowWait }

func (r trialResult) String() string {
	text := fmt.Sprintf("delay %.2f s (late burns %.2f s), excess %.2f s, key %.2f s, view %d (%d failed lotteries), omitted %d dealers and %d complaints, %d surplus burns",
		r.getDelay().Seconds(), r.lateBurnTime.Seconds(), r.excess.Seconds(), r.timeToKey.Seconds(),
		r.highestView, r.failedLotteryCount, r.omittedDealerCount, r.omittedComplaintCount, r.surplusBurnCount)
	if r.violation != nil {
		text = r.violation.Error()
	}
	text = fmt.Sprintf("%s: -sim.version=%d -sim.size=%d -sim.workers=%d -sim.seeds=%d -sim.plan=%s",
		text, r.protocolVersion, r.memberCount, r.workerCount, r.seed, r.plan)
	if r.protocolVersion >= chain.ProtocolVersion3 {
		text += fmt.Sprintf(" -sim.weights=%d -sim.dealers=%s -sim.faulty=%s", r.weightProfile, r.dealers, r.faultyOrder)
	}
	if r.burn != 0 {
		text += fmt.Sprintf(" -sim.burn=%v", r.burn)
	}
	if r.seats != "" {
		text += " -sim.stakes=FILE"
	}
	return text
}

func (t trial) scaleWorkerCount() int {
	return max(1, (t.workerCount*min(t.memberCount, fullSize)+fullSize/2)/fullSize)
}

func runTrial(t trial) trialResult {
	result := trialResult{trial: t}
	result.violation = sim.RunSeed(t.seed, sim.Counters{}, func(seed uint64, counters sim.Counters) error {
		timing := defaultTiming
		timing.leadTime = trialLeadTime
		timing.workerCount = t.scaleWorkerCount()
		timing.burn = cmp.Or(t.burn, timing.burn)
		spec := committeeSpec{
			protocolVersion: t.protocolVersion, memberCount: t.memberCount, timeout: fullTimeout,
			weightProfile: t.weightProfile, dealers: t.dealers, seats: t.seats,
		}
		s := newTimedSimulation(seed, spec, timing, counters)
		result.faultyCount = s.applyPlan(t.plan, t.faultyOrder)
		result.measurement = s.measureRun()
		if s.hasLottery() {
			s.checkDelayBound(result.measurement, t.plan.getDuration("slow_link"))
		}
		return s.violation
	})
	return result
}

// checkDelayBound checks G12.
func (s *simulation) checkDelayBound(measured measurement, extraDelay time.Duration) {
	roundTrip, commitTime := 2*(sim.GetRegionDelay(1, 2)+s.timing.maxDelay+extraDelay), s.timing.commitLatency
	for _, n := range s.nodes {
		commitTime = max(commitTime, n.commitLatency)
	}
	network := &chain.Network{DealingWindow: s.timing.dealingWindow, ComplaintWindow: s.timing.complaintWindow}
	lastView := min(int(measured.highestView), 2*s.maxFaultyCount+1)
	dealingCount := s.memberCount
	if s.hasThresholdDealers() {
		dealingCount = s.countAgreedDealings()
	}
	limit := s.computeFloor(dealingCount, s.timing.burn) + s.computeFloor(s.maxFaultyCount, s.timing.burn) +
		ceremony.ComputeDelayBound(s.announcement, network, roundTrip, commitTime*5/4, lastView)
	if measured.timeToKey > limit {
		s.reportViolation("G12 bound: the time to key is %v with requests up to view %d, expected at most %v", measured.timeToKey, measured.highestView, limit)
	}
}

func (s *simulation) countAgreedDealings() int {
	return len(s.ledger.values[s.ledger.decisions[ceremony.StageDealings]]) / hashSize
}

// runTrials uses GOMAXPROCS goroutines, and keeps the order.
func runTrials(trials []trial) []trialResult {
	results, slots := make([]trialResult, len(trials)), make(chan struct{}, runtime.GOMAXPROCS(0))
	var runs sync.WaitGroup
	for index := range trials {
		slots <- struct{}{}
		runs.Go(func() {
			results[index] = runTrial(trials[index])
			<-slots
		})
	}
	runs.Wait()
	return results
}

// memberTimes holds one member's times. dealingEnd and timeToKey count from ceremony_start.
type memberTimes struct {
	dealingEnd, reportWait, timeToKey time.Duration
	// remainingJobCount is the number of unverified dealings at dealingEnd.
	remainingJobCount int
	// windowIdleTime is the mean idle time of a worker within the dealing window, with threshold dealers.
	windowIdleTime time.Duration
}

// sampleTimes runs until every honest, online member has its share, and checks G3.
func (s *simulation) sampleTimes() map[*node]*memberTimes {
	s.RunFor(ceremonyStart.Sub(s.Now()))
	times := map[*node]*memberTimes{}
	for _, n := range s.selectNodes((*node).isHonest) {
		times[n] = &memberTimes{}
	}
	for isDone := false; !isDone; {
		s.RunFor(sampleInterval)
		for n, sampled := range times {
			sampled.addSample(n)
		}
		if s.Now().After(s.announcement.CeremonyDeadline) {
			s.requireSuccess()
		}
		isDone = s.violation != nil || (s.outcome.polynomial != nil && s.hasState(api.StateSucceeded))
	}
	return times
}

func (t *memberTimes) addSample(n *node) {
	switch elapsed := n.Now().Sub(ceremonyStart); {
	case t.timeToKey != 0 || n.process.findParticipant(n.epoch) == nil:
	case n.getReport().Status.State == api.StateSucceeded:
		t.timeToKey = elapsed
	case n.isAwaitingDealings():
		t.dealingEnd = elapsed
		if n.hasThresholdDealers() && n.sumStatusWeights(func(member api.MemberProgress) bool { return member.Dealt }) >= n.announcement.Threshold {
			idleCount := n.timing.workerCount - n.process.findParticipant(n.epoch).runningJobCount
			t.windowIdleTime += sampleInterval * time.Duration(idleCount) / time.Duration(n.timing.workerCount)
		}
	case elapsed == t.dealingEnd+sampleInterval:
		t.remainingJobCount = n.getMachine().RemainingJobCount()
	case n.getMachine().Phase() == api.PhaseReporting && n.hasReportQuorum():
		t.reportWait += sampleInterval
	}
}

// isAwaitingDealings also covers a member whose own clock is past the deadline, which takes part but shows no phase.
func (n *node) isAwaitingDealings() bool {
	phase := n.getMachine().Phase()
	isBeforeFirstVote := n.hasLottery() && !n.ledger.inclusions[ceremony.StageDealings].hasPrevoted[n.member]
	return phase == api.PhaseDealing || (phase == api.PhaseDone && isBeforeFirstVote)
}

// hasReportQuorum reports whether the complaint window can have begun. Until then a member waits for the others' burns.
func (n *node) hasReportQuorum() bool {
	return n.sumStatusWeights(func(member api.MemberProgress) bool { return member.Reported }) >= n.quorum
}

func (n *node) sumStatusWeights(isSelected func(api.MemberProgress) bool) (weight int) {
	for index, member := range n.getMachine().Status().Members {
		if isSelected(member) {
			weight += n.weights[index+1]
		}
	}
	return weight
}

// computeFloor does not use the product's formula, so that it cannot inherit a mistake.
func (s *simulation) computeFloor(dealingCount int, burn time.Duration) time.Duration {
	return max(burn, time.Duration(dealingCount)*burn/time.Duration(s.timing.workerCount))
}

func (s *simulation) measureRun() measurement {
	times := s.sampleTimes()
	result := measurement{highestView: s.ledger.highestView, failedLotteryCount: s.countFailedLotteries(), violation: s.violation}
	if s.violation != nil {
		return result
	}
	finished := s.selectNodes(func(n *node) bool { return n.isHonest() && times[n].timeToKey != 0 })
	status := finished[0].getReport().Status
	var floors, dealingWaits, burnWaits, reportWaits []time.Duration
	for _, n := range s.nodes {
		floors = append(floors, s.computeFloor(status.DealingCount, n.burn))
		if s.hasHonestComplaint(n.member) && slices.Contains(status.Qualified, s.getMemberID(n.member)) {
			result.omittedComplaintCount++
		}
	}
	fastestFirst := slices.SortedFunc(slices.Values(s.dealerOrder), func(a, b int) int { return cmp.Compare(floors[a-1], floors[b-1]) })
	quorumFloor := floors[fastestFirst[s.countToReach(fastestFirst, s.quorum)-1]-1]
	for _, n := range finished {
		floor := max(floors[n.member-1], quorumFloor)
		result.timeToKey = max(result.timeToKey, times[n].timeToKey)
		result.excess = max(result.excess, times[n].timeToKey-floor)
		surplus := slices.DeleteFunc(slices.Clone(n.process.findParticipant(s.epoch).burnedDealings), s.ledger.isAgreed)
		result.surplusBurnCount = max(result.surplusBurnCount, len(surplus))
		dealingEnd := min(times[n].dealingEnd, s.timing.dealingWindow)
		dealingWaits = append(dealingWaits, max(dealingEnd-floor, min(times[n].windowIdleTime, s.timing.dealingWindow)))
		burnEnd := dealingEnd + time.Duration(times[n].remainingJobCount)*n.burn/time.Duration(s.timing.workerCount)
		burnWaits = append(burnWaits, burnEnd-floor)
		reportWaits = append(reportWaits, min(times[n].reportWait, s.timing.complaintWindow))
		if slices.Contains(status.Absent, s.getMemberID(n.member)) && !s.mayBePassedOver(n.member) {
			result.omittedDealerCount++
		}
	}
	result.lateBurnTime = max(0, slices.Max(burnWaits)-slices.Max(dealingWaits))
	result.windowWait = slices.Max(dealingWaits) + slices.Max(reportWaits)
	return result
}

// mayBePassedOver selects the healthy members that known issue threshold-1 can list as absent: the substitutes, once a value
// can replace a dealer that signed two dealings. checkInclusion still requires their dealings if those arrived in time.
func (s *simulation) mayBePassedOver(member int) bool {
	return !slices.Contains(s.listPrimaryDealers(), member) &&
		slices.ContainsFunc(s.dealerOrder, func(dealer int) bool { return len(s.ledger.dealings[dealer]) > 1 })
}

func (s *simulation) countFailedLotteries() (count int) {
	for stage, lastView := range s.ledger.prevoteViews {
		for view := uint32(s.countLeaderlessViews()); view < lastView && s.isLotteryView(view); view++ {
			if s.getNode(s.findProposer(stage, int(view)-s.countLeaderlessViews())).isHonest() {
				count++
			}
		}
	}
	return count
}

// findFirstHonestWin returns the first lottery view of a stage in which an honest member has the lowest rank, or 2f+1.
func (s *simulation) findFirstHonestWin(stage ceremony.Stage) int {
	for view := s.countLeaderlessViews(); view <= s.maxFaultyCount; view++ {
		if s.getNode(s.findProposer(stage, view-s.countLeaderlessViews())).isHonest() {
			return view
		}
	}
	return 2*s.maxFaultyCount + 1
}

func (s *simulation) hasHonestComplaint(dealer int) bool {
	return slices.ContainsFunc(s.ledger.dealings[dealer], func(dealing *ceremony.Message) bool {
		return s.ledger.isAgreed(dealing) && s.ledger.sentWeights[statement{kind: ceremony.KindComplaint, subject: dealing.Hash}] > 0
	})
}

// computePercentile returns the lowest value that percent of the values do not exceed.
func computePercentile[Value cmp.Ordered](values []Value, percent int) Value {
	return slices.Sorted(slices.Values(values))[(len(values)*percent+99)/100-1]
}
