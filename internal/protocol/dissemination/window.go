package dissemination

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// targetQueueDelay is the queue that dealings keep on this member's link. Rounds and votes wait behind it.
	targetQueueDelay = 40 * time.Millisecond
	// idleQueueDelay is a queue delay that shows an idle link.
	idleQueueDelay = 10 * time.Millisecond
	// initialWindowSize is the burst before anything is measured: 40 ms at 25 Mbit/s.
	initialWindowSize = 128 << 10
	// typicalLatency is that of a transfer. It sets the gain of the control loop.
	typicalLatency = 150 * time.Millisecond

	// responseTimeout exceeds the longest round trip together with maxUploadWait.
	responseTimeout = 500 * time.Millisecond
	// A cold TCP connection sends initialCongestionWindow bytes in its first round trip, and twice as many in each next one.
	initialCongestionWindow = 14 << 10
	longRoundTrip           = 250 * time.Millisecond

	// A timeout grows by congestionTimeoutFactor times the mean queue delay, because a full queue loses packets and TCP then backs off.
	// The mean lapses after maxMeanAge without a sample.
	congestionTimeoutFactor = 8
	maxMeanAge              = 2 * time.Second

	sampleCount = 8
	// maxDelaySample bounds what false timestamps add to a timeout.
	maxDelaySample = 400 * time.Millisecond
	// maxClockDriftRatio is the time in which two monotonic clocks may drift apart by one unit.
	maxClockDriftRatio = 5000
)

// sampleRing holds the last sampleCount durations. Missing ones count as 0.
type sampleRing struct {
	samples   [sampleCount]time.Duration
	nextIndex int
}

func (r *sampleRing) add(sample time.Duration) {
	r.samples[r.nextIndex] = sample
	r.nextIndex = (r.nextIndex + 1) % sampleCount
}

// getRanked returns the sample that rank others precede in ascending order.
func (r *sampleRing) getRanked(rank int) time.Duration {
	sorted := r.samples
	slices.Sort(sorted[:])
	return sorted[rank]
}

// window bounds the bytes in flight in one direction of this member's link, over all peers. TCP cannot: hundreds of
// connections that each send their initial window overflow any router's queue.
//
// The window follows the link's queue delay. A sample is the extra time that a small frame took, which includes the queue
// at the other end. So the estimate is a low quantile of the samples from several peers.
type window struct {
	size, usedSize, minSize int
	queueDelays             sampleRing
	// isBackground keeps the shortest queue, so members behind the same link that still lack their keys get most of it.
	isBackground bool
}

func newWindow(dealingSize int) window {
	minSize := 2 * dealingSize
	return window{size: max(initialWindowSize, minSize), minSize: minSize}
}

func (w *window) hasRoom() bool { return w.usedSize < w.size }

func (w *window) getQueueDelay() time.Duration { return w.queueDelays.getRanked(sampleCount / 4) }

// isCongested reports whether this direction of the link limits the transfers.
func (w *window) isCongested() bool { return w.getQueueDelay() > idleQueueDelay }

// adjust resizes the window after a transfer of size bytes, before those leave it. A window's worth of transfers changes
// the queue by about its distance from the target, and at most halves the window.
func (w *window) adjust(size int, latency time.Duration) {
	queueDelay := w.getQueueDelay()
	change := size
	if queueDelay > idleQueueDelay {
		change = int(int64(size) * int64(max(w.computeTarget()-queueDelay, -typicalLatency/2)) / int64(typicalLatency))
	}
	// A late transfer bounds the queue even if peers report false delays.
	if change < 0 || (2*w.usedSize >= w.size && latency < computeTransferTimeout(size)) {
		w.resize(change)
	}
}

// computeTarget lets a smaller window keep a longer queue, so that members behind one link converge to equal shares.
func (w *window) computeTarget() time.Duration {
	if w.isBackground {
		return targetQueueDelay / 2
	}
	return targetQueueDelay/2 + targetQueueDelay*initialWindowSize/time.Duration(initialWindowSize+w.size)
}

// restart follows an idle time. The size may date from when this member had a shared link to itself.
func (w *window) restart() { w.size = max(min(w.size, initialWindowSize), w.minSize) }

func (w *window) resize(change int) { w.size = max(w.size+change, w.minSize) }

// computeTransferTimeout returns the time in which a peer answers with size bytes, if neither end has a queue.
func computeTransferTimeout(size int) time.Duration {
	slowStartRoundTrips := bits.Len(uint(size / initialCongestionWindow))
	return responseTimeout + time.Duration(slowStartRoundTrips)*longRoundTrip
}

// interval is a period of monotonic time.
type interval struct{ start, end time.Duration }

// computeOverlap returns how much of the interval lies after since.
func (i interval) computeOverlap(since time.Duration) time.Duration {
	return max(0, i.end-max(i.start, since))
}

// congestionMeter tells a late frame from a lost one. A window reacts only to this member's own queue, but a queue in either
// direction and at either end explains a delay.
type congestionMeter struct{ meanDelay, updatedAt time.Duration }

func (m *congestionMeter) addSample(delay, now time.Duration) {
	m.meanDelay += (delay - m.meanDelay) / (2 * sampleCount)
	m.updatedAt = now
}

// getExtraTime returns how much longer than usual a frame may take. It is 0 while the queues are as short as the windows keep them.
func (m *congestionMeter) getExtraTime(now time.Duration) time.Duration {
	if now >= m.updatedAt+maxMeanAge {
		return 0
	}
	return congestionTimeoutFactor * max(0, m.meanDelay-targetQueueDelay)
}

// delayMeter measures how much longer than the fastest one a peer's frames take. It needs no synchronized clocks.
type delayMeter struct {
	// baseDelay is the lowest difference between the two clocks, as of updatedAt.
	baseDelay, updatedAt time.Duration
	hasSample            bool
}

// measureQueueDelay returns false for the first frame, which only sets the base.
func (m *delayMeter) measureQueueDelay(sentAt, now time.Duration) (time.Duration, bool) {
	delay, hadSample := now-sentAt, m.hasSample
	baseDelay := delay
	if hadSample {
		baseDelay = min(delay, m.baseDelay+(now-m.updatedAt)/maxClockDriftRatio)
	}
	*m = delayMeter{baseDelay: baseDelay, updatedAt: now, hasSample: true}
	return delay - baseDelay, hadSample
}
