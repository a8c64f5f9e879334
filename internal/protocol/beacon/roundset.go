package beacon

import (
	"cmp"
	"math"
	"slices"
)

// RoundSet holds an epoch's round numbers as intervals. The zero value is empty.
type RoundSet struct {
	// intervals ascend, and a gap separates each two.
	intervals []interval
}

type interval struct{ first, last uint64 }

// findInterval returns the index of the first interval that does not end before round.
func (s *RoundSet) findInterval(round uint64) int {
	index, _ := slices.BinarySearchFunc(s.intervals, round, func(i interval, round uint64) int { return cmp.Compare(i.last, round) })
	return index
}

// Contains reports whether round is in the set.
func (s *RoundSet) Contains(round uint64) bool {
	index := s.findInterval(round)
	return index < len(s.intervals) && s.intervals[index].first <= round
}

// Add inserts round, which is at least 1.
func (s *RoundSet) Add(round uint64) { s.AddRange(round, round) }

// AddRange inserts the rounds from first, which is at least 1, to last.
func (s *RoundSet) AddRange(first, last uint64) {
	merged, start := interval{first, last}, s.findInterval(first-1)
	end := start
	for ; end < len(s.intervals) && s.intervals[end].first-1 <= last; end++ {
		merged = interval{min(merged.first, s.intervals[end].first), max(merged.last, s.intervals[end].last)}
	}
	s.intervals = slices.Replace(s.intervals, start, end, merged)
}

// Remove deletes round, if it is in the set.
func (s *RoundSet) Remove(round uint64) {
	if !s.Contains(round) {
		return
	}
	index := s.findInterval(round)
	containing := s.intervals[index]
	var parts []interval
	if containing.first < round {
		parts = append(parts, interval{containing.first, round - 1})
	}
	if round < containing.last {
		parts = append(parts, interval{round + 1, containing.last})
	}
	s.intervals = slices.Replace(s.intervals, index, index+1, parts...)
}

// FindNewest returns the highest round up to last, or 0.
func (s *RoundSet) FindNewest(last uint64) uint64 {
	if s.Contains(last) {
		return last
	}
	if index := s.findInterval(last); index > 0 {
		return s.intervals[index-1].last
	}
	return 0
}

// CountMissing returns how many of the rounds from 1 to last are not in the set.
func (s *RoundSet) CountMissing(last uint64) uint64 {
	count := last
	for _, i := range s.intervals {
		if i.first <= last {
			count -= min(i.last, last) - i.first + 1
		}
	}
	return count
}

// FindMissing returns the round that is not in the set and has index such rounds below it.
func (s *RoundSet) FindMissing(index uint64) uint64 {
	round := index + 1
	for _, i := range s.intervals {
		if i.first <= round {
			round += i.last - i.first + 1
		}
	}
	return round
}

// listGapsAfter returns the ranges of missing rounds that end after round and before the highest one.
func (s *RoundSet) listGapsAfter(round uint64) (gaps []interval) {
	previousLast := uint64(0)
	for _, i := range s.intervals {
		if i.first-1 > round {
			gaps = append(gaps, interval{previousLast + 1, i.first - 1})
		}
		previousLast = i.last
	}
	return gaps
}

// listLastMissing returns the highest count rounds up to last that are not in the set, in descending order.
func (s *RoundSet) listLastMissing(last, count uint64) (missing []uint64) {
	for round := last; round > 0 && uint64(len(missing)) < count; round-- {
		if s.Contains(round) {
			round = s.intervals[s.findInterval(round)].first
		} else {
			missing = append(missing, round)
		}
	}
	return missing
}

// GetHighest returns the highest round in the set, or 0.
func (s *RoundSet) GetHighest() uint64 { return s.FindNewest(math.MaxUint64) }

// ListMissing returns those of the count rounds up to last that are not in the set, in ascending order.
func (s *RoundSet) ListMissing(last, count uint64) []uint64 {
	var missing []uint64
	for round := last; round > 0 && last-round < count; round-- {
		if s.Contains(round) {
			round = s.intervals[s.findInterval(round)].first
		} else {
			missing = append(missing, round)
		}
	}
	slices.Reverse(missing)
	return missing
}
