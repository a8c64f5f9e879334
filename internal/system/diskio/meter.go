package diskio

import (
	"sync"
	"time"
)

// tickInterval is the most that one pause of the process, or one wait for a core, adds to the age of a running write.
const tickInterval = 250 * time.Millisecond

// WriteStats describes the writes of one WriteMeter.
type WriteStats struct {
	Count uint64
	// Time is the total duration of the counted writes.
	Time time.Duration
	// RunningTime is how long the process has run since the start of the oldest write in progress, or 0. It omits the time in
	// which the process was paused or had no core, which says nothing about the disk.
	RunningTime time.Duration
}

// WriteMeter times synced writes. The zero value is ready for concurrent use.
type WriteMeter struct {
	mutex   sync.Mutex
	stats   WriteStats
	running map[*runningWrite]struct{}
}

type runningWrite struct {
	tickCount  int
	lastTickAt time.Time
	timer      *time.Timer
}

// StartWrite returns the function that ends the write, and counts it if isCounted.
func (m *WriteMeter) StartWrite() (finish func(isCounted bool)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	startedAt := time.Now()
	write := &runningWrite{lastTickAt: startedAt}
	write.timer = time.AfterFunc(tickInterval, func() { m.addTick(write) })
	if m.running == nil {
		m.running = map[*runningWrite]struct{}{}
	}
	m.running[write] = struct{}{}
	return func(isCounted bool) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		write.timer.Stop()
		delete(m.running, write)
		if isCounted {
			m.stats.Count++
			m.stats.Time += time.Since(startedAt)
		}
	}
}

func (m *WriteMeter) addTick(write *runningWrite) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, isRunning := m.running[write]; isRunning {
		write.tickCount++
		write.lastTickAt = time.Now()
		write.timer.Reset(tickInterval)
	}
}

// GetStats returns the current counters.
func (m *WriteMeter) GetStats() WriteStats {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stats := m.stats
	for write := range m.running {
		stats.RunningTime = max(stats.RunningTime, time.Duration(write.tickCount)*tickInterval+min(time.Since(write.lastTickAt), tickInterval))
	}
	return stats
}
