package epochsim

import (
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	// maxCallDelay bounds how late the chain decides a fact, and how late the chain node sends it.
	maxCallDelay = 5 * epochLength
	// maxBurnTime lets the next epoch start before the member has its share.
	maxBurnTime = 2 * epochLength
	// catchUpTime lets a healed node obtain its certificates and shares, and prune.
	catchUpTime = 3 * time.Minute
)

// world is one run: a chain, one node and its faults.
type world struct {
	*sim.Scheduler
	counters  sim.Counters
	violation error

	network *chain.Network
	epochs  map[uint64]*chainEpoch
	calls   []*chainCall

	disk  disk
	clock *sim.Clock
	// process is nil while the node is down.
	process     *process
	retainCount int

	commitCrashRate              float64
	maxDeletionTime, maxScanTime time.Duration
	// burnTime is the time in which the member obtains a share.
	burnTime   time.Duration
	lastStepAt time.Time
	isIsolated bool
	// isHealed ends all faults.
	isHealed bool
}

func drawOne[Value any](w *world, values ...Value) Value { return values[w.Rand.IntN(len(values))] }

func (w *world) reportViolation(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %s: %w", w.Elapsed(), fmt.Errorf(format, arguments...))
	}
}

// findEpoch also returns the epochs that a schedule has after the drawn ones. They get no certificate.
func (w *world) findEpoch(number uint64) *chainEpoch {
	if epoch := w.epochs[number]; epoch != nil {
		return epoch
	}
	return &chainEpoch{announcement: w.disk.epochs[number].announcement}
}

func (w *world) runFor(duration time.Duration) {
	w.RunUntil(w.Now().Add(duration), func() bool { return w.violation != nil })
}

// repeat calls run at random intervals with the given mean.
func (w *world) repeat(meanInterval time.Duration, run func()) {
	w.After(w.DrawDuration(0, 2*meanInterval), func() {
		run()
		w.repeat(meanInterval, run)
	})
}

// runWorld simulates one seed, and returns the first violated promise.
func runWorld(seed uint64, counters sim.Counters) (*world, error) {
	w := &world{Scheduler: sim.NewScheduler(seed), counters: counters, epochs: map[uint64]*chainEpoch{}, disk: disk{epochs: map[uint64]*storedEpoch{}}}
	w.clock = sim.NewClock(w.Scheduler, 0)
	w.retainCount = w.drawRetainCount()
	w.commitCrashRate = drawOne(w, 0, 0.02, 0.1)
	w.maxDeletionTime = drawOne(w, 0, maxSlowDeletionTime)
	w.maxScanTime = drawOne(w, 0, 0, epochLength)
	w.burnTime = drawOne(w, 3*time.Second, maxBurnTime)
	epochCount := drawOne(w, 8, 16, 16, 60)
	w.drawChain(epochCount)

	w.startProcess()
	w.repeat(reconcileInterval, w.reconcile)
	w.repeat(drawOne(w, 3*time.Second, 15*time.Second, time.Minute), w.injectFault)
	w.repeat(2*time.Second, w.sendClientCall)
	w.repeat(time.Second, func() {
		if w.process != nil {
			w.process.probe()
		}
	})
	w.runFor(time.Duration(epochCount+3) * epochLength)
	w.heal()
	w.runFor(2*maxCallDelay + catchUpTime)
	if w.network.Schedule != nil {
		// This is the middle of an epoch, when none is being announced or pruned.
		w.runFor(epochLength + ceremonyTimeout/2 - w.Elapsed()%epochLength)
	}
	if w.violation == nil {
		w.process.checkSettledState()
	}
	return w, w.violation
}

func (w *world) drawRetainCount() int { return drawOne(w, 1, 2, 3, 10, 40) }

// listClockOffsets returns three honest peers' offsets, and that of a malicious one which claims a far later time.
func (w *world) listClockOffsets() []time.Duration {
	if w.isIsolated {
		return nil
	}
	offset := -w.clock.Skew()
	return []time.Duration{offset, offset, offset, offset + 24*time.Hour}
}

func (w *world) crash() {
	if w.process == nil {
		return
	}
	w.process = nil
	downtime := w.DrawDuration(0, drawOne(w, time.Second, time.Second, time.Second, 10*time.Second, 10*epochLength))
	if w.DrawBool(0.2) {
		w.retainCount = w.drawRetainCount()
		w.counters["changed retention"]++
	}
	w.After(downtime, w.restart)
}

func (w *world) restart() {
	if w.process == nil {
		w.startProcess()
	}
}

func (w *world) setSkew(skew time.Duration) {
	w.clock.Step(skew - w.clock.Skew())
	w.lastStepAt = w.Now()
}

func (w *world) injectFault() {
	if w.isHealed {
		return
	}
	stallEnd := w.Now().Add(w.DrawDuration(0, drawOne(w, 2*time.Second, 2*epochLength)))
	if stallEnd.Before(w.disk.writeStallEnd) {
		stallEnd = w.disk.writeStallEnd
	}
	switch w.Rand.IntN(10) {
	case 0:
		w.crash()
	case 1, 2:
		w.disk.writeStallEnd = stallEnd
	case 3:
		w.disk.writeStallEnd = stallEnd
		w.disk.readStallEnd = stallEnd
	case 4:
		w.counters["clock step"]++
		skew := w.DrawDuration(time.Second, drawOne(w, epochLength, time.Hour))
		w.setSkew(drawOne(w, -skew, skew))
	case 5, 6:
		w.setSkew(0)
	case 7, 8:
		w.isIsolated = w.DrawBool(0.3)
	case 9:
		if p := w.process; p != nil && p.isOpened {
			p.setStandby(w.DrawBool(0.3))
		}
	}
}

// sendClientCall makes another member, a client or the beacon need one of the last epochs.
func (w *world) sendClientCall() {
	p, stored := w.process, w.disk.listDescending()
	if w.isHealed || p == nil || !p.isRunning || len(stored) == 0 {
		return
	}
	selected := stored[w.Rand.IntN(min(len(stored), 12))]
	switch number := selected.index.Number; w.Rand.IntN(20) {
	case 0:
		p.requestShare(number)
	case 1:
		p.overdueEpoch = number
		p.neededShares[number] = true
	default:
		p.receiveSyncRequest(selected)
	}
}

func (w *world) heal() {
	w.isHealed = true
	w.isIsolated = false
	w.maxDeletionTime = 0
	w.maxScanTime = 0
	w.setSkew(0)
	w.restart()
	if p := w.process; p.isStandby {
		p.setStandby(false)
	}
}
