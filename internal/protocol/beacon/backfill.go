package beacon

import "slices"

// backfillState asks for an epoch's missed rounds, a window at a time.
type backfillState struct {
	backoff
	window []uint64
	// end is the highest round that backfill requests.
	end uint64
	// cursor is the last round of the previous window if that round arrived, and the next window follows it. Otherwise it
	// is 0 and the window is random, so that after a halt the members produce different rounds.
	cursor uint64
}

// advanceBackfill requests the missing rounds up to lastPastRound.
func (m *Machine) advanceBackfill(e *epochState, lastPastRound uint64) {
	b := &e.backfill
	end := e.findNewestRound(m.now.Wall)
	// A chain-paced round above the newest one may not be released on enough members. If it is, the member with the
	// lowest release mark among them requests a round that covers it.
	if !e.IsChainPaced() {
		end = max(end, e.getLastRound())
	}
	end = min(end, lastPastRound)
	b.window = slices.DeleteFunc(b.window, func(round uint64) bool { return round > end || e.Rounds.Contains(round) })
	missingCount := e.Rounds.CountMissing(end)
	switch {
	case missingCount == 0:
		return
	case len(b.window) == 0 && m.now.Monotonic < m.backfillAt:
		m.output.WakeAt.ArmBy(m.backfillAt)
		return
	case len(b.window) == 0:
		m.backfillAt = m.now.Monotonic + backfillInterval
		firstIndex := m.drawMissingIndex(e, missingCount)
		if b.cursor != 0 {
			firstIndex = e.Rounds.CountMissing(b.cursor) % missingCount
		}
		*b = backfillState{}
		for offset := range min(missingCount, backfillWindowSize) {
			b.window = append(b.window, e.Rounds.FindMissing((firstIndex+offset)%missingCount))
		}
	case b.attemptCount > firstProbeAttempt && m.now.Monotonic >= b.dueAt:
		// The random round keeps one that nobody has from blocking the others.
		b.window = slices.Compact([]uint64{e.Rounds.FindMissing(0), e.Rounds.FindMissing(m.drawMissingIndex(e, missingCount))})
		m.compareGaps(e)
	}
	b.end = end
	m.advanceRequest(e, &b.backoff, b.window, purposeBackfill)
}

// drawMissingIndex returns the index of a random missing round. After a mistaken release almost none of them exists, so it
// selects the first round of a gap.
func (m *Machine) drawMissingIndex(e *epochState, missingCount uint64) uint64 {
	if e.hasMistakenRelease() {
		return e.Rounds.CountMissing(e.Rounds.drawIntervalEnd(m.config.Rand)) % missingCount
	}
	return m.config.Rand.Uint64N(missingCount)
}
