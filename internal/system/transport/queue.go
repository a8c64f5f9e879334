package transport

// Priority selects a send queue. Queued control frames are sent before queued bulk frames.
type Priority uint8

// The priorities, highest first.
const (
	PriorityControl Priority = iota
	PriorityBulk
	priorityCount
	// PriorityDeferrable is PriorityControl for a frame that may wait up to maxDeferral, to share the packet of a later one.
	PriorityDeferrable
)

// segments is a payload that is the concatenation of first and rest.
type segments struct {
	first []byte
	rest  [][]byte
}

func (s segments) computeSize() int {
	size := len(s.first)
	for _, segment := range s.rest {
		size += len(segment)
	}
	return size
}

// discardPrefix removes count bytes of first. Afterwards first is empty only if all segments are.
func (s *segments) discardPrefix(count int) {
	s.first = s.first[count:]
	for len(s.first) == 0 && len(s.rest) > 0 {
		s.first, s.rest = s.rest[0], s.rest[1:]
	}
}

// sendQueue is one FIFO of payloads per priority.
type sendQueue struct {
	payloads [priorityCount][]segments
	size     int
}

func (q *sendQueue) push(priority Priority, payload segments) {
	if priority == PriorityDeferrable {
		priority = PriorityControl
	}
	q.payloads[priority] = append(q.payloads[priority], payload)
	q.size += payload.computeSize() + queueEntryOverhead
}

// pop returns an empty payload if the queue is empty.
func (q *sendQueue) pop() (payload segments) {
	for priority, payloads := range q.payloads {
		if len(payloads) == 0 {
			continue
		}
		payload = payloads[0]
		payloads[0] = segments{}
		q.payloads[priority] = payloads[1:]
		if len(payloads) == 1 {
			q.payloads[priority] = nil // frees the backing array
		}
		q.size -= payload.computeSize() + queueEntryOverhead
		return payload
	}
	return segments{}
}
