package agreement

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

var valueA, valueB, ownValue = chain.Hash{0xa}, chain.Hash{0xb}, chain.Hash{0xc}

const testHopTime = 300 * time.Millisecond

func newStatement(step Step, author int, ballot Ballot) Statement {
	return Statement{Step: step, Author: author, Ballot: ballot}
}

// testMember is one member of a committee whose proposer order is 1 to n.
type testMember struct {
	*Agreement
	conditions Conditions
}

func newTestMember(self, memberCount int) *testMember {
	proposers := make([]int, memberCount)
	for index := range proposers {
		proposers[index] = index + 1
	}
	return &testMember{
		Agreement: New(Config{Self: self, Committee: committee.NewEqual(memberCount, 1), MaxFaultyCount: (memberCount - 1) / 3, Proposers: proposers}),
		conditions: Conditions{
			IsReady:     true,
			Hop:         HopTimes{Minimum: testHopTime, Measured: testHopTime},
			WinsLottery: func(uint32) bool { return false },
			BuildValue:  func() chain.Hash { return ownValue },
			IsValid:     func(chain.Hash) bool { return true },
			ObjectsTo:   func(chain.Hash) bool { return false },
			IsSuspected: func(int) bool { return false },
			IsSilent:    func(int) bool { return false },
		},
	}
}

func (m *testMember) observeAll(step Step, ballot Ballot, authors ...int) {
	for _, author := range authors {
		m.Observe(newStatement(step, author, ballot))
	}
}

func (m *testMember) signAll() []Statement {
	var signed []Statement
	for statement, ok := m.Next(m.conditions); ok; statement, ok = m.Next(m.conditions) {
		m.Observe(statement)
		signed = append(signed, statement)
	}
	return signed
}

// advanceClock moves to the next time at which the agreement asks to be called.
func (m *testMember) advanceClock() {
	var wake timing.Deadline
	m.AddDeadlines(m.conditions.Now, &wake)
	m.conditions.Now = wake.GetTime()
}

func (m *testMember) expectSigned(t *testing.T, expected ...Statement) {
	t.Helper()
	if signed := m.signAll(); !slices.Equal(signed, expected) {
		t.Fatalf("signed %v, expected %v", signed, expected)
	}
}

func TestMemberPrevotesOnlyWhenReadyAndDecidesOnQuorum(t *testing.T) {
	member, ballot := newTestMember(4, 4), Ballot{0, valueA}
	member.conditions.IsReady = false
	member.observeAll(StepProposal, ballot, 1)
	member.observeAll(StepPrevote, ballot, 1)
	member.expectSigned(t)
	member.conditions.IsReady = true
	member.expectSigned(t, newStatement(StepPrevote, 4, ballot))
	member.observeAll(StepPrevote, ballot, 2)
	member.expectSigned(t, newStatement(StepPrecommit, 4, ballot))
	member.observeAll(StepPrecommit, ballot, 1)
	if _, isDecided := member.GetDecision(); isDecided {
		t.Fatal("decided with 2 precommits, expected a quorum of 3")
	}
	member.observeAll(StepPrecommit, ballot, 2)
	if decision, _ := member.GetDecision(); decision != ballot {
		t.Fatalf("decided %v, expected %v", decision, ballot)
	}
}

func TestLockYieldsOnlyToLaterPrevoteQuorum(t *testing.T) {
	member := newTestMember(4, 4)
	member.observeAll(StepPrecommit, Ballot{0, valueA}, 4)
	member.observeAll(StepViewChange, Ballot{View: 2}, 2, 3, 4)
	member.observeAll(StepProposal, Ballot{2, valueB}, 3)
	member.expectSigned(t)
	member.observeAll(StepPrevote, Ballot{1, valueB}, 1, 2, 3)
	member.expectSigned(t, newStatement(StepPrevote, 4, Ballot{2, valueB}))
}

func TestCatchUpLocksQuorumWithoutOwnPrecommit(t *testing.T) {
	member := newTestMember(4, 4)
	member.observeAll(StepPrevote, Ballot{0, valueA}, 1, 2, 3)
	member.observeAll(StepViewChange, Ballot{View: 1}, 2, 3, 4)
	member.LockHighestQuorum()
	member.observeAll(StepProposal, Ballot{1, valueB}, 2)
	member.expectSigned(t)
}

func TestProposerWaitsForAndProposesHighestQuorum(t *testing.T) {
	member := newTestMember(3, 4)
	member.observeAll(StepViewChange, Ballot{View: 2}, 2, 3, 4)
	member.observeAll(StepPrevote, Ballot{0, valueA}, 1, 2)
	member.expectSigned(t)
	member.observeAll(StepPrevote, Ballot{1, valueB}, 1, 2, 4)
	member.observeAll(StepPrevote, Ballot{0, valueA}, 4)
	member.advanceClock()
	member.expectSigned(t, newStatement(StepProposal, 3, Ballot{2, valueB}), newStatement(StepPrevote, 3, Ballot{2, valueB}))
}

func TestProposerDoesNotWaitWithAtMostFPrevotes(t *testing.T) {
	member, ballot := newTestMember(3, 4), Ballot{2, ownValue}
	member.observeAll(StepPrevote, Ballot{0, valueA}, 1)
	member.observeAll(StepViewChange, Ballot{View: ballot.View}, 2, 3, 4)
	member.expectSigned(t, newStatement(StepProposal, 3, ballot), newStatement(StepPrevote, 3, ballot))
}

func TestSuspectedProposerSkipsOnlyItsFirstTurn(t *testing.T) {
	member, ballot := newTestMember(1, 4), Ballot{4, ownValue}
	member.conditions.IsSuspected = func(proposer int) bool { return proposer == 1 }
	member.expectSigned(t, newStatement(StepViewChange, 1, Ballot{View: 1}))
	member.observeAll(StepViewChange, Ballot{View: ballot.View}, 1, 2, 3)
	member.expectSigned(t, newStatement(StepProposal, 1, ballot), newStatement(StepPrevote, 1, ballot))
}

func TestOneViewChangeSkipsAllSuspectedProposers(t *testing.T) {
	member := newTestMember(150, 150)
	member.conditions.IsSuspected = func(proposer int) bool { return proposer <= 49 }
	member.expectSigned(t, newStatement(StepViewChange, 150, Ballot{View: 49}))
}

func TestMaliciousMinorityCannotRaiseView(t *testing.T) {
	member := newTestMember(7, 7)
	member.observeAll(StepViewChange, Ballot{View: 1000}, 1, 2)
	member.expectSigned(t)
	if member.Accepts(newStatement(StepPrevote, 1, Ballot{2, valueA})) || member.Accepts(newStatement(StepProposal, 2, Ballot{0, valueA})) {
		t.Fatal("accepted a vote for an unsupported view, or a proposal from another member than the proposer")
	}
	member.observeAll(StepViewChange, Ballot{View: 1}, 7)
	member.expectSigned(t)
	member.observeAll(StepViewChange, Ballot{View: 3}, 3)
	member.expectViewChangeAt(t, 2*timeoutHop*testHopTime, 3)
}

func TestScheduledViewTimeoutGrowsWithVotesAndEveryFPlusOneViews(t *testing.T) {
	for _, test := range []struct {
		view        uint32
		hasProposal bool
		hopCount    int
	}{{1, false, 3}, {1, true, 6}, {2, false, 6}, {4, false, 12}} {
		member := newTestMember(4, 4)
		member.observeAll(StepViewChange, Ballot{View: test.view}, 2, 3, 4)
		if test.hasProposal {
			member.observeAll(StepProposal, Ballot{test.view, valueA}, member.GetProposer())
		}
		member.signAll()
		member.expectViewChangeAt(t, time.Duration(test.hopCount)*testHopTime, test.view+1)
	}
}

func (m *testMember) expectViewChangeAt(t *testing.T, now time.Duration, view uint32) {
	t.Helper()
	m.conditions.Now = now - 1
	m.expectSigned(t)
	m.advanceClock()
	m.expectSigned(t, newStatement(StepViewChange, m.config.Self, Ballot{View: view}))
	if m.conditions.Now != now {
		t.Errorf("the view change came at %v, expected %v", m.conditions.Now, now)
	}
}

func TestRequestsOfFPlusOneMembersShortenOnlyLaterScheduledViewsByAThird(t *testing.T) {
	member := newTestMember(7, 7)
	member.observeAll(StepViewChange, Ballot{View: 1}, 1, 2, 3, 4)
	member.expectSigned(t)
	member.expectViewChangeAt(t, 3*testHopTime, 1)
	member.observeAll(StepViewChange, Ballot{View: 4}, 1, 2, 3)
	member.expectViewChangeAt(t, 5*testHopTime, 2)
}

func TestRequestsOfFPlusOneMembersEndLotteryViewAfterLocalTimeout(t *testing.T) {
	member := newLotteryMember(1)
	member.conditions.Hop.Local = testHopTime / 10
	member.observeAll(StepViewChange, Ballot{View: 2}, 1, 2, 3)
	member.expectSigned(t)
	member.expectViewChangeAt(t, timeoutHop*member.conditions.Hop.Local, 2)
}

func TestRestoredMemberNeverVotesTwiceOrInEarlierView(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		member := newTestMember(4, 4)
		hasLottery, lastLeaderlessView := rapid.Bool().Draw(t, "hasLottery"), rapid.Uint32Range(0, 1).Draw(t, "lastLeaderlessView")
		member.config.HasLottery = hasLottery
		var stored []Statement
		signedSteps, highestView := map[viewStep]bool{}, uint32(0)
		for range 150 {
			statement := Statement{
				Step:   rapid.SampledFrom([]Step{StepProposal, StepPrevote, StepPrevote, StepViewChange}).Draw(t, "step"),
				Author: rapid.IntRange(1, 3).Draw(t, "author"),
				Ballot: Ballot{rapid.Uint32Range(0, member.GetView()+1).Draw(t, "view"), rapid.SampledFrom([]chain.Hash{valueA, valueB}).Draw(t, "value")},
			}
			if member.Accepts(statement) && !slices.Contains(stored, statement) {
				stored = append(stored, statement)
			}
			member = newTestMember(4, 4)
			member.config.HasLottery = hasLottery
			member.config.LastLeaderlessView = lastLeaderlessView
			member.conditions.WinsLottery = func(uint32) bool { return true }
			for _, restored := range rapid.Permutation(stored).Draw(t, "order") {
				member.Observe(restored)
			}
			early := member.signAll()
			member.conditions.Now = prevoteHop * testHopTime
			for _, signed := range append(early, member.signAll()...) {
				stored = append(stored, signed)
				if signed.Step == StepViewChange {
					continue
				}
				if signedSteps[viewStep{signed.View, signed.Step}] || signed.View < highestView {
					t.Fatalf("signed %v after %v", signed, signedSteps)
				}
				signedSteps[viewStep{signed.View, signed.Step}], highestView = true, signed.View
			}
		}
	})
}

func TestOnlyPrevoteQuorumOverridesObjection(t *testing.T) {
	for _, view := range []uint32{0, 5, 14} {
		member, ballot := newTestMember(13, 13), Ballot{view, valueA}
		member.conditions.ObjectsTo = func(chain.Hash) bool { return true }
		member.observeAll(StepViewChange, Ballot{View: view}, member.config.Proposers...)
		member.observeAll(StepProposal, ballot, member.GetProposer())
		member.observeAll(StepPrevote, ballot, 1, 2, 3, 4, 5, 6, 7, 8)
		member.expectSigned(t)
		member.observeAll(StepPrevote, ballot, 9)
		member.expectSigned(t, newStatement(StepPrevote, 13, ballot), newStatement(StepPrecommit, 13, ballot))
	}
}

// newLotteryMember returns member 7 of 7, which has just entered view.
func newLotteryMember(view uint32) *testMember {
	member := newTestMember(7, 7)
	member.config.HasLottery = true
	if view > 0 {
		member.observeAll(StepPrevote, Ballot{0, ownValue}, 7)
	}
	member.observeAll(StepViewChange, Ballot{View: view}, member.config.Proposers...)
	return member
}

func TestLeaderlessViewIgnoresProposalsAndTimesOutOnlyAfterQuorumOfPrevotes(t *testing.T) {
	member := newLotteryMember(0)
	member.observeAll(StepProposal, Ballot{0, valueA}, 1)
	member.expectSigned(t, newStatement(StepPrevote, 7, Ballot{0, ownValue}))
	member.observeAll(StepPrevote, Ballot{0, valueA}, 1, 2, 3)
	member.observeAll(StepPrevote, Ballot{0, valueB}, 1, 2)
	member.conditions.Now = time.Hour
	member.expectSigned(t)
	member.observeAll(StepPrevote, Ballot{0, valueB}, 4)
	member.expectSigned(t)
	member.expectViewChangeAt(t, time.Hour+2*testHopTime, 1)
}

func TestLotteryViewPrevotesLowestRankAfterTwoHops(t *testing.T) {
	member := newLotteryMember(1)
	member.conditions.IsSuspected = func(int) bool { return true }
	member.Observe(Statement{StepProposal, 1, Ballot{1, valueA}, 20})
	member.expectSigned(t)
	member.conditions.Now = prevoteHop*testHopTime - 1
	member.Observe(Statement{StepProposal, 4, Ballot{1, valueB}, 10})
	member.Observe(Statement{StepProposal, 2, Ballot{1, valueA}, 30})
	member.expectSigned(t)
	member.advanceClock()
	member.expectSigned(t, newStatement(StepPrevote, 7, Ballot{1, valueB}))
	member.expectViewChangeAt(t, 4*testHopTime, 2)
}

func TestLotteryTimesDependOnOwnDiskButNotOnMeasuredHop(t *testing.T) {
	member, ballot := newLotteryMember(1), Ballot{1, ownValue}
	member.conditions.Hop = HopTimes{Minimum: testHopTime, Local: testHopTime, Measured: time.Minute}
	member.conditions.WinsLottery = func(uint32) bool { return true }
	member.expectSigned(t)
	for step, expected := range []time.Duration{StepProposal: testHopTime / 2, StepPrevote: 3 * testHopTime} {
		member.advanceClock()
		member.expectSigned(t, newStatement(Step(step), 7, ballot))
		if member.conditions.Now != expected {
			t.Errorf("step %d came at %v, expected %v", step, member.conditions.Now, expected)
		}
	}
}

func TestPrevotesOfFPlusOneMembersEndWaitForProposals(t *testing.T) {
	member, ballot := newLotteryMember(1), Ballot{1, valueA}
	member.observeAll(StepProposal, ballot, 1)
	member.observeAll(StepPrevote, ballot, 1, 2)
	member.observeAll(StepPrevote, Ballot{1, valueB}, 1, 2)
	member.expectSigned(t)
	member.observeAll(StepPrevote, ballot, 3)
	member.expectSigned(t, newStatement(StepPrevote, 7, ballot))
}

func TestSplitLeaderlessViewEndsWhenNothingIsAwaited(t *testing.T) {
	member := newLotteryMember(0)
	member.conditions.IsSuspected = func(member int) bool { return member == 6 }
	member.observeAll(StepPrevote, Ballot{0, valueA}, 1, 2, 3, 4)
	member.expectSigned(t, newStatement(StepPrevote, 7, Ballot{0, ownValue}))
	member.conditions.IsValid = func(value chain.Hash) bool { return value != valueB }
	member.observeAll(StepPrevote, Ballot{0, valueB}, 5)
	member.expectSigned(t)
	member.conditions.IsValid = func(chain.Hash) bool { return true }
	member.expectSigned(t, newStatement(StepViewChange, 7, Ballot{View: 1}))
}

// newSplitMember returns a member of version 3 that has seen view 0 split, and awaits the prevote of member 6.
func newSplitMember() *testMember {
	member := newLotteryMember(0)
	member.config.LastLeaderlessView = 1
	member.observeAll(StepPrevote, Ballot{0, valueA}, 1, 2, 3, 4)
	member.observeAll(StepPrevote, Ballot{0, valueB}, 5)
	member.signAll()
	return member
}

func TestSilentMemberIsAwaitedOnlyBeforeViewWithProposals(t *testing.T) {
	member := newSplitMember()
	member.conditions.IsSilent = func(member int) bool { return member == 6 }
	member.expectSigned(t, newStatement(StepViewChange, 7, Ballot{View: 1}))
	member.observeAll(StepViewChange, Ballot{View: 1}, 1, 2, 3, 4)
	member.observeAll(StepPrevote, Ballot{1, valueA}, 1, 2, 3, 4)
	member.expectSigned(t, newStatement(StepPrevote, 7, Ballot{1, ownValue}))
	member.expectViewChangeAt(t, 4*testHopTime, 2)
}

func TestSecondLeaderlessViewAwaitsEarlierValuesForTwoHops(t *testing.T) {
	for _, isValueFetched := range []bool{true, false} {
		member := newSplitMember()
		member.conditions.IsValid = func(value chain.Hash) bool { return value != valueB }
		member.observeAll(StepViewChange, Ballot{View: 1}, member.config.Proposers...)
		member.expectSigned(t)
		if isValueFetched {
			member.conditions.IsValid = func(chain.Hash) bool { return true }
		} else {
			member.conditions.Now = prevoteHop*testHopTime - 1
			member.expectSigned(t)
			member.advanceClock()
		}
		member.expectSigned(t, newStatement(StepPrevote, 7, Ballot{1, ownValue}))
		if now := member.conditions.Now; now > prevoteHop*testHopTime {
			t.Errorf("prevoted after %v, expected at most %v", now, prevoteHop*testHopTime)
		}
	}
}

func TestSecondLeaderlessViewKeepsLock(t *testing.T) {
	member := newSplitMember()
	member.observeAll(StepPrecommit, Ballot{0, valueA}, 7)
	member.observeAll(StepViewChange, Ballot{View: 1}, member.config.Proposers...)
	member.expectSigned(t, newStatement(StepPrevote, 7, Ballot{1, valueA}))
}

func TestLotteryWinnerProposesAndJustifiesLateQuorum(t *testing.T) {
	member := newLotteryMember(2)
	member.conditions.WinsLottery = func(uint32) bool { return true }
	member.expectSigned(t)
	member.observeAll(StepPrevote, Ballot{1, valueA}, 1, 2, 3, 4, 5)
	member.advanceClock()
	member.expectSigned(t, newStatement(StepProposal, 7, Ballot{2, valueA}))
	if ballot, _ := member.GetJustification(); ballot != (Ballot{1, valueA}) {
		t.Errorf("the justification is %v, expected the prevote quorum of view 1", ballot)
	}
}

func TestViewsAboveFaultLimitAreScheduled(t *testing.T) {
	member := newLotteryMember(3)
	if member.GetProposer() != 4 || member.Accepts(newStatement(StepProposal, 1, Ballot{3, valueA})) {
		t.Errorf("the proposer of view 3 is %d, expected only member 4", member.GetProposer())
	}
}

func TestMemberThatIsReadyAfterLeaderlessViewStillPrevotesInIt(t *testing.T) {
	member := newLotteryMember(0)
	member.observeAll(StepViewChange, Ballot{View: 1}, member.config.Proposers...)
	member.expectSigned(t, newStatement(StepPrevote, 7, Ballot{0, ownValue}))
}

func TestLotteryHopTimeGrowsOnlyDuringLongViews(t *testing.T) {
	config := Config{Committee: committee.NewEqual(150, 52), MaxFaultyCount: 49, HasLottery: true}
	for view, factor := range map[uint32]int{4: 1, 5: 2, 7: 4, 12: 16, 13: 1, 50: 2} {
		if hopTime, expected := config.scaleHopTime(view, testHopTime), time.Duration(factor)*testHopTime; hopTime != expected {
			t.Errorf("hop time of view %d is %v, expected %v", view, hopTime, expected)
		}
	}
}

// The total weight is 13, so f is 4 and q is 9. Members 4 to 7 are a majority, and weigh only f.
func TestQuorumsCountWeight(t *testing.T) {
	m := newTestMember(1, 7)
	m.config.Committee = committee.New([]committee.Weight{1, 4, 4, 1, 1, 1, 1}, 5)
	ballot := Ballot{Value: valueA}
	m.observeAll(StepViewChange, Ballot{View: 5}, 4, 5, 6, 7)
	m.observeAll(StepPrecommit, ballot, 2, 4, 5, 6, 7)
	if _, isDecided := m.GetDecision(); isDecided || m.supported.view != 0 {
		t.Errorf("isDecided is %t after precommits of weight 8, and supportedView is %d after requests of weight 4", isDecided, m.supported.view)
	}
	m.observeAll(StepViewChange, Ballot{View: 2}, 2, 3)
	m.observeAll(StepPrecommit, ballot, 3)
	if _, isDecided := m.GetDecision(); !isDecided || m.view != 2 {
		t.Errorf("isDecided is %t and the view is %d after a weight of 12, expected true and 2", isDecided, m.view)
	}
}
