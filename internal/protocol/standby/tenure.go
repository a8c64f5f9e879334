package standby

import "time"

// Tenure is what a data directory was to its validator when a ceremony was announced. It decides whether it votes there.
type Tenure uint8

const (
	// TenureUnknown means that the lookup of the own record has not finished.
	TenureUnknown Tenure = iota
	// TenureActive means that the directory was the active one, running or not.
	TenureActive
	// TenureFirst means that the directory was created later, but no earlier one is known. It votes only after a sync with a
	// quorum that shows no earlier message of its own.
	TenureFirst
	// TenureLater means that the directory was created, or left standby, later. It does not vote.
	TenureLater
)

// GetTenure returns the tenure for a ceremony that was announced at announcedAt.
func (r VotingRight) GetTenure(announcedAt time.Time) Tenure {
	switch {
	case r.State == RightUndecided:
		return TenureUnknown
	case r.State == RightHeld && r.Since.Before(announcedAt):
		return TenureActive
	}
	return TenureLater
}
