package tuvara

// HasAttestedPeriod reports whether the node has stored an attestation of an epoch's period.
func (n *Node) HasAttestedPeriod(epoch uint64) bool {
	record, err := n.epochs.GetRecord(epoch)
	return err == nil && record.IsPeriodAttested
}
