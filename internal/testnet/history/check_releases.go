package history

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

const releaseResource = "release"

// release is one call of a chain node that its node did not refuse.
type release struct {
	round      uint64
	start, end time.Time
	hasReply   bool
	mark       uint64
}

func (e *epochRecord) addRelease(call *Call) error {
	if call.Status >= http.StatusBadRequest {
		return nil
	}
	var request struct{ Round uint64 }
	if err := json.Unmarshal(call.Request, &request); err != nil {
		return fmt.Errorf("request to %s: %w", call.Path, err)
	}
	var reply struct{ Round uint64 }
	if call.Error == "" {
		if err := json.Unmarshal(call.Reply, &reply); err != nil {
			return fmt.Errorf("reply to %s: %w", call.Path, err)
		}
	}
	e.releases[call.getNodeID()] = append(e.releases[call.getNodeID()], release{request.Round, call.Start, call.End, call.Error == "", reply.Round})
	return nil
}

// findHighestSent returns the highest round whose release to node had begun by the given time.
func (e *epochRecord) findHighestSent(node validatorID, at time.Time) (highest uint64) {
	for _, sent := range e.releases[node] {
		if !sent.start.After(at) {
			highest = max(highest, sent.round)
		}
	}
	return highest
}

// hasUnreadRelease reports whether a member was sent the release of more rounds than the whole history reads.
func (e *epochRecord) hasUnreadRelease(at time.Time) bool {
	return slices.ContainsFunc(e.announcement.Members, func(member reference.Validator) bool {
		return e.findHighestSent(member.ID, at) > uint64(len(e.rounds))
	})
}

// findThresholdRound returns the highest round that getRound reaches for a threshold of the members.
func (e *epochRecord) findThresholdRound(getRound func(member validatorID) uint64) uint64 {
	var rounds []uint64
	for _, member := range e.announcement.Members {
		rounds = append(rounds, slices.Repeat([]uint64{getRound(member.ID)}, member.GetWeight())...)
	}
	slices.Sort(rounds)
	return rounds[len(rounds)-e.announcement.GetThreshold()]
}

// mayHaveRound reports whether a round can have been signed by the given time. A history that only read the
// announcement lacks the releases, so it excludes nothing.
func (e *epochRecord) mayHaveRound(round uint64, at time.Time) bool {
	return len(e.announcedAt) == 0 || !at.Before(e.findReleaseTime(round))
}

// findReleaseTime returns when the release of round had begun on a threshold of the members, or endOfTime.
func (e *epochRecord) findReleaseTime(round uint64) time.Time {
	if at, isCached := e.releaseTimes[round]; isCached {
		return at
	}
	holders := e.announcement.ListShareHolders()
	times := slices.Repeat([]time.Time{endOfTime}, len(holders))
	for index, member := range holders {
		for _, sent := range e.releases[member.ID] {
			if sent.round >= round && sent.start.Before(times[index]) {
				times[index] = sent.start
			}
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	e.releaseTimes[round] = times[e.announcement.GetThreshold()-1]
	return e.releaseTimes[round]
}

// checkReleasedRounds checks G11. The malicious members of a recorded network sign no round, so a round needs the release on a threshold
// of the members, and not only on one.
func (e *epochChecker) checkReleasedRounds() {
	if !e.announcement.IsChainPaced() {
		return
	}
	for number, reply := range e.visitServedRounds {
		e.assertReleased(reply.instance, number, reply.end)
	}
	// A mark above the node's own release claims a verified round.
	for view := range e.views.visitReplies {
		if view.value.ReleaseMark > e.findHighestSent(view.node, view.end) {
			e.assertReleased(view.instance, view.value.ReleaseMark, view.end)
		}
	}
	for node, releases := range e.releases {
		for _, sent := range releases {
			e.assert(ReleasedRounds, !sent.hasReply || sent.mark >= sent.round, "%s replies with mark %d to the release of round %d", node, sent.mark, sent.round)
			if sent.mark > sent.round && sent.mark > e.findHighestSent(node, sent.end) {
				e.assertReleased(node, sent.mark, sent.end)
			}
		}
	}
}

func (e *epochChecker) assertReleased(instance string, round uint64, at time.Time) {
	e.assert(ReleasedRounds, e.mayHaveRound(round, at), "%s knows round %d before its release on %d members", instance, round, e.announcement.GetThreshold())
}

// findDueRound returns the highest round of a chain-paced epoch that node must serve in a call from start to end: a
// threshold of fault-free share holders had acknowledged its release, long enough before.
func (c *checker) findDueRound(epoch *epochRecord, node validatorID, start, end time.Time) uint64 {
	dueAt := start.Add(-ReactionTimeLimit)
	connectedSince := dueAt.Add(-GossipTimeLimit)
	if !c.isKnownEligible(epoch, node, dueAt, end) || c.faults.hasFault(node, connectedSince, end) {
		return 0
	}
	signers := c.findSigners(epoch, dueAt, end)
	return epoch.findThresholdRound(func(member validatorID) (highest uint64) {
		for _, sent := range epoch.releases[member] {
			// An earlier release may have been lost in a restart.
			if signers[member] && sent.hasReply && sent.end.Before(dueAt) && !c.faults.hasFault(member, sent.start, end) {
				highest = max(highest, sent.round)
			}
		}
		return highest
	})
}
