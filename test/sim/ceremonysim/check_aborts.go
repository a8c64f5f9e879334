package ceremonysim

import (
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

// checkAbort checks every condition of the abort rule when an honest member signs an abort.
func (p *participant) checkAbort() {
	deadline := p.announcement.CeremonyDeadline
	clocks, syncCount := []time.Time{p.clock.Now()}, 0
	for member := 1; member <= p.memberCount; member++ {
		if offset, isConnected := p.getClockOffset(p.getMemberID(member)); isConnected {
			clocks = append(clocks, p.clock.Now().Add(offset))
		}
		if !p.inventoryTimes[member].Add(p.clock.Skew()).Before(deadline) {
			syncCount++
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	switch steadyTime := p.Now().Sub(p.disruptedAt); {
	case p.clock.Now().Before(deadline) || clocks[len(clocks)/2].Before(deadline):
		p.reportViolation("G4 abort: member %d aborted before the deadline on its own or the median clock", p.member)
	case steadyTime < redialTime:
		p.reportViolation("G4 abort: member %d aborted %v after a start, pause or clock step, expected %v", p.member, steadyTime, redialTime)
	case syncCount < p.faultLimit:
		p.reportViolation("G4 abort: member %d aborted after %d inventories since the deadline, expected %d", p.member, syncCount, p.faultLimit)
	case p.diskCreatedAt.Sub(p.announcement.CeremonyStart) > minDisruption:
		p.reportViolation("G4 abort: member %d aborted on a disk that is newer than the ceremony", p.member)
	}
}

// isPastDeadline follows the true time, or the honest clocks if all of them have passed the deadline. No member can tell
// the true time if the slow and false clocks are as many as the right ones that it is connected to, and are either more than
// f or include its own. Unconnected ones count, because malicious relays can deliver just those.
func (p *participant) isPastDeadline() bool {
	isPast := func(skew time.Duration) bool { return !p.Now().Add(skew).Before(p.announcement.CeremonyDeadline) }
	slowMembers, rightCount, hasSlowHonestClock := map[int]bool{}, 0, false
	for _, n := range p.nodes {
		skew := min(n.observedSkew, n.clock.Skew())
		if !n.isHonest() {
			skew += n.attacker.clockError
		}
		switch {
		case !isPast(skew):
			slowMembers[n.member] = true
			hasSlowHonestClock = hasSlowHonestClock || n.isHonest()
		case n == p.node || (n.process != nil && p.connections[n.member].peer == n.process):
			rightCount++
		}
	}
	isOwnClockDecisive := isPast(p.clock.Skew()) && len(slowMembers) <= p.faultLimit
	return isOwnClockDecisive || ((isPast(0) || !hasSlowHonestClock) && len(slowMembers) < rightCount)
}
