package blackbox

import (
	"encoding/hex"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

const (
	// abortDelay exceeds the 20 s of redialing and the 6 s of syncing that precede an abort.
	abortDelay = 30 * time.Second

	// Epochs are ordered by epoch_start, so these numbers are not ascending.
	abandonedEpoch = 4
	revokedEpoch   = 30
	retryEpoch     = 60
	finalEpoch     = 5
)

var clockOffsets = []time.Duration{7 * time.Hour, -7 * time.Hour, 15 * time.Second, -15 * time.Second, 400 * 24 * time.Hour, -400 * 24 * time.Hour}

// runHandovers changes the active epoch under wrong clocks, cancellations and a failover.
func (s *scenario) runHandovers() {
	s.registry = s.encodeRegistry(registryHeight, s.validators)
	stopChurn, stopReaders := s.startWorkers(1, churnInterval, s.changeAddress), s.startReaders()
	first, firstMembers := s.runEpochWithWrongClocks()

	absent := s.getWindow(2)[:2] // Members of the windows 1 and 2, but not of the last.
	running := excludeNodes(s.validators, absent)
	runParallel(absent, s.killNode)
	second, secondMembers := s.runEpochWithClocksPastDeadline(first, absent)
	s.runRevokedEpoch(second, secondMembers, running)

	members := s.selectCommittee(windowCount)
	retry := s.announceEpoch(retryEpoch, members, s.getHandoverTimeout())
	s.waitForState(successInTime, members, retry.Epoch, retry.Deadline, "succeeded")
	s.readEpoch(retry.Epoch)
	s.waitForEpochStart(retry, members, running)
	s.runLateShares(second, absent)
	s.probePruning(excludeNodes(firstMembers, absent), http.StatusOK)

	s.replayOnlySince(retry)
	s.runEpochWithFailover()
	s.waitForGoal(goal{Promise: pruning, Nodes: s.validators, Path: "/v1/epochs/2", Text: `"pruned":true`}, time.Now().Add(reactionTimeout))
	s.probePruning(firstMembers, http.StatusGone)
	stopChurn()
	s.waitForHealth(s.validators)
	stopReaders()
	runParallel(absent, s.probeForcedRegistry)
}

// getHandoverTimeout is the ceremony timeout of this scenario, in which few members restart: 45 s at committee 150.
func (s *scenario) getHandoverTimeout() time.Duration {
	return 30*time.Second + time.Duration(s.committeeSize)*100*time.Millisecond
}

// runEpochWithWrongClocks gives f members a wrong clock, from a restart or from a seeded phase.
func (s *scenario) runEpochWithWrongClocks() (announcement, []int) {
	members, offsets := s.selectCommittee(1), shuffleCopy(s.random, clockOffsets)
	faulty := shuffleCopy(s.random, members)[:s.faultLimit]
	a := s.announceEpoch(1, members, s.getHandoverTimeout())
	var group sync.WaitGroup
	for index, node := range faulty {
		restarts, phaseIndex := s.random.IntN(3) == 0, s.random.IntN(len(ceremonyPhases))
		group.Go(func() {
			if restarts {
				s.killNode(node)
			} else {
				s.waitForPhase(node, a, phaseIndex)
			}
			s.setClockOffset(node, offsets[index%len(offsets)])
			s.recoverNode(node)
			s.waitForCondition([]int{node}, "clock_skew", time.Now())
		})
	}
	s.waitForState(wrongClocks, excludeNodes(members, faulty), a.Epoch, a.Deadline, "succeeded")
	group.Wait()
	runParallel(faulty, s.correctClock)
	s.waitForRecovery(a, members, time.Now())
	s.waitForEpochStart(a, members, s.validators)
	s.waitForHealth(s.validators)
	s.probeDrandRoutes()
	return a, members
}

// runEpochWithClocksPastDeadline sets the clocks of t members of both committees an hour ahead. They are enough to abort
// the ceremony and to sign future rounds, but no majority. The ceremony must succeed after the correction.
func (s *scenario) runEpochWithClocksPastDeadline(previous announcement, absent []int) (announcement, []int) {
	members := s.selectCommittee(2)
	present := excludeNodes(members, absent)
	ahead := excludeNodes(present, excludeNodes(s.validators, s.getWindow(1)))[:previous.GetThreshold()]
	defer s.subscribeNodes(excludeNodes(s.validators, absent), Entry{Path: roundEventsPath, Announcement: &previous})()
	uninformed := s.order[0]
	s.machines[uninformed].isChainDown.Store(true)
	a := s.announceEpoch(2, members, abortDelay+s.getHandoverTimeout())
	runParallel(ahead, func(node int) { s.setClockOffset(node, time.Hour) })
	stepTime := time.Now()
	var group sync.WaitGroup
	group.Go(func() { s.waitForCondition([]int{uninformed}, "announcement_missing", stepTime) })
	group.Go(func() { s.runAbandonedEpoch(excludeNodes(present, ahead)[:2], absent) })
	runParallel(ahead, func(node int) {
		s.expectNoRound(node, formatRoundPath(previous.Epoch, previous.getRoundAt(stepTime.Add(time.Hour))), a)
	})
	time.Sleep(time.Until(stepTime.Add(abortDelay)))
	runParallel(ahead, s.correctClock)
	s.waitForState(wrongClocks, present, a.Epoch, a.Deadline, "succeeded")
	group.Wait()
	s.machines[uninformed].isChainDown.Store(false)
	s.sendChainState(uninformed)
	s.waitForState(certificateSpread, excludeNodes(s.validators, members), a.Epoch, time.Now().Add(recoveryTimeout), "certified")
	s.readEpoch(a.Epoch)
	s.readTranscripts(a.Epoch, present)
	return a, members
}

// expectNoRound requests a round that only the node's wrong clock makes due. It is 503, or 404 if the node has the key of
// successor, which ends the round's epoch earlier.
func (s *scenario) expectNoRound(node int, path string, successor announcement) {
	reply := s.callNode(Entry{Node: node, Method: http.MethodGet, Path: path})
	reply.Expected = &expectation{wrongClocks, http.StatusServiceUnavailable, ""}
	if reply.Status == http.StatusNotFound {
		reply.Expected = &expectation{wrongClocks, http.StatusNotFound, "after the end"}
		s.expectReply(node, fmt.Sprintf("GET /v1/epochs/%d/certificate", successor.Epoch), "", expectation{wrongClocks, http.StatusOK, `"outcome":"success"`})
	}
	if reply.Kind == kindCall {
		s.appendEntry(reply)
	}
}

// runAbandonedEpoch cancels a ceremony that is running without a quorum.
func (s *scenario) runAbandonedEpoch(present, absent []int) {
	a := s.announceEpoch(abandonedEpoch, slices.Concat(present, absent), 24*time.Hour)
	s.waitForCondition(present, "quorum_unreachable", time.Now())
	s.cancelEpoch(a)
}

func (s *scenario) cancelEpoch(a announcement) {
	s.cancelled[a.Epoch] = true
	runParallel(s.validators, s.sendChainState)
	s.appendEntry(Entry{Kind: kindCancel, Announcement: &a})
	log.Printf("epoch %d cancelled", a.Epoch)
}

// runRevokedEpoch runs a ceremony before previous starts, and cancels its epoch once that is active. Then f nodes restart.
func (s *scenario) runRevokedEpoch(previous announcement, previousMembers, running []int) {
	members := s.selectCommittee(windowCount)
	a := s.announceEpoch(revokedEpoch, members, max(s.getHandoverTimeout(), time.Until(previous.EpochStart)))
	s.waitForState(successInTime, members, a.Epoch, a.Deadline, "succeeded")
	s.readEpoch(a.Epoch)
	s.waitForRound(everyRound, running, previous, 1)
	s.waitForEpochStart(a, members, running)
	s.waitForRound(everyRound, running, a, 2)
	s.cancelEpoch(a)
	cancelTime := time.Now()
	s.waitForActiveEpoch(running, previous.Epoch)
	s.waitForGoal(goal{Promise: cancellation, Nodes: running, Path: "/v1/peers", MeshLimit: s.listIDs(previousMembers)}, time.Now().Add(reactionTimeout))
	runParallel(shuffleCopy(s.random, running)[:s.faultLimit], s.restartNode)
	for round := previous.getRoundAt(a.EpochStart); round <= previous.getRoundAt(cancelTime)+1; round++ {
		s.waitForRound(beaconContinues, running, previous, round)
	}
	s.waitForRound(stableRound, running, a, 2)
	unsignedRound := a.getRoundAt(cancelTime) + 1
	time.Sleep(time.Until(a.getRoundTime(unsignedRound)))
	runParallel(running, func(node int) {
		s.expectReply(node, "GET "+formatRoundPath(a.Epoch, unsignedRound), "", expectation{cancellation, http.StatusNotFound, ""})
	})
	s.readEpoch(a.Epoch)
}

// runLateShares starts members that missed the retired epoch a. They start without connectivity, so that only the chain
// can give them the certificate.
func (s *scenario) runLateShares(a announcement, absent []int) {
	path := formatEpochPath(a.Epoch, "/certificate")
	body := s.get(s.failoverNode, path).Body
	forged := strings.Replace(body, hex.EncodeToString(decodeJSON[reference.Certificate](body).TranscriptHash), strings.Repeat("1", 64), 1)
	s.partitionNodes(absent)
	runParallel(absent, func(node int) {
		s.startNode(node)
		s.expectReply(node, "PUT "+path, forged, expectation{chainOverride, http.StatusUnprocessableEntity, ""})
		s.expectReply(node, "GET "+path, "", expectation{chainOverride, http.StatusNotFound, ""})
	})
	s.certificates[a.Epoch] = body
	runParallel(s.validators, s.sendChainState)
	delete(s.certificates, a.Epoch)
	runParallel(absent, func(node int) {
		s.restartNode(node)
		s.expectReply(node, "GET "+path, "", expectation{chainOverride, http.StatusOK, body})
	})
	if a.ProtocolVersion == 2 { // The share of an ended epoch is obtained only on demand.
		defer s.startWorkers(1, time.Second, func(*rand.Rand) {
			runParallel(absent, func(node int) { s.requestSignature(node, a.Epoch) })
		})()
	}
	s.waitForState(lateShare, absent, a.Epoch, s.healNetwork().Add(recoveryTimeout), "succeeded")
	s.readEpoch(a.Epoch)
	s.waitForRound(everyRound, absent, a, 1)
}

// runEpochWithFailover follows the runbook: a member is cut off at a seeded phase, and a new machine takes over with an
// empty disk. Then the old one returns. One other member's clock passes epoch_start early, which must prune nothing.
func (s *scenario) runEpochWithFailover() {
	members, spare := s.selectCommittee(windowCount-1), len(s.validators)
	others := excludeNodes(members, []int{s.failoverNode})
	a := s.announceEpoch(finalEpoch, members, s.getHandoverTimeout())
	s.waitForPhase(s.failoverNode, a, s.random.IntN(len(ceremonyPhases)))
	s.partitionNodes([]int{s.failoverNode})
	s.replaceDisk(spare, false)
	s.startNode(spare)
	s.waitForState(successInTime, others, a.Epoch, a.Deadline, "succeeded")
	s.setClockOffset(others[0], time.Hour)
	s.waitForActiveEpoch(others[:1], a.Epoch)
	s.waitForState(standby, []int{spare}, a.Epoch, time.Now().Add(recoveryTimeout), "succeeded")
	s.healNetwork()
	time.Sleep(reactionTimeout)
	for _, round := range []int{0, 1, 1_000_000} {
		s.get(others[0], formatRoundPath(1, round))
	}
	s.correctClock(others[0])
	// The old machine stays active if it meets the spare before it learns that its ceremony has ended.
	s.waitForGoal(goal{Promise: certificateSpread, Nodes: []int{s.failoverNode}, Path: formatEpochPath(a.Epoch, "/certificate")}, time.Now().Add(recoveryTimeout))
	s.confirmTakeover(spare)
	s.runFailback(a)
	s.waitForRecovery(a, members, time.Now())
	s.waitForEpochStart(a, members, s.validators)
}
