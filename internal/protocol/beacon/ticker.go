package beacon

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// ticker takes the chain node's part in a clock-paced epoch: it releases each round at its time.
//
// This node's own clock makes a round due. A signature cannot be taken back, so the release mark also waits for the peers'
// clocks, which can only delay it. Both follow the own clock when that steps back.
type ticker struct {
	schedule Schedule
	// confirmedWall is the last result of clock: the latest time that has certainly passed, or zero.
	clock         timing.ConfirmedClock
	confirmedWall time.Time
	// inboundClock serves while this member has no peer that it chose.
	inboundClock timing.ConfirmedClock
}

// advanceDueRound sets the marks that depend only on this node's clock.
func (t *ticker) advanceDueRound(marks *marks, now timing.Instant) {
	marks.due = t.schedule.GetCurrentRound(now.Wall)
	marks.accepted = marks.due
	marks.nextDueAt = timing.NewDeadline(now.Monotonic + min(t.schedule.GetDueTime(marks.due+1).Sub(now.Wall), maxTimerInterval))
}

// computeReleaseMark reads the clocks of the connected members. With too few of them, as on short-lived connections or just
// after a start, the gossip peers that this node chose count too.
func (t *ticker) computeReleaseMark(e *epochState, peers *peerTable, now timing.Instant) uint64 {
	routes, connected := peers.listMembers(e, true), peers.selectConnected(e)
	canSign := connected.CanSign()
	connected.Remove(e.position)
	if !connected.ExceedsFaultLimit() || !canSign {
		for _, link := range peers.ListLinks() {
			if link.IsOutbound {
				routes = replaceRoute(routes, link.GetRoute())
			}
		}
	}
	t.confirmedWall = t.clock.UpdateForSigning(now, peers.readClockOffsets(e, routes), int(e.committee.GetFaultLimit()))
	if len(routes) == 0 {
		return t.computeIsolatedMark(e, peers, now)
	}
	t.inboundClock = timing.ConfirmedClock{}
	return t.schedule.GetCurrentRound(t.confirmedWall)
}

// computeIsolatedMark returns the release mark of a member that has only inbound gossip links. Any number of malicious
// validators can open those, so their clocks only limit a time for which there is other evidence:
//   - Peers that this node chose have proven an earlier time, and the monotonic clock has advanced since.
//   - f other members have signed a round, and the links have agreed for timing.RedialTime. The links are not theirs, so
//     that takes more than f validators.
func (t *ticker) computeIsolatedMark(e *epochState, peers *peerTable, now timing.Instant) uint64 {
	var routes []Route
	for _, link := range peers.ListLinks() {
		if e.positions[link.Peer] == 0 {
			routes = replaceRoute(routes, link.GetRoute())
		}
	}
	offsets := peers.readClockOffsets(e, routes)
	provenRound := t.schedule.GetCurrentRound(t.clock.GetProvenWall(now, offsets))
	linkRound := t.schedule.GetCurrentRound(t.inboundClock.UpdateForSigning(now, offsets, len(offsets)))
	return max(provenRound, min(e.findRoundSignedByOthers(), linkRound))
}

// findRoundSignedByOthers returns the highest pending round with the verified partial signatures of f other shares, and of
// at least one, or 0.
func (e *epochState) findRoundSignedByOthers() (highest uint64) {
	for round, p := range e.pending {
		var weight committee.Weight
		for signer, partial := range p.partials {
			if partial.isVerified && signer != e.position {
				weight += e.committee.GetWeight(signer)
			}
		}
		if weight >= max(e.committee.GetFaultLimit(), 1) {
			highest = max(highest, round)
		}
	}
	return highest
}

// computeMarkDelay returns how long the release mark stays at least. The peers' clocks can change without an event.
func (t *ticker) computeMarkDelay(marks marks) time.Duration {
	delay := t.schedule.GetDueTime(marks.released + 1).Sub(t.confirmedWall)
	if t.confirmedWall.IsZero() || marks.released < marks.due {
		return min(delay, clockPollInterval)
	}
	return delay
}

// updateReleaseMark runs the ticker of a member, if the epoch has one.
func (e *epochState) updateReleaseMark(peers *peerTable, now timing.Instant) {
	if e.ticker == nil || !e.isMember() {
		return
	}
	previousMark := e.marks.released
	e.marks.released = e.ticker.computeReleaseMark(e, peers, now)
	// The rounds in between have waited for this node's signature.
	if e.marks.released > previousMark+1 && e.lacksRounds() && previousMark < e.getLastRound() {
		clear(e.memberGates[:])
		e.backfill.backoff = backoff{}
	}
}

// mayBeDueOnPeers is false if the peers' clocks have confirmed a time before that of round.
func (e *epochState) mayBeDueOnPeers(round uint64) bool {
	return e.ticker == nil || e.ticker.confirmedWall.IsZero() || round <= e.marks.released
}

// getDueTime returns the time of a round, or zero without a schedule.
func (e *epochState) getDueTime(round uint64) time.Time {
	if e.ticker == nil {
		return time.Time{}
	}
	return e.ticker.schedule.GetDueTime(round)
}
