package tuvara

// ReportStandby tells the other services of a change of standby, as gossip does some time after that change.
func (n *Node) ReportStandby(isStandby bool) { n.handleStandbyChange(isStandby) }
