package main

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// change is a published record and the time from which its latency counts.
type change struct {
	Record record
	At     time.Time
}

// changeTimes maps an owner and a sequence number to change.At.
type changeTimes map[int32]map[uint16]time.Time

func indexChanges(changes []change) changeTimes {
	times := changeTimes{}
	for _, c := range changes {
		if times[c.Record.Owner] == nil {
			times[c.Record.Owner] = map[uint16]time.Time{}
		}
		times[c.Record.Owner][c.Record.Sequence] = c.At
	}
	return times
}

// histogram counts latencies by millisecond, rounded up.
type histogram map[int]int

func (h histogram) addLatency(latency time.Duration) {
	h[int((latency+time.Millisecond-1)/time.Millisecond)]++
}

func (h histogram) addCounts(other histogram) {
	for milliseconds, count := range other {
		h[milliseconds] += count
	}
}

// getQuantile returns the nearest-rank quantile in milliseconds, or 0 if h is empty.
func (h histogram) getQuantile(fraction float64) int {
	total := 0
	for _, count := range h {
		total += count
	}
	remaining := int(math.Ceil(fraction * float64(total)))
	for _, milliseconds := range slices.Sorted(maps.Keys(h)) {
		if remaining -= h[milliseconds]; remaining <= 0 {
			return milliseconds
		}
	}
	return 0
}

// delivery is one table update. It delivers every sequence number from first
// to last, because a newer record supersedes those that it skips.
type delivery struct {
	owner       int32
	first, last uint16
	unixNano    int64
}

// tracker records the newest record that one node has of each owner, and when
// it arrived. It outlives restarts of the node, so it also serves as the table
// of a peer library, which has no store.
type tracker struct {
	mutex      sync.Mutex
	table      []record
	deliveries []delivery
}

func newTracker(nodeCount int) *tracker { return &tracker{table: make([]record, nodeCount)} }

func (t *tracker) observeRecord(r record, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if previous := t.table[r.Owner].Sequence; r.Sequence > previous {
		t.table[r.Owner] = r
		t.deliveries = append(t.deliveries, delivery{r.Owner, previous + 1, r.Sequence, now.UnixNano()})
	}
}

func (t *tracker) getRecord(owner int32) record {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.table[owner]
}

func (t *tracker) readTable() []record {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.table)
}

func (t *tracker) countMissing(changes []change) (missingCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range changes {
		if t.table[c.Record.Owner].Sequence < c.Record.Sequence {
			missingCount++
		}
	}
	return missingCount
}

// drainLatencies empties the delivery log into latencies. It omits deliveries
// before a change's time. A latency counts from startedAt, the node's last
// start, if the node restarted between the change and the delivery.
func (t *tracker) drainLatencies(times changeTimes, startedAt time.Time, latencies histogram) {
	t.mutex.Lock()
	deliveries := t.deliveries
	t.deliveries = nil
	t.mutex.Unlock()
	for _, d := range deliveries {
		deliveredAt := time.Unix(0, d.unixNano)
		for sequence := d.first; sequence <= d.last; sequence++ {
			from, measured := times[d.owner][sequence]
			if !measured || deliveredAt.Before(from) {
				continue
			}
			if startedAt.After(from) && deliveredAt.After(startedAt) {
				from = startedAt
			}
			latencies.addLatency(deliveredAt.Sub(from))
		}
	}
}
