//go:build e2e

package ceremonysim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// failProposersTwice stops the first f proposers of each stage just after their item has left, so that nothing marks
// them as failed, and recovers them a second after the stage's decision.
func failProposersTwice(stop, resume func(*node)) func(*simulation) {
	return func(s *simulation) {
		for _, stage := range stages {
			proposers, isResumed := s.listFirstProposers(stage), false
			s.dropRules = append(s.dropRules, func(_ int, message *ceremony.Message) bool {
				return !isResumed && message.Stage == stage && slices.Contains(proposers, message.Author)
			})
			s.sendHooks = append(s.sendHooks, func(author *node, message *ceremony.Message) {
				if _, isDecided := s.ledger.decisions[stage]; isDecided && !isResumed {
					isResumed = true
					for _, member := range proposers {
						s.After(time.Second, func() { resume(s.getNode(member)) })
					}
				} else if !isDecided && message.Kind == getItemKind(stage) && slices.Contains(proposers, author.member) {
					s.After(0, func() { stop(author) })
				}
			})
		}
	}
}

// corruptProposersTwice makes the first f proposers of each stage malicious in that stage only.
func corruptProposersTwice(selected ...strategy) func(*simulation) {
	return func(s *simulation) {
		stagesByMember := map[int][]ceremony.Stage{}
		for _, stage := range stages {
			for _, member := range s.listFirstProposers(stage) {
				stagesByMember[member] = append(stagesByMember[member], stage)
			}
		}
		for _, n := range s.selectNodes(func(n *node) bool { return stagesByMember[n.member] != nil }) {
			n.makeMalicious(selected...)
			for index, rewrite := range n.attacker.messageRewriters {
				n.attacker.messageRewriters[index] = func(recipient int, message *ceremony.Message) *ceremony.Message {
					if !slices.Contains(stagesByMember[n.member], message.Stage) {
						return message
					}
					return rewrite(recipient, message)
				}
			}
		}
	}
}

// The only limit is the ceremony timeout of G3. With -v the test prints each simulated time to key.
func TestWorstCasesFitTheTimeout(t *testing.T) {
	scenarios := map[string]func(*simulation){
		"no_faults": func(*simulation) {},
		"offline_from_start": func(s *simulation) {
			for _, member := range s.listFirstProposers(ceremony.StageDealings) {
				s.getNode(member).takeOffline()
			}
		},
		"crashed_proposers":      failProposersTwice((*node).crashProcess, (*node).startProcess),
		"paused_proposers":       failProposersTwice(func(n *node) { n.setPaused(true) }, func(n *node) { n.setPaused(false) }),
		"silent_proposers":       corruptProposersTwice(silentProposer, withheldVotes),
		"equivocating_proposers": corruptProposersTwice(equivocatingProposer, withheldVotes),
		"late_equivocating_proposers": corruptProposersTwice(equivocatingProposer, withheldVotes, strategy{lateProposer.name, func(a attack) {
			// The proposals arrive just before the first timeout.
			a.delayProposals(1200*time.Millisecond + a.timing.commitLatency/2)
		}}),
	}
	for name, prepare := range scenarios {
		for _, commitLatency := range []time.Duration{defaultTiming.commitLatency, time.Second, 3 * time.Second} {
			t.Run(fmt.Sprintf("%s/commit_%v", name, commitLatency), func(t *testing.T) {
				t.Parallel()
				sim.RunSeeds(t, sim.SeedRange{Count: 1}, func(seed uint64, _ sim.Counters) error {
					s := newRegionalSimulation(seed)
					s.timing.commitLatency = commitLatency
					prepare(s)
					s.requireSuccess()
					t.Logf("%s: %.1f s, highest view %d", t.Name(), s.Now().Sub(ceremonyStart).Seconds(), s.ledger.highestView)
					return s.violation
				})
			})
		}
	}
}

func TestSlowMembersDelayOthersByAtMostComplaintWindow(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, _ sim.Counters) error {
		var durations []time.Duration
		for _, slowBurn := range []time.Duration{defaultTiming.burn, 2 * defaultTiming.burn} {
			s := newRegionalSimulation(seed)
			slowMembers := s.listFirstProposers(ceremony.StageReports)
			if seed%2 == 1 {
				slowMembers = s.drawMembers(s.faultLimit)
			}
			for _, member := range slowMembers {
				s.getNode(member).burn = slowBurn
			}
			others := s.selectNodes(func(n *node) bool { return !slices.Contains(slowMembers, n.member) })
			s.runUntil(s.announcement.CeremonyDeadline, func() bool {
				return !slices.ContainsFunc(others, func(n *node) bool { return n.getReport().Status.State != api.StateSucceeded })
			})
			durations = append(durations, s.Now().Sub(ceremonyStart))
			if s.requireSuccess(); s.violation != nil {
				return s.violation
			}
		}
		t.Logf("seed %d: %v at full speed, %v with f members at half speed", seed, durations[0], durations[1])
		if delay := durations[1] - durations[0]; delay > defaultTiming.complaintWindow {
			return fmt.Errorf("the delay is %v, expected at most %v", delay, defaultTiming.complaintWindow)
		}
		return nil
	})
}
