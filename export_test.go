package tuvara

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
)

// ReportStandby tells the other services of a change of standby, as gossip does some time after that change.
func (n *Node) ReportStandby(isStandby bool) { n.handleStandbyChange(isStandby) }

// GetTenure returns what the data directory was to its validator at announcedAt.
func (n *Node) GetTenure(announcedAt time.Time) standby.Tenure {
	return n.gossip.GetTenure(announcedAt)
}
