package disseminationsim

import (
	"time"

	"github.com/tuvara-chain/tuvara/test/sim"
)

// The CPU time of a member's work, as in package ceremonysim.
const (
	eventCost         = 20 * time.Microsecond
	receivedFrameCost = 40 * time.Microsecond
	receivedByteCost  = 13 * time.Nanosecond
	sentFrameCost     = 25 * time.Microsecond
	sentByteCost      = 3 * time.Nanosecond
	// A worker thread checks each new dealing.
	checkCostPerMember = 2 * time.Microsecond
	// minComputeTime saves simulation events: a member runs further events at once until their cost reaches it.
	minComputeTime = 500 * time.Microsecond
)

// cpuState tracks the thread that runs a member's events. Without cores, those take no time.
type cpuState struct {
	cores       *sim.Cores
	backlog     []func()
	unpaidCost  time.Duration
	isComputing bool
	// checkCount is the number of dealings that the worker has yet to check.
	checkCount int
}

// queueEvent runs event once the member's earlier events have had their CPU time.
func (m *member) queueEvent(event func()) {
	if m.cores == nil {
		m.runEvent(event)
		return
	}
	m.backlog = append(m.backlog, event)
	m.runBacklog()
}

func (m *member) runBacklog() {
	for len(m.backlog) > 0 && !m.isComputing && !m.cores.IsSuspended() {
		event := m.backlog[0]
		m.backlog = m.backlog[1:]
		m.runEvent(event)
		m.unpaidCost += eventCost
		if m.unpaidCost >= minComputeTime {
			m.isComputing = true
			m.cores.Compute(m.unpaidCost, func() {
				m.isComputing = false
				m.runBacklog()
			})
			m.unpaidCost = 0
		}
	}
}

func (m *member) startCheck() {
	if m.cores != nil {
		m.checkCount++
		if m.checkCount == 1 {
			m.runCheck()
		}
	}
}

func (m *member) runCheck() {
	m.cores.Compute(time.Duration(m.memberCount)*checkCostPerMember, func() {
		m.checkCount--
		if m.checkCount > 0 {
			m.runCheck()
		}
	})
}

// limitCores gives each member a fraction of a core of its own.
func limitCores(fraction float64) scenario {
	return func(s *simulation) {
		for _, m := range s.members {
			m.cores = sim.NewCores(s.Scheduler, fraction)
		}
	}
}

// stealTime makes one member in 16 lose 50 to 80% of its time, in bursts of 10 to 500 ms.
func stealTime(s *simulation) {
	for _, m := range s.drawMembers(s.memberCount / 16) {
		m.cores = sim.NewCores(s.Scheduler, 0.8)
		m.cores.StealInBursts(float64(50+s.Rand.IntN(31))/100, 10*time.Millisecond, s.DrawDuration(50*time.Millisecond, 500*time.Millisecond), m.runBacklog)
	}
}

// stealFromThinMembers makes each member on a thin link lose 15 to 35% of its time, in bursts of up to 50 to 300 ms.
func stealFromThinMembers(s *simulation) {
	for _, m := range s.members {
		if m.isThin {
			m.cores.StealInBursts(float64(15+s.Rand.IntN(21))/100, 10*time.Millisecond, s.DrawDuration(50*time.Millisecond, 300*time.Millisecond), m.runBacklog)
		}
	}
}
