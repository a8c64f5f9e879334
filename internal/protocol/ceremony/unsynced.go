package ceremony

// WithOutcomeOf returns what a client may see while the outcome of s is being synced: the state and keys of durable,
// with the progress of s, so that no count goes back.
func (s Status) WithOutcomeOf(durable Status) Status {
	s.State = durable.State
	s.Phase = durable.Phase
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
