package sim

import "time"

const (
	initialWindow = 10 * packetPayloadSize
	// minRetransmissionDelay is added to the round trip, and doubles with each retransmission that is lost too.
	minRetransmissionDelay = 200 * time.Millisecond
	// receiveBufferSize is how much a kernel accepts while its process does not read.
	receiveBufferSize = 128 << 10
)

// Endpoint is a machine with an access link. Several may share one.
type Endpoint struct {
	// Address identifies the machine in the [Network].
	Address          int
	Uplink, Downlink *Link
}

// StreamHandler is the connection that owns a [Stream].
type StreamHandler interface {
	// HandleArrival receives the number of further bytes that have reached the receiver's kernel.
	HandleArrival(size int)
	// CountUnreadBytes returns how much of the receiver's buffer is in use.
	CountUnreadBytes() int
	// HandleTimeout means that the stream has closed, because nothing was acknowledged for its timeout.
	HandleTimeout()
}

// Stream models one direction of a TCP connection: slow start, loss in full queues, retransmission with backoff, the receiver's
// buffer, and the timeout for acknowledgements. It only counts bytes, so a retransmission may stand for any missing ones.
// An acknowledgement waits in the queues of the other direction, but is never lost.
type Stream struct {
	network  *Network
	from, to *Endpoint
	handler  StreamHandler
	timeout  time.Duration

	unsentSize, inFlightSize int
	// window grows exponentially up to slowStartLimit, and then linearly.
	window, slowStartLimit int
	backoffCount           int
	// progressAt is the time of the last acknowledgement, or of the write that ended an idle period.
	progressAt    time.Duration
	isTimerActive bool
	isClosed      bool
}

// NewStream returns an open stream.
func (n *Network) NewStream(from, to *Endpoint, timeout time.Duration, handler StreamHandler) *Stream {
	return &Stream{network: n, from: from, to: to, handler: handler, timeout: timeout, window: initialWindow, slowStartLimit: receiveBufferSize}
}

// CountPendingBytes returns how much of the written data is not acknowledged.
func (s *Stream) CountPendingBytes() int { return s.unsentSize + s.inFlightSize }

// Write queues size bytes.
func (s *Stream) Write(size int) {
	if now := s.network.scheduler.Elapsed(); s.CountPendingBytes() == 0 {
		if now-s.progressAt > minRetransmissionDelay {
			s.window = min(s.window, initialWindow) // Linux repeats the slow start after an idle period.
		}
		s.progressAt = now
	}
	s.unsentSize += size
	s.Transmit()
}

// Close discards what is pending. The handler gets no further call.
func (s *Stream) Close() { s.isClosed = true }

// Transmit sends what the windows allow. The owner calls it after the receiver has read.
func (s *Stream) Transmit() {
	if s.isClosed || s.unsentSize == 0 {
		return
	}
	size := min(s.unsentSize, min(s.window, receiveBufferSize-s.handler.CountUnreadBytes())-s.inFlightSize)
	if size < min(s.unsentSize, packetPayloadSize) {
		s.startTimer()
		return
	}
	s.unsentSize -= size
	s.inFlightSize += size
	passedSize, delay := s.from.Uplink.enqueue(size)
	s.network.scheduler.After(delay+s.network.DrawDelay(s.from.Address, s.to.Address), func() { s.enterDownlink(size, passedSize) })
}

func (s *Stream) enterDownlink(sentSize, passedSize int) {
	scheduler := s.network.scheduler
	for range (passedSize + packetPayloadSize - 1) / packetPayloadSize {
		if !s.network.CanReach(s.from.Address, s.to.Address) || scheduler.DrawBool(s.network.Conditions.LossRate) {
			passedSize = max(0, passedSize-packetPayloadSize)
		}
	}
	arrivedSize, delay := s.to.Downlink.enqueue(passedSize)
	returnDelay := s.to.Uplink.GetQueueDelay() + s.network.DrawDelay(s.to.Address, s.from.Address) + s.from.Downlink.GetQueueDelay()
	if arrivedSize == 0 {
		s.startTimer()
		scheduler.After((returnDelay+minRetransmissionDelay)<<s.backoffCount, func() { s.handleLoss(sentSize) })
		return
	}
	scheduler.After(delay, func() {
		if !s.isClosed {
			s.handler.HandleArrival(arrivedSize)
			scheduler.After(returnDelay, func() { s.handleAcknowledgement(sentSize, arrivedSize) })
		}
	})
}

func (s *Stream) handleAcknowledgement(sentSize, arrivedSize int) {
	s.inFlightSize -= sentSize
	s.unsentSize += sentSize - arrivedSize
	s.progressAt, s.backoffCount = s.network.scheduler.Elapsed(), 0
	switch {
	case arrivedSize < sentSize:
		s.slowStartLimit = max(s.window/2, 2*packetPayloadSize)
		s.window = min(s.window, s.slowStartLimit)
	case s.window < s.slowStartLimit:
		s.window += arrivedSize
	default:
		s.window += packetPayloadSize * arrivedSize / s.window
	}
	s.Transmit()
}

func (s *Stream) handleLoss(sentSize int) {
	s.inFlightSize -= sentSize
	s.unsentSize += sentSize
	s.slowStartLimit = max(s.window/2, 2*packetPayloadSize)
	s.window = packetPayloadSize
	if s.inFlightSize == 0 {
		s.backoffCount++
	}
	s.Transmit()
}

// startTimer is needed only where progress may stop, which saves an event for most writes.
func (s *Stream) startTimer() {
	if s.isTimerActive {
		return
	}
	s.isTimerActive = true
	s.network.scheduler.After(s.progressAt+s.timeout-s.network.scheduler.Elapsed(), func() {
		s.isTimerActive = false
		switch {
		case s.isClosed || s.CountPendingBytes() == 0:
		case s.network.scheduler.Elapsed() < s.progressAt+s.timeout:
			s.startTimer()
		default:
			s.Close()
			s.handler.HandleTimeout()
		}
	})
}
