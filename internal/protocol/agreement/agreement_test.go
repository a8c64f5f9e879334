package agreement

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/chain"
)

var valueA, valueB, ownValue = chain.Hash{0xa}, chain.Hash{0xb}, chain.Hash{0xc}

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
	faultLimit := (memberCount - 1) / 3
	return &testMember{
		Agreement: New(Config{Self: self, FaultLimit: faultLimit, Quorum: memberCount - faultLimit, Proposers: proposers}),
		conditions: Conditions{
			IsReady:     true,
			AreAllReady: true,
			BuildValue:  func() chain.Hash { return ownValue },
			IsValid:     func(chain.Hash) bool { return true },
			IsCensoring: func(chain.Hash) bool { return false },
			IsSuspected: func(int) bool { return false },
		},
	}
}

func (m *testMember) observeAll(step Step, ballot Ballot, authors ...int) {
	for _, author := range authors {
		m.Observe(Statement{step, author, ballot})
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

func (m *testMember) expectSigned(t *testing.T, expected ...Statement) {
	t.Helper()
	if signed := m.signAll(); !slices.Equal(signed, expected) {
		t.Fatalf("signed %v, expected %v", signed, expected)
	}
}

func TestMemberVotesBeforeItIsReadyAndDecidesOnQuorum(t *testing.T) {
	member, ballot := newTestMember(4, 4), Ballot{0, valueA}
	member.conditions.IsReady = false
	member.observeAll(StepProposal, ballot, 1)
	member.observeAll(StepPrevote, ballot, 1)
	member.expectSigned(t, Statement{StepPrevote, 4, ballot})
	member.observeAll(StepPrevote, ballot, 2)
	member.expectSigned(t, Statement{StepPrecommit, 4, ballot})
	member.observeAll(StepPrecommit, ballot, 1)
	if _, isDecided := member.Decision(); isDecided {
		t.Fatal("decided with 2 precommits, expected a quorum of 3")
	}
	member.observeAll(StepPrecommit, ballot, 2)
	if decision, _ := member.Decision(); decision != valueA {
		t.Fatalf("decided %s, expected %s", decision, valueA)
	}
}

func TestLockYieldsOnlyToLaterPrevoteQuorum(t *testing.T) {
	member := newTestMember(4, 4)
	member.observeAll(StepPrecommit, Ballot{0, valueA}, 4)
	member.observeAll(StepRoundChange, Ballot{Round: 2}, 2, 3, 4)
	member.observeAll(StepProposal, Ballot{2, valueB}, 3)
	member.expectSigned(t)
	member.observeAll(StepPrevote, Ballot{1, valueB}, 1, 2, 3)
	member.expectSigned(t, Statement{StepPrevote, 4, Ballot{2, valueB}})
}

func TestCatchUpLocksQuorumWithoutOwnPrecommit(t *testing.T) {
	member := newTestMember(4, 4)
	member.observeAll(StepPrevote, Ballot{0, valueA}, 1, 2, 3)
	member.observeAll(StepRoundChange, Ballot{Round: 1}, 2, 3, 4)
	member.LockHighestQuorum()
	member.observeAll(StepProposal, Ballot{1, valueB}, 2)
	member.expectSigned(t)
}

func TestProposerWaitsForAndProposesHighestQuorum(t *testing.T) {
	member := newTestMember(3, 4)
	member.observeAll(StepRoundChange, Ballot{Round: 2}, 2, 3, 4)
	member.observeAll(StepPrevote, Ballot{0, valueA}, 1, 2)
	member.expectSigned(t)
	member.observeAll(StepPrevote, Ballot{1, valueB}, 1, 2, 4)
	member.observeAll(StepPrevote, Ballot{0, valueA}, 4)
	member.conditions.Now, _ = member.WakeAt(0)
	member.expectSigned(t, Statement{StepProposal, 3, Ballot{2, valueB}}, Statement{StepPrevote, 3, Ballot{2, valueB}})
}

func TestProposerDoesNotWaitWithAtMostFPrevotes(t *testing.T) {
	member, ballot := newTestMember(3, 4), Ballot{2, ownValue}
	member.observeAll(StepPrevote, Ballot{0, valueA}, 1)
	member.observeAll(StepRoundChange, Ballot{Round: ballot.Round}, 2, 3, 4)
	member.expectSigned(t, Statement{StepProposal, 3, ballot}, Statement{StepPrevote, 3, ballot})
}

func TestSuspectedProposerSkipsOnlyItsFirstTurn(t *testing.T) {
	member, ballot := newTestMember(1, 4), Ballot{4, ownValue}
	member.conditions.IsSuspected = func(proposer int) bool { return proposer == 1 }
	member.expectSigned(t, Statement{StepRoundChange, 1, Ballot{Round: 1}})
	member.observeAll(StepRoundChange, Ballot{Round: ballot.Round}, 1, 2, 3)
	member.expectSigned(t, Statement{StepProposal, 1, ballot}, Statement{StepPrevote, 1, ballot})
}

func TestOneRoundChangeSkipsAllSuspectedProposers(t *testing.T) {
	member := newTestMember(150, 150)
	member.conditions.IsSuspected = func(proposer int) bool { return proposer <= 49 }
	member.expectSigned(t, Statement{StepRoundChange, 150, Ballot{Round: 49}})
}

func TestMaliciousMinorityCannotRaiseRound(t *testing.T) {
	member := newTestMember(7, 7)
	member.observeAll(StepRoundChange, Ballot{Round: 1000}, 1, 2)
	member.expectSigned(t)
	if member.Accepts(Statement{StepPrevote, 1, Ballot{2, valueA}}) || member.Accepts(Statement{StepProposal, 2, Ballot{0, valueA}}) {
		t.Fatal("accepted a vote for an unsupported round, or a proposal from another member than the proposer")
	}
	member.observeAll(StepRoundChange, Ballot{Round: 3}, 3)
	member.expectSigned(t, Statement{StepRoundChange, 7, Ballot{Round: 3}})
}

func TestTimeoutAllowsForLatency(t *testing.T) {
	member := newTestMember(4, 4)
	member.conditions.Latency = time.Second
	member.expectSigned(t)
	member.conditions.Now = 4*time.Second - 1
	member.expectSigned(t)
	member.conditions.Now++
	member.expectSigned(t, Statement{StepRoundChange, 4, Ballot{Round: 1}})
}

// timeOutRounds lets count rounds end by timeout, and returns their durations.
func (m *testMember) timeOutRounds(count int) (durations []time.Duration) {
	for range count {
		m.signAll()
		end, _ := m.WakeAt(m.conditions.Now)
		durations, m.conditions.Now = append(durations, end-m.conditions.Now), end
		m.signAll()
		m.observeAll(StepRoundChange, Ballot{Round: m.RequestedRound()}, m.config.Proposers[:m.config.Quorum-1]...)
	}
	return durations
}

func TestProposalTimeoutIsShortFromThirdTimeoutUntilRoundF(t *testing.T) {
	member := newTestMember(13, 13)
	member.conditions.Latency = 300 * time.Millisecond
	const full, short, doubled = 2600 * time.Millisecond, 600 * time.Millisecond, 4600 * time.Millisecond
	if durations, expected := member.timeOutRounds(6), []time.Duration{full, full, short, short, short, doubled}; !slices.Equal(durations, expected) {
		t.Fatalf("round durations are %v, expected %v", durations, expected)
	}
}

func TestPrevoteOrFetchRestoresFullTimeout(t *testing.T) {
	for isValid, expected := range map[bool]time.Duration{true: 2 * baseTimeout, false: baseTimeout} {
		member := newTestMember(13, 13)
		member.conditions.IsValid = func(chain.Hash) bool { return isValid }
		member.timeOutRounds(2)
		member.observeAll(StepProposal, Ballot{2, valueA}, 3)
		if duration := member.timeOutRounds(1)[0]; duration != expected {
			t.Errorf("round duration with isValid = %t is %v, expected %v", isValid, duration, expected)
		}
	}
}

func TestRestoredMemberNeverVotesTwiceOrInEarlierRound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		member := newTestMember(4, 4)
		var stored []Statement
		signedSteps, highestRound := map[roundStep]bool{}, uint32(0)
		for range 150 {
			statement := Statement{
				Step:   rapid.SampledFrom([]Step{StepProposal, StepPrevote, StepPrevote, StepRoundChange}).Draw(t, "step"),
				Author: rapid.IntRange(1, 3).Draw(t, "author"),
				Ballot: Ballot{rapid.Uint32Range(0, member.Round()+1).Draw(t, "round"), rapid.SampledFrom([]chain.Hash{valueA, valueB}).Draw(t, "value")},
			}
			if member.Accepts(statement) && !slices.Contains(stored, statement) {
				stored = append(stored, statement)
			}
			member = newTestMember(4, 4)
			for _, restored := range rapid.Permutation(stored).Draw(t, "order") {
				member.Observe(restored)
			}
			for _, signed := range member.signAll() {
				stored = append(stored, signed)
				if signed.Step == StepRoundChange {
					continue
				}
				if signedSteps[roundStep{signed.Round, signed.Step}] || signed.Round < highestRound {
					t.Fatalf("signed %v after %v", signed, signedSteps)
				}
				signedSteps[roundStep{signed.Round, signed.Step}], highestRound = true, signed.Round
			}
		}
	})
}

func TestObjectionEndsWhenHalfOfHonestMembersPrevote(t *testing.T) {
	m, ballot := newTestMember(13, 13), Ballot{0, valueA}
	m.conditions.IsWasteful = func(chain.Hash) bool { return true }
	m.observeAll(StepProposal, ballot, 1)
	m.observeAll(StepPrevote, ballot, 1, 2, 3, 4, 5, 6)
	m.expectSigned(t)
	m.observeAll(StepPrevote, ballot, 7)
	m.expectSigned(t, Statement{StepPrevote, 13, ballot})
}

func TestCensoringProposalEndsRoundAtOnceUntilRoundF(t *testing.T) {
	m := newTestMember(4, 4)
	m.conditions.IsWasteful = func(chain.Hash) bool { return true }
	m.conditions.IsCensoring = m.conditions.IsWasteful
	m.observeAll(StepProposal, Ballot{0, valueA}, 1)
	m.expectSigned(t, Statement{StepRoundChange, 4, Ballot{Round: 1}})
	m.observeAll(StepRoundChange, Ballot{Round: 2}, 2, 3, 4)
	m.observeAll(StepProposal, Ballot{2, valueA}, 3)
	m.expectSigned(t, Statement{StepPrevote, 4, Ballot{2, valueA}})
}

func TestObjectionEndsAfterFirstFPlusOneRounds(t *testing.T) {
	m, ballot := newTestMember(4, 4), Ballot{2, valueA}
	m.conditions.IsWasteful = func(chain.Hash) bool { return true }
	m.observeAll(StepRoundChange, Ballot{Round: ballot.Round}, 2, 3, 4)
	m.observeAll(StepProposal, ballot, 3)
	m.expectSigned(t, Statement{StepPrevote, 4, ballot})
}
