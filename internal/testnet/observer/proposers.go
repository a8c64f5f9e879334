package observer

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// OrderByProposer returns members, given in the announcement's order, in the order in which they propose in the
// second agreement of the announced ceremony.
func (o *Observer) OrderByProposer(announcement *chain.Announcement, members []manifest.Node) []manifest.Node {
	var proposers []manifest.Node
	for _, position := range ceremony.ProposerOrder(announcement.CeremonyID(o.Manifest.ChainID), ceremony.StageReports, len(members)) {
		proposers = append(proposers, members[position-1])
	}
	return proposers
}
