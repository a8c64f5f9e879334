package ceremony

import "github.com/tuvara-chain/tuvara/api"

// WithOutcomeOf returns what a client may see while the outcome of s is being synced: the state and keys of durable,
// with the progress of s, so that no count goes back.
func (s Status) WithOutcomeOf(durable Status) Status {
	s.State = durable.State
	s.Phase = durable.Phase
	if durable.State == api.StateRunning && s.IsPastDeadline {
		// timed_out needs no record, so clients may have seen it before its publication.
		s.State = api.StateTimedOut
		s.Phase = api.PhaseDone
	}
	s.GroupKey = durable.GroupKey
	s.Commitments = durable.Commitments
	s.PublicShare = durable.PublicShare
	s.Reason = "storing the result"
	s.WaitingFor = nil
	// A non-member knows the dealers only from the certificate.
	if s.ShareIndex == 0 {
		s.Qualified = durable.Qualified
		s.Disqualified = durable.Disqualified
		s.Absent = durable.Absent
	}
	return s
}
