package ceremonysim

import (
	"time"
)

const (
	// redialTime is how long after a start, pause or clock step a member may not abort.
	redialTime = 20 * time.Second
	// minDisruption is the shortest pause, and the smallest clock step, that a member must notice.
	minDisruption = 20 * time.Second
	// maxStepDetectionDelay is how long a member may take to notice a clock step.
	maxStepDetectionDelay = 10 * time.Second
)

func (p *process) recordDisruption(size time.Duration) {
	if size >= minDisruption {
		p.disruptedAt = p.Now()
	}
}
