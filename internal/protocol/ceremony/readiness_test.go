package ceremony

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// newWaitingFixture returns a member that has just received the dealings of all but members 6 and 7, and has never been
// connected to those in unconnected.
func newWaitingFixture(t *testing.T, unconnected ...int) *fixture {
	f := newVersionedFixture(t, 7, chain.ProtocolVersion2)
	f.dealings.items.window = time.Minute
	for member := 2; member <= f.memberCount; member++ {
		f.finishSync(member)
	}
	for _, member := range unconnected {
		f.HandleConnection(f.clock.Instant, member, false)
		f.peers.states[member].wasConnected = false
	}
	f.deliverFromQuorum(Message{Kind: KindDealing})
	return f
}

func (f *fixture) expectReadinessAt(offset time.Duration) {
	f.t.Helper()
	for _, elapsed := range []time.Duration{offset - time.Millisecond, offset} {
		f.runUntil(testStart.Add(elapsed))
		if isReady := f.dealings.items.isReady; isReady != (elapsed == offset) {
			f.t.Errorf("after %v isReady is %t, expected readiness after %v", elapsed, isReady, offset)
		}
	}
}

func TestWaitForSilentDealersStartsWithQuorum(t *testing.T) {
	f := newWaitingFixture(t)
	f.expectReadinessAt(f.peers.getHopTime() + failureTimeout)
}

func TestChecksBackOffUntilTheQuorumOfDealings(t *testing.T) {
	f := newVersionedFixture(t, 7, chain.ProtocolVersion2)
	f.dealings.items.window = time.Minute
	for member := 2; member <= f.memberCount; member++ {
		f.finishSync(member)
	}
	elapsed := time.Duration(0)
	countChecks := func(duration time.Duration) (count int) {
		for end := elapsed + duration; elapsed < end; {
			elapsed += scanInterval
			f.runUntil(testStart.Add(elapsed))
			if f.peers.states[7].hasOpenCheck {
				count++
				f.deliverFrame(7, f.buildLivenessFrame(true))
			}
		}
		return count
	}
	if count := countChecks(40 * time.Second); count < 4 || count > 7 {
		t.Errorf("member 7 got %d checks in 40 s without a quorum, expected 4 to 7", count)
	}
	f.deliverFromQuorum(Message{Kind: KindDealing})
	if count := countChecks(10 * time.Second); count < 9 {
		t.Errorf("member 7 got %d checks in 10 s with a quorum, expected at least 9", count)
	}
}

func TestDealerThatLacksAnnouncementAndFallsSilentLosesItsGrace(t *testing.T) {
	f := newWaitingFixture(t)
	f.peers.states[6].hadGrace = false
	f.deliverFrame(6, AnswerWithoutAnnouncement(f.buildLivenessFrame(false)))
	f.expectReadinessAt(failureTimeout/2 + f.peers.getHopTime() + failureTimeout)
}

func TestReturningDealerDoesNotRenewWaitForOthers(t *testing.T) {
	f := newWaitingFixture(t, 6, 7)
	f.runUntil(testStart.Add(time.Second))
	f.HandleConnection(f.clock.Instant, 6, true)
	f.deliverMessages(f.signAs(6, Message{Kind: KindDealing}))
	f.expectReadinessAt(failureTimeout)
}

func TestPrevotesOfFPlusOneMembersEndOnlyWaitForReturnedDealers(t *testing.T) {
	for _, test := range []struct {
		returned        []int
		voterCount      int
		isHeld, isReady bool
	}{{[]int{6, 7}, 3, true, true}, {[]int{6, 7}, 2, true, false}, {[]int{6, 7}, 3, false, false}, {[]int{6}, 4, true, false}} {
		f := newWaitingFixture(t, test.returned...)
		f.runUntil(testStart.Add(time.Second))
		for _, member := range test.returned {
			f.HandleConnection(f.clock.Instant, member, true)
		}
		prevote := Message{Kind: KindPrevote, Stage: StageDealings}
		if test.isHeld {
			prevote.Subject = f.dealings.buildValue()
		}
		for index := range test.voterCount {
			f.deliverMessages(f.signAs(2+index, prevote))
		}
		if f.dealings.items.isReady != test.isReady {
			t.Errorf("%+v: isReady is %t", test, !test.isReady)
		}
	}
}

func TestPrevotesOfFPlusOneMembersCountSilenceBeforeOwnCheck(t *testing.T) {
	for _, test := range []struct {
		voterCount          int
		answerTime, readyAt time.Duration
	}{{3, 0, failureTimeout}, {2, 0, checkInterval/2 + failureTimeout}, {3, checkInterval / 4, checkInterval/4 + failureTimeout}} {
		f := newVersionedFixture(t, 7, chain.ProtocolVersion2)
		f.dealings.items.window = time.Minute
		for member := 2; member <= f.memberCount; member++ {
			f.finishSync(member)
		}
		// The dealings arrive so that the first checks leave with the last of them.
		dealings := make([]*Message, 4)
		for index := range dealings {
			dealings[index] = f.signAs(2+index, Message{Kind: KindDealing})
		}
		f.runUntil(testStart.Add(test.answerTime))
		f.deliverFrame(7, f.buildLivenessFrame(true))
		f.runUntil(testStart.Add(checkInterval / 4))
		f.deliverMessages(dealings[1:]...)
		f.runUntil(testStart.Add(checkInterval / 2))
		f.deliverMessages(dealings[0])
		for index := range test.voterCount {
			f.deliverMessages(f.signAs(2+index, Message{Kind: KindPrevote, Stage: StageDealings, Subject: f.dealings.buildValue()}))
		}
		f.expectReadinessAt(test.readyAt + f.peers.getHopTime())
	}
}

func TestOnlyReportsOfAgreedDealersAreAwaited(t *testing.T) {
	f := newVersionedFixture(t, 4, chain.ProtocolVersion2)
	f.deliverFromQuorum(Message{Kind: KindDealing})
	for _, kind := range []Kind{KindPrevote, KindPrecommit} {
		f.deliverFromQuorum(Message{Kind: kind, Stage: StageDealings, Subject: f.dealings.buildValue()})
	}
	now := f.clock.Monotonic
	for member, isAgreed := range map[int]bool{3: true, 4: false} {
		if isAwaited := f.reports.items.rules.computeWaitEnd(member, never, now+time.Second) > now; isAwaited != isAgreed {
			t.Errorf("isAwaited is %t for the report of member %d, expected %t", isAwaited, member, isAgreed)
		}
	}
}

func TestSilenceEndsWaitOnlyForReportOfMemberThatDidNotVote(t *testing.T) {
	f := newVersionedFixture(t, 7, chain.ProtocolVersion2)
	f.dealings.items.window = time.Minute
	for member := 2; member <= f.memberCount; member++ {
		f.deliverFrame(member, f.buildBatchFrame(f.signAs(member, Message{Kind: KindDealing})))
	}
	for _, kind := range []Kind{KindPrevote, KindPrecommit} {
		f.deliverFromQuorum(Message{Kind: kind, Stage: StageDealings, Subject: f.dealings.buildValue()})
	}
	f.runUntil(testStart.Add(2 * failureTimeout))
	f.deliverFrame(6, f.buildLivenessFrame(true))
	now := f.clock.Monotonic
	// Member 3 has voted, and member 6 has just sent a frame.
	for member, expected := range map[int]bool{3: true, 6: true, 7: false} {
		if isAwaited := f.reports.items.rules.computeWaitEnd(member, never, now+time.Second) > now; isAwaited != expected {
			t.Errorf("isAwaited is %t for the report of member %d, expected %t", isAwaited, member, expected)
		}
	}
}

func TestOfferedDealingOfFailedDealerIsAwaited(t *testing.T) {
	f := newWaitingFixture(t, 6, 7)
	f.runUntil(testStart.Add(failureTimeout - time.Millisecond))
	status := &wire.DealingStatus{HeldDealers: f.committee.NewSet(6).Encode()}
	f.deliverFrame(2, &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: &wire.CeremonyFrame_DealingStatus{DealingStatus: status}})
	f.runUntil(testStart.Add(failureTimeout + scanInterval))
	if f.dealings.items.isReady {
		t.Fatal("isReady is true while member 2 offers the dealing of member 6")
	}
	f.runUntil(testStart.Add(3 * failureTimeout))
	if !f.dealings.items.isReady {
		t.Error("isReady is false although member 2 has failed to deliver")
	}
}

func TestFailureDetectionOverlapsWithDownload(t *testing.T) {
	const downloadTime = 2 * failureTimeout
	f := newVersionedFixture(t, 7, chain.ProtocolVersion2)
	f.dealings.items.window = time.Minute
	for member := 2; member <= f.memberCount; member++ {
		f.finishSync(member)
	}
	f.runUntil(testStart.Add(downloadTime))
	f.deliverFromQuorum(Message{Kind: KindDealing})
	f.expectReadinessAt(downloadTime + f.peers.getHopTime())
}

// newReportingFixture returns a member of 7 that has decided the dealings with all others' votes, and its unfinished jobs.
func newReportingFixture(t *testing.T, protocolVersion uint32) (f *fixture, jobs []VerifyJob) {
	f = newVersionedFixture(t, 7, protocolVersion)
	f.dealings.items.window = time.Minute
	f.reports.items.window = time.Minute
	for dealer := 2; dealer <= f.memberCount; dealer++ {
		jobs = append(jobs, f.deliverMessages(f.signRealDealing(dealer)).Jobs...)
	}
	for _, kind := range []Kind{KindPrevote, KindPrecommit} {
		for voter := 2; voter <= f.memberCount; voter++ {
			f.deliverMessages(f.signAs(voter, Message{Kind: kind, Stage: StageDealings, Subject: f.dealings.buildValue()}))
		}
	}
	return f, append(jobs, f.verification.buildJob(f.transcript.listByAuthor(KindDealing, f.self)[0]))
}

func (f *fixture) hasPrevotedOnReports() bool {
	return f.transcript.hasStatement(KindPrevote, StageReports, 0, f.self)
}

func TestOnlyVersion3PrevotesWithOwnReport(t *testing.T) {
	for version, expected := range map[uint32]bool{chain.ProtocolVersion2: false, chain.ProtocolVersion3: true} {
		f, jobs := newReportingFixture(t, version)
		if f.hasPrevotedOnReports() {
			t.Fatalf("in version %d, the member has prevoted before its report", version)
		}
		f.runJobs(jobs)
		if !f.guard.hasSigned(KindReport) || f.hasPrevotedOnReports() != expected {
			t.Errorf("in version %d, hasReported is %t and hasPrevoted %t, expected true and %t", version, f.guard.hasSigned(KindReport), !expected, expected)
		}
	}
}

func TestVersion3AwaitsReportsOnlyAfterFewLongBurns(t *testing.T) {
	config := newVersionedFixture(t, 2*minBurnsPerWorker, chain.ProtocolVersion3).config
	for _, test := range []struct {
		burn        time.Duration
		workerCount int
		expected    bool
	}{{time.Second, 3, true}, {time.Second, 2, false}, {time.Millisecond, 3, false}} {
		config.Burn, config.JobLimit = test.burn, test.workerCount
		derived, err := newParameters(config)
		if err != nil || derived.awaitsReports != test.expected {
			t.Errorf("%+v: awaitsReports is %t, and the error is %v", test, derived.awaitsReports, err)
		}
	}
}

func TestNoReportIsAwaitedBeyondQuorum(t *testing.T) {
	f, _ := newReportingFixture(t, chain.ProtocolVersion3)
	for count := 1; count <= f.announcement.Quorum(); count++ {
		f.deliverMessages(f.signAs(1+count, Message{Kind: KindReport, Subject: f.dealings.decision}))
		if expected := count == f.announcement.Quorum(); f.hasPrevotedOnReports() != expected {
			t.Fatalf("hasPrevoted is %t after %d reports, expected %t", !expected, count, expected)
		}
	}
}

// Malicious members could otherwise vote without reporting, and fail views while the slower honest members verify.
func TestViewHasNoTimeoutBeforeQuorumOfReports(t *testing.T) {
	f, jobs := newReportingFixture(t, chain.ProtocolVersion3)
	f.runJobs(jobs)
	f.deliverFromQuorum(Message{Kind: KindPrevote, Stage: StageReports, Subject: chain.Hash{1}})
	for _, expected := range []uint32{0, 1} {
		f.runUntil(f.clock.Wall.Add(10 * f.peers.getHopTime()))
		if view := f.reports.agreement.GetRequestedView(f.self); view != expected {
			t.Errorf("the member has asked for view %d, expected %d", view, expected)
		}
		f.deliverFromQuorum(Message{Kind: KindReport, Subject: f.dealings.decision})
	}
}

func TestEmptyValueIsNotFetched(t *testing.T) {
	f, _ := newReportingFixture(t, chain.ProtocolVersion3)
	prevote := Message{Kind: KindPrevote, Stage: StageReports, Subject: sha256.Sum256(nil)}
	if output := f.deliverMessages(f.signAs(2, prevote)); hasFetchRequest(output, 2, computeValueKey(StageReports, prevote.Subject)) {
		t.Error("the member has requested the empty value from its voter")
	}
}

func TestAdoptedReportWithoutItsComplaintAllowsNoPrevote(t *testing.T) {
	f, _ := newReportingFixture(t, chain.ProtocolVersion3)
	f.deliverMessages(f.signAs(f.self, Message{Kind: KindReport, Subject: f.dealings.decision, Body: []byte{0, 7}}))
	for member := 2; member <= f.memberCount; member++ {
		f.finishSync(member)
	}
	if !f.guard.hasSigned(KindReport) || !f.guard.canSign(KindPrevote) {
		t.Fatal("the member has not adopted its report, or has not caught up")
	}
	if f.hasPrevotedOnReports() {
		t.Error("the member has prevoted a value without the dealer that its report accuses")
	}
}

func TestWorkersShareJobsOnlyOnceNoDealingIsAwaited(t *testing.T) {
	f := newVersionedFixture(t, 7, chain.ProtocolVersion2)
	f.dealings.items.window = time.Minute
	f.verification.jobLimit = 4
	for dealer := 2; dealer <= f.memberCount; dealer++ {
		f.deliverMessages(f.signAs(dealer, Message{Kind: KindDealing}))
		expected := min(dealer, f.verification.jobLimit)
		if dealer == f.memberCount {
			expected = f.memberCount
		}
		if count := len(f.verification.inFlight); count != expected {
			t.Errorf("%d jobs have started with %d dealings, expected %d", count, dealer, expected)
		}
	}
}
