package blackbox

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

const latestRoundPath = "/v1/beacon/latest"

type timedRound struct {
	beaconRound
	Epoch int
	Time  time.Time
}

// storedRound identifies a round on one disk by its request path.
type storedRound struct {
	diskID
	path string
}

func decodeRoundEvents(stream reply) (rounds []timedRound) {
	for line := range strings.Lines(stream.Body) {
		if data, found := strings.CutPrefix(line, "data:"); found && strings.HasSuffix(line, "\n") {
			rounds = append(rounds, decodeJSON[struct{ Round timedRound }](data).Round)
		}
	}
	return rounds
}

// checkBeaconRounds checks the schedule of every round from drand's routes, from latestRoundPath and from event streams.
func (c *checker) checkBeaconRounds() {
	checked, firstReplies := map[string]bool{}, map[storedRound]*Entry{}
	checkRound := func(r reply, epoch int, round beaconRound) {
		path, dueTime := formatRoundPath(epoch, round.Round), c.getDueTime(epoch, round.Round)
		if !checked[path] {
			checked[path] = true
			c.checkEpochEnd(r, epoch, dueTime)
		}
		c.assert(beaconSchedule, c.hasKey(epoch) && (c.announcements[epoch].IsChainPaced() || !r.End.Before(dueTime)),
			r.Entry, "the round is served early, or its epoch has no key")
		if stored := (storedRound{r.getDiskID(), path}); !isBefore(firstReplies[stored], r) {
			firstReplies[stored] = r.Entry
		}
	}
	checkTimedRound := func(r reply, round timedRound) { checkRound(r, round.Epoch, round.beaconRound) }
	for _, stream := range c.replies["GET "+roundEventsPath] {
		for _, round := range decodeRoundEvents(stream) {
			checkTimedRound(stream, round)
		}
	}
	forEachSuccess(c, "GET "+latestRoundPath, checkTimedRound)
	forEachSuccess(c, "GET {epoch}/beacon/public/", func(r reply, round beaconRound) { checkRound(r, r.epoch, round) })
	c.checkRoundRefusals(firstReplies)
	c.checkLatestRoutes(firstReplies)
}

// checkLatestRoutes rejects a latest round whose successor the same process has served, if that is due on its clock.
func (c *checker) checkLatestRoutes(firstReplies map[storedRound]*Entry) {
	forEachSuccess(c, "GET {epoch}/beacon/public/", func(r reply, round beaconRound) {
		next := firstReplies[storedRound{r.getDiskID(), formatRoundPath(r.epoch, round.Round+1)}]
		if !isLatestRoute(r.Path) || !isBefore(next, r) {
			return
		}
		hasRestarted := slices.ContainsFunc(c.entries[kindStart], func(start *Entry) bool {
			return start.Node == r.Node && start.End.After(next.Start) && start.Start.Before(r.End)
		})
		earliest, _ := c.getClockRange(r.Entry)
		a := c.announcements[r.epoch]
		c.assert(drandRoutes, hasRestarted || !a.IsChainPaced() && earliest.Before(a.getRoundTime(round.Round+1)),
			r.Entry, "the node has served a later round")
	})
}

func isLatestRoute(path string) bool {
	return strings.HasSuffix(path, "/latest") || strings.HasSuffix(path, "/0")
}

// checkEpochEnd expects that at dueTime t members could still take epoch as active, as after a late certificate.
func (c *checker) checkEpochEnd(r reply, epoch int, dueTime time.Time) {
	if cancel := c.findCancellation(epoch); cancel != nil {
		c.assert(cancellation, dueTime.Before(cancel.End), r.Entry, "the round is due after the cancellation")
	}
	a := c.announcements[epoch]
	if a.IsChainPaced() {
		return // It signs every release, also after its end.
	}
	for _, successor := range c.listSuccessors(epoch, dueTime) {
		observations := c.firstKeys
		if c.announcements[successor].IsChainPaced() {
			observations = c.firstStarts
		}
		keyTimes := map[string]time.Time{} // By validator ID: when the last of its disks showed the successor's key or start.
		for stored, e := range observations {
			if id := c.keys[e.Node].ID; stored.epoch == successor && e.End.After(keyTimes[id]) {
				keyTimes[id] = e.End
			}
		}
		signerWeight := 0
		for _, member := range a.Members {
			if keyTime, found := keyTimes[member.ID]; !found || keyTime.After(dueTime) {
				signerWeight += member.GetWeight()
			}
		}
		c.assert(beaconSchedule, signerWeight >= a.GetThreshold(), r.Entry, fmt.Sprintf("the round is due after epoch %d became active", successor))
	}
}

// checkRoundRefusals allows 410 only past the retention limit, and for a served round otherwise only 503 near a restart.
func (c *checker) checkRoundRefusals(firstReplies map[storedRound]*Entry) {
	for _, r := range c.replies["GET {epoch}/beacon/public/"] {
		first := firstReplies[storedRound{r.getDiskID(), r.Path}]
		switch {
		case r.Status == http.StatusGone && c.hasKey(r.epoch):
			c.assert(stableRound, len(c.listSuccessors(r.epoch, r.End)) > retainedEpochCount, r.Entry, "the round is pruned early")
		case isBefore(first, r):
			isNearRestart := slices.ContainsFunc(c.entries[kindStart], func(start *Entry) bool {
				return start.Node == r.Node && start.End.After(first.End) && r.End.Sub(start.End).Abs() < recoveryTimeout
			})
			c.assert(stableRound, r.Status == http.StatusOK || r.Status == http.StatusServiceUnavailable && isNearRestart,
				r.Entry, "the node served this round at "+first.End.Format("15:04:05.000"))
		}
	}
}

// checkRoundEvents expects one event for each round that became due while a stream was open, until two periods before its end.
func (c *checker) checkRoundEvents() {
	for _, stream := range c.replies["GET "+roundEventsPath] {
		a, eventCounts := stream.Announcement, map[string]int{}
		for _, round := range decodeRoundEvents(stream) {
			eventCounts[formatRoundPath(round.Epoch, round.Round)]++
		}
		for round := 1; stream.End.Sub(c.getDueTime(a.Epoch, round)) > 2*beaconPeriod; round++ {
			if dueTime := c.getDueTime(a.Epoch, round); !dueTime.After(stream.Start) || c.listSuccessors(a.Epoch, dueTime) != nil {
				continue
			}
			eventCount := eventCounts[formatRoundPath(a.Epoch, round)]
			c.assert(everyRound, eventCount == 1, stream.Entry, fmt.Sprintf("%d events for round %d of epoch %d", eventCount, round, a.Epoch))
		}
	}
}

func (c *checker) checkBeaconHeaders() {
	for _, r := range slices.Concat(c.replies["GET {epoch}/beacon/public/"], c.replies["GET {epoch}/beacon/info"], c.replies["GET "+latestRoundPath]) {
		isImmutable := r.Status == http.StatusOK && !isLatestRoute(r.Path)
		c.assert(drandRoutes, r.AllowOrigin == "*" && strings.Contains(r.CacheControl, "max-age=604800") == isImmutable,
			r.Entry, fmt.Sprintf("Access-Control-Allow-Origin is %q and Cache-Control is %q", r.AllowOrigin, r.CacheControl))
	}
}
