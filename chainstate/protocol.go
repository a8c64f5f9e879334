package chainstate

import (
	"math/big"

	"github.com/tuvara-chain/tuvara/chain"
)

// This file has all that depends on the announced protocol version. In version 2, each member has weight 1.

const maxCommitteeSize = chain.MaxCommitteeSize

func (f *FrozenStakes) getMinCandidateCount() int { return f.CommitteeSize }

func drawWeights(stakes []*big.Int, seed chain.Hash, totalWeight int) ([]int, error) {
	return chain.DrawMembers(stakes, seed, totalWeight)
}

// buildAnnouncement normalizes its result: decoding fills in the defaults, so any other form would change after a restart.
func buildAnnouncement(epoch *Epoch, validators []chain.Validator) (*chain.Announcement, error) {
	announcement := chain.Announcement{
		Epoch: epoch.Number, Members: validators, ProtocolVersion: chain.ProtocolVersion2, BeaconPeriod: chain.ChainPaced,
		CeremonyStart: epoch.CeremonyStart, CeremonyDeadline: epoch.CeremonyDeadline, EpochStart: epoch.EpochStart,
	}
	return announcement.Normalize()
}
