package history

import (
	"bytes"
	"net/http"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

// minPruningSuccessorCount later epochs with a key must start before rounds are pruned, at the lowest --retain-epochs.
const minPruningSuccessorCount = 2

// checkRoundValues checks the first half of G10: a served round is valid, which makes it unique, and its due time never changes.
func (e *epochChecker) checkRoundValues() {
	first := e.findBeaconInfo()
	for info := range e.beaconInfos.visitReplies {
		isEqual := *info.value == *first && first.GenesisTime == e.announcement.EpochStart.Unix()
		e.assert(StableRounds, isEqual, "%s serves beacon parameters %+v, expected %+v from epoch_start", info.instance, *info.value, *first)
	}
	verified := map[uint64]*beaconRound{}
	for number, reply := range e.visitServedRounds {
		round, known := reply.value, verified[number]
		if known == nil && (len(e.groupKey) == 0 || reference.VerifyRound(e.groupKey, number, round.Randomness, round.Signature)) {
			known = round
			verified[number] = round
		}
		isValid := known != nil && round.Round == number && bytes.Equal(round.Signature, known.Signature) && bytes.Equal(round.Randomness, known.Randomness)
		e.assert(StableRounds, isValid, "%s serves an invalid value for round %d", reply.instance, number)
	}
	for reply := range e.timedRounds.visitReplies {
		round := reply.value
		if dueAt, isKnown := e.computeDueTime(round.Round); isKnown || e.announcement.IsChainPaced() {
			e.assert(StableRounds, round.Time.Equal(dueAt), "%s gives round %d the time %s, expected %s", reply.instance, round.Round, round.Time, dueAt)
		}
	}
}

// visitServedRounds yields the rounds of all routes, each with the number that was requested, or else with its own.
func (e *epochRecord) visitServedRounds(yield func(uint64, observation[beaconRound]) bool) {
	for number, replies := range e.rounds {
		for reply := range replies.visitReplies {
			if !yield(number, reply) {
				return
			}
		}
	}
	for reply := range mergeSeries(e.newestRounds, e.timedRounds).visitReplies {
		if !yield(reply.value.Round, reply) {
			return
		}
	}
}

// checkServedRoundsStay checks the second half of G10: a served round is later reported neither as unknown or absent, nor as pruned too early.
func (e *epochChecker) checkServedRoundsStay() {
	for number, replies := range e.rounds {
		for reply := range replies.visitReplies {
			for _, later := range replies[reply.instance] {
				if isOnSameDisk(e.faults, reply, later) {
					e.assert(StableRounds, later.status != http.StatusNotFound, "%s served round %d, and later did not know it", reply.instance, number)
					// A node that is stopping refuses every read.
					mayBeStopping := e.faults.hasFault(later.node, later.start, later.end, FaultDown, FaultDiskFull, FaultExternal, faultUnreachable)
					e.assert(StableRounds, later.status != http.StatusServiceUnavailable || mayBeStopping,
						"%s served round %d, and later lacked it", reply.instance, number)
					e.assert(StableRounds, later.status != http.StatusGone || e.mayBePruned(later.node, later.end),
						"%s served round %d, and reported it as pruned before %d later epochs with a key had started", reply.instance, number, minPruningSuccessorCount)
				}
			}
		}
	}
}

// mayBePruned reports whether enough later epochs may have had a key, and have started on node's clock, by the given time.
// A cancelled one counts, because its cancellation does not undo the pruning.
func (e *epochChecker) mayBePruned(node validatorID, at time.Time) bool {
	epochs, successorCount := e.listEpochsDescending(), 0
	hadWrongClock := e.faults.hasFault(node, time.Time{}, at, FaultWrongClock)
	for _, later := range epochs[:slices.Index(epochs, e.epochRecord)] {
		if !later.isKeyless() && ((hadWrongClock && !later.announcement.IsChainPaced()) || later.mayHaveStartedWithKey(at.Add(clockTolerance))) {
			successorCount++
		}
	}
	return successorCount >= minPruningSuccessorCount
}

func (e *epochRecord) findBeaconInfo() *beaconInfo {
	for info := range e.beaconInfos.visitReplies {
		return info.value
	}
	return nil
}

func (e *epochRecord) computeDueTime(round uint64) (time.Time, bool) {
	info := e.findBeaconInfo()
	if info == nil {
		return time.Time{}, false
	}
	return e.announcement.EpochStart.Add(time.Duration(int64(round-1)*info.Period) * time.Second), true
}

// checkLiveBeacon checks G9 on each request for the latest round, and for a round of an epoch that was active.
func (c *checker) checkLiveBeacon() {
	for _, replies := range c.latestRounds {
		for _, reply := range replies {
			c.checkLatestRound(reply)
		}
	}
	for _, epoch := range c.epochs {
		for number, instances := range epoch.rounds {
			for _, replies := range instances {
				for _, reply := range replies {
					if c.isRoundRequired(epoch, number, reply) {
						c.assert(LiveBeacon, reply.value != nil, "%s does not serve round %d of epoch %d (status %d)", reply.instance, number, epoch.announcement.Epoch, reply.status)
					}
				}
			}
		}
	}
}

func (c *checker) isRoundRequired(epoch *epochRecord, number uint64, reply observation[beaconRound]) bool {
	if reply.status == http.StatusGone {
		return false
	}
	if epoch.announcement.IsChainPaced() {
		return number <= c.findDueRound(epoch, reply.node, reply.start, reply.end)
	}
	dueAt, isKnown := epoch.computeDueTime(number)
	isDecided := reply.value != nil || reply.start.Sub(dueAt) > ReactionTimeLimit
	return isKnown && isDecided && c.findRunningBeacon(reply.node, dueAt, dueAt, reply.end) == epoch
}

func (c *checker) checkLatestRound(reply observation[beaconRound]) {
	active := c.findRunningBeacon(reply.node, reply.start.Add(-ReactionTimeLimit), reply.end.Add(clockTolerance), reply.end)
	if active == nil {
		return
	}
	isCurrent := reply.value != nil && reply.value.Epoch == active.announcement.Epoch
	if info := active.findBeaconInfo(); isCurrent && info != nil {
		isCurrent = reply.start.Sub(reply.value.Time) <= time.Duration(2*info.Period)*time.Second+clockTolerance
	}
	if isCurrent && active.announcement.IsChainPaced() {
		isCurrent = reply.value.Round >= c.findDueRound(active, reply.node, reply.start, reply.end)
	}
	c.assert(LiveBeacon, isCurrent, "%s serves no current round of the active epoch %d (status %d)", reply.instance, active.announcement.Epoch, reply.status)
}

// findRunningBeacon returns the epoch that was certainly active on node from start to end. It returns nil unless node and
// a threshold of that epoch's share holders were fault-free for long enough before start, and until repliedAt.
func (c *checker) findRunningBeacon(node validatorID, start, end, repliedAt time.Time) *epochRecord {
	active, _ := c.findEligibleEpoch(node, start, repliedAt)
	if active == nil || c.faults.hasFault(node, start.Add(-GossipTimeLimit), repliedAt) || c.mayBeSuperseded(active, end) {
		return nil
	}
	signers := c.findSigners(active, start, repliedAt)
	if active.announcement.SumWeights(func(member validatorID) bool { return signers[member] }) < active.announcement.GetThreshold() {
		return nil
	}
	return active
}

// findSigners returns the members that held their share at start, and were fault-free for long enough before, and until end.
func (c *checker) findSigners(epoch *epochRecord, start, end time.Time) map[validatorID]bool {
	signers := map[validatorID]bool{}
	for _, views := range epoch.views {
		success, hasShare := findFirst(views, stateSucceeded)
		if hasShare && success.end.Before(start) && !c.faults.hasFault(success.node, start.Add(-GossipTimeLimit), end) &&
			!c.faults.hasFault(success.node, success.end, end, FaultDiskLost) {
			signers[success.node] = true
		}
	}
	return signers
}
