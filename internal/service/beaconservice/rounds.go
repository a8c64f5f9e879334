package beaconservice

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/beacon"
)

// advanceCommittee does all work that is due for one epoch, and returns when to call it again.
func (s *Service) advanceCommittee(ctx context.Context, c *committee) (time.Time, error) {
	dueRounds, err := s.updatePendingRounds(c, time.Now())
	if err != nil {
		return time.Time{}, err
	}
	// The current round goes first, because only its latency matters.
	for _, round := range slices.Backward(slices.Sorted(maps.Keys(dueRounds))) {
		s.signRound(c, round, dueRounds[round])
		if err := s.completeRound(ctx, c, round, dueRounds[round]); err != nil {
			return time.Time{}, err
		}
	}
	return s.sendDueRequests(c, time.Now()), nil
}

// updatePendingRounds opens the current round and missed ones, drops those that nobody awaits, and returns the
// pending rounds that are due.
func (s *Service) updatePendingRounds(c *committee, now time.Time) (map[uint64]*pendingRound, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.currentRound = c.schedule.currentRound(now)
	if c.currentRound > 0 {
		if _, err := s.openRound(c, c.currentRound); err != nil {
			return nil, err
		}
	}
	if err := s.openMissedRounds(c, now); err != nil {
		return nil, err
	}
	dueRounds := map[uint64]*pendingRound{}
	for round, pending := range c.pending {
		isNeeded := round >= c.currentRound || pending.isBackfill || now.Before(pending.awaitedUntil)
		if !isNeeded || !c.schedule.hasRound(round) {
			c.closeRound(round)
		} else if round <= c.currentRound {
			dueRounds[round] = pending
		}
	}
	return dueRounds, nil
}

// openMissedRounds moves the backfill cursor towards the current round. The caller holds the mutex.
func (s *Service) openMissedRounds(c *committee, now time.Time) error {
	if now.Before(c.backfillAt) {
		return nil
	}
	backfillCount := 0
	for _, pending := range c.pending {
		if pending.isBackfill {
			backfillCount++
		}
	}
	scanEnd := min(c.currentRound, c.backfillCursor+backfillScanLimit)
	for ; c.backfillCursor < scanEnd && backfillCount < backfillWindow; c.backfillCursor++ {
		pending, err := s.openRound(c, c.backfillCursor)
		if err != nil {
			return err
		}
		if pending != nil {
			pending.isBackfill = true
			backfillCount++
		}
	}
	if c.backfillCursor < c.currentRound {
		c.backfillAt = now.Add(backfillInterval)
	}
	return nil
}

// signRound adds this node's partial signature to a round that is due, and broadcasts it for the current round.
func (s *Service) signRound(c *committee, round uint64, pending *pendingRound) {
	if pending.isSigned {
		return
	}
	pending.isSigned = true
	signature := beacon.Sign(c.key.Share, beacon.RoundMessage(round))
	s.mutex.Lock()
	pending.partials[c.key.ShareIndex] = signature
	s.mutex.Unlock()
	if round == c.currentRound {
		s.sendToMembers(c, encodePartial(c.epoch, round, signature), len(c.key.Announcement.Members))
	}
}

// sendDueRequests asks peers for overdue rounds, and returns the time of the committee's next event.
func (s *Service) sendDueRequests(c *committee, now time.Time) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := now.Add(maxTimerInterval)
	if c.schedule.hasRound(c.currentRound + 1) {
		next = minTime(next, c.schedule.roundTime(c.currentRound+1))
	}
	if c.backfillCursor < c.currentRound {
		next = minTime(next, c.backfillAt)
	}
	for round, pending := range c.pending {
		if !now.Before(pending.requestAt) {
			fanout := len(c.key.Announcement.Members)
			if pending.requestDelay == 0 {
				fanout = firstRequestFanout
			}
			s.sendToMembers(c, encodeRequest(c.epoch, round), fanout)
			pending.requestDelay = min(max(2*pending.requestDelay, initialRequestDelay), maxRequestDelay)
			pending.requestAt = now.Add(pending.requestDelay)
		}
		next = minTime(next, pending.requestAt)
	}
	return next
}
