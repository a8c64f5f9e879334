package tuvara

import (
	"context"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// ReleaseCeremonyRound is [Node.ReleaseRound], but [api.ErrConflict] unless the stored announcement has ceremonyID.
// A release would start a mistaken epoch of that number, which has other random values.
func (n *Node) ReleaseCeremonyRound(ctx context.Context, epoch, round uint64, ceremonyID chain.Hash) (uint64, error) {
	announcement, err := readEpoch(n, epoch, n.epochs.GetAnnouncement)
	if err != nil {
		return 0, err
	}
	if storedID := announcement.CeremonyID(n.config.Network.ChainID); storedID != ceremonyID {
		return 0, api.Errorf(api.ErrConflict, "ceremony_id is %s, but epoch %d is announced with %s", ceremonyID, epoch, storedID)
	}
	return n.ReleaseRound(ctx, epoch, round)
}
