package beacon

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// unscheduledEndState bounds the rounds of a clock-paced epoch that ends at the highest round on any node, as behind a
// chain-paced successor. This node's highest round is only a lower bound of that end, and its peers may have missed the same
// rounds. So a later round may exist until all members but f, who include one of its signers, have stated none.
// The state only selects the error for an absent round.
type unscheduledEndState struct {
	isRetired bool
	// dueRound was the highest due round when this node first held the epoch as retired.
	dueRound uint64
	// memberRounds holds the last statement of each member.
	memberRounds map[chain.ValidatorID]memberRound
}

// memberRound is a member's highest round while dueRound was the highest due one. It excludes no round after dueRound, because a
// cancellation can resume the epoch.
type memberRound struct{ highestRound, dueRound uint64 }

func (e *epochState) updateUnscheduledEnd(wall time.Time) {
	switch state := &e.unscheduledEnd; {
	case e.isRetired() && !state.isRetired:
		state.isRetired, state.dueRound = true, e.getDueRound(wall)
	case !e.isRetired() && state.isRetired:
		*state = unscheduledEndState{}
	}
}

func (e *epochState) recordMemberRound(peer chain.ValidatorID, round uint64, wall time.Time) {
	if e.IsChainPaced() || e.Announcement.ShareIndex(peer) == 0 {
		return
	}
	if e.unscheduledEnd.memberRounds == nil {
		e.unscheduledEnd.memberRounds = map[chain.ValidatorID]memberRound{}
	}
	e.unscheduledEnd.memberRounds[peer] = memberRound{round, e.getDueRound(wall)}
}

// getMaxUnscheduledRound returns the highest round that may exist above this node's highest, or 0 if none may.
func (e *epochState) getMaxUnscheduledRound() uint64 {
	state, highest := &e.unscheduledEnd, e.Rounds.GetHighest()
	if e.IsChainPaced() || e.IsCancelled || e.isPruned() || e.hasScheduledEnd() || highest >= state.dueRound {
		return 0
	}
	count := 0
	for _, stated := range state.memberRounds {
		if stated.highestRound <= highest && stated.dueRound >= state.dueRound {
			count++
		}
	}
	if count >= e.countRequiredStatements() {
		return 0
	}
	return state.dueRound
}
