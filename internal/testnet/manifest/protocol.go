package manifest

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// The stake of rank r, from 0, is proportional to 1/(r+stakeRankOffset). Of 1,000 validators, the largest then has
	// 4% and the first 20 have a third, which is about as uneven as a large chain's stakes.
	stakeRankOffset = 4
	stakeScale      = 1 << 40
	// maxDrawCount limits the seeds that are tried for a draw in which no weight exceeds f.
	maxDrawCount = 1000
)

// Protocol holds the values of --protocol-version, --total-weight, --stakes and --dealers.
type Protocol struct {
	ProtocolVersion uint32 `json:"protocol_version,omitzero"`
	// TotalWeight, unless it is 0, is the number of seats that are drawn from uneven stakes.
	TotalWeight int `json:"total_weight,omitzero"`
	// Stakes, unless it is empty, replaces the generated stakes. It may be longer than the list of candidates.
	Stakes  []*big.Int    `json:"stakes,omitempty"`
	Dealers chain.Dealers `json:"dealers,omitzero"`
}

// ApplyDefaults fills the zero fields from defaults, and selects version 3 if neither has one.
func (p Protocol) ApplyDefaults(defaults Protocol) Protocol {
	p.ProtocolVersion = cmp.Or(p.ProtocolVersion, defaults.ProtocolVersion, chain.ProtocolVersion3)
	if p.ProtocolVersion == chain.ProtocolVersion3 {
		p.TotalWeight = cmp.Or(p.TotalWeight, defaults.TotalWeight)
		p.Dealers = cmp.Or(p.Dealers, defaults.Dealers)
		if p.Stakes == nil {
			p.Stakes = defaults.Stakes
		}
	}
	return p
}

// SelectBeaconPeriod validates p, and returns the announcements' beacon_period for the value of --beacon-period.
func (p Protocol) SelectBeaconPeriod(period chain.BeaconPeriod) (chain.BeaconPeriod, error) {
	switch {
	case p.ProtocolVersion < chain.ProtocolVersion || p.ProtocolVersion > chain.ProtocolVersion3:
		return 0, fmt.Errorf("--protocol-version is %d, expected 1, 2 or 3", p.ProtocolVersion)
	case p.TotalWeight != 0 && (p.TotalWeight < chain.MinCommitteeSize || p.TotalWeight > chain.MaxTotalWeight):
		return 0, fmt.Errorf("--total-weight is %d, expected %d to %d", p.TotalWeight, chain.MinCommitteeSize, chain.MaxTotalWeight)
	case p.Stakes != nil && p.TotalWeight == 0:
		return 0, errors.New("--stakes needs --total-weight")
	case p.Dealers != "" && p.Dealers != chain.DealersAll && p.Dealers != chain.DealersThreshold:
		return 0, fmt.Errorf("--dealers is %q, expected %q or %q", p.Dealers, chain.DealersAll, chain.DealersThreshold)
	case p.ProtocolVersion < chain.ProtocolVersion3 && (p.TotalWeight != 0 || p.Dealers != ""):
		return 0, fmt.Errorf("--total-weight and --dealers need --protocol-version 3, but that is %d", p.ProtocolVersion)
	case p.ProtocolVersion > chain.ProtocolVersion:
		return period, nil
	case period == chain.ChainPaced:
		return 0, errors.New("--beacon-period chain needs --protocol-version 2 or 3")
	}
	return 0, nil
}

// DrawCommittee returns the candidates that get a seat in epoch, in their order, with their weights. Without TotalWeight
// each has one seat. seed determines the order of the stakes and, with epoch, the draw.
func (p Protocol) DrawCommittee(candidates []Node, seed, epoch uint64) ([]Node, Weights, error) {
	if p.TotalWeight == 0 {
		return candidates, nil, nil
	}
	ranked := slices.SortedFunc(slices.Values(candidates), func(left, right Node) int {
		leftHash, rightHash := sha256.Sum256(fmt.Appendln(nil, seed, left.Name)), sha256.Sum256(fmt.Appendln(nil, seed, right.Name))
		return bytes.Compare(leftHash[:], rightHash[:])
	})
	stakes := p.Stakes
	if stakes == nil {
		for rank := range ranked {
			stakes = append(stakes, big.NewInt(stakeScale/int64(rank+stakeRankOffset)))
		}
	}
	var seats []int
	var err error
	for attempt := range maxDrawCount {
		if seats, err = chain.DrawSeats(stakes, sha256.Sum256(fmt.Appendln(nil, seed, epoch, attempt)), p.TotalWeight); err == nil {
			break
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("--total-weight %d does not fit a committee of %d: %w", p.TotalWeight, len(candidates), err)
	}
	if len(seats) > len(ranked) {
		// Stakes without a seat need no node.
		seats = slices.DeleteFunc(seats, func(weight int) bool { return weight == 0 })
	}
	if len(seats) > len(ranked) {
		return nil, nil, fmt.Errorf("%d of --stakes drew a seat, but --committee is %d", len(seats), len(ranked))
	}
	weights := Weights{}
	for rank, weight := range seats {
		if weight > 0 {
			weights[ranked[rank].ID()] = weight
		}
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(node Node) bool { return weights[node.ID()] == 0 }), weights, nil
}

// CompleteAnnouncement adds the version, the members and the fields of version 3 to draft, and normalizes it.
func (p Protocol) CompleteAnnouncement(draft chain.Announcement, members []Node, weights Weights, announcedAt time.Time) (*chain.Announcement, error) {
	draft.ProtocolVersion = p.ProtocolVersion
	for _, member := range members {
		draft.Members = append(draft.Members, member.Validator)
	}
	if p.ProtocolVersion >= chain.ProtocolVersion3 {
		draft.Dealers = p.Dealers
		draft.AnnouncedAt = announcedAt
		for _, member := range members {
			draft.Weights = append(draft.Weights, weights.GetWeight(member))
		}
	}
	return draft.Normalize()
}
