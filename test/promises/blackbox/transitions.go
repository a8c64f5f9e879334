package blackbox

import (
	"fmt"
	"net/http"
	"slices"
	"time"
)

const joinerCount = 2

// runTransitions changes the registry, the threshold and the pacing, each under faults.
func (s *scenario) runTransitions() {
	stopReaders := s.startReaders()
	committee := s.getWindow(1)
	malicious := excludeNodes(committee, []int{s.seedNode, s.failoverNode})[:s.faultLimit/2]
	s.runJoin(excludeNodes(committee, append([]int{s.seedNode}, malicious...))[:joinerCount])
	stopChurn := s.startWorkers(1, churnInterval, s.changeAddress)
	s.runEpochWithHighestThreshold(shuffleCopy(s.random, committee))

	s.makeMalicious(malicious)
	second := s.runCeremonyWithLeavers(s.drawFaultMix(committee, malicious))
	blocks, stopBlocks := s.startBlocks()
	s.runHandoverWithAllClocksWrong(blocks, second.Epoch)
	s.runFailedEpoch(committee, malicious, second)
	// A halted chain keeps repeating its last release, which the members that were down have missed.
	blocks.setEpoch(0)
	lastRound := blocks.getLastRound(second.Epoch)
	s.waitForReleasedRounds(beaconContinues, s.validators, second.Epoch, 1, lastRound)
	s.probeMetrics(second, lastRound)
	stopBlocks()

	s.runChangeToClockPacing(second, lastRound)
	stopChurn()
	stopReaders()
}

// replaceRegistry gives the chain a new registry, which nodes get with the next call of sendChainState.
func (s *scenario) replaceRegistry(nodes []int) {
	s.registry = s.encodeRegistry(s.getRegistryHeight()+1, nodes)
}

// runJoin starts joiners on new machines while they are not in the registry, and then registers them.
func (s *scenario) runJoin(joiners []int) {
	registered := excludeNodes(s.validators, joiners)
	previousAddress := s.getAddress(joiners[0])
	runParallel(joiners, s.killNode)
	s.replaceRegistry(registered)
	runParallel(registered, s.sendChainState)
	runParallel(joiners, func(node int) {
		s.appendEntry(Entry{Kind: kindCause, Node: node, Path: "not_registered"})
		s.replaceDisk(node, false)
		s.machines[node].moveCount++
		s.startNode(node)
		s.probeRegistration(node)
	})
	s.waitForCondition(joiners, "not_registered", time.Now())
	s.expectReply(joiners[0], "GET /readyz", "", expectation{registryChanges, http.StatusServiceUnavailable, ""})
	s.runCommand(expectation{commandLine, 1, "readiness"}, "doctor", "--api", s.machines[joiners[0]].process.Load().api)
	runParallel(registered, func(node int) {
		s.expectReply(node, "GET /v1/addresses/"+s.keys[joiners[0]].ID, "", expectation{registryChanges, http.StatusOK, previousAddress})
	})

	s.replaceRegistry(s.order)
	event := fmt.Sprintf(`"registry_height":%d`, s.getRegistryHeight())
	defer s.subscribeNodes(s.validators, Entry{Path: "/v1/events", Expected: &expectation{eventStream, http.StatusOK, event}})()
	runParallel(s.validators, s.sendChainState)
	joinTime := time.Now()
	s.waitForGoal(goal{Promise: registryChanges, Nodes: s.validators, Path: "/v1/addresses", Records: s.listListenAddresses(joiners)}, joinTime.Add(gossipTimeout))
	time.Sleep(time.Until(joinTime.Add(reactionTimeout))) // The streams stay open for the event.
}

// runEpochWithHighestThreshold sets t to q, while f members accept no connections. The release on t-1 members is a stall.
func (s *scenario) runEpochWithHighestThreshold(members []int) {
	firewalled := shuffleCopy(s.random, members)[:s.faultLimit]
	panicOnError(s.testbed.BlockInboundConnections(firewalled))
	a := s.buildAnnouncement(1, members, s.getCeremonyTimeout(), chainPaced)
	a.Threshold = a.GetQuorum()
	s.sendAnnouncement(a)
	s.waitForState(closedPorts, members, a.Epoch, a.Deadline, "succeeded")
	s.waitForGoal(goal{Promise: closedPorts, Nodes: excludeNodes(members, firewalled), Path: "/v1/peers", Mesh: s.listIDs(members)},
		a.CeremonyStart.Add(meshTimeout-announcementLead))
	s.readEpoch(a.Epoch)
	s.probeSubscriberLimit(members[0])

	signers := members[:a.Threshold]
	s.releaseRound(signers[1:], a.Epoch, 1)
	s.waitForCondition(excludeNodes(signers[1:], firewalled), "beacon_stalled", time.Now())
	s.releaseRound(signers[:1], a.Epoch, 1)
	s.waitForReleasedRounds(closedPorts, s.validators, a.Epoch, 1, 1)
	s.waitForRecovery(a, members, s.healNetwork())
}

// runCeremonyWithLeavers adds to the faults of mix that f of the needed members leave the registry with the announcement.
func (s *scenario) runCeremonyWithLeavers(mix *faultMix) announcement {
	s.replaceRegistry(excludeNodes(s.order, shuffleCopy(s.random, mix.present)[:s.faultLimit]))
	s.runDisturbedCeremony(mix, s.buildAnnouncement(2, mix.members, s.getCeremonyTimeout(), chainPaced))
	s.endFaultMix(mix)
	return mix.announcement
}

// runHandoverWithAllClocksWrong expects that only the release starts the chain-paced epoch, also on nodes that restart.
func (s *scenario) runHandoverWithAllClocksWrong(blocks *blockProducer, epoch int) {
	for _, node := range s.validators {
		s.setClockOffset(node, clockOffsets[s.random.IntN(len(clockOffsets))])
	}
	runParallel(shuffleCopy(s.random, s.validators)[:s.faultLimit], s.restartNode)
	time.Sleep(reactionTimeout)
	s.waitForActiveEpoch(s.validators, epoch-1)
	blocks.setEpoch(epoch)
	s.waitForReleasedRounds(clocklessBeacon, s.validators, epoch, 1, 3)
	s.waitForActiveEpoch(s.validators, epoch)
	runParallel(s.validators, s.correctClock)
}

// buildSuccessor is buildAnnouncement for the epoch after previous, whose epoch_start can still be ahead.
func (s *scenario) buildSuccessor(previous announcement, epoch int, members []int, timeout time.Duration, period string) announcement {
	a := s.buildAnnouncement(epoch, members, timeout, period)
	if !a.EpochStart.After(previous.EpochStart) {
		a.EpochStart = previous.EpochStart.Add(time.Second)
	}
	return a
}

// runFailedEpoch stops members until f+1 are down. The others must name them, also after a cancellation and a restart.
func (s *scenario) runFailedEpoch(committee, stopped []int, previous announcement) {
	members := slices.Concat(stopped, shuffleCopy(s.random, excludeNodes(committee, stopped)))
	missing, present := members[:s.faultLimit+1], members[s.faultLimit+1:]
	runParallel(excludeNodes(missing, stopped), s.killNode)
	s.replaceRegistry(s.order)
	a := s.buildSuccessor(previous, 3, members, shortCeremonyTimeout, chainPaced)
	s.sendAnnouncement(a)
	s.appendEntry(Entry{Kind: kindNoQuorum, Announcement: &a})
	s.waitForState(failureDeclared, present, a.Epoch, a.Deadline.Add(recoveryTimeout), "failed")
	expectMissing := func(node int) {
		s.expectReply(node, "GET "+formatEpochPath(a.Epoch, ""), "", expectation{failureCause, http.StatusOK, `"missing":` + encodeJSON(s.listIDs(missing))})
	}
	runParallel(present, expectMissing)
	s.cancelEpoch(a)
	runParallel(present[:s.faultLimit], s.restartNode)
	runParallel(present, expectMissing)
	s.healNetwork()
}

// runChangeToClockPacing also releases a round of previous after its end, when some of its members have left the mesh.
func (s *scenario) runChangeToClockPacing(previous announcement, lastRound int) {
	running := s.listRunning(s.order)
	members := running[len(running)-s.committeeSize:]
	a := s.buildSuccessor(previous, 4, members, s.getHandoverTimeout(), beaconPeriod.String())
	s.sendAnnouncement(a)
	s.waitForState(successInTime, members, a.Epoch, a.Deadline, "succeeded")
	s.waitForRecovery(a, members, time.Now())
	s.waitForEpochStart(a, members, s.validators)
	s.releaseRound(s.validators, previous.Epoch, lastRound+1)
	s.waitForReleasedRounds(pacingChange, s.validators, previous.Epoch, lastRound+1, lastRound+1)
	s.waitForRound(pacingChange, s.validators, a, 2)
}
