package sim

import (
	"container/heap"
	"encoding/binary"
	"hash"
	"hash/fnv"
	"math/rand/v2"
	"time"
)

// StartTime is the true time at which every run begins.
var StartTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Scheduler runs events in order of simulated time. Events with equal times run in the order they were scheduled.
type Scheduler struct {
	// Rand is the only source of randomness of the run.
	Rand *rand.Rand

	elapsed      time.Duration
	queue        eventQueue
	nextSequence uint64
	fingerprint  hash.Hash64
	buffer       [16]byte
}

// Event is a scheduled call.
type Event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

// Cancel prevents the event from running. It does nothing for a nil event or one that has already run.
func (e *Event) Cancel() {
	if e != nil {
		e.run = nil
	}
}

// NewScheduler returns an empty scheduler at [StartTime].
func NewScheduler(seed uint64) *Scheduler {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	return &Scheduler{Rand: rand.New(rand.NewChaCha8(key)), fingerprint: fnv.New64a()}
}

// Now returns the true simulated time.
func (s *Scheduler) Now() time.Time { return StartTime.Add(s.elapsed) }

// Elapsed returns the simulated time since [StartTime].
func (s *Scheduler) Elapsed() time.Duration { return s.elapsed }

// After schedules run after delay. A negative delay counts as zero.
func (s *Scheduler) After(delay time.Duration, run func()) *Event {
	event := &Event{at: s.elapsed + max(delay, 0), sequence: s.nextSequence, run: run}
	s.nextSequence++
	heap.Push(&s.queue, event)
	return event
}

// At schedules run at the true time at, or now if that has passed.
func (s *Scheduler) At(at time.Time, run func()) *Event { return s.After(at.Sub(s.Now()), run) }

// RunUntil runs events until isDone returns true or the true time reaches deadline, and reports whether isDone
// returned true. It calls isDone before the first event and after each one, so isDone can also check invariants.
func (s *Scheduler) RunUntil(deadline time.Time, isDone func() bool) bool {
	limit := deadline.Sub(StartTime)
	for !isDone() {
		if !s.runNextEvent(limit) {
			s.elapsed = max(s.elapsed, limit)
			return false
		}
	}
	return true
}

// RunFor runs all events of the next duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(s.Now().Add(duration), func() bool { return false })
}

func (s *Scheduler) runNextEvent(limit time.Duration) bool {
	for len(s.queue) > 0 && s.queue[0].at <= limit {
		event := heap.Pop(&s.queue).(*Event)
		run := event.run
		if run == nil {
			continue
		}
		event.run = nil
		s.elapsed = event.at
		binary.BigEndian.PutUint64(s.buffer[:8], uint64(event.at))
		binary.BigEndian.PutUint64(s.buffer[8:], event.sequence)
		s.RecordBytes(s.buffer[:])
		run()
		return true
	}
	return false
}

// RecordBytes adds data to the fingerprint.
func (s *Scheduler) RecordBytes(data []byte) { s.fingerprint.Write(data) }

// Fingerprint hashes the time and order of all events so far, and all recorded bytes. Replays of a seed have equal
// fingerprints.
func (s *Scheduler) Fingerprint() uint64 { return s.fingerprint.Sum64() }

// DrawBool returns true with the given probability.
func (s *Scheduler) DrawBool(probability float64) bool {
	return probability > 0 && s.Rand.Float64() < probability
}

// DrawDuration returns a uniformly distributed duration from low to high, or low if high is not greater.
func (s *Scheduler) DrawDuration(low, high time.Duration) time.Duration {
	if high <= low {
		return low
	}
	return low + time.Duration(s.Rand.Int64N(int64(high-low)+1))
}

// eventQueue implements heap.Interface.
type eventQueue []*Event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(event any) { *q = append(*q, event.(*Event)) }
func (q *eventQueue) Pop() any {
	last := len(*q) - 1
	event := (*q)[last]
	(*q)[last] = nil
	*q = (*q)[:last]
	return event
}
