package sim

import "time"

const (
	// A packet carries up to packetPayloadSize bytes, and packetOverhead bytes of TLS, TCP, IP and Ethernet.
	packetPayloadSize, packetOverhead = 1448, 90
	// maxQueueDelay is the depth of a router's queue.
	maxQueueDelay = 200 * time.Millisecond
)

// Link is one direction of a machine's access link: a queue that drains at a fixed rate, and drops what does not fit.
type Link struct {
	scheduler *Scheduler
	// megabitsPerSecond is also the number of bits per microsecond.
	megabitsPerSecond int
	emptyAt           time.Duration
}

// NewLink returns an idle link.
func NewLink(scheduler *Scheduler, megabitsPerSecond int) *Link {
	return &Link{scheduler: scheduler, megabitsPerSecond: megabitsPerSecond}
}

// GetQueueDelay returns how long a packet that arrives now waits.
func (l *Link) GetQueueDelay() time.Duration { return max(0, l.emptyAt-l.scheduler.Elapsed()) }

// enqueue returns how many of size bytes fit the queue, and the delay after which they have all passed.
func (l *Link) enqueue(size int) (acceptedSize int, delay time.Duration) {
	for delay = l.GetQueueDelay(); acceptedSize < size && delay < maxQueueDelay; {
		payloadSize := min(size-acceptedSize, packetPayloadSize)
		acceptedSize += payloadSize
		delay += time.Duration(payloadSize+packetOverhead) * 8 * time.Microsecond / time.Duration(l.megabitsPerSecond)
	}
	l.emptyAt = l.scheduler.Elapsed() + delay
	return acceptedSize, delay
}
