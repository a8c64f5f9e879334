package blackbox

import (
	"log"
	"slices"
	"sync"
	"time"
)

// chainLag is how long after ceremony_start a lagging chain node delivers the announcement.
const chainLag = 3 * time.Second

// A malicious member draws one strategy from each group. Package ceremonysim defines them.
var strategyGroups = [][]string{
	{"bad_share_for_one", "bad_share_for_many", "malformed_dealing/commitment_off_curve", "rogue_key", "commitments_outside_subgroup",
		"two_dealings", "alternating_dealings", "withheld_dealing"},
	{"equivocating_proposer", "censoring_proposer", "early_proposer", "silent_proposer", "late_proposer", "withheld_proposal_items"},
	{"withheld_votes", "double_votes", "selective_delivery", "view_inflation"},
	{"lying_clock", "false_complaint/valid_share", "invalid_reveals", "confirmation_and_abort", "withheld_outcome", "withheld_fetch_replies",
		"false_inventories", "replay_from_another_epoch"},
}

// faultMix holds the faults of one ceremony. Exactly f members are malicious or offline. The other faults hit the remaining
// members, each drawn independently, so one member can have several.
type faultMix struct {
	// members begins with malicious.
	members, malicious, offline []int
	// present are the honest members that run, and running also has the non-members.
	present, running                []int
	wrongClock, lagging, restarting []int

	announcement  announcement
	stopCoalition func() ([]string, error)
}

func (s *scenario) drawFaultMix(committee, malicious []int) *faultMix {
	faultLimit, honest := (len(committee)-1)/3, shuffleCopy(s.random, excludeNodes(committee, malicious))
	mix := &faultMix{members: slices.Concat(malicious, honest), malicious: malicious, offline: shuffleCopy(s.random, honest)[:faultLimit-len(malicious)]}
	mix.present = excludeNodes(honest, mix.offline)
	mix.running = excludeNodes(s.validators, mix.offline)
	mix.wrongClock = shuffleCopy(s.random, mix.present)[:faultLimit/2]
	mix.lagging = shuffleCopy(s.random, mix.present)[:faultLimit/2]
	mix.restarting = shuffleCopy(s.random, mix.present)[:faultLimit/2]
	return mix
}

// drawMissingLinks takes two links from each of nodes, or about 6% of them if that is more.
func (s *scenario) drawMissingLinks(nodes []int) (pairs [][2]int) {
	ring := shuffleCopy(s.random, nodes)
	for distance := 1; distance <= max(1, len(ring)/32); distance++ {
		for index, node := range ring {
			pairs = append(pairs, [2]int{node, ring[(index+distance)%len(ring)]})
		}
	}
	return pairs
}

// beginFaultMix announces a with the faults that G12 allows: offline and malicious members, missing links and wrong clocks.
func (s *scenario) beginFaultMix(mix *faultMix, a announcement) {
	mix.announcement = a
	runParallel(mix.offline, s.killNode)
	panicOnError(s.testbed.CutLinks(s.drawMissingLinks(mix.present)))
	offsets := shuffleCopy(s.random, clockOffsets)
	for index, node := range mix.wrongClock {
		s.setClockOffset(node, offsets[index%len(offsets)])
	}
	s.sendAnnouncement(a)
	spec := CoalitionSpec{Announcement: encodeJSON(a), Members: mix.members, Strategies: make([][]string, len(mix.malicious)), Seed: s.random.Uint64()}
	for index := range spec.Strategies {
		for _, group := range strategyGroups {
			spec.Strategies[index] = append(spec.Strategies[index], group[s.random.IntN(len(group))])
		}
	}
	mix.stopCoalition = must(s.testbed.StartCoalition(spec))
}

// runDisturbedCeremony adds lagging chain nodes and restarts to the faults of beginFaultMix, and waits for the key.
func (s *scenario) runDisturbedCeremony(mix *faultMix, a announcement) {
	s.setChainDown(mix.lagging, true)
	s.beginFaultMix(mix, a)
	var group, deliveries sync.WaitGroup
	deliveries.Go(func() {
		time.Sleep(time.Until(a.CeremonyStart.Add(chainLag)))
		s.setChainDown(mix.lagging, false)
		runParallel(mix.lagging, s.sendChainState)
	})
	for _, node := range mix.restarting {
		phaseIndex := s.random.IntN(len(ceremonyPhases))
		group.Go(func() {
			if slices.Contains(mix.lagging, node) {
				deliveries.Wait() // Those calls expect a reply.
			}
			s.waitForPhase(node, a, phaseIndex)
			s.restartNode(node)
		})
	}
	deliveries.Wait()
	s.waitForState(combinedFaults, mix.present, a.Epoch, a.Deadline, "succeeded")
	group.Wait()
}

// endFaultMix ends every fault, and expects the result on all honest validators.
func (s *scenario) endFaultMix(mix *faultMix) {
	used, err := mix.stopCoalition()
	log.Printf("strategies that acted in epoch %d: %v", mix.announcement.Epoch, used)
	verdict := Entry{Kind: kindLocal, Path: "messages to the malicious members", Expected: &expectation{noConflict, 0, ""}}
	if err != nil {
		verdict.Status = 1
		verdict.Body = err.Error()
	}
	s.appendEntry(verdict)
	runParallel(mix.wrongClock, s.correctClock)
	s.waitForRecovery(mix.announcement, excludeNodes(mix.members, mix.malicious), s.healNetwork())
}
