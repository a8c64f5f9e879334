package sim_test

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/test/sim"
)

const streamTimeout, oneWayDelay = 10 * time.Second, 50 * time.Millisecond

// receiver reads at once, unless it is stopped.
type receiver struct {
	scheduler              *sim.Scheduler
	isStopped              bool
	arrivedSize            int
	lastArrival, timeoutAt time.Duration
}

func (r *receiver) HandleArrival(size int) {
	r.arrivedSize += size
	r.lastArrival = r.scheduler.Elapsed()
}

func (r *receiver) CountUnreadBytes() int {
	if r.isStopped {
		return r.arrivedSize
	}
	return 0
}

func (r *receiver) HandleTimeout() { r.timeoutAt = r.scheduler.Elapsed() }

// runStreams writes size bytes to each of count receivers through one uplink, and returns when nothing more happens.
func runStreams(count, size, uplinkMegabits int, prepare func(*sim.Network, *receiver)) (receivers []*receiver) {
	scheduler := sim.NewScheduler(1)
	network := sim.NewNetwork(scheduler, sim.Conditions{MinDelay: oneWayDelay})
	from := &sim.Endpoint{Uplink: sim.NewLink(scheduler, uplinkMegabits), Downlink: sim.NewLink(scheduler, 1000)}
	for index := range count {
		added := &receiver{scheduler: scheduler}
		receivers = append(receivers, added)
		prepare(network, added)
		to := &sim.Endpoint{Address: 1 + index, Uplink: sim.NewLink(scheduler, 1000), Downlink: sim.NewLink(scheduler, 1000)}
		network.NewStream(from, to, streamTimeout, added).Write(size)
	}
	scheduler.RunFor(time.Hour)
	return receivers
}

func keepDefaults(*sim.Network, *receiver) {}

func TestWriteBeyondInitialWindowTakesAnotherRoundTrip(t *testing.T) {
	for size, expected := range map[int]time.Duration{14_000: oneWayDelay, 33_000: 3 * oneWayDelay} {
		if actual := runStreams(1, size, 1000, keepDefaults)[0]; actual.arrivedSize != size || actual.lastArrival.Round(10*time.Millisecond) != expected {
			t.Errorf("%d of %d bytes arrive after %v, expected all after %v", actual.arrivedSize, size, actual.lastArrival, expected)
		}
	}
}

func TestStreamsFillButNeverExceedSharedLink(t *testing.T) {
	const count, size, limit = 10, 1_000_000, 8 * time.Second
	var last time.Duration
	for _, actual := range runStreams(count, size, 10, func(network *sim.Network, _ *receiver) { network.Conditions.LossRate = 0.001 }) {
		if last = max(last, actual.lastArrival); actual.arrivedSize != size {
			t.Errorf("%d bytes arrive, expected %d", actual.arrivedSize, size)
		}
	}
	if last < limit || last > limit*5/4 {
		t.Errorf("the last byte arrives after %v, expected slightly over %v", last, limit)
	}
}

func TestStreamWithoutProgressTimesOut(t *testing.T) {
	for name, prepare := range map[string]func(*sim.Network, *receiver){
		"stopped reader": func(_ *sim.Network, r *receiver) { r.isStopped = true },
		"blocked link":   func(network *sim.Network, _ *receiver) { network.BlockLink(0, 1) },
	} {
		if actual := runStreams(1, 1_000_000, 1000, prepare)[0]; actual.timeoutAt.Truncate(time.Second) != streamTimeout || actual.arrivedSize > 128<<10 {
			t.Errorf("%s: %d bytes arrive and the timeout is at %v, expected at most one buffer and %v", name, actual.arrivedSize, actual.timeoutAt, streamTimeout)
		}
	}
}
