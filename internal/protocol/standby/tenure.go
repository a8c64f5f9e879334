package standby

import (
	"slices"
	"time"
)

// maxPeriodCount bounds the stored periods. Forgetting one can only cost votes.
const maxPeriodCount = 16

// Tenure is what a data directory was to its validator when a ceremony was announced. It decides whether it votes there.
type Tenure uint8

const (
	// TenureUnknown means that the lookup of the own record has not finished, or that the result is not synced yet.
	TenureUnknown Tenure = iota
	// TenureActive means that the directory was the active one, running or not.
	TenureActive
	// TenureFirst means that the directory was created later, but no earlier one is known. It votes only after a sync with a
	// quorum that shows no earlier record or message of its own.
	TenureFirst
	// TenureLater means that the directory was created, or left standby, later. It does not vote.
	TenureLater
)

// Origin says whether the validator had another data directory before this one. The values are stored.
type Origin uint8

const (
	// OriginUnknown means that the lookup of the own record has not finished.
	OriginUnknown Origin = iota
	// OriginFirst means that no directory is known from before the first period.
	OriginFirst
	// OriginSuccessor means that there was one.
	OriginSuccessor
)

// Period is a time in which a directory was the active one. End is zero while it lasts.
type Period struct{ Start, End time.Time }

// History is what a data directory stores about its role. The zero value is that of a new directory. A History is
// immutable: its methods return changed copies.
type History struct {
	Origin Origin
	// Periods are in ascending order.
	Periods []Period
	// ClaimedVersion is the version that the last takeover gave the own record. It stands in for that record until a node that
	// finds its addresses itself has proven one.
	ClaimedVersion uint64
	// FirstVersion is, with OriginFirst, a lower bound of the versions that this directory publishes.
	FirstVersion uint64
}

// IsEarlierVersion reports whether a valid record of the validator with version would be the first sign of an earlier directory.
func (h *History) IsEarlierVersion(version uint64) bool {
	return h.Origin == OriginUnknown || (h.Origin == OriginFirst && version < h.FirstVersion)
}

func (h *History) clone() *History {
	next := *h
	next.Periods = slices.Clone(h.Periods)
	return &next
}

// GetTenure returns the tenure for a ceremony that was announced at announcedAt.
func (h *History) GetTenure(announcedAt time.Time) Tenure {
	containsAnnouncement := func(p Period) bool {
		return p.Start.Before(announcedAt) && (p.End.IsZero() || announcedAt.Before(p.End))
	}
	switch {
	case h.Origin == OriginUnknown:
		return TenureUnknown
	case slices.ContainsFunc(h.Periods, containsAnnouncement):
		return TenureActive
	case h.Origin == OriginFirst && len(h.Periods) > 0 && !announcedAt.After(h.Periods[0].Start):
		return TenureFirst
	}
	return TenureLater
}

func (h *History) isActive() bool {
	return len(h.Periods) > 0 && h.Periods[len(h.Periods)-1].End.IsZero()
}

// beginPeriod continues the last period if that has ended at start.
func (h *History) beginPeriod(start time.Time, claimedVersion uint64) *History {
	next := h.clone()
	next.ClaimedVersion = claimedVersion
	if last := len(h.Periods) - 1; last >= 0 && !h.Periods[last].End.Before(start) {
		next.Periods[last].End = time.Time{}
		return next
	}
	next.Periods = append(next.Periods, Period{Start: start})
	if len(next.Periods) > maxPeriodCount {
		next.Origin, next.Periods = OriginSuccessor, next.Periods[1:]
	}
	return next
}

// endPeriod ends the open period, and forgets it if another directory was active from before its start.
func (h *History) endPeriod(end time.Time) *History {
	next := h.clone()
	last := len(h.Periods) - 1
	next.Periods[last].End = end
	if !end.After(h.Periods[last].Start) {
		next.Periods = next.Periods[:last]
	}
	if len(next.Periods) == 0 {
		next.Origin = OriginSuccessor
	}
	return next
}

// limitTimes replaces each time after now with now, so that a clock that was ahead keeps the directory out of no later
// ceremony. It returns h itself if there is none.
func (h *History) limitTimes(now time.Time) *History {
	if !slices.ContainsFunc(h.Periods, func(p Period) bool { return p.Start.After(now) || p.End.After(now) }) {
		return h
	}
	next := h.clone()
	for index, p := range h.Periods {
		next.Periods[index] = Period{Start: selectEarlier(p.Start, now), End: selectEarlier(p.End, now)}
	}
	return next
}

func selectEarlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// TenureSnapshot holds the latest History and the synced one. They are the same pointer unless a write is pending.
type TenureSnapshot struct{ Latest, Synced *History }

// GetTenure applies a loss of the vote at once, and a permission only when it is synced.
func (v TenureSnapshot) GetTenure(announcedAt time.Time) Tenure {
	tenure := v.Latest.GetTenure(announcedAt)
	if tenure != TenureLater && tenure != v.Synced.GetTenure(announcedAt) {
		return TenureUnknown
	}
	return tenure
}
