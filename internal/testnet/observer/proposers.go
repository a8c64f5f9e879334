package observer

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// OrderByProposer returns members, given in share index order, in the order in which they propose in the
// second agreement of the announced ceremony.
func (o *Observer) OrderByProposer(announcement *chain.Announcement, members []manifest.Node) []manifest.Node {
	var proposers []manifest.Node
	for _, shareIndex := range ceremony.ProposerOrder(announcement.CeremonyID(o.Manifest.ChainID), ceremony.StageReports, len(members)) {
		proposers = append(proposers, members[shareIndex-1])
	}
	return proposers
}
