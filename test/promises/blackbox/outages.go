package blackbox

import (
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// failedEpochCount is more than the epochs that a node retains.
	failedEpochCount = 3 * retainedEpochCount
	// causeFailedSync explains a node's exit, its log line about it, and status 500.
	causeFailedSync = "failed_sync"
)

// runOutages has failed and stalled syncs, a long absence with many failed epochs, and a failover during a partition.
func (s *scenario) runOutages() {
	defer s.startReaders()()
	members := s.selectCommittee(1)
	s.runEpochWithSyncFaults(members)
	active := s.runAbsence(members)
	s.runFailoverInPartition(active, members)
}

// runEpochWithSyncFaults stalls or fails the syncs of f members, each from a seeded phase until the others have the key.
func (s *scenario) runEpochWithSyncFaults(members []int) {
	faulty := shuffleCopy(s.random, members)[:s.faultLimit]
	a := s.announceEpoch(1, members, s.getCeremonyTimeout())
	var group sync.WaitGroup
	endFaults := make([]func(), len(faulty))
	for index, node := range faulty {
		phaseIndex, isStall := s.random.IntN(len(ceremonyPhases)), index%2 == 0
		group.Go(func() {
			s.waitForPhase(node, a, phaseIndex)
			if !isStall {
				s.appendEntry(Entry{Kind: kindCause, Node: node, Path: causeFailedSync})
			}
			endFaults[index] = must(s.testbed.InjectSyncFault(node, isStall))
		})
	}
	s.waitForState(successInTime, excludeNodes(members, faulty), a.Epoch, a.Deadline, "succeeded")
	group.Wait()
	// Every node writes the first round, so each failing disk has failed after it.
	s.waitForRound(everyRound, excludeNodes(s.validators, faulty), a, 2)
	runParallel(listIndexes(len(faulty)), func(index int) {
		endFaults[index]()
		if index%2 == 1 {
			s.stopNode(faulty[index], s.testbed.KillNode, expectation{commandLine, 1, ""})
		}
	})
	s.waitForRecovery(a, members, s.healNetwork())
	s.waitForRound(everyRound, s.validators, a, 1)
}

// runAbsence keeps f members down during an epoch with a key and failedEpochCount without one. It returns the former.
func (s *scenario) runAbsence(members []int) announcement {
	faulty := shuffleCopy(s.random, members)[:s.faultLimit+1]
	absent := faulty[1:]
	runParallel(absent, s.killNode)
	active := s.announceEpoch(2, members, s.getCeremonyTimeout())
	s.waitForState(successInTime, excludeNodes(members, absent), active.Epoch, active.Deadline, "succeeded")
	s.killNode(faulty[0])
	var last announcement
	for index := range failedEpochCount {
		last = s.announceEpoch(active.Epoch+1+index, members, s.getCeremonyTimeout()+time.Duration(index+1)*time.Second)
		s.appendEntry(Entry{Kind: kindNoQuorum, Announcement: &last})
	}
	s.waitForState(failureDeclared, excludeNodes(members, faulty), last.Epoch, last.Deadline.Add(recoveryTimeout), "failed")
	s.waitForRecovery(active, members, s.healNetwork())
	s.waitForState(certificateSpread, s.validators, last.Epoch, time.Now().Add(recoveryTimeout), "failed")
	s.waitForRound(everyRound, s.validators, active, 1)
	s.waitForRound(beaconContinues, s.validators, active, active.getRoundAt(last.EpochStart)+1)
	return active
}

// runFailoverInPartition cuts off f+1 members, and starts the spare of one of them on the other side during a ceremony. If the spare
// voted, that side would have a quorum. It is a majority, so it certifies the failure, which the other side cannot.
func (s *scenario) runFailoverInPartition(active announcement, members []int) {
	spare := len(s.validators)
	side := slices.Concat([]int{s.failoverNode}, shuffleCopy(s.random, excludeNodes(members, []int{s.failoverNode, s.seedNode}))[:s.faultLimit])
	s.partitionNodes(side)
	a := s.announceEpoch(active.Epoch+failedEpochCount+1, members, failbackTimeout+shortCeremonyTimeout)
	s.appendEntry(Entry{Kind: kindNoQuorum, Announcement: &a})
	time.Sleep(time.Until(a.CeremonyStart))
	s.replaceDisk(spare, false)
	s.startNode(spare)
	s.waitForGoal(goal{Promise: standby, Nodes: []int{s.seedNode}, Path: "/v1/addresses/" + s.keys[spare].ID, Text: s.getAddress(spare)}, time.Now().Add(failbackTimeout))
	s.waitForState(failureDeclared, excludeNodes(members, side), a.Epoch, a.Deadline.Add(recoveryTimeout), "failed")
	s.waitForState(failureDeclared, side, a.Epoch, a.Deadline.Add(recoveryTimeout), "timed_out")
	s.waitForState(failureDeclared, []int{spare}, a.Epoch, a.Deadline.Add(recoveryTimeout), "failed")
	s.expectReply(spare, "GET "+formatEpochPath(a.Epoch, "/transcript"), "", expectation{noConflict, http.StatusOK, "messages"})
	s.healNetwork()
	s.runFailback(active)
	s.waitForRecovery(a, members, time.Now())
	s.expectReply(s.failoverNode, "GET "+formatEpochPath(a.Epoch, "/certificate"), "", expectation{oneOutcome, http.StatusOK, "failure"})
}
