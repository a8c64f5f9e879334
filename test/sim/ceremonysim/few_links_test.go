package ceremonysim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// Exactly q members run, and member 1 has links to only f of them.
func TestRestartedMemberWithFewLinksResumes(t *testing.T) {
	s := newPartialSimulation(7, 5)
	for _, n := range s.nodes[3:5] {
		s.network.BlockLink(0, n.address)
	}
	s.At(ceremonyStart.Add(time.Second), func() { s.getNode(1).restartAfter(0) })
	s.requireSuccess()
	require.NoError(t, s.violation)
}

// connectAsPath leaves each of the first pathLength members only the links to its neighbours among the first q.
func (s *simulation) connectAsPath(pathLength int) {
	for index, n := range s.nodes[:pathLength] {
		for _, distant := range s.nodes[index+2 : s.quorum] {
			s.network.BlockLink(n.address, distant.address)
		}
	}
}

// restartOnPath runs exactly q members on a path, and restarts the first restartCount.
func restartOnPath(seed uint64, memberCount, restartCount int, counters sim.Counters) *simulation {
	s := newTimedSimulation(seed, committeeSpec{memberCount: memberCount, timeout: fullTimeout}, defaultTiming, counters)
	for _, n := range s.nodes[s.quorum:] {
		n.takeOffline()
	}
	s.connectAsPath(s.quorum - 2)
	for _, n := range s.nodes[:restartCount] {
		s.At(ceremonyStart.Add(s.DrawDuration(time.Second, 5*time.Second)), func() { n.restartAfter(0) })
	}
	return s
}

// With 13 members, the last of member 1's f+1 witnesses is five links away.
func TestRestartedMembersOnPathResume(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 5}, func(seed uint64, counters sim.Counters) error {
		test := []struct{ memberCount, restartCount int }{{7, 1}, {7, 3}, {10, 1}, {10, 5}, {13, 1}}[seed%5]
		s := restartOnPath(seed, test.memberCount, test.restartCount, counters)
		s.requireSuccess()
		return s.violation
	})
}

func TestRestartedMemberResumesWithWitnessSixLinksAway(t *testing.T) {
	s := restartOnPath(0, 16, 1, sim.Counters{})
	s.runPastDeadline(-time.Second)
	require.NoError(t, s.violation)
	s.requireSuccess()
	require.KnownBug(t, "core-8", s.violation)
}

// restartBehindBusyProxy restarts member 1 twice, from remainingTime before the deadline, so that its second catch-up waits
// at member 2. All clocks are right. The last of the q running members gets the announcement 2 s before the deadline.
func restartBehindBusyProxy(seed uint64, remainingTime time.Duration, counters sim.Counters) *simulation {
	timing := defaultTiming
	timing.dealingWindow, timing.complaintWindow, timing.burn = 100*time.Millisecond, 100*time.Millisecond, time.Millisecond
	s := newTimedSimulation(seed, committeeSpec{memberCount: 13, timeout: mediumTimeout}, timing, counters)
	for _, n := range s.nodes[s.quorum:] {
		n.takeOffline()
	}
	s.connectAsPath(2)
	lateNode := s.getNode(s.quorum)
	lateNode.takeOffline()
	lateNode.lacksAnnouncements = true
	lateNode.bringOnline()
	s.runPastDeadline(-remainingTime)
	s.getNode(1).restartAfter(0)
	s.runPastDeadline(6*time.Second - remainingTime)
	s.getNode(1).restartAfter(0)
	s.runPastDeadline(-2 * time.Second)
	if s.getNode(1).getMachine().Phase() == api.PhaseCatchingUp {
		s.reportViolation("member 1 has not caught up")
	}
	lateNode.lacksAnnouncements = false
	lateNode.loadEpochs()
	return s
}

func TestProxyDelayDoesNotEndVotingEarly(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 6}, func(seed uint64, counters sim.Counters) error {
		s := restartBehindBusyProxy(seed, 45*time.Second, counters)
		s.requireSuccess()
		return s.violation
	})
}

func TestProxyDelayShortlyBeforeDeadlineDoesNotEndVotingEarly(t *testing.T) {
	s := restartBehindBusyProxy(0, 25*time.Second, sim.Counters{})
	require.NoError(t, s.violation)
	s.requireSuccess()
	require.KnownBug(t, "core-10", s.violation)
}

// The target forgets its votes. Its only links are to the f malicious members, which hide them and relay the others' histories.
func TestHistoriesDoNotLetMemberForgetItsVotes(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, counters sim.Counters) error {
		s := newTimedSimulation(seed, committeeSpec{memberCount: 7, timeout: mediumTimeout}, defaultTiming, counters)
		target, isRolledBack := s.getNode(1), false
		for _, n := range s.nodes[s.quorum:] {
			n.makeMalicious(withheldOutcome)
		}
		s.isDropUnnoticed = true
		s.dropRules = append(s.dropRules, func(recipient int, message *ceremony.Message) bool {
			return message.Kind == ceremony.KindConfirmation || (isRolledBack && recipient == target.member && message.Author == target.member)
		})
		s.At(ceremonyStart.Add(time.Minute), func() {
			isRolledBack = true
			for _, n := range s.nodes[1:s.quorum] {
				s.network.BlockLink(target.address, n.address)
			}
			target.rollBackDisk(nil, 0)
		})
		s.runPastDeadline(-time.Second)
		witnessCount, phase := len(target.process.participants[0].witnesses), target.getMachine().Phase()
		if witnessCount != s.memberCount-1 || phase != api.PhaseCatchingUp {
			s.reportViolation("member 1 has %d witnesses and is in phase %s, expected all other members and catching_up", witnessCount, phase)
		}
		return s.violation
	})
}

// The malicious members forward no reading, and keep asking the target's one honest peer for proxy queries.
func TestProxyQueryFloodDoesNotStopRestartedMember(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, counters sim.Counters) error {
		s := newTimedSimulation(seed, committeeSpec{memberCount: 13, timeout: fullTimeout}, defaultTiming, counters)
		for _, n := range s.nodes[s.quorum:] {
			n.makeMalicious(silence)
			for offset := time.Duration(0); offset < fullTimeout; offset += time.Second {
				query := &wire.ClockQuery{Nonce: make([]byte, hashSize), Requester: uint32(n.member), Members: []byte{0xff, 0xff}, ProxyLimit: 100}
				frame := &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_ClockQuery{ClockQuery: query}}
				s.At(ceremonyStart.Add(offset), func() { n.process.sendPacket(2, s.buildFrame(frame)) })
			}
		}
		s.connectAsPath(2)
		s.At(ceremonyStart.Add(time.Second), func() { s.getNode(1).restartAfter(0) })
		s.requireSuccess()
		return s.violation
	})
}
