package main

import (
	"maps"
	"testing"
	"time"
)

func TestTrackerCountsSupersededAndMissingChanges(t *testing.T) {
	start := time.Unix(1000, 0)
	changes := []change{
		{record{Owner: 1, Sequence: 1}, start},
		{record{Owner: 1, Sequence: 2}, start.Add(100 * time.Millisecond)},
		{record{Owner: 2, Sequence: 1}, start},
	}
	received := newTracker(3)
	received.observeRecord(changes[1].Record, start.Add(130*time.Millisecond))
	received.observeRecord(changes[0].Record, start.Add(time.Second))

	latencies := histogram{}
	received.drainLatencies(indexChanges(changes), time.Time{}, latencies)
	if expected := (histogram{30: 1, 130: 1}); !maps.Equal(latencies, expected) {
		t.Errorf("latencies are %v, expected %v", latencies, expected)
	}
	if median, worst := latencies.getQuantile(0.5), latencies.getQuantile(1); median != 30 || worst != 130 {
		t.Errorf("median is %d and worst is %d, expected 30 and 130", median, worst)
	}
	if missingCount := received.countMissing(changes); missingCount != 1 {
		t.Errorf("missingCount is %d, expected 1", missingCount)
	}
}

func TestPayloadDecodesOnlyForItsOwner(t *testing.T) {
	expected := record{Owner: 1999, Sequence: 300, MoveCount: 2}
	if decoded := decodePayload(expected.Owner, expected.encodePayload()); decoded != expected {
		t.Errorf("decoded %+v, expected %+v", decoded, expected)
	}
	if decoded := decodePayload(7, expected.encodePayload()); decoded.Sequence != 0 {
		t.Errorf("decoded %+v for another owner, expected sequence 0", decoded)
	}
}
