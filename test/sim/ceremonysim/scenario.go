package ceremonysim

import (
	"io"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	// shortTimeout lets the deadline fall into any phase of a ceremony.
	shortTimeout          = 8 * time.Second
	maxUnstableTime       = time.Minute
	maxTransientFaults    = 8
	maxCombinedStrategies = 4
	// maxOverlappingSize is the largest committee that gets several epochs, which bounds the memory of a run.
	maxOverlappingSize = 31
)

// RunSeed simulates the random scenario of a seed, adds the paths that it reaches to counters, and returns the run's
// fingerprint and first violation. If trace is not nil, it receives one line for each fault, signature and report.
func RunSeed(seed uint64, protocolVersion uint32, memberCount int, counters sim.Counters, trace io.Writer) (fingerprint uint64, err error) {
	scheduler := sim.NewScheduler(seed)
	spec := drawCommitteeSpec(scheduler, protocolVersion, memberCount)
	s := newSimulation(scheduler, getCommittee(spec), drawTiming(scheduler, memberCount), counters)
	s.trace, s.hasGossip = trace, s.DrawBool(0.3)
	s.traceEvent("committee %+v, timing %+v", s.committeeSpec, s.timing)
	s.planOverlappingEpochs()

	unstableTime := s.DrawDuration(time.Second, maxUnstableTime)
	s.planParts(unstableTime)
	offline := s.planFaultyMembers(unstableTime)
	// Other faults usually disturb a split before it has its effect, so half of the splits run alone.
	if !s.planSplit() || s.DrawBool(0.5) {
		s.planTransientFaults(unstableTime, offline)
	} else {
		unstableTime = maxUnstableTime
	}
	s.At(ceremonyStart.Add(unstableTime), s.stabilize)
	if s.timeout == fullTimeout {
		s.requireSuccess()
		s.advanceEpoch()
		s.requireLateShares(offline)
	} else {
		s.requireCommonOutcome()
	}
	s.checkTranscripts()
	s.getNode(s.drawMember()).restartAfter(0)
	s.RunFor(0)
	return s.Fingerprint(), s.violation
}

func drawCommitteeSpec(scheduler *sim.Scheduler, protocolVersion uint32, memberCount int) committeeSpec {
	spec := committeeSpec{protocolVersion: protocolVersion, memberCount: memberCount, timeout: fullTimeout}
	spec.drawVersion3Fields(scheduler)
	switch percentile := scheduler.Rand.IntN(100); {
	case percentile < 25:
		spec.timeout = shortTimeout
	case percentile < 28:
		spec.keyFault = copiedKey
	case percentile < 31:
		spec.keyFault = drawInvalidKey(scheduler)
	case percentile < 35:
		totalWeight := sumIntegers(spec.weightProfile.listWeights(memberCount))
		spec.threshold = totalWeight - (totalWeight-1)/3 - scheduler.Rand.IntN(2)
	}
	return spec
}

func drawTiming(scheduler *sim.Scheduler, memberCount int) durations {
	const millisecond = time.Millisecond
	return durations{
		dealingWindow:   drawElement(scheduler, 300*millisecond, time.Second, 3*time.Second, 30*time.Second),
		complaintWindow: drawElement(scheduler, 300*millisecond, time.Second, 10*time.Second),
		burn:            scheduler.DrawDuration(0, 8*time.Second) / time.Duration(memberCount),
		commitLatency:   drawElement(scheduler, millisecond, 10*millisecond, 50*millisecond, 400*millisecond),
		minDelay:        millisecond,
		maxDelay:        drawElement(scheduler, 2*millisecond, 10*millisecond, 40*millisecond, 120*millisecond, 400*millisecond, 2*time.Second),
		leadTime:        defaultLeadTime,
		workerCount:     1 + scheduler.Rand.IntN(2),
	}
}

// planOverlappingEpochs may add ceremonies that compete with the main one, with an earlier or a later deadline.
func (s *simulation) planOverlappingEpochs() {
	if s.timeout == fullTimeout && s.memberCount <= maxOverlappingSize && s.DrawBool(0.15) {
		for range 1 + s.Rand.IntN(2) {
			s.addEpoch(drawElement(s.Scheduler, -time.Second, 3*time.Second), fullTimeout)
		}
	}
}

// planFaultyMembers makes members of weight up to f malicious, otherwise Byzantine, or offline, and returns the last group.
func (s *simulation) planFaultyMembers(unstableTime time.Duration) (offline []*node) {
	members := s.drawFaultyMembers()
	// Recovery needs t valid shares from the members of a quorum that are not faulty.
	maliciousRate := drawElement(s.Scheduler, 0, 0.5, 0.5, 1, 1)
	if s.sumWeights(members) > s.quorum-s.announcement.Threshold {
		maliciousRate = 0
	}
	var shared []strategy
	for range 1 + s.Rand.IntN(maxCombinedStrategies) {
		shared = append(shared, s.drawStrategy())
	}
	for _, member := range members {
		switch n := s.getNode(member); {
		case s.hasFaultyKey(member) || s.DrawBool(maliciousRate):
			n.makeMalicious(shared...)
		case s.timeout == shortTimeout || s.DrawBool(0.6):
			s.ledger.byzantine[member], s.ledger.followsRunbook[member] = true, true
			for range 1 + s.Rand.IntN(2) {
				s.planFault(drawElement(s.Scheduler, byzantineFaults...), n, unstableTime)
			}
		default:
			offline = append(offline, n)
			s.scheduleWhileUnstable(s.DrawDuration(0, shortTimeout), n.takeOffline)
		}
	}
	if attackers := s.selectNodes(func(n *node) bool { return !n.isHonest() }); len(attackers) > 0 && len(offline) > 0 && s.DrawBool(0.8) {
		attackers[0].attacker.addStrategy(newBadShareForOffline(offline))
	}
	return offline
}

// drawFaultyMembers prefers the worst case: the first proposers of a stage, up to the weight f. In version 3 it also
// takes the few heaviest members, which are the first dealers, or the many lightest.
func (s *simulation) drawFaultyMembers() []int {
	members := s.drawMembers(s.memberCount)
	if s.DrawBool(0.6) {
		members = ceremony.ProposerOrder(s.ceremonyID, s.drawStage(), s.memberCount)
	}
	if s.protocolVersion >= chain.ProtocolVersion3 {
		members = drawElement(s.Scheduler, members, slices.Clone(s.dealerOrder), s.sortLightestFirst())
	}
	if index := slices.IndexFunc(members, s.hasFaultyKey); index >= 0 {
		s.markReached(strategyPathPrefix + s.keyFault.getName())
		members[0], members[index] = members[index], members[0]
	} else if s.DrawBool(0.2) {
		return s.selectWithin(members, s.Rand.IntN(s.faultLimit))
	}
	return s.selectTolerated(members)
}

func (s *simulation) planTransientFaults(unstableTime time.Duration, offline []*node) {
	maxSkew := drawElement(s.Scheduler, 0, 100*time.Millisecond, 5*time.Second)
	for _, n := range s.nodes {
		n.stepClock(s.DrawDuration(-maxSkew, maxSkew))
	}
	if n := s.getNode(s.drawMember()); s.DrawBool(0.15) && n.isCorrect() && !slices.Contains(offline, n) {
		s.injectFault(lateAnnouncement, n, s.DrawDuration(0, unstableTime))
	}
	for range s.Rand.IntN(maxTransientFaults + 1) {
		s.planFault(drawElement(s.Scheduler, transientFaults...), s.getNode(s.drawMember()), unstableTime)
	}
}

// planFault injects a fault at a random time, or just after one of the target's messages: the phases of a ceremony are
// too short for random times to hit often.
func (s *simulation) planFault(planned fault, target *node, unstableTime time.Duration) {
	duration := s.DrawDuration(0, drawElement(s.Scheduler, time.Second, 5*time.Second, unstableTime))
	inject := func() { s.injectFault(planned, target, duration) }
	if s.DrawBool(0.4) {
		s.After(s.DrawDuration(0, drawElement(s.Scheduler, shortTimeout, unstableTime)), inject)
		return
	}
	remainingCount := 1 + s.Rand.IntN(8)
	s.sendHooks = append(s.sendHooks, func(author *node, _ *ceremony.Message) {
		if author == target {
			if remainingCount--; remainingCount == 0 {
				s.After(s.DrawDuration(0, 2*s.timing.maxDelay), inject)
			}
		}
	})
}

// advanceEpoch lets time pass before offline members return: the deadline may pass, a later epoch may replace this
// one, and the other members may restart.
func (s *simulation) advanceEpoch() {
	if s.DrawBool(0.3) {
		return
	}
	if s.DrawBool(0.5) {
		s.setRole(s.epoch, ceremonyrunner.Role{IsRetired: true})
		// Members of a retired epoch answer but do not relay, so recovery needs direct links.
		s.network.Heal()
		s.refreshAllConnections()
	}
	restartRate := drawElement(s.Scheduler, 0, 0, 0.5, 1)
	for _, n := range s.nodes {
		n.stepClock(fullTimeout)
		if s.DrawBool(restartRate) {
			n.restartAfter(0)
		}
	}
}
