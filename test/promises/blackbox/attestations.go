package blackbox

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	handoversPath     = "/v1/handovers?after=0"
	messageIndexCount = 3
	// causeStandby explains the standby of a restored backup, which behaves as after a failover.
	causeStandby = "standby"
)

// weightPattern repeats over a committee. With 16 members the heaviest weighs half of f.
var weightPattern = []int{8, 1, 2, 1, 5, 1, 3, 1}

// runAttestations checks handovers, messages, a follower and a backup in protocol version 3, with uneven weights.
func (s *scenario) runAttestations() {
	defer s.startReaders()()
	first := s.runWeightedCeremony(s.buildWeightedEpoch(1, chainPaced, "all"))
	s.releaseRound(s.validators, first.Epoch, 1)
	s.waitForReleasedRounds(everyRound, s.validators, first.Epoch, 1, 1)
	follower := s.newFollower(first)
	// Some members of the first epoch fail at each handover, so the follower also has a non-member as an upstream.
	upstreams := []int{s.listMembers(first)[0], excludeNodes(s.validators, s.listMembers(first))[0]}
	follower.startProcess(upstreams)
	defer follower.killProcess()
	defer s.startWorkers(readerCount, roundReadInterval, func(random *rand.Rand) { s.readRandomAttestation(random, follower) })()

	s.runMessageBelowThreshold(first, follower)
	s.runCommand(expectation{backupContent, 0, ""}, "backup", "--data", s.testbed.GetFiles(upstreams[0]).Data, "--output", s.getBackupPath())
	s.runEpochsWithoutHandover()
	second := s.runHandoverWithFaults(first, upstreams[0], follower)
	last := s.runHandoverAfterOutage(second, follower)

	follower.killProcess()
	follower.startProcess(upstreams)
	follower.waitForReply(formatEpochPath(last.Epoch, "/handover"), formatPreviousEpoch(second))
	follower.waitForReply(formatRoundPath(last.Epoch, 1), "signature")
	s.runCommand(expectation{lightClient, 0, "0x"}, "calldata", "--trusted-key", follower.trustedKey, "--upstream", "http://"+follower.getAddress(),
		"round", fmt.Sprint(last.Epoch), "1")
}

func (s *scenario) getBackupPath() string { return filepath.Join(s.directory, "backup") }

func formatMessagePath(epoch, index int) string {
	return formatEpochPath(epoch, fmt.Sprintf("/messages/%d", index))
}

func formatPreviousEpoch(previous announcement) string {
	return fmt.Sprintf(`"previous_epoch":%d,`, previous.Epoch)
}

func (s *scenario) readRandomAttestation(random *rand.Rand, follower *follower) {
	epoch := 1 + random.IntN(windowCount+1)
	paths := []string{handoversPath, formatEpochPath(epoch, "/handover"), formatMessagePath(epoch, random.IntN(messageIndexCount))}
	s.get(random.IntN(len(s.validators)), paths[random.IntN(len(paths))])
	paths = append(paths, latestRoundPath, formatRoundPath(epoch, 1+random.IntN(2)))
	follower.recordReply(paths[random.IntN(len(paths))], nil)
}

func (s *scenario) buildWeightedEpoch(epoch int, period, dealers string) announcement {
	var previous announcement
	if len(s.announcements) > 0 {
		previous = s.announcements[len(s.announcements)-1]
	}
	a := s.buildSuccessor(previous, epoch, s.selectCommittee(min(epoch, windowCount)), s.getHandoverTimeout(), period)
	a.ProtocolVersion, a.Dealers = 3, dealers
	for index := range a.Members {
		a.Members[index].Weight = weightPattern[index%len(weightPattern)]
	}
	return a
}

func (s *scenario) listMembers(a announcement) (nodes []int) {
	for _, member := range a.Members {
		nodes = append(nodes, slices.IndexFunc(s.keys, func(key keyFile) bool { return key.ID == member.ID }))
	}
	return nodes
}

// selectByWeight returns each of candidates that keeps the total within weightLimit.
func (s *scenario) selectByWeight(a announcement, candidates []int, weightLimit int) (selected []int) {
	for _, node := range candidates {
		ids := s.listIDs(append(slices.Clone(selected), node))
		if a.SumWeights(func(id string) bool { return slices.Contains(ids, id) }) <= weightLimit {
			selected = append(selected, node)
		}
	}
	return selected
}

// runWeightedCeremony ends when every chain node has supplied the success certificate.
func (s *scenario) runWeightedCeremony(a announcement) announcement {
	members := s.listMembers(a)
	s.sendAnnouncement(a)
	s.waitForState(successInTime, members, a.Epoch, a.Deadline, "succeeded")
	s.readEpoch(a.Epoch)
	s.certificates[a.Epoch] = s.get(members[0], formatEpochPath(a.Epoch, "/certificate")).Body
	runParallel(s.validators, s.sendChainState)
	return a
}

func (s *scenario) releaseMessage(nodes []int, epoch, index int) {
	runParallel(nodes, func(node int) {
		s.expectReply(node, "PUT "+formatMessagePath(epoch, index), fmt.Sprintf(`{"message":"%04x%04x"}`, epoch, index), expectation{messageRelease, http.StatusOK, ""})
	})
}

func (s *scenario) waitForMessage(nodes []int, epoch, index int) {
	s.waitForGoal(goal{Promise: attestationSpread, Nodes: nodes, Path: formatMessagePath(epoch, index)}, time.Now().Add(recoveryTimeout))
}

func (s *scenario) waitForHandover(nodes []int, previous, next announcement) {
	s.waitForGoal(goal{Promise: attestationSpread, Nodes: nodes, Path: formatEpochPath(next.Epoch, "/handover"), Text: formatPreviousEpoch(previous)},
		time.Now().Add(recoveryTimeout))
}

// runMessageBelowThreshold releases a message on less than weight t, restarts those members, and then releases it on one more.
func (s *scenario) runMessageBelowThreshold(a announcement, follower *follower) {
	members, path := s.listMembers(a), formatMessagePath(a.Epoch, 0)
	signers := s.selectByWeight(a, members[1:], a.GetThreshold()-1)
	s.releaseMessage(signers, a.Epoch, 0)
	runParallel(signers, func(node int) {
		s.restartNode(node)
		s.expectReply(node, "PUT "+path, signRequest, expectation{messageRelease, http.StatusConflict, ""})
		s.expectReply(node, "GET "+path, "", expectation{messageRelease, http.StatusServiceUnavailable, ""})
	})
	s.expectReply(members[0], "GET "+path, "", expectation{messageRelease, http.StatusNotFound, ""})
	s.releaseMessage(members[:1], a.Epoch, 0)
	s.waitForMessage(s.validators, a.Epoch, 0)
	follower.waitForReply(path, "signature")
}

// runEpochsWithoutHandover passes the starts of an included epoch that is cancelled, and of one without a quorum.
func (s *scenario) runEpochsWithoutHandover() {
	cancelled := s.buildWeightedEpoch(2, beaconPeriod.String(), "threshold")
	cancelled.EpochStart = cancelled.EpochStart.Add(2 * reactionTimeout) // The cancellation also precedes it after a key at the deadline.
	s.cancelEpoch(s.runWeightedCeremony(cancelled))

	failed := s.buildWeightedEpoch(3, beaconPeriod.String(), "all")
	members := s.listMembers(failed)
	present := s.selectByWeight(failed, members, failed.GetQuorum()-1)
	s.partitionNodes(excludeNodes(members, present))
	s.sendAnnouncement(failed)
	s.appendEntry(Entry{Kind: kindNoQuorum, Announcement: &failed})
	s.waitForState(failureDeclared, present, failed.Epoch, failed.Deadline.Add(recoveryTimeout), "failed")
	s.waitForRecovery(failed, members, s.healNetwork())
	time.Sleep(time.Until(failed.EpochStart))
	runParallel(s.validators, func(node int) {
		for _, a := range []announcement{cancelled, failed} {
			s.expectReply(node, "GET "+formatEpochPath(a.Epoch, "/handover"), "", expectation{validHandover, http.StatusNotFound, ""})
		}
		s.expectReply(node, "PUT "+formatMessagePath(cancelled.Epoch, 0), signRequest, expectation{messageRelease, http.StatusConflict, ""})
	})
}

// runHandoverWithFaults has members of up to weight f of previous fail, among them upstream. That one returns on its
// backup, and another one on an empty disk.
func (s *scenario) runHandoverWithFaults(previous announcement, upstream int, follower *follower) announcement {
	next := s.runWeightedCeremony(s.buildWeightedEpoch(4, chainPaced, "threshold"))
	candidates := slices.Concat([]int{upstream}, shuffleCopy(s.random, excludeNodes(s.listMembers(previous), []int{upstream, s.seedNode})))
	faulty := s.selectByWeight(next, s.selectByWeight(previous, candidates, previous.GetFaultLimit()), next.GetFaultLimit())
	killed, others := faulty[:min(2, len(faulty))], faulty[min(2, len(faulty)):]
	runParallel(killed, s.killNode)
	runParallel(others[:len(others)/2], s.pauseNode)
	s.partitionNodes(slices.Concat(killed, others[len(others)/2:])) // With killed, the side is never empty.

	running := excludeNodes(s.validators, faulty)
	s.releaseRound(running, next.Epoch, 1)
	s.waitForHandover(running, previous, next)
	follower.waitForReply(formatEpochPath(next.Epoch, "/handover"), formatPreviousEpoch(previous))
	for _, a := range []announcement{previous, next} {
		s.releaseMessage(running, a.Epoch, 1)
		s.waitForMessage(running, a.Epoch, 1)
		follower.waitForReply(formatMessagePath(a.Epoch, 1), "signature")
	}

	runParallel(killed, func(node int) { s.replaceDisk(node, false) })
	panicOnError(os.Rename(s.getBackupPath(), s.testbed.GetFiles(upstream).Data))
	s.appendEntry(Entry{Kind: kindCause, Node: upstream, Path: causeStandby})
	s.partitionNodes([]int{upstream})
	s.startNode(upstream)
	for _, path := range []string{formatMessagePath(previous.Epoch, 0), formatRoundPath(previous.Epoch, 1)} {
		s.expectReply(upstream, "GET "+path, "", expectation{backupContent, http.StatusOK, "signature"})
	}
	healTime := s.healNetwork()
	s.waitForGoal(goal{Promise: standby, Nodes: killed, Path: "/v1/status", Text: `"standby":false`}, healTime.Add(failbackTimeout))
	s.waitForRecovery(next, s.listMembers(next), healTime)
	s.waitForHandover(faulty, previous, next)
	s.waitForMessage(faulty, previous.Epoch, 0)
	s.waitForMessage(faulty, previous.Epoch, 1)
	s.waitForMessage(faulty, next.Epoch, 1)
	return next
}

// runHandoverAfterOutage keeps all validators down until a clock-paced epoch has started. Meanwhile the follower restarts, and
// serves from its disk.
func (s *scenario) runHandoverAfterOutage(previous announcement, follower *follower) announcement {
	next := s.runWeightedCeremony(s.buildWeightedEpoch(5, beaconPeriod.String(), "all"))
	runParallel(s.validators, s.killNode)
	follower.killProcess()
	follower.startProcess(nil)
	for _, path := range []string{formatEpochPath(previous.Epoch, "/handover"), formatMessagePath(previous.Epoch, 1)} {
		follower.recordReply(path, &expectation{followerReplies, http.StatusOK, "signature"})
	}
	follower.recordReply("/readyz", &expectation{followerReplies, http.StatusServiceUnavailable, ""})
	time.Sleep(time.Until(next.EpochStart))
	s.healNetwork()
	s.waitForHandover(s.validators, previous, next)
	s.waitForRound(everyRound, s.validators, next, 1)
	return next
}
