package gossip

import (
	"math/rand/v2"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// seedDialer dials the seeds that the node still needs. A node without outbound links needs any seed. Other nodes need a
// seed whose record they lack, and a seed needs every other seed once: otherwise each could grow a separate network.
type seedDialer struct {
	clock  *stepClock
	random *rand.Rand
	table  tableReader
	links  *linkSet
	dialer *dialer

	others    []chain.ValidatorID
	isSeed    bool
	contacted map[chain.ValidatorID]bool
	// untried holds the seeds that the current pass has not dialed, in random order. The backoff grows per pass, so
	// dead seeds do not delay the dial of a live one.
	untried   []chain.ValidatorID
	passCount int
	deadline  timing.Deadline
}

func (s *seedDialer) initialize(self chain.ValidatorID, seeds []chain.Seed) {
	s.contacted = map[chain.ValidatorID]bool{}
	for _, seed := range seeds {
		if seed.ID == self {
			s.isSeed = true
		} else if !slices.Contains(s.others, seed.ID) {
			s.others = append(s.others, seed.ID)
		}
	}
	s.deadline.ArmBy(s.clock.now + dialHedgeDelay)
	if s.table.Len() <= 1 {
		s.deadline.ArmBy(s.clock.now)
	}
}

func (s *seedDialer) runTick() {
	for _, l := range s.links.filterLinks(func(l *link) bool { return l.IsOutbound && s.isObsolete(l.Peer) }) {
		s.links.closeLink(l)
		delete(s.contacted, l.Peer) // The registry may be the outdated one.
	}
	s.deadline.ArmBy(s.clock.now)
}

// isObsolete reports whether seed is outside the registry, and the node has a link to a registered validator instead.
func (s *seedDialer) isObsolete(seed chain.ValidatorID) bool {
	registry := s.table.Registry()
	return !registry.Contains(seed) && s.links.hasLink(func(l *link) bool {
		// In a small network all other validators may have dialed first.
		return (l.IsOutbound || s.table.CountMissing() == 0) && !l.isUnresponsive && registry.Contains(l.Peer)
	})
}

// isKnown reports whether a connected node needs no link to seed. Between seeds, a link before the other's first record
// is not enough: it may have carried no record at all.
func (s *seedDialer) isKnown(seed chain.ValidatorID) bool {
	hasRecord := s.table.Get(seed) != nil
	if s.isSeed {
		return s.contacted[seed] && (hasRecord || !s.table.Registry().Contains(seed))
	}
	return s.contacted[seed] || hasRecord || s.dialer.postponesDials()
}

func (s *seedDialer) isConnected() bool {
	return s.links.hasLink(func(l *link) bool { return l.IsOutbound && !l.isUnresponsive })
}

// dialSeeds dials one seed. A node without links dials one more than its pass has tried, so a pass takes a time that is
// logarithmic in the number of seeds that drop packets.
func (s *seedDialer) dialSeeds() {
	isConnected := s.isConnected()
	isUnneeded := func(seed chain.ValidatorID) bool {
		return (isConnected && s.isKnown(seed)) || s.isObsolete(seed) || !s.dialer.isDialUseful(seed)
	}
	s.untried = slices.DeleteFunc(s.untried, isUnneeded)
	if len(s.untried) == 0 {
		s.untried = slices.DeleteFunc(slices.Clone(s.others), isUnneeded)
		s.random.Shuffle(len(s.untried), func(i, j int) { s.untried[i], s.untried[j] = s.untried[j], s.untried[i] })
		if len(s.untried) == 0 {
			return
		}
		s.passCount++
	}
	dialCount, delay := 1, dialHedgeDelay
	if !isConnected {
		dialCount, delay = 1+len(s.others)-len(s.untried), seedHedgeDelay
	}
	for ; dialCount > 0 && len(s.untried) > 0 && s.dialer.hasSeedSlot(); dialCount-- {
		s.dialer.startDial(s.untried[0], purposeSeed)
		s.untried = s.untried[1:]
	}
	s.deadline.ArmBy(s.clock.now + delay + LagFactor*s.clock.lag)
}

func (s *seedDialer) handleFailure() {
	s.deadline.Stop()
	if len(s.untried) > 0 && !s.isConnected() {
		s.deadline.ArmBy(s.clock.now)
	} else {
		s.deadline.ArmBy(s.dialer.drawRetryTime(s.passCount))
	}
}

func (s *seedDialer) markContacted(peer chain.ValidatorID) {
	if slices.Contains(s.others, peer) {
		s.contacted[peer] = true
	}
}
