package blackbox

import (
	"fmt"
	"net/http"
	"slices"
	"time"
)

// getClockRange bounds the wall clock on which the reply e can rest. A node has reactionTimeout to follow a step.
func (c *checker) getClockRange(e *Entry) (earliest, latest time.Time) {
	offsets := []time.Duration{0}
	for _, step := range c.entries[kindClock] {
		switch {
		case step.Node != e.Node || step.Start.After(e.End):
		case e.Start.Sub(step.End) > reactionTimeout:
			offsets = []time.Duration{step.ClockOffset}
		default:
			offsets = append(offsets, step.ClockOffset)
		}
	}
	return e.Start.Add(slices.Min(offsets)), e.End.Add(slices.Max(offsets))
}

func (c *checker) indexEligibility() {
	c.firstKeys, c.cancellations = map[storedEpoch]*Entry{}, map[storedEpoch]*Entry{}
	forEachSuccess(c, "GET /v1/epochs", func(r reply, list epochList) {
		for _, view := range list.Epochs {
			if stateOutcomes[view.State] == "success" {
				matchesFirst(c.firstKeys, storedEpoch{r.getDiskID(), view.Epoch}, r.Entry)
			}
		}
	})
	c.firstStarts = map[storedEpoch]*Entry{}
	forEachSuccess(c, "GET /v1/status", func(r reply, status nodeStatus) {
		matchesFirst(c.firstStarts, storedEpoch{r.getDiskID(), status.ActiveEpoch}, r.Entry)
	})
	forEachSuccess(c, "DELETE {epoch}", func(r reply, _ struct{}) { matchesFirst(c.cancellations, storedEpoch{r.getDiskID(), r.epoch}, r.Entry) })
}

func (c *checker) isCancelled(r reply, epoch int) bool {
	return isBefore(c.cancellations[storedEpoch{r.getDiskID(), epoch}], r)
}

// mayBeCancelled also holds while the DELETE is concurrent with r.
func (c *checker) mayBeCancelled(r reply, epoch int) bool {
	call := c.cancellations[storedEpoch{r.getDiskID(), epoch}]
	return call != nil && !call.Start.After(r.End)
}

// findCancellation returns nil for an epoch that the chain never cancelled.
func (c *checker) findCancellation(epoch int) *Entry {
	for _, e := range c.entries[kindCancel] {
		if e.Announcement.Epoch == epoch {
			return e
		}
	}
	return nil
}

func (c *checker) mayHaveStarted(epoch int, moment time.Time) bool {
	return !c.getDueTime(epoch, 1).After(moment)
}

// listSuccessors returns the epochs after epoch that have started at moment, have a key and are never cancelled.
func (c *checker) listSuccessors(epoch int, moment time.Time) (successors []int) {
	for number, a := range c.announcements {
		if a.EpochStart.After(c.announcements[epoch].EpochStart) && c.mayHaveStarted(number, moment) &&
			c.hasKey(number) && c.findCancellation(number) == nil {
			successors = append(successors, number)
		}
	}
	return successors
}

// checkTranscriptRetention counts cancelled successors too, because a cancellation does not undo the pruning.
func (c *checker) checkTranscriptRetention() {
	forEachSuccess(c, "GET {epoch}", func(r reply, view epochView) {
		if !view.Pruned || stateOutcomes[view.State] != "success" || view.Cancelled {
			return
		}
		successorCount := 0
		for number, a := range c.announcements {
			if a.EpochStart.After(c.announcements[r.epoch].EpochStart) && c.mayHaveStarted(number, r.End) && c.hasKey(number) {
				successorCount++
			}
		}
		c.assert(pruning, successorCount >= retainedEpochCount, r.Entry, "the transcript is pruned early")
	})
}

func (c *checker) checkActiveEpochs() {
	forEachSuccess(c, "GET /v1/status", func(r reply, status nodeStatus) { c.checkActiveEpoch(r, status.ActiveEpoch) })
	forEachSuccess(c, "GET "+latestRoundPath, func(r reply, round timedRound) {
		c.checkActiveEpoch(r, round.Epoch)
		earliest, _ := c.getClockRange(r.Entry)
		c.assert(latestRound, c.announcements[round.Epoch].IsChainPaced() || earliest.Sub(round.Time) <= 2*beaconPeriod, r.Entry, "expected 503 for a round of this age")
	})
}

// checkActiveEpoch takes 0 for no active epoch.
func (c *checker) checkActiveEpoch(r reply, active int) {
	earliest, latest := c.getClockRange(r.Entry)
	activeStart := c.announcements[active].EpochStart
	if c.announcements[active].IsChainPaced() {
		latest = r.End // Releases have the true time.
	}
	c.assert(activeEpoch, active == 0 || c.hasKey(active) && c.mayHaveStarted(active, latest) && !c.isCancelled(r, active),
		r.Entry, fmt.Sprintf("active epoch %d has no key, has not started or is cancelled", active))
	for epoch, a := range c.announcements {
		stored := storedEpoch{r.getDiskID(), epoch}
		hasStarted := isBefore(c.firstKeys[stored], r) && earliest.Sub(a.EpochStart) > reactionTimeout
		if a.IsChainPaced() {
			hasStarted = isBefore(c.firstStarts[stored], r)
		}
		if hasStarted && !c.mayBeCancelled(r, epoch) {
			c.assert(activeEpoch, !activeStart.Before(a.EpochStart), r.Entry, fmt.Sprintf("active epoch %d precedes the eligible epoch %d", active, epoch))
		}
	}
}

func (c *checker) checkCancellations() {
	forEachSuccess(c, "GET /v1/epochs", func(r reply, list epochList) {
		for _, view := range list.Epochs {
			if view.Cancelled || c.isCancelled(r, view.Epoch) {
				c.assert(cancellation, view.Cancelled && c.mayBeCancelled(r, view.Epoch), r.Entry, fmt.Sprintf("epoch %d has cancelled=%t", view.Epoch, view.Cancelled))
			}
		}
	})
	for _, r := range c.replies["POST {epoch}/sign"] {
		if c.isCancelled(r, r.epoch) {
			c.assert(cancellation, r.Status == http.StatusConflict, r.Entry, "expected 409 after the cancellation")
		}
	}
}
