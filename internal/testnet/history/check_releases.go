package history

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

const releaseResource = "release"

// release is one call of a chain node that its node did not refuse.
type release struct {
	round      uint64
	start, end time.Time
	// mark is the reply, or 0 if none arrived.
	mark uint64
}

func (e *epochRecord) addRelease(call *Call) error {
	if call.Status >= http.StatusBadRequest {
		return nil
	}
	var request api.ReleaseRequest
	if err := json.Unmarshal(call.Request, &request); err != nil {
		return fmt.Errorf("request to %s: %w", call.Path, err)
	}
	var reply api.ReleaseReply
	if call.Error == "" {
		if err := json.Unmarshal(call.Reply, &reply); err != nil {
			return fmt.Errorf("reply to %s: %w", call.Path, err)
		}
	}
	e.releases[call.Node] = append(e.releases[call.Node], release{request.Round, call.Start, call.End, reply.Round})
	return nil
}

// findHighestSent returns the highest round whose release to node had begun by the given time.
func (e *epochRecord) findHighestSent(node chain.ValidatorID, at time.Time) (highest uint64) {
	for _, sent := range e.releases[node] {
		if !sent.start.After(at) {
			highest = max(highest, sent.round)
		}
	}
	return highest
}

// hasUnreadRelease reports whether a member was sent the release of more rounds than the whole history reads.
func (e *epochRecord) hasUnreadRelease(at time.Time) bool {
	return slices.ContainsFunc(e.announcement.Members, func(member chain.Validator) bool {
		return e.findHighestSent(member.ID, at) > uint64(len(e.rounds))
	})
}

// findThresholdRound returns the highest round that getRound reaches for a threshold of the members.
func (e *epochRecord) findThresholdRound(getRound func(member chain.ValidatorID) uint64) uint64 {
	rounds := make([]uint64, len(e.announcement.Members))
	for index, member := range e.announcement.Members {
		rounds[index] = getRound(member.ID)
	}
	slices.Sort(rounds)
	return rounds[len(rounds)-e.announcement.Threshold]
}

// mayHaveRound reports whether a round can have been signed by the given time. A history that only read the
// announcement lacks the releases, so it excludes nothing.
func (e *epochRecord) mayHaveRound(round uint64, at time.Time) bool {
	return len(e.announcedAt) == 0 || round <= e.findThresholdRound(func(member chain.ValidatorID) uint64 { return e.findHighestSent(member, at) })
}

// checkReleasedRounds checks G11. No node of a recorded network is malicious, so a round needs the release on a threshold
// of the members, and not only on one.
func (e *epochChecker) checkReleasedRounds() {
	if !e.announcement.IsChainPaced() {
		return
	}
	for number, replies := range e.rounds {
		for reply := range replies.visitReplies {
			e.assertReleased(reply.instance, number, reply.end)
		}
	}
	for reply := range e.latestRounds.visitReplies {
		if reply.value.Epoch == e.announcement.Epoch {
			e.assertReleased(reply.instance, reply.value.Round, reply.end)
			e.assert(StableRounds, reply.value.Time.IsZero(), "%s gives the chain-paced round %d a time", reply.instance, reply.value.Round)
		}
	}
	// A mark above the node's own release claims a verified round.
	for view := range e.views.visitReplies {
		if view.value.releaseMark > e.findHighestSent(view.node, view.end) {
			e.assertReleased(view.instance, view.value.releaseMark, view.end)
		}
	}
	for node, releases := range e.releases {
		for _, sent := range releases {
			e.assert(ReleasedRounds, sent.mark == 0 || sent.mark >= sent.round, "%s replies with mark %d to the release of round %d", node, sent.mark, sent.round)
			if sent.mark > sent.round && sent.mark > e.findHighestSent(node, sent.end) {
				e.assertReleased(node.String(), sent.mark, sent.end)
			}
		}
	}
}

func (e *epochChecker) assertReleased(instance string, round uint64, at time.Time) {
	e.assert(ReleasedRounds, e.mayHaveRound(round, at), "%s knows round %d before its release on %d members", instance, round, e.announcement.Threshold)
}

// findDueRound returns the highest round of a chain-paced epoch that node must serve in a call from start to end: a
// threshold of fault-free share holders had acknowledged its release, long enough before.
func (c *checker) findDueRound(epoch *epochRecord, node chain.ValidatorID, start, end time.Time) uint64 {
	dueAt := start.Add(-ReactionTimeLimit)
	connectedSince := dueAt.Add(-GossipTimeLimit)
	if !c.isKnownEligible(epoch, node, dueAt, end) || c.faults.hasFault(node, connectedSince, end) {
		return 0
	}
	signers := c.findSigners(epoch, dueAt, end)
	return epoch.findThresholdRound(func(member chain.ValidatorID) (highest uint64) {
		for _, sent := range epoch.releases[member] {
			// An earlier release may have been lost in a restart.
			if signers[member] && sent.mark > 0 && sent.end.Before(dueAt) && !c.faults.hasFault(member, sent.start, end) {
				highest = max(highest, sent.round)
			}
		}
		return highest
	})
}
