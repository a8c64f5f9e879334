package blackbox

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	// delayBound is G12's bound for a decision by round 13, with both windows and no burn.
	delayBound = 104*time.Second + dealingWindow + complaintWindow
	// chainPacedTimeout costs no time, because such an epoch starts with its first release.
	chainPacedTimeout = 3 * time.Minute

	troubledEpoch  = 9
	minLeaverCount = 4
	// lastBlockCount blocks are signed by a committee that is cut off.
	lastBlockCount = 5
)

// runCombined hands over from a version 1 epoch to three chain-paced ones, with many kinds of fault at the same time.
func (s *scenario) runCombined() {
	stopReaders := s.startReaders()
	s.runEpochWithProblems()

	leavers := s.order[:max(minLeaverCount, len(s.order)-s.committeeSize)]
	malicious := s.order[len(leavers):][:s.faultLimit/2]
	s.makeMalicious(malicious)
	stopChurn := s.startWorkers(1, churnInterval, s.changeAddress)
	blocks, stopBlocks := s.startBlocks()

	first := s.drawFaultMix(s.getWindow(1), malicious)
	s.runDisturbedCeremony(first, s.buildAnnouncement(1, first.members, s.getCeremonyTimeout(), ""))
	s.waitForEpochStart(first.announcement, first.members, excludeNodes(first.running, first.wrongClock))
	s.endFaultMix(first)

	second := s.drawFaultMix(s.getWindow(2), malicious)
	s.runChangeToChainPacing(blocks, second)
	third := s.runEpochWithoutFaults(3, leavers)
	blocks.setEpoch(third.Epoch)
	s.waitForReleasedRounds(everyRound, s.validators, 2, 1, blocks.getLastRound(2))

	committee := excludeNodes(s.order, leavers)
	allMalicious := committee[:(len(committee)-1)/3]
	s.makeMalicious(excludeNodes(allMalicious, malicious))
	last := s.drawFaultMix(committee, allMalicious)
	stopEvents := s.subscribeNodes(last.running, Entry{Path: roundEventsPath, Announcement: &third})
	s.beginFaultMix(last, s.buildAnnouncement(4, last.members, chainPacedTimeout, chainPaced))
	s.waitForState(boundedDelay, last.present, 4, last.announcement.CeremonyStart.Add(delayBound), "succeeded")
	s.endFaultMix(last)
	stopEvents()
	stopChurn()

	s.runDeparture(blocks, leavers, third.Epoch, last.announcement.Epoch)
	s.probePruning(excludeNodes(first.present, slices.Concat(leavers, allMalicious, second.offline)), http.StatusGone)
	stopBlocks()
	stopReaders()
}

// makeMalicious stops nodes for the rest of the scenario, so that a coalition can use their keys.
func (s *scenario) makeMalicious(nodes []int) {
	runParallel(nodes, func(node int) {
		s.killNode(node)
		s.testbed.MarkMalicious(node)
		s.appendEntry(Entry{Kind: kindMalicious, Node: node})
	})
	s.validators = excludeNodes(s.validators, nodes)
}

// runEpochWithProblems announces a ceremony far ahead, in which f+1 members have one of four problems, and cancels it.
func (s *scenario) runEpochWithProblems() {
	members := s.selectCommittee(1)
	uninformed, misinformed, offline, healthy := members[0], members[1], members[3:s.faultLimit+1], members[s.faultLimit+1:]
	problems := slices.Concat([]string{"announcement_missing", "announcement_mismatch", "encryption_key_mismatch"},
		slices.Repeat([]string{"unreachable"}, len(offline)), make([]string, len(healthy)))
	var expected []memberView
	for index, node := range members {
		expected = append(expected, memberView{s.keys[node].ID, problems[index]})
		s.appendEntry(Entry{Kind: kindCause, Node: node, Path: problems[index]})
	}
	runParallel(offline, s.killNode)
	a := s.buildAnnouncement(troubledEpoch, members, time.Hour, chainPaced)
	a.CeremonyStart = a.CeremonyStart.Add(20 * time.Minute)
	a.Members[2].EncryptionKey = s.keys[len(s.keys)-1].EncryptionKey
	s.setChainDown([]int{uninformed, misinformed}, true)
	s.sendAnnouncement(a)
	different, path := a, formatEpochPath(a.Epoch, "")
	different.BeaconPeriod = beaconPeriod.String()
	endMisinformation := s.testbed.MarkMisinformed(misinformed)
	s.expectReply(misinformed, "PUT "+path, encodeJSON(different), expectation{idempotence, http.StatusOK, fmt.Sprintf("%x", different.ComputeCeremonyID(chainID))})
	endMisinformation()

	announceTime := time.Now()
	s.waitForGoal(goal{Promise: memberProblems, Nodes: healthy, Path: path, Members: expected}, announceTime.Add(conditionTimeout))
	s.waitForCondition(healthy, "quorum_at_risk", announceTime)

	s.expectReply(misinformed, "DELETE "+path, "", expectation{cancellation, http.StatusOK, ""})
	s.setChainDown([]int{uninformed}, false)
	s.healNetwork()
	s.cancelEpoch(a)
	s.expectReply(uninformed, "PUT "+path+"/release", encodeRelease(1), expectation{releaseCalls, http.StatusConflict, ""})
	s.announcements = nil // The misinformed member would refuse a repetition.
	s.setChainDown([]int{misinformed}, false)
}

// runChangeToChainPacing releases round 1 of epoch 2 on t-1 members and all non-members, which must yield nothing, and then on
// one more. Blocks follow, while some nodes restart and others get no releases. The offline members return with empty disks.
func (s *scenario) runChangeToChainPacing(blocks *blockProducer, mix *faultMix) {
	const epoch = 2
	s.runDisturbedCeremony(mix, s.buildAnnouncement(epoch, mix.members, chainPacedTimeout, chainPaced))
	signers := shuffleCopy(s.random, excludeNodes(mix.present, mix.wrongClock))[:mix.announcement.GetThreshold()]
	s.probeReleases(signers[0], epoch)
	s.releaseRound(slices.Concat(signers[1:], excludeNodes(mix.running, mix.members)), epoch, 1)
	runParallel(signers[1:], func(node int) {
		s.expectReply(node, "GET "+formatRoundPath(epoch, 1), "", expectation{releasedRound, http.StatusServiceUnavailable, ""})
	})
	s.waitForActiveEpoch(signers, 1)
	s.releaseRound(signers[:1], epoch, 1)
	s.waitForReleasedRounds(beaconAvailable, mix.running, epoch, 1, 1)
	s.waitForActiveEpoch(mix.running, epoch)
	s.waitForGoal(goal{Promise: departedClosed, Nodes: mix.running, Path: "/v1/peers", MeshLimit: s.listIDs(mix.members)}, time.Now().Add(reactionTimeout))

	s.setChainDown(mix.lagging, true)
	blocks.setEpoch(epoch)
	time.Sleep(2 * blockInterval)
	runParallel(mix.restarting, s.restartNode)
	time.Sleep(2 * blockInterval)
	s.waitForReleasedRounds(everyRound, mix.running, epoch, 1, blocks.getLastRound(epoch))
	s.setChainDown(mix.lagging, false)
	runParallel(mix.offline, func(node int) { s.replaceDisk(node, false) })
	s.endFaultMix(mix)
}

// probeReleases asks a node that has no release of the chain-paced epoch yet.
func (s *scenario) probeReleases(node, epoch int) {
	request := "PUT " + formatEpochPath(epoch, "/release")
	for _, body := range []string{encodeRelease(0), encodeRelease(-1), "{}"} {
		s.expectReply(node, request, body, expectation{releaseCalls, http.StatusUnprocessableEntity, "round"})
	}
	s.expectReply(node, request, strings.Repeat(" ", 4<<10)+"{}", expectation{releaseCalls, http.StatusRequestEntityTooLarge, ""})
	for suffix, status := range map[string]int{"/info": http.StatusConflict, "/chains": http.StatusConflict, "/public/1": http.StatusNotFound} {
		s.expectReply(node, "GET "+formatEpochPath(epoch, "/beacon"+suffix), "", expectation{releaseCalls, status, ""})
	}
}

func (s *scenario) runEpochWithoutFaults(epoch int, members []int) announcement {
	a := s.buildAnnouncement(epoch, members, chainPacedTimeout, chainPaced)
	s.sendAnnouncement(a)
	s.waitForGoal(goal{Promise: includedDealer, Nodes: s.validators, Path: formatEpochPath(epoch, "/certificate"),
		Text: `"qualified":` + encodeJSON(listIndexes(len(members) + 1)[1:])}, a.CeremonyStart.Add(recoveryTimeout))
	s.waitForState(successInTime, members, epoch, a.Deadline, "succeeded")
	s.readEpoch(epoch)
	return a
}

// runDeparture removes the whole committee of the active epoch from the registry, and cuts it off for its last rounds. The
// other validators must get those after the heal, while the chain is halted in the epoch successor.
func (s *scenario) runDeparture(blocks *blockProducer, leavers []int, epoch, successor int) {
	remaining := excludeNodes(s.validators, leavers)
	for _, node := range leavers {
		s.appendEntry(Entry{Kind: kindCause, Node: node, Path: "not_registered"})
	}
	s.partitionNodes(leavers)
	s.registry = s.encodeRegistry(registryHeight, excludeNodes(s.order, leavers))
	runParallel(s.validators, s.sendChainState)
	time.Sleep(lastBlockCount * blockInterval)
	blocks.setEpoch(successor)
	lastRound := blocks.getLastRound(epoch)
	s.waitForReleasedRounds(beaconAvailable, leavers, epoch, lastRound, lastRound)
	s.waitForReleasedRounds(everyRound, remaining, successor, 1, 1)
	s.waitForActiveEpoch(remaining, successor)
	// The restart ends the leavers' connections, which could outlast a short partition.
	runParallel(slices.Concat(leavers, shuffleCopy(s.random, remaining)[:s.faultLimit]), s.restartNode)
	blocks.setEpoch(0)
	haltTime := s.healNetwork()
	s.waitForReleasedRounds(leaverRounds, remaining, epoch, 1, lastRound)
	time.Sleep(time.Until(haltTime.Add(2 * beaconPeriod)))
	s.waitForGoal(goal{Promise: latestRound, Nodes: remaining, Path: latestRoundPath, Text: fmt.Sprintf(`"round":%d,`, blocks.getLastRound(successor))},
		time.Now().Add(recoveryTimeout))
}
