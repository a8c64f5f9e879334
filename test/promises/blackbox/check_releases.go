package blackbox

import (
	"slices"
	"time"
)

// endOfTime is the due time of a round that is never released.
var endOfTime = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// release is a call that a node did not refuse. Without a reply it may still have taken effect.
type release struct {
	round int
	start time.Time
}

type releaseBody struct {
	Round int `json:"round"`
}

func encodeRelease(round int) string { return encodeJSON(releaseBody{round}) }

func (c *checker) indexReleases() {
	c.releases = map[int]map[int][]release{}
	for epoch := range c.announcements {
		byNode, path := map[int][]release{}, formatEpochPath(epoch, "/release")
		for _, e := range c.entries[kindCall] {
			if e.Path == path && e.Status/100 != 4 {
				byNode[e.Node] = append(byNode[e.Node], release{decodeJSON[releaseBody](e.Request).Round, e.Start})
			}
		}
		c.releases[epoch] = byNode
	}
}

// getReleaseTime returns when node was first sent a release that covers round.
func (c *checker) getReleaseTime(node, epoch, round int) time.Time {
	first := endOfTime
	for _, sent := range c.releases[epoch][node] {
		if sent.round >= round && sent.start.Before(first) {
			first = sent.start
		}
	}
	return first
}

// getDueTime returns the earliest true time at which a round may exist. The malicious members sign no round, so a
// chain-paced one needs the release on t members, and not only on one.
func (c *checker) getDueTime(epoch, round int) time.Time {
	a := c.announcements[epoch]
	if !a.IsChainPaced() {
		return a.getRoundTime(round)
	}
	return c.dueTimes.getOrCompute([2]int{epoch, round}, func() time.Time {
		var times []time.Time
		for _, member := range a.ListShareHolders() {
			node := slices.IndexFunc(c.keys, func(key keyFile) bool { return key.ID == member.ID })
			times = append(times, c.getReleaseTime(node, epoch, round))
		}
		slices.SortFunc(times, time.Time.Compare)
		return times[a.GetThreshold()-1]
	})
}

func (c *checker) checkReleaseMarks() {
	forEachSuccess(c, "GET {epoch}", func(r reply, view epochView) {
		if view.ReleaseMark > 0 {
			c.assert(releaseCalls, c.announcements[r.epoch].IsChainPaced(), r.Entry, "a clock-paced epoch has a release mark")
		}
	})
}
