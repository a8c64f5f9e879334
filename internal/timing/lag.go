package timing

import (
	"math"
	"time"
)

const (
	// MaxPeakLag bounds the result of [LagMeter.GetPeak].
	MaxPeakLag  = 10 * time.Second
	lagHalfLife = 15 * time.Second
)

// LagMeter measures how late timers run, which is how long their owner waits for a CPU.
type LagMeter struct {
	lastSamples  [2]time.Duration
	peak, peakAt time.Duration
}

// AddSample records a timer that ran lag too late, at the monotonic time now.
func (m *LagMeter) AddSample(now, lag time.Duration) {
	m.lastSamples = [2]time.Duration{m.lastSamples[1], lag}
	m.peak = max(m.GetPeak(now), min(lag, MaxPeakLag))
	m.peakAt = now
}

// GetPeak returns the highest recent lag, which halves every lagHalfLife. It includes a pause.
func (m *LagMeter) GetPeak(now time.Duration) time.Duration {
	return time.Duration(float64(m.peak) * math.Exp2(-float64(max(0, now-m.peakAt))/float64(lagHalfLife)))
}

// GetSustained ignores a pause, which delays only one timer. An overloaded machine runs every timer late.
func (m *LagMeter) GetSustained() time.Duration { return min(m.lastSamples[0], m.lastSamples[1]) }
