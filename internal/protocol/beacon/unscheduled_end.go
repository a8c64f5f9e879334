package beacon

import (
	"maps"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// unscheduledEndState bounds the rounds of a clock-paced epoch that ends at the highest round on any node, as behind a
// chain-paced successor. This node's highest round is only a lower bound of that end, and its peers may have missed the same
// rounds. So a later round may exist until all members but f, who include one of its signers, have stated none.
// In a large network no node has links to that many, so most dialed peers suffice while the active epoch's rounds arrive.
// The state only selects the error for an absent round.
type unscheduledEndState struct {
	isRetired bool
	// dueRound was the highest due round when this node first held the epoch as retired.
	dueRound uint64
	// statedRounds holds the last statement of each member and of each dialed peer.
	statedRounds map[chain.ValidatorID]statedRound
}

// statedRound is a peer's highest round while dueRound was the highest due one. It excludes no round after dueRound, because a
// cancellation can resume the epoch.
type statedRound struct{ highestRound, dueRound uint64 }

func (e *epochState) updateUnscheduledEnd(wall time.Time) {
	switch state := &e.unscheduledEnd; {
	case e.isRetired() && !state.isRetired:
		state.isRetired, state.dueRound = true, e.getDueRound(wall)
	case !e.isRetired() && state.isRetired:
		*state = unscheduledEndState{}
	}
}

// recordStatedRound stores the highest round of a member or of a dialed peer.
func (t *peerTable) recordStatedRound(e *epochState, peer chain.ValidatorID, round uint64, wall time.Time) {
	if e.IsChainPaced() {
		return
	}
	state, isDialed := &e.unscheduledEnd, t.findDialedPeers()
	if state.statedRounds == nil {
		state.statedRounds = map[chain.ValidatorID]statedRound{}
	}
	isIgnored := func(id chain.ValidatorID) bool { return !isDialed[id] && e.Announcement.ShareIndex(id) == 0 }
	if !isIgnored(peer) {
		state.statedRounds[peer] = statedRound{round, e.getDueRound(wall)}
	}
	if len(state.statedRounds) > len(e.Announcement.Members)+len(isDialed) {
		maps.DeleteFunc(state.statedRounds, func(id chain.ValidatorID, _ statedRound) bool { return isIgnored(id) })
	}
}

// hasExcludedLaterRounds reports whether the statement of peer excludes the rounds from this node's highest to dueRound.
func (e *epochState) hasExcludedLaterRounds(peer chain.ValidatorID) bool {
	stated, found := e.unscheduledEnd.statedRounds[peer]
	return found && stated.highestRound <= e.Rounds.GetHighest() && stated.dueRound >= e.unscheduledEnd.dueRound
}

// getMaxUnscheduledRound returns the highest round that may exist above this node's highest, or 0 if none may. The dialed
// peers count only if isReceivingRounds, and if they are more than minDialedFaultLimit, also for a small committee.
func (t *peerTable) getMaxUnscheduledRound(e *epochState, isReceivingRounds bool) uint64 {
	state := &e.unscheduledEnd
	if e.IsChainPaced() || e.IsCancelled || e.isPruned() || e.hasScheduledEnd() || e.Rounds.GetHighest() >= state.dueRound {
		return 0
	}
	isDialed, memberCount, dialedCount := t.findDialedPeers(), 0, 0
	for peer := range state.statedRounds {
		if !e.hasExcludedLaterRounds(peer) {
			continue
		}
		if e.Announcement.ShareIndex(peer) != 0 {
			memberCount++
		}
		if isDialed[peer] {
			dialedCount++
		}
	}
	if memberCount >= e.countRequiredStatements() || (isReceivingRounds && dialedCount > max(len(isDialed)/2, minDialedFaultLimit)) {
		return 0
	}
	return state.dueRound
}

// requestStatedRounds asks the linked members and the dialed peers whose statements are missing, because a peer answers
// KindHighestRound only with a higher round.
func (b *backfiller) requestStatedRounds(e *epochState) {
	if b.peers.getMaxUnscheduledRound(e, true) == 0 {
		return
	}
	var routes []Route
	for _, link := range b.peers.ListLinks() {
		if link.IsVersion3 && (link.IsOutbound || e.Announcement.ShareIndex(link.Peer) != 0) && !e.hasExcludedLaterRounds(link.Peer) {
			routes = replaceRoute(routes, link.GetRoute())
		}
	}
	b.outbox.sendMessage(routes, Message{Key: Key{Epoch: e.Number}, Kind: KindLastRoundRequest})
}
