package ceremonysim

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// redialTime is how long after a start, pause or clock step a member may not abort.
	redialTime = 20 * time.Second
	// minDisruption is the shortest pause, and the smallest clock step, that a member must notice.
	minDisruption = 20 * time.Second
	// maxStepDetectionDelay is how long a member may take to notice a clock step.
	maxStepDetectionDelay = 10 * time.Second
)

// observedClock records the steps that a process can notice: those between two of its readings.
type observedClock struct {
	clock.Clock
	process  *process
	lastSkew time.Duration
}

func (c *observedClock) Now() timing.Instant {
	if c.process.isPausingBurn {
		return c.Clock.Now()
	}
	skew := c.process.clock.Skew()
	c.process.recordDisruption((skew - c.lastSkew).Abs())
	c.lastSkew = skew
	return c.Clock.Now()
}

func (p *process) recordDisruption(size time.Duration) {
	if size >= minDisruption {
		p.disruptedAt = p.Now()
	}
}

// checkAbort checks the promises about an honest member's abort: none comes from one wrong or briefly wrong clock, from a
// minority, or from a disk that may lack a confirmation.
func (p *participant) checkAbort() {
	deadline := p.announcement.CeremonyDeadline
	// clocks has the own clock, and one entry per unit of each peer's weight.
	clocks, syncedWeight := []time.Time{p.clock.Now()}, p.weights[p.member]
	for member := 1; member <= p.memberCount; member++ {
		if offset, isConnected := p.getClockOffset(p.getMemberID(member)); isConnected {
			clocks = append(clocks, slices.Repeat([]time.Time{p.clock.Now().Add(offset)}, p.weights[member])...)
		}
		if !p.inventoryTimes[member].Add(p.clock.Skew()).Before(deadline) {
			syncedWeight += p.weights[member]
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	switch steadyTime := p.Now().Sub(p.disruptedAt); {
	case p.clock.Now().Before(deadline) || clocks[len(clocks)/2].Before(deadline):
		p.reportViolation("G4 abort: member %d aborted before the deadline on its own or the median clock", p.member)
	case steadyTime < redialTime:
		p.reportViolation("G4 abort: member %d aborted %v after a start, pause or clock step, expected %v", p.member, steadyTime, redialTime)
	case syncedWeight < p.getMajority():
		p.reportViolation("G4 abort: member %d aborted with news of the weight %d since the deadline, expected a majority", p.member, syncedWeight)
	case p.diskCreatedAt.Sub(p.announcement.CeremonyStart) > minDisruption:
		p.reportViolation("G4 abort: member %d aborted on a disk that is newer than the ceremony", p.member)
	}
}

// isPastDeadline reports whether the member must know that the deadline has passed: its own clock says so, and the clocks
// that agree outweigh all slow and false ones.
func (p *participant) isPastDeadline() bool {
	isPast := func(skew time.Duration) bool { return !p.Now().Add(skew).Before(p.announcement.CeremonyDeadline) }
	slowMembers, rightWeight := map[int]bool{}, 0
	for _, n := range p.nodes {
		skew := min(n.observedSkew, n.clock.Skew())
		if !n.isHonest() {
			skew += n.attacker.clockError
		}
		switch {
		case !isPast(skew):
			slowMembers[n.member] = true
		case n == p.node:
			rightWeight++
		case n.process != nil && p.connections[n.member].peer == n.process:
			rightWeight += p.weights[n.member]
		}
	}
	return isPast(p.clock.Skew()) && p.sumWeights(slices.Collect(maps.Keys(slowMembers))) < rightWeight
}
