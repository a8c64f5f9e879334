package ceremonyrunner

import (
	"cmp"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// demand is one ceremony's claim on the workers.
type demand struct {
	announcement *chain.Announcement
	hasOutcome   bool
	isActive     bool
	// jobCount is the number of dealings that the member has yet to verify.
	jobCount int
	// clockCorrection is the negative offset by which the other members' clocks postpone the deadline, or 0.
	clockCorrection time.Duration
}

// isUndecided reports whether the epoch's key can still depend on this member's speed.
func (d demand) isUndecided(now time.Time) bool {
	return !d.hasOutcome && now.Add(d.clockCorrection).Before(d.announcement.CeremonyDeadline)
}

func (d demand) computeRank(now time.Time) int {
	switch {
	case d.isUndecided(now):
		return 0
	case d.isActive:
		return 1
	default:
		return 2
	}
}

// compareDemands is the order in which ceremonies get a free worker: undecided ones by earliest deadline, then the
// active epoch's late share, then other late shares, newest first.
func compareDemands(now time.Time, first, second demand) int {
	byDeadline := cmp.Or(first.announcement.CeremonyDeadline.Compare(second.announcement.CeremonyDeadline),
		cmp.Compare(first.announcement.Epoch, second.announcement.Epoch))
	if !first.isUndecided(now) {
		byDeadline = -byDeadline
	}
	return cmp.Or(cmp.Compare(first.computeRank(now), second.computeRank(now)), byDeadline)
}
