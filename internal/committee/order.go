package committee

import (
	"cmp"
	"slices"
)

// Sample is a value that a member has stated or shown, with that member's weight.
type Sample[Value cmp.Ordered] struct {
	Value  Value
	Weight Weight
}

// FindHighestReached returns the highest value that samples of at least the given weight reach or exceed. With a weight of
// f+1, an honest member has reached it. It reorders samples, and fails if they weigh less.
func FindHighestReached[Value cmp.Ordered](samples []Sample[Value], weight Weight) (value Value, found bool) {
	slices.SortFunc(samples, func(a, b Sample[Value]) int { return cmp.Compare(b.Value, a.Value) })
	for _, sample := range samples {
		if weight -= sample.Weight; weight <= 0 {
			return sample.Value, true
		}
	}
	return value, false
}

// FindLowerMedian returns the highest value that more than half of the samples' weight reaches or exceeds. It reorders
// samples, and fails without any.
func FindLowerMedian[Value cmp.Ordered](samples []Sample[Value]) (value Value, found bool) {
	var total Weight
	for _, sample := range samples {
		total += sample.Weight
	}
	return FindHighestReached(samples, total/2+1)
}
