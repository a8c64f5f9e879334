package beacon

import (
	"cmp"
	"slices"
	"time"
)

// priority orders the cryptography of rounds. A lower value goes first.
type priority uint8

const (
	priorityCurrent priority = iota
	// priorityUrgent is for a round that a client of this node or of a peer waits for.
	priorityUrgent
	priorityBackfill
	priorityCount
)

// Class selects the jobs of one runner.
type Class uint8

const (
	// ClassForeground holds the current rounds, and then those that a client waits for. They go before the burns.
	ClassForeground Class = iota
	// ClassBackground holds backfill, for this node or for a peer. It yields to the burns and to a chain node.
	ClassBackground
)

func (p priority) getClass() Class {
	if p == priorityBackfill {
		return ClassBackground
	}
	return ClassForeground
}

// computePriority treats the newest rounds of a clock-paced epoch like those of a chain-paced one. Otherwise an overload
// that delays rounds by one period would turn all of them into backfill.
func (e *epochState) computePriority(round uint64, isUrgent bool, wall time.Time) priority {
	dueRound := e.getDueRound(wall)
	switch {
	case round > dueRound || dueRound-round < currentRoundCount:
		return priorityCurrent
	case isUrgent:
		return priorityUrgent
	}
	return priorityBackfill
}

// jobQueue holds the pending rounds that may have a job, in one list per priority. A round whose priority has risen is in
// several lists. Current rounds are ordered by descending epoch and ascending round, so that in a burst the first ones
// complete before the last ones are signed. The other lists are FIFO.
type jobQueue [priorityCount][]*pendingRound

func (q *jobQueue) pushRound(p *pendingRound, level priority) {
	if p.isQueued[level] {
		return
	}
	p.isQueued[level] = true
	index := len(q[level])
	if level == priorityCurrent {
		index, _ = slices.BinarySearchFunc(q[level], p, func(a, b *pendingRound) int {
			return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(a.Round, b.Round))
		})
	}
	q[level] = slices.Insert(q[level], index, p)
}

// popRound returns the first round of class, or nil.
func (q *jobQueue) popRound(class Class) *pendingRound {
	for level := range priorityCount {
		if level.getClass() == class && len(q[level]) > 0 {
			p := q[level][0]
			q[level][0] = nil
			q[level] = q[level][1:]
			p.isQueued[level] = false
			return p
		}
	}
	return nil
}

func (q *jobQueue) removeClosed() {
	for level := range q {
		q[level] = slices.DeleteFunc(q[level], func(p *pendingRound) bool { return p.isClosed })
	}
}
