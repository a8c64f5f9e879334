package transport

// Priority selects a send queue. Queued control frames are sent before queued bulk frames.
type Priority uint8

// The priorities, highest first.
const (
	PriorityControl Priority = iota
	PriorityBulk
	priorityCount
)

// sendQueue is one FIFO of payloads per priority.
type sendQueue struct {
	payloads [priorityCount][][]byte
	size     int
}

func (q *sendQueue) push(priority Priority, payload []byte) {
	q.payloads[priority] = append(q.payloads[priority], payload)
	q.size += len(payload) + queueEntryOverhead
}

// pop returns nil if the queue is empty.
func (q *sendQueue) pop() (payload []byte) {
	for priority, payloads := range q.payloads {
		if len(payloads) == 0 {
			continue
		}
		payload = payloads[0]
		payloads[0] = nil
		q.payloads[priority] = payloads[1:]
		if len(payloads) == 1 {
			q.payloads[priority] = nil // releases the backing array
		}
		q.size -= len(payload) + queueEntryOverhead
		return payload
	}
	return nil
}
