package beacon

import "time"

// loadLimiter keeps late rounds from multiplying the work. A timeout cannot tell a lost message from one that waits for
// a CPU, and every fallback makes that wait longer. So the node measures its own wait for a CPU. As that grows, its timers
// run later, and its fallbacks and retries get fewer frames per second. No peer's latency or claim affects either.
type loadLimiter struct {
	// meanLag is a moving average of the lateness of timers, and of the duration of jobs that take about 1 ms of CPU time.
	meanLag time.Duration
	// sentFrames holds, for each priority, the sent frames that the rate has not covered yet.
	sentFrames [priorityCount]float64
	drainedAt  time.Duration
}

func (l *loadLimiter) addLagSample(lag time.Duration) {
	l.meanLag += (min(lag, maxLagSample) - l.meanLag) / lagSampleCount
}

// getSlowdown returns 1 on a node that has enough CPU time, and at most maxSlowdown.
func (l *loadLimiter) getSlowdown() float64 {
	return min(max(float64(l.meanLag)/float64(normalLag), 1), maxSlowdown)
}

// allowsRegions is false once the wait for a CPU is as long as the wide-area hop that regional collectors and shortcuts
// save. Their frames would then only lengthen it.
func (l *loadLimiter) allowsRegions() bool { return l.getSlowdown() < maxSlowdown }

func (l *loadLimiter) scaleTimeout(timeout time.Duration) time.Duration {
	return time.Duration(float64(timeout) * l.getSlowdown())
}

// getFallbackDelay returns the time by which each fallback is postponed.
func (l *loadLimiter) getFallbackDelay() time.Duration {
	return l.scaleTimeout(reserveDelay) - reserveDelay
}

func (l *loadLimiter) getFrameRate() float64 {
	slowdown := l.getSlowdown()
	return maxFallbackFrameRate / (slowdown * slowdown * slowdown)
}

// computeSendTime returns when a fallback that is due at dueAt may be sent. If that is after now, the caller asks again then.
func (l *loadLimiter) computeSendTime(now, dueAt time.Duration, level priority) time.Duration {
	rate := l.getFrameRate()
	for index, frameCount := range l.sentFrames {
		l.sentFrames[index] = max(0, frameCount-rate*(now-l.drainedAt).Seconds())
	}
	l.drainedAt = now
	// The frames of one second may be sent at once.
	wait := time.Duration((l.sentFrames[level]/rate - 1) * float64(time.Second))
	if dueAt > 0 {
		dueAt += l.getFallbackDelay()
	}
	return max(dueAt, now+min(wait, time.Second).Round(time.Millisecond))
}

func (l *loadLimiter) recordFrames(level priority, frameCount int) {
	l.sentFrames[level] += float64(frameCount)
	if level != priorityBackfill {
		l.sentFrames[level] = min(l.sentFrames[level], l.getFrameRate()*maxFallbackWait.Seconds())
	}
}
