package ceremonysim

import (
	"slices"
	"strconv"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// scriptChoices lets a plan add strategies that forge content. It omits those that change an honest member's speed.
var scriptChoices = []struct {
	name       string
	strategies []strategy
}{
	{"proposer", []strategy{censoringProposer, earlyProposer, wastefulProposer, equivocatingProposer, paddedProposal}},
	{"voter", []strategy{eagerVotes, doubleVotes, uselessFirstPrevotes}},
	{"views", []strategy{viewInflation}},
	{"script", []strategy{
		twoDealings, listMalformedDealings()[0], listFalseComplaints()[0], withheldProposalItems, falseInventories,
		blockedAuthor, distinctViolations, dependentMessages, flood, reconnectFlood, relayedFlood, confirmationAndAbort,
	}},
}

// planSetup applies a plan to a simulation that has not started.
type planSetup struct {
	*simulation
	plan        plan
	faultyOrder faultyOrder
	// faulty starts with the leading proposers. honest is in the order in which subsets of recipients are selected.
	faulty, honest []int
}

// applyPlan returns the number of faulty members.
func (s *simulation) applyPlan(applied plan, order faultyOrder) int {
	setup := &planSetup{simulation: s, plan: applied, faultyOrder: order}
	setup.selectFaultyMembers()
	setup.installFaults()
	return len(setup.faulty)
}

func (s *planSetup) installFaults() {
	s.orderHonestMembers()
	s.removeHonestLinks()
	s.configureHonestMachines()
	s.installStrategies()
	s.installRules()
	s.scheduleStops()
}

// selectFaultyMembers makes the leading proposers of each stage faulty and the next one honest, and draws the rest.
func (s *planSetup) selectFaultyMembers() {
	var candidates, excluded []int
	for _, stage := range slices.Backward(stages) {
		name := formatStaged("leading", stage)
		if s.plan.isDefault(name) {
			continue
		}
		count, isRelative := map[string]int{"half": (s.maxFaultyCount + 1) / 2, "f": s.maxFaultyCount}[s.plan[name]]
		if !isRelative {
			count = min(s.maxFaultyCount, mustSucceed(strconv.Atoi(s.plan[name])))
		}
		for turn := range count {
			candidates = append(candidates, s.findProposer(stage, turn))
		}
		excluded = append(excluded, s.findProposer(stage, count))
	}
	others := s.drawMembers(s.memberCount)
	switch s.faultyOrder {
	case heaviestFaulty:
		others = slices.Clone(s.dealerOrder)
	case lightestFaulty:
		others = s.sortLightestFirst()
	}
	others = slices.DeleteFunc(others, func(member int) bool { return slices.Contains(excluded, member) })
	for _, member := range append(candidates, others...) {
		if s.sumWeights(s.faulty)+s.weights[member] <= s.faultLimit && !slices.Contains(s.faulty, member) {
			s.faulty = append(s.faulty, member)
		}
	}
}

func (s *planSetup) orderHonestMembers() {
	order := s.drawMembers(s.memberCount)
	for _, stage := range stages {
		if s.plan.getValue("victims") == formatStaged("proposers", stage) {
			order = ceremony.ProposerOrder(s.ceremonyID, stage, s.memberCount)
		}
	}
	s.honest = slices.DeleteFunc(order, func(member int) bool { return slices.Contains(s.faulty, member) })
	s.victim = s.honest[0]
}

// removeHonestLinks removes missing_links links per honest member on average. Each keeps links to honest members of weight f+1,
// and so to most of them, which leaves any two at most two links apart.
func (s *planSetup) removeHonestLinks() {
	peerCount := len(s.honest) - 1
	probability := s.plan.getNumber("missing_links") / float64(peerCount)
	removedWeights := map[int]int{}
	canLose := func(member, peer int) bool {
		peerWeight := s.sumWeights(s.honest) - s.weights[member]
		return removedWeights[member]+s.weights[peer] <= min(peerWeight-(s.faultLimit+1), peerWeight/2)
	}
	for index, first := range s.honest {
		for _, second := range s.honest[:index] {
			if canLose(first, second) && canLose(second, first) && s.DrawBool(probability) {
				s.traceEvent("members %d and %d have no link", first, second)
				s.network.BlockLink(s.getNode(first).address, s.getNode(second).address)
				removedWeights[first] += s.weights[second]
				removedWeights[second] += s.weights[first]
			}
		}
	}
}

func (s *planSetup) configureHonestMachines() {
	skew := s.plan.getDuration("clock_skew")
	for _, member := range s.honest {
		s.getNode(member).clock.Step(s.DrawDuration(-skew, skew))
	}
	s.getNode(s.victim).clock.Step(s.plan.getDuration("wrong_clock"))
	for _, member := range s.selectSubset(s.honest, s.plan.getValue("slow_commit.on")) {
		s.getNode(member).commitLatency = s.plan.getDuration("slow_commit")
	}
	distant, delay := s.getNode(s.honest[len(s.honest)-1]).address, s.plan.getDuration("slow_link")
	s.network.Conditions.ExtraDelay = func(from, to int) time.Duration {
		if from == distant || to == distant {
			return sim.GetRegionDelay(from, to) + delay
		}
		return sim.GetRegionDelay(from, to)
	}
}

func (s *planSetup) selectSenders(name string) []int {
	return s.selectSubset(s.faulty, s.plan.getValue(name+".from"))
}

func (s *planSetup) addStrategy(name string, added strategy) {
	for _, member := range s.selectSenders(name) {
		s.getNode(member).attacker.addStrategy(added)
	}
}

func (s *planSetup) installStrategies() {
	s.traceEvent("members %v are faulty", s.faulty)
	for _, member := range s.faulty {
		s.getNode(member).makeMalicious()
		s.getNode(member).attacker.clockError = s.plan.getDuration("claimed_clock")
	}
	if !s.plan.isDefault("split_views") {
		s.installViewSplitter()
	}
	if !s.plan.isDefault("bad_shares") {
		s.addStrategy("bad_shares", strategy{"bad_shares", func(a attack) { a.corruptShares(s.selectCheatedMembers(a.member)) }})
	}
	for _, choice := range scriptChoices {
		if index := slices.Index(listNames(choice.strategies), s.plan.getValue(choice.name)); index >= 0 {
			s.addStrategy(choice.name, choice.strategies[index])
		}
	}
}

// selectCheatedMembers may return an accomplice, which can then publish a valid complaint at any time.
func (s *planSetup) selectCheatedMembers(dealer int) []int {
	if s.plan["bad_shares"] == "accomplice" {
		return []int{s.faulty[(slices.Index(s.faulty, dealer)+1)%len(s.faulty)]}
	}
	return s.selectSubset(s.honest, s.plan["bad_shares"])
}

// scheduleStops stops members permanently: each when it has sent a message of the class, or all when the first has.
func (s *planSetup) scheduleStops() {
	if s.plan.isDefault("stop") {
		return
	}
	members := s.selectSenders("stop")
	switch moment := s.plan.getValue("stop.at"); moment {
	case "boot":
		s.After(0, func() { s.stopMembers(members...) })
	case "start":
		s.At(ceremonyStart.Add(-time.Millisecond), func() { s.stopMembers(members...) })
	default:
		s.sendHooks = append(s.sendHooks, func(author *node, message *ceremony.Message) {
			switch {
			case !slices.Contains(members, author.member) || classifyMessage(message) != moment:
			case s.plan.getValue("stop.order") == "each":
				s.After(0, func() { s.stopMembers(author.member) })
			default:
				s.After(0, func() { s.stopMembers(members...) })
			}
		})
	}
}

func (s *planSetup) stopMembers(members ...int) {
	for _, n := range s.selectNodes(func(n *node) bool { return !n.isOffline && slices.Contains(members, n.member) }) {
		n.isOffline = true
		switch s.plan["stop"] {
		case "crash":
			n.crashProcess()
		case "pause":
			n.setPaused(true)
		case "cut_off":
			n.traceEvent("member %d is cut off", n.member)
			n.setCutOff(true)
		}
	}
}
