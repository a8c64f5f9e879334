package roundfile

import (
	"cmp"
	"slices"
)

// run is consecutive rounds in consecutive slots. Slots are numbered through the whole file, page by page.
type run struct{ FirstRound, LastRound, FirstSlot uint64 }

// lostSlot lies in a head page, so no record has it. It marks a round whose record is known to be lost.
const lostSlot = 0

// index locates the records of the data pages. Its runs ascend and do not overlap. It is never modified.
//
// Rounds that arrive in order need one run per checkpoint. At worst, each round needs its own.
type index []run

// locateRecords returns one run per record, in consecutive slots.
func locateRecords(records []Record, firstSlot uint64) []run {
	runs := make([]run, len(records))
	for offset, record := range records {
		runs[offset] = run{FirstRound: record.Round, LastRound: record.Round, FirstSlot: firstSlot + uint64(offset)}
	}
	return runs
}

// countPages returns the size of its checkpoint.
func (x index) countPages() uint64 { return uint64(len(x)+runsPerPage-1) / runsPerPage }

func (x index) findSlot(round uint64) (slot uint64, found bool) {
	position, _ := slices.BinarySearchFunc(x, round, func(r run, round uint64) int { return cmp.Compare(r.LastRound, round) })
	if position == len(x) || x[position].FirstRound > round {
		return 0, false
	}
	return x[position].FirstSlot + round - x[position].FirstRound, true
}

// merge returns an index in which added, ascending runs of one distinct round each, replace the slots of their rounds.
func (x index) merge(added []run) index {
	var merged index
	remaining := slices.Clone(x)
	for _, next := range added {
		round := next.FirstRound
		for len(remaining) > 0 && remaining[0].FirstRound <= round {
			earlier := remaining[0]
			if earlier.FirstRound < round {
				merged = append(merged, run{earlier.FirstRound, min(earlier.LastRound, round-1), earlier.FirstSlot})
			}
			if earlier.LastRound > round {
				remaining[0] = run{round + 1, earlier.LastRound, earlier.FirstSlot + round + 1 - earlier.FirstRound}
			} else {
				remaining = remaining[1:]
			}
		}
		if last := len(merged) - 1; last >= 0 && merged[last].isContinuedBy(next) {
			merged[last].LastRound = round
		} else {
			merged = append(merged, next)
		}
	}
	return append(merged, remaining...)
}

func (r run) isContinuedBy(next run) bool {
	return next.FirstRound == r.LastRound+1 && next.FirstSlot == r.FirstSlot+next.FirstRound-r.FirstRound
}

func (x index) listRanges() (ranges []Range) {
	for _, next := range x {
		if last := len(ranges) - 1; last >= 0 && ranges[last].Last+1 == next.FirstRound {
			ranges[last].Last = next.LastRound
		} else {
			ranges = append(ranges, Range{next.FirstRound, next.LastRound})
		}
	}
	return ranges
}

// sortByRound sorts items in place, and keeps only the last of those with the same round.
func sortByRound[Item any](items []Item, getRound func(Item) uint64) []Item {
	slices.SortStableFunc(items, func(a, b Item) int { return cmp.Compare(getRound(a), getRound(b)) })
	slices.Reverse(items)
	items = slices.CompactFunc(items, func(a, b Item) bool { return getRound(a) == getRound(b) })
	slices.Reverse(items)
	return items
}
