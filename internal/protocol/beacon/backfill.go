package beacon

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// backfillState asks for an epoch's missed rounds, a window at a time.
type backfillState struct {
	backoff
	window []uint64
	// end is the highest round that backfill requests.
	end uint64
	// cursor is the last round of the previous window if that round arrived, and the next window follows it. Otherwise it
	// is 0 and the window is random, so that after a halt the members produce different rounds.
	cursor uint64
	// openedAt is the time at which the window was selected.
	openedAt time.Duration
}

// gapScanState compares all gaps of an epoch with the peers, in ascending order, when backfill has stalled.
type gapScanState struct {
	isRunning bool
	// cursor is the last round of the last gap that the running scan has compared.
	cursor uint64
	// nextBatchAt is zero before the first comparison.
	nextBatchAt time.Duration
	// foundRounds have arrived unrequested since the last batch. A peer sends only its highest round of a gap, so the rest is
	// compared again.
	foundRounds []uint64
}

func (s *gapScanState) isAwaitingReplies(now time.Duration) bool {
	return s.nextBatchAt != 0 && now < s.nextBatchAt+slotTimeout
}

// recordRound notes a round that may answer a comparison.
func (s *gapScanState) recordRound(round uint64) {
	if len(s.foundRounds) < maxComparedGapCount {
		s.foundRounds = append(s.foundRounds, round)
	}
}

// takeBatch returns the next gaps of rounds to compare.
func (s *gapScanState) takeBatch(rounds *RoundSet) []interval {
	batch := slices.DeleteFunc(rounds.listGapsAfter(0), func(gap interval) bool { return !slices.Contains(s.foundRounds, gap.last+1) })
	s.foundRounds = nil
	if !s.isRunning {
		return batch
	}
	for _, gap := range rounds.listGapsAfter(s.cursor) {
		if len(batch) == maxComparedGapCount {
			return batch
		}
		s.cursor = gap.last
		if !slices.Contains(batch, gap) {
			batch = append(batch, gap)
		}
	}
	s.isRunning, s.cursor = false, 0
	return batch
}

// backfiller finds missed rounds, by their gaps or by comparison with peers, and paces their requests over all epochs.
type backfiller struct {
	now          *timing.Instant
	outbox       *outbox
	peers        *peerTable
	requester    *requester
	nextWindowAt time.Duration
}

// advanceBackfills gives the next window to the epoch that has waited longest for one.
func (b *backfiller) advanceBackfills(epochs []*epochState) {
	queue := slices.Clone(epochs)
	slices.Reverse(queue)
	slices.SortStableFunc(queue, func(x, y *epochState) int { return cmp.Compare(x.backfill.openedAt, y.backfill.openedAt) })
	for _, e := range queue {
		b.advanceBackfill(e)
		b.compareGaps(e)
	}
}

// isBackfilling reports whether a window or a batch has requested round.
func (e *epochState) isBackfilling(round uint64) bool {
	return slices.Contains(e.backfill.window, round) || slices.Contains(e.copying.batch, round)
}

// findLastPastRound returns the highest round that is left to backfill.
func (e *epochState) findLastPastRound() uint64 {
	for _, p := range e.current {
		if !p.isBackfilled() {
			return p.Round - 1
		}
	}
	return e.marks.due
}

func (b *backfiller) advanceBackfill(e *epochState) {
	state := &e.backfill
	end := e.findNewestRound()
	// A chain-paced round above the newest one may not be released on enough members. If it is, the member with the
	// lowest release mark among them requests a round that covers it.
	if e.ticker != nil {
		end = max(end, e.getLastRound())
	}
	end = min(end, e.findLastPastRound())
	state.end = end
	state.window = slices.DeleteFunc(state.window, func(round uint64) bool { return round > end || e.Rounds.Contains(round) })
	missingCount := e.Rounds.CountMissing(end)
	switch {
	case missingCount == 0:
		return
	case len(state.window) == 0 && b.now.Monotonic < b.nextWindowAt:
		b.outbox.WakeAt.ArmBy(b.nextWindowAt)
		return
	case len(state.window) == 0:
		b.nextWindowAt = b.now.Monotonic + backfillInterval
		firstIndex := b.drawMissingIndex(e, missingCount)
		if state.cursor != 0 {
			firstIndex = e.Rounds.CountMissing(state.cursor) % missingCount
		}
		*state = backfillState{end: end, openedAt: b.now.Monotonic}
		for offset := range min(missingCount, backfillWindowSize) {
			state.window = append(state.window, e.Rounds.FindMissing((firstIndex+offset)%missingCount))
		}
	case state.attemptCount > firstProbeAttempt && b.now.Monotonic >= state.dueAt:
		// The random round keeps one that nobody has from blocking the others.
		state.window = slices.Compact([]uint64{e.Rounds.FindMissing(0), e.Rounds.FindMissing(b.drawMissingIndex(e, missingCount))})
		e.gapScan.isRunning = true
		// The scan ends at the highest round, and advanceComparison skips an active clock-paced epoch.
		if highest := e.Rounds.GetHighest(); highest < end && !e.needsComparison() {
			b.compareGap(e, interval{highest + 1, end})
		}
	}
	b.requester.advanceRequest(e, &state.backoff, state.window, purposeBackfill)
}

// drawMissingIndex returns the index of a random missing round. After a mistaken release almost none of them exists, so it
// selects the first round of a gap.
func (b *backfiller) drawMissingIndex(e *epochState, missingCount uint64) uint64 {
	if !e.hasMistakenRelease() {
		return b.peers.Rand.Uint64N(missingCount)
	}
	index := b.peers.Rand.IntN(len(e.Rounds.intervals) + 1)
	if index == len(e.Rounds.intervals) {
		return 0
	}
	return e.Rounds.CountMissing(e.Rounds.intervals[index].last) % missingCount
}

// needsComparison reports whether peers can hold rounds of which no schedule tells this node. Its chain node may be down,
// and a retired epoch's members may have signed after its end.
func (e *epochState) needsComparison() bool { return e.ticker == nil || e.isRetired() }

// advanceComparison states this node's highest round to its links: to all when the epoch is loaded or retires, and then to
// one at a time, in rotation. No peer can postpone it.
func (b *backfiller) advanceComparison(e *epochState) {
	if !e.needsComparison() {
		return
	}
	state := &e.comparison
	if b.now.Monotonic >= state.dueAt {
		routes := b.peers.listLinkRoutes()
		for index, route := range routes {
			if state.attemptCount == 0 || index == state.attemptCount%len(routes) {
				b.sendHighestRound(e, route)
			}
		}
		interval := highestRoundInterval
		if e.isRetired() {
			interval = timing.ComputeBackoff(highestRoundInterval, maxRetryDelay, state.attemptCount)
		}
		state.dueAt = b.now.Monotonic + interval
		state.attemptCount++
	}
	b.outbox.WakeAt.ArmBy(state.dueAt)
}

// pushEarlyRounds forwards the rounds of a retired epoch that this node obtained while its clock was ahead, as they become due.
// Its peers refused them then, and may have no schedule that makes them ask.
func (b *backfiller) pushEarlyRounds(e *epochState) {
	newestRound := e.findNewestRound()
	if e.firstEarlyRound != 0 && newestRound >= e.firstEarlyRound && e.isRetired() {
		for _, route := range b.peers.listLinkRoutes() {
			b.outbox.sendStoredRound(route, Key{e.Number, newestRound})
		}
	}
	e.firstEarlyRound = 0
	if e.Rounds.GetHighest() > newestRound {
		e.firstEarlyRound = e.marks.due + 1
	}
}

func (b *backfiller) sendHighestRound(e *epochState, route Route) {
	b.outbox.sendMessage([]Route{route}, Message{Key: Key{e.Number, e.findNewestRound()}, Kind: KindHighestRound})
}

// compareGaps asks all links for any round of each gap. Most of those rounds may not exist, as after the epoch's end or with
// fewer than t members, and requests for single rounds would then rarely find the others.
func (b *backfiller) compareGaps(e *epochState) {
	state := &e.gapScan
	if !state.isRunning && len(state.foundRounds) == 0 {
		return
	}
	if b.now.Monotonic >= state.nextBatchAt {
		for _, gap := range state.takeBatch(e.Rounds) {
			b.compareGap(e, gap)
		}
		state.nextBatchAt = b.now.Monotonic + b.requester.load.scaleTimeout(gapScanInterval)
	}
	b.outbox.WakeAt.ArmBy(state.nextBatchAt)
}

func (b *backfiller) compareGap(e *epochState, gap interval) {
	b.outbox.sendMessage(b.peers.listLinkRoutes(), Message{Key: Key{e.Number, gap.first - 1}, Kind: KindHighestRound, Below: gap.last + 1})
}

// handleHighestRound ignores a claim above this node's highest round, because only a verified round counts.
func (b *backfiller) handleHighestRound(e *epochState, from Route, message Message) {
	b.outbox.chargePeer(from.Peer, requestCost)
	last := e.marks.due
	if message.Below != 0 {
		last = min(last, message.Below-1)
	}
	if round := e.Rounds.FindNewest(last); round > message.Round {
		b.outbox.sendStoredRound(from, Key{e.Number, round})
	}
}
