package ceremonysim

import "time"

const (
	// clockError puts a clock far outside every ceremony.
	clockError = 2 * time.Hour
	// maxClockErrorTime is less than redialTime, so that any number of clocks may be wrong for that long.
	maxClockErrorTime = 15 * time.Second
)

func stepClockOnce(target *node, size time.Duration) {
	target.stepClock(drawElement(target.Scheduler, size, -size, -2*fullTimeout))
}

// stepClockAndReturn makes the clock wrong by delta for duration, or until the run stabilizes.
func (n *node) stepClockAndReturn(delta, duration time.Duration) {
	n.stepClock(delta)
	wasStable := n.isStable
	n.After(duration, func() {
		if n.isStable == wasStable {
			n.stepClock(-delta)
		}
	})
}

// stepManyClocksAndReturn models a time server that is briefly wrong.
func stepManyClocksAndReturn(target *node, duration time.Duration) {
	delta := drawElement(target.Scheduler, clockError, clockError, -clockError)
	for _, member := range target.drawMembers(target.drawMember()) {
		target.getNode(member).stepClockAndReturn(delta, min(duration, maxClockErrorTime))
	}
}

func bootWithWrongClock(target *node, duration time.Duration) {
	target.restartAfter(0)
	target.stepClockAndReturn(drawElement(target.Scheduler, clockError, -10*time.Minute), min(duration, maxClockErrorTime))
}

func bootEmptyWithWrongClock(target *node, duration time.Duration) {
	target.eraseDisk(0)
	bootWithWrongClock(target, duration)
}
