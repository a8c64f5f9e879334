package chainstate

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// This file has all that depends on the announced protocol version. In version 2, each member has weight 1.

func selectProtocolVersion(version uint32) uint32 { return cmp.Or(version, chain.ProtocolVersion3) }

func isWeighted(version uint32) bool { return selectProtocolVersion(version) >= chain.ProtocolVersion3 }

// GetMinCandidateCount returns the fewest candidates from which a committee can be drawn.
func (p Parameters) GetMinCandidateCount() int {
	if isWeighted(p.ProtocolVersion) {
		return chain.MinCommitteeSize
	}
	return p.CommitteeSize
}

func (p Parameters) getMaxCommitteeSize() int {
	if isWeighted(p.ProtocolVersion) {
		return chain.MaxTotalWeight
	}
	return chain.MaxCommitteeSize
}

func validateProtocol(version uint32, dealers chain.Dealers) error {
	switch selected := selectProtocolVersion(version); {
	case selected != chain.ProtocolVersion2 && selected != chain.ProtocolVersion3:
		return fmt.Errorf("protocol_version is %d, expected %d or %d", version, chain.ProtocolVersion2, chain.ProtocolVersion3)
	case dealers != "" && dealers != chain.DealersAll && dealers != chain.DealersThreshold:
		return fmt.Errorf("dealers is %q, expected %q or %q", dealers, chain.DealersAll, chain.DealersThreshold)
	case dealers != "" && !isWeighted(version):
		return fmt.Errorf("dealers is %q, which requires protocol_version %d, but that is %d", dealers, chain.ProtocolVersion3, version)
	}
	return nil
}

func (f *FrozenStakes) drawWeights(stakes []*big.Int, seed chain.Hash) ([]int, error) {
	if isWeighted(f.ProtocolVersion) {
		return chain.DrawSeats(stakes, seed, f.CommitteeSize)
	}
	return chain.DrawMembers(stakes, seed, f.CommitteeSize)
}

// checkExpectedWeights refuses stakes of which one expects more than f seats. Any others give a committee with some seeds,
// so a chain that has no committee yet never keeps stakes that can give none.
func (f *FrozenStakes) checkExpectedWeights(candidateStake *big.Int, height int64) error {
	if !isWeighted(f.ProtocolVersion) {
		return nil
	}
	largest := slices.MaxFunc(f.Stakes, func(left, right Stake) int { return left.Amount.Cmp(right.Amount) })
	scaled := new(big.Int).Mul(largest.Amount, big.NewInt(int64(f.CommitteeSize)))
	quotient, remainder := new(big.Int).QuoRem(scaled, candidateStake, new(big.Int))
	if weight, faultLimit := int(quotient.Int64())+remainder.Sign(), (f.CommitteeSize-1)/3; weight > faultLimit {
		return &Problem{Height: height, Code: WeightAboveFaultLimit, Actual: weight, Limit: faultLimit}
	}
	return nil
}

// completeAnnouncement keeps the validators, the version, the dealers and announced_at of draft, and takes all else from
// epoch and members. It normalizes its result: decoding fills in the defaults, so any other form would change after a restart.
func completeAnnouncement(draft *chain.Announcement, epoch *Epoch, members []Member) (*chain.Announcement, error) {
	announcement := chain.Announcement{
		Epoch: epoch.Number, Members: draft.Members, ProtocolVersion: selectProtocolVersion(draft.ProtocolVersion), BeaconPeriod: chain.ChainPaced,
		CeremonyStart: epoch.CeremonyStart, CeremonyDeadline: epoch.CeremonyDeadline, EpochStart: epoch.EpochStart, Dealers: draft.Dealers,
	}
	if isWeighted(announcement.ProtocolVersion) {
		announcement.AnnouncedAt = draft.AnnouncedAt
		for _, member := range members {
			announcement.Weights = append(announcement.Weights, member.Weight)
		}
	}
	return announcement.Normalize()
}
