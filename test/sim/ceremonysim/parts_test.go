package ceremonysim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	partsMemberCount = 13
	// partsOnlyTime is far longer than a ceremony with parts takes.
	partsOnlyTime = time.Minute
)

// newPartsSimulation lets only the first holderCount members receive whole dealings, until partsOnlyTime.
func newPartsSimulation(seed uint64, holderCount int, counters sim.Counters) *simulation {
	timing := defaultTiming
	timing.burn = maxBurnWithParts
	s := newTimedSimulation(seed, committeeSpec{protocolVersion: chain.ProtocolVersion3, memberCount: partsMemberCount, timeout: fullTimeout}, timing, counters)
	for _, n := range s.nodes[holderCount:] {
		n.receivePartsUntil(partsOnlyTime)
	}
	return s
}

func (s *simulation) requireKeysFromParts() {
	s.requireState("key from parts", api.StateSucceeded, ceremonyStart.Add(partsOnlyTime))
	s.violation = cmp.Or(s.violation, s.counters.RequireCoverage(1, pathKeyFromParts))
}

// requireCompletion expects that every honest, online member makes the agreed dealings whole, without another burn.
func (s *simulation) requireCompletion() {
	s.runUntil(ceremonyStart.Add(2*partsOnlyTime), func() bool { return false })
	for _, n := range s.selectNodes(func(n *node) bool { return n.isHonest() && !n.isOffline }) {
		p := n.process.findParticipant(s.epoch)
		if count := p.countParts(); count > 0 {
			s.reportViolation("completion: member %d holds %d dealings only as parts", n.member, count)
		}
		for dealer, count := range p.burnCounts {
			if count > 1 {
				s.reportViolation("completion: member %d has burned %d times for dealer %d", n.member, count, dealer)
			}
		}
	}
}

func TestDealerThatCheatsOnOnePartIsDisqualified(t *testing.T) {
	const dealer, victim = 1, partsMemberCount
	sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
		s := newPartsSimulation(seed, 6, counters)
		s.getNode(dealer).makeMalicious(strategy{badShareForOne.name, func(a attack) { a.corruptShares([]int{victim}) }})
		s.requireKeysFromParts()
		for _, n := range s.nodes[dealer:] {
			if disqualified := s.listPositions(n.getReport().Status.Disqualified); !slices.Equal(disqualified, []int{dealer}) {
				s.reportViolation("member %d reports members %v as disqualified, expected %d", n.member, disqualified, dealer)
			}
		}
		s.requireCompletion()
		return s.violation
	})
}

func TestWrongPartsAndRemaindersBlameNoDealer(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
		s := newPartsSimulation(seed, 9, counters)
		for _, n := range s.nodes[:s.faultLimit] {
			n.makeMalicious(wrongCuts)
		}
		s.requireKeysFromParts()
		s.requireCompletion()
		for _, n := range s.nodes[s.faultLimit:] {
			if count := len(n.getReport().Status.Qualified); count != s.memberCount || len(n.getMachine().Evidence()) > 0 {
				s.reportViolation("member %d has evidence, or reports %d qualified dealers", n.member, count)
			}
		}
		return s.violation
	})
}

// Every member gets the malicious dealers' parts, but nobody could serve a late member.
func TestDealerThatWithholdsItsRemainderIsAbsent(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
		s := newPartsSimulation(seed, 9, counters)
		for _, n := range s.nodes[:s.faultLimit] {
			n.makeMalicious(partsOnlyDealer)
		}
		s.requireKeysFromParts()
		if absent := s.listPositions(s.getNode(s.memberCount).getReport().Status.Absent); !slices.Equal(absent, []int{1, 2, 3, 4}) {
			s.reportViolation("members %v are absent, expected 1 to 4", absent)
		}
		return s.violation
	})
}

// The holders have slow disks and links. All members restart while the others have only parts on their disks, and all
// holders but one are gone when a cheated member returns.
func TestLateMemberIsServedByTheOnlySlowHolder(t *testing.T) {
	const holderCount, cheater = 5, 6
	sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
		s := newPartsSimulation(seed, holderCount, counters)
		s.network.Conditions.ExtraDelay = func(from, _ int) time.Duration {
			if from < holderCount {
				return 700 * time.Millisecond
			}
			return 0
		}
		for _, n := range s.nodes[:holderCount] {
			n.commitLatency = 300 * time.Millisecond
		}
		late := s.getNode(s.memberCount)
		late.takeOffline()
		late.receivePartsUntil(0)
		s.getNode(cheater).makeMalicious(newBadShareForOffline([]*node{late}))
		s.requireKeysFromParts()
		for _, n := range s.nodes[:s.memberCount-1] {
			n.restartAfter(0)
		}
		s.RunFor(time.Second)
		for _, n := range s.nodes[1:holderCount] {
			n.takeOffline()
		}
		late.bringOnline()
		s.requireState("late share", api.StateSucceeded, ceremonyStart.Add(partsOnlyTime))
		s.requireCompletion()
		return cmp.Or(s.violation, counters.RequireCoverage(1, pathRecovery))
	})
}

// With f holders nobody can follow, so the ceremony waits for the remainders.
func TestTooFewHoldersOnlyDelayTheKey(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
		s := newPartsSimulation(seed, (partsMemberCount-1)/3, counters)
		s.runUntil(ceremonyStart.Add(partsOnlyTime), func() bool { return false })
		if len(s.ledger.decisions) > 0 {
			s.reportViolation("the dealings are decided while only f members hold them")
		}
		s.requireState("key after the remainders", api.StateSucceeded, ceremonyStart.Add(3*partsOnlyTime))
		return s.violation
	})
}

// The quorum needs a member that has no link to a holder. Its peers can vote with their parts, but must also pass the dealings on.
func TestMembersWithPartsServeMemberWithoutLinkToHolders(t *testing.T) {
	const holderCount = 5
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, counters sim.Counters) error {
		s := newPartsSimulation(seed, holderCount, counters)
		for _, n := range s.nodes[holderCount:] {
			// A restart resets the penalties that the dropped remainders have given the holders.
			s.At(n.partsEnd, func() { n.restartAfter(0) })
		}
		for _, n := range s.nodes[holderCount : holderCount+s.faultLimit] {
			n.takeOffline()
		}
		remote := s.getNode(s.memberCount)
		remote.losesParts = true
		s.runUntil(ceremonyStart.Add(partsOnlyTime/2), func() bool { return false })
		for _, n := range s.nodes[:holderCount] {
			s.network.BlockLink(n.address, remote.address)
			s.network.BlockLink(remote.address, n.address)
		}
		s.requireState("key", api.StateSucceeded, ceremonyStart.Add(2*partsOnlyTime))
		return s.violation
	})
}
