package blackbox

import (
	"log"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

const (
	gossipTimeout    = 60 * time.Second // Documented in G7.
	meshTimeout      = 3 * time.Minute  // Documented in G8.
	failbackTimeout  = 30 * time.Second // Documented in the runbook.
	conditionTimeout = 60 * time.Second // The longest delay of a health condition is 45 s.

	// The documentation gives no bound for "when it returns", "at the deadline" and "at the epoch change".
	recoveryTimeout = 60 * time.Second
	reactionTimeout = 5 * time.Second

	announcementLead      = 6 * time.Second
	shortCeremonyTimeout  = 15 * time.Second // For epochs that may fail.
	windowCount           = 4
	transcriptSampleCount = 6
)

var ceremonyPhases = []string{"dealing", "dealing_agreement", "verifying", "reporting", "complaint_agreement", "confirming"}

type faultKind int

const (
	faultPartition faultKind = iota
	faultEmptyDisk
	faultOldDisk
	faultPause
	faultCrashLoop
	faultKill
	faultMove
	faultAbsent
	faultKindCount
)

// runCeremonies injects process, disk and network faults into four ceremonies.
func (s *scenario) runCeremonies() {
	stopChurn := s.startWorkers(1, churnInterval, s.changeAddress)
	defer s.startReaders()()
	first, firstMembers := s.runEpochWithinLimit()
	s.runEpochWithoutQuorum(first)
	splitSucceeded := s.runEpochWithSplit(first)
	last, members := s.runEpochWithMassRestart()
	s.runFailover(last)
	s.waitForEpochStart(last, members, s.validators)
	s.probeRetentionAfterFailures(firstMembers, splitSucceeded)
	stopChurn()
	s.runTotalOutage(last, members)
}

// getCeremonyTimeout is for epochs that must succeed despite faults: 75 s at committee 150. G3 allows 30 minutes.
func (s *scenario) getCeremonyTimeout() time.Duration {
	return 45*time.Second + time.Duration(s.committeeSize)*200*time.Millisecond
}

// getWindow takes a window from 1 to windowCount.
func (s *scenario) getWindow(window int) []int {
	offset := (window - 1) * (len(s.validators) - s.committeeSize) / (windowCount - 1)
	return s.order[offset : offset+s.committeeSize]
}

func (s *scenario) selectCommittee(window int) []int {
	return shuffleCopy(s.random, s.getWindow(window))
}

// announceEpoch announces a clock-paced epoch. Protocol versions alternate, and the seed's parity selects the first.
func (s *scenario) announceEpoch(epoch int, members []int, timeout time.Duration) announcement {
	s.usesVersion2 = !s.usesVersion2
	period := ""
	if s.usesVersion2 {
		period = beaconPeriod.String()
	}
	a := s.buildAnnouncement(epoch, members, timeout, period)
	s.sendAnnouncement(a)
	return a
}

// buildAnnouncement selects protocol version 1 if period is empty.
func (s *scenario) buildAnnouncement(epoch int, members []int, timeout time.Duration, period string) announcement {
	start := time.Now().Add(announcementLead).Round(0)
	deadline := start.Add(timeout).Truncate(time.Second)
	a := announcement{reference.Announcement{Epoch: epoch, Members: s.listValidators(members), CeremonyStart: start, Deadline: deadline, EpochStart: deadline, BeaconPeriod: period}}
	if period != "" {
		a.ProtocolVersion = 2
	}
	return a
}

func (s *scenario) sendAnnouncement(a announcement) {
	log.Printf("epoch %d announced in version %d", a.Epoch, max(1, a.ProtocolVersion))
	s.appendEntry(Entry{Kind: kindAnnounce, Announcement: &a})
	s.announcements = append(s.announcements, a)
	runParallel(s.validators, s.sendChainState)
}

// replayOnlySince makes the chain repeat only the active epoch and later ones.
func (s *scenario) replayOnlySince(active announcement) {
	s.announcements = slices.DeleteFunc(s.announcements, func(a announcement) bool { return a.EpochStart.Before(active.EpochStart) })
}

// runEpochWithinLimit gives exactly f members a fault, each at a seeded phase.
func (s *scenario) runEpochWithinLimit() (announcement, []int) {
	members := s.selectCommittee(1)
	faulty := shuffleCopy(s.random, members)[:s.faultLimit]
	defer s.subscribeNodes(excludeNodes(s.validators, faulty), Entry{Path: eventsPath})()
	a := s.announceEpoch(1, members, s.getCeremonyTimeout())
	var group sync.WaitGroup
	var side []int
	for index, node := range faulty {
		kind, phaseIndex := faultKind(index)%faultKindCount, s.random.IntN(len(ceremonyPhases))
		if kind == faultPartition {
			side = append(side, node)
		} else {
			group.Go(func() { s.injectFault(node, kind, a, phaseIndex) })
		}
	}
	s.waitForPhase(side[0], a, s.random.IntN(len(ceremonyPhases)))
	s.partitionNodes(side)
	s.waitForState(successInTime, excludeNodes(members, faulty), a.Epoch, a.Deadline, "succeeded")
	group.Wait()
	s.waitForRecovery(a, members, s.healNetwork())
	s.probeAPI(a)
	s.probeCommands(a, 0)
	s.waitForEpochStart(a, members, s.validators)
	return a, members
}

func (s *scenario) injectFault(node int, kind faultKind, a announcement, phaseIndex int) {
	if kind == faultAbsent {
		s.killNode(node)
		return
	}
	if kind == faultOldDisk {
		s.backUpDisk(node)
	}
	s.waitForPhase(node, a, phaseIndex)
	s.get(node, formatEpochPath(a.Epoch, ""))
	if kind == faultPause {
		s.pauseNode(node)
		return
	}
	s.killNode(node)
	switch kind {
	case faultKill:
		return
	case faultEmptyDisk, faultOldDisk:
		s.replaceDisk(node, kind == faultOldDisk)
		s.machines[node].moveCount += phaseIndex % 2
		if kind == faultOldDisk && phaseIndex%2 == 1 {
			s.confirmTakeover(node)
		}
	case faultMove:
		s.machines[node].moveCount++
	case faultCrashLoop:
		for restart := range 3 {
			s.startNode(node)
			time.Sleep(time.Duration(restart*(phaseIndex+1)) * 100 * time.Millisecond)
			s.killNode(node)
		}
	}
	s.startNode(node)
}

// runEpochWithoutQuorum makes f+1 members unreachable for the whole ceremony. The previous beacon must continue.
func (s *scenario) runEpochWithoutQuorum(previous announcement) {
	members := s.selectCommittee(2)
	faulty := shuffleCopy(s.random, members)[:s.faultLimit+1]
	third := len(faulty) / 3
	s.partitionNodes(faulty[:third])
	runParallel(faulty[third:2*third], s.pauseNode)
	runParallel(faulty[2*third:], s.killNode)
	defer s.subscribeNodes(excludeNodes(s.validators, faulty), Entry{Path: roundEventsPath, Announcement: &previous})()
	a := s.announceEpoch(2, members, shortCeremonyTimeout)
	s.appendEntry(Entry{Kind: kindNoQuorum, Announcement: &a})
	s.waitForRound(beaconContinues, excludeNodes(s.validators, faulty), previous, previous.getRoundAt(a.CeremonyStart)+1)
	time.Sleep(time.Until(a.Deadline))
	s.waitForState(failureDeclared, faulty[:third], a.Epoch, a.Deadline.Add(reactionTimeout), "timed_out")
	s.waitForState(failureDeclared, excludeNodes(members, faulty), a.Epoch, a.Deadline.Add(recoveryTimeout), "failed")
	s.waitForRecovery(a, members, s.healNetwork())
	s.probeCommands(a, 3)
	s.waitForCondition(excludeNodes(members, faulty), "epoch_without_key", time.Now())
	s.waitForRound(beaconContinues, s.validators, previous, previous.getRoundAt(a.EpochStart)+1)
	runParallel(s.validators, func(node int) {
		s.expectReply(node, "GET "+formatRoundPath(a.Epoch, 1), "", expectation{beaconSchedule, http.StatusNotFound, ""})
	})
}

// runEpochWithSplit leaves neither side a quorum, from a late phase until after the deadline. Any outcome is allowed.
func (s *scenario) runEpochWithSplit(previous announcement) (succeeded bool) {
	members := s.selectCommittee(3)
	side := shuffleCopy(s.random, members)[:s.faultLimit+1+s.random.IntN(s.faultLimit)]
	a := s.announceEpoch(3, members, shortCeremonyTimeout)
	s.waitForPhase(side[0], a, len(ceremonyPhases)-1-s.random.IntN(2))
	s.partitionNodes(side)
	time.Sleep(time.Until(a.Deadline))
	s.waitForState(failureDeclared, members, a.Epoch, a.Deadline.Add(reactionTimeout), "succeeded", "certified", "failed", "timed_out")
	if succeeded = s.waitForRecovery(a, members, s.healNetwork()); succeeded {
		s.replayOnlySince(a)
		s.waitForRound(everyRound, s.validators, a, 1)
	} else {
		s.waitForRound(beaconContinues, s.validators, previous, previous.getRoundAt(a.EpochStart)+1)
	}
	return succeeded
}

// runEpochWithMassRestart kills all members during the ceremony, and moves a third. After the success, 2f lose their disks.
func (s *scenario) runEpochWithMassRestart() (announcement, []int) {
	members := s.selectCommittee(4)
	faulty := shuffleCopy(s.random, members)[:2*s.faultLimit]
	runParallel(faulty[:s.faultLimit], s.backUpDisk)
	a := s.announceEpoch(4, members, s.getCeremonyTimeout())
	s.waitForPhase(members[0], a, 1+s.random.IntN(len(ceremonyPhases)-2))
	runParallel(members, s.killNode)
	for _, node := range excludeNodes(members[:len(members)/3], []int{s.seedNode}) { // Nodes with empty disks need one seed.
		s.machines[node].moveCount++
	}
	s.healNetwork()
	s.waitForState(restartResumes, members, a.Epoch, a.Deadline, "succeeded")
	runParallel(faulty, func(node int) {
		s.get(node, formatEpochPath(a.Epoch, ""))
		s.killNode(node)
		s.replaceDisk(node, slices.Index(faulty, node) < s.faultLimit)
	})
	s.waitForRecovery(a, members, s.healNetwork())
	return a, members
}

// waitForRecovery expects current addresses, a full mesh and, if any node has a certificate, its outcome everywhere.
func (s *scenario) waitForRecovery(a announcement, members []int, healTime time.Time) (succeeded bool) {
	var group sync.WaitGroup
	group.Go(func() { s.waitForAddresses(healTime) })
	s.waitForMesh(members, a.CeremonyStart.Add(-announcementLead))
	group.Wait()
	states := make([]string, len(s.machines))
	runParallel(s.validators, func(node int) { states[node] = findEpoch(s.get(node, "/v1/epochs"), a.Epoch).State })
	deadline := time.Now().Add(recoveryTimeout)
	if succeeded = slices.Contains(states, "succeeded"); succeeded {
		group.Go(func() { s.waitForState(shareAfterReturn, members, a.Epoch, deadline, "succeeded") })
		s.waitForState(certificateSpread, excludeNodes(s.validators, members), a.Epoch, deadline, "certified")
		group.Wait()
	} else if slices.Contains(states, "failed") {
		s.waitForState(certificateSpread, s.validators, a.Epoch, deadline, "failed")
	}
	s.readEpoch(a.Epoch)
	s.readTranscripts(a.Epoch, members)
	return succeeded
}

func (s *scenario) readTranscripts(epoch int, members []int) {
	runParallel(members[:transcriptSampleCount], func(node int) {
		s.expectReply(node, "GET "+formatEpochPath(epoch, "/transcript"), "", expectation{pruning, http.StatusOK, "messages"})
	})
}

func (s *scenario) readEpoch(epoch int) {
	runParallel(s.validators, func(node int) {
		for _, suffix := range []string{"", "/certificate", "/evidence", "/beacon/info"} {
			s.get(node, formatEpochPath(epoch, suffix))
		}
		s.requestSignature(node, epoch)
	})
}

func (s *scenario) requestSignature(node, epoch int) {
	s.callNode(Entry{Node: node, Method: http.MethodPost, Path: formatEpochPath(epoch, "/sign"), Request: signRequest})
}

// waitForRound first asks 500 ms before round is due, so that an early reply is recorded.
func (s *scenario) waitForRound(p promise, nodes []int, a announcement, round int) {
	time.Sleep(time.Until(a.getRoundTime(round)) - 500*time.Millisecond)
	s.waitForGoal(goal{Promise: p, Nodes: nodes, Path: formatRoundPath(a.Epoch, round)}, time.Now().Add(recoveryTimeout))
}

func (s *scenario) waitForEpochStart(a announcement, members, running []int) {
	time.Sleep(time.Until(a.EpochStart))
	s.waitForGoal(goal{Promise: departedClosed, Nodes: running, Path: "/v1/peers", MeshLimit: s.listIDs(members)},
		time.Now().Add(reactionTimeout))
	s.waitForActiveEpoch(running, a.Epoch)
	s.waitForRound(everyRound, running, a, 1)
}

// runFailover starts a second instance of one member with an empty disk. It waits until the operator confirms its takeover.
func (s *scenario) runFailover(a announcement) {
	spare := len(s.validators)
	s.startNode(spare)
	s.waitForGoal(goal{Promise: standby, Nodes: []int{spare}, Path: "/v1/status", Text: `"standby":true`}, time.Now().Add(recoveryTimeout))
	s.probeStandby(spare, a)
	s.expectReply(s.failoverNode, "GET /readyz", "", expectation{standby, http.StatusOK, ""})
	s.confirmTakeover(spare)
	s.runFailback(a)
}

// runFailback expects the original instance in standby, kills the second one, and expects the original to take over.
func (s *scenario) runFailback(a announcement) {
	spare, original := len(s.validators), s.failoverNode
	s.waitForGoal(goal{Promise: standby, Nodes: []int{original}, Path: "/v1/status", Text: `"standby":true`}, time.Now().Add(recoveryTimeout))
	s.probeStandby(original, a)
	s.restartNode(original)
	s.probeStandby(original, a)
	s.waitForState(standby, []int{spare}, a.Epoch, time.Now().Add(recoveryTimeout), "succeeded")
	s.get(spare, formatEpochPath(a.Epoch, ""))
	s.killNode(spare)
	s.waitForGoal(goal{Promise: standby, Nodes: []int{original}, Path: "/readyz"}, time.Now().Add(failbackTimeout))
}

// runTotalOutage reduces the committee to t members, t-1 and none, and restarts every node without connectivity.
func (s *scenario) runTotalOutage(a announcement, members []int) {
	survivors := shuffleCopy(s.random, members)[:a.GetThreshold()]
	runParallel(excludeNodes(s.validators, survivors), s.killNode)
	s.waitForRound(beaconAvailable, survivors, a, a.getRoundAt(time.Now())+1)
	s.killNode(survivors[0])
	missedRound := a.getRoundAt(time.Now()) + 1
	time.Sleep(time.Until(a.getRoundTime(missedRound)))
	runParallel(survivors[1:], func(node int) {
		s.expectReply(node, "GET "+formatRoundPath(a.Epoch, missedRound), "", expectation{beaconThreshold, http.StatusServiceUnavailable, ""})
	})
	s.waitForCondition(survivors[1:], "beacon_stalled", a.getRoundTime(missedRound+1))
	runParallel(survivors[1:], func(node int) {
		s.expectReply(node, "GET "+latestRoundPath, "", expectation{latestRound, http.StatusServiceUnavailable, ""})
	})
	runParallel(survivors[1:], s.killNode)
	panicOnError(s.testbed.PartitionNodes(slices.Collect(slices.Chunk(s.validators, 1))...))
	runParallel(s.validators, s.startNode)
	s.readEpoch(a.Epoch)
	healTime := s.healNetwork()
	s.waitForGoal(goal{Promise: addressSpread, Nodes: s.validators, Path: "/v1/addresses", Records: s.listListenAddresses(s.validators)}, healTime.Add(gossipTimeout))
	s.waitForMesh(members, healTime)
	s.waitForRound(beaconAvailable, s.validators, a, missedRound)
	s.waitForRound(stableRound, s.validators, a, 1)
}

func excludeNodes(nodes, excluded []int) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return slices.Contains(excluded, node) })
}
