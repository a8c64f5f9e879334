package chain

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// Dealers selects the members that deal in a ceremony of version 3. It is empty in earlier versions, where all deal.
type Dealers string

const (
	// DealersAll is the default, and lets every live member deal.
	DealersAll Dealers = "all"
	// DealersThreshold agrees on dealers of weight t only, in the order of [Announcement.RankDealers].
	DealersThreshold Dealers = "threshold"
)

// decodeDealers leaves destination unchanged for an absent field.
func decodeDealers(field string, text *string, destination *Dealers) error {
	if text == nil {
		return nil
	}
	*destination = Dealers(strings.ToLower(strings.TrimSpace(*text)))
	return validateDealers(field, *destination, ProtocolVersion3)
}

func validateDealers(field string, dealers Dealers, protocolVersion uint32) error {
	switch {
	case protocolVersion < ProtocolVersion3 && dealers != "":
		return newVersion3FieldError(field, quoteValue(string(dealers)), protocolVersion)
	case protocolVersion >= ProtocolVersion3 && dealers != DealersAll && dealers != DealersThreshold:
		return fmt.Errorf("%s is %s, expected %q or %q", field, quoteValue(string(dealers)), DealersAll, DealersThreshold)
	}
	return nil
}

func newVersion3FieldError(field string, value any, protocolVersion uint32) error {
	return fmt.Errorf("%s is %v, which requires protocol_version %d, but that is %d", field, value, ProtocolVersion3, protocolVersion)
}

func (a *Announcement) validateWeights() error {
	if len(a.Weights) == 0 {
		return nil
	}
	if len(a.Weights) != len(a.Members) {
		return fmt.Errorf("the announcement has %d weights, expected one for each of the %d members", len(a.Weights), len(a.Members))
	}
	if a.ProtocolVersion < ProtocolVersion3 {
		return newVersion3FieldError("members[0].weight", a.Weights[0], a.ProtocolVersion)
	}
	for index, weight := range a.Weights {
		if weight < 1 || weight > MaxTotalWeight {
			return fmt.Errorf("members[%d].weight is %d, expected 1 to f, in a total weight of at most %d", index, weight, MaxTotalWeight)
		}
	}
	totalWeight, faultLimit := a.TotalWeight(), a.FaultLimit()
	if totalWeight > MaxTotalWeight {
		return fmt.Errorf("members[].weight sums to a total weight of %d, expected at most %d", totalWeight, MaxTotalWeight)
	}
	if index := slices.IndexFunc(a.Weights, func(weight int) bool { return weight > faultLimit }); index >= 0 {
		return fmt.Errorf("members[%d].weight is %d, expected at most f = %d of the total weight %d", index, a.Weights[index], faultLimit, totalWeight)
	}
	return nil
}

// Position returns 1 plus the index of id in Members, or 0 if it is not a member. It takes linear time.
func (a *Announcement) Position(id ValidatorID) int {
	return 1 + slices.IndexFunc(a.Members, func(member Validator) bool { return member.ID == id })
}

// Weight returns the number of shares of the member at position.
func (a *Announcement) Weight(position int) int {
	if position > len(a.Weights) {
		return 1
	}
	return a.Weights[position-1]
}

// TotalWeight returns W, the number of shares. Before version 3 that is the number of members.
func (a *Announcement) TotalWeight() int { return a.sumFirstWeights(len(a.Members)) }

func (a *Announcement) sumFirstWeights(memberCount int) int {
	if len(a.Weights) == 0 {
		return memberCount
	}
	sum := 0
	for position := 1; position <= memberCount; position++ {
		sum += a.Weight(position)
	}
	return sum
}

// FaultLimit returns f = (W-1)/3, the weight that may be faulty.
func (a *Announcement) FaultLimit() int { return (a.TotalWeight() - 1) / 3 }

// Quorum returns q = W-f.
func (a *Announcement) Quorum() int { return a.TotalWeight() - a.FaultLimit() }

// Majority returns the least weight above half of W.
func (a *Announcement) Majority() int { return a.TotalWeight()/2 + 1 }

func (a *Announcement) minThreshold() int { return a.Quorum() - a.FaultLimit() }

// ShareIndex returns the index of the first share of id, from 1, or 0 if it is not a member. It takes linear time.
func (a *Announcement) ShareIndex(id ValidatorID) int {
	position := a.Position(id)
	if position == 0 {
		return 0
	}
	return 1 + a.sumFirstWeights(position-1)
}

// ListShareIndexes returns the index of each member's first share, in the order of Members.
func (a *Announcement) ListShareIndexes() []int {
	indexes := make([]int, len(a.Members))
	next := 1
	for index := range indexes {
		indexes[index] = next
		next += a.Weight(index + 1)
	}
	return indexes
}

// FindPositions returns the positions of the members whose first shares have the given indexes.
func (a *Announcement) FindPositions(shareIndexes []int) ([]int, error) {
	firstIndexes := a.ListShareIndexes()
	var positions []int
	for _, shareIndex := range shareIndexes {
		index, found := slices.BinarySearch(firstIndexes, shareIndex)
		switch {
		case found:
			positions = append(positions, index+1)
		case shareIndex < 1 || shareIndex > a.TotalWeight():
			return nil, fmt.Errorf("share_index %d, expected 1 to %d", shareIndex, a.TotalWeight())
		default:
			return nil, fmt.Errorf("share_index %d, expected %d, the first share of its member", shareIndex, firstIndexes[index-1])
		}
	}
	return positions, nil
}

// SumWeights returns the weight of the members at positions.
func (a *Announcement) SumWeights(positions []int) int {
	sum := 0
	for _, position := range positions {
		sum += a.Weight(position)
	}
	return sum
}

// RankDealers returns all positions by descending weight. Members of one weight are in ascending order, rotated by
// ceremonyID, so that they take turns over the epochs.
func (a *Announcement) RankDealers(ceremonyID Hash) []int {
	sorted := make([]int, len(a.Members))
	for index := range sorted {
		sorted[index] = index + 1
	}
	slices.SortStableFunc(sorted, func(left, right int) int { return cmp.Compare(a.Weight(right), a.Weight(left)) })
	ranked := make([]int, 0, len(sorted))
	for len(sorted) > 0 {
		tieCount := 1
		for tieCount < len(sorted) && a.Weight(sorted[tieCount]) == a.Weight(sorted[0]) {
			tieCount++
		}
		offset := binary.BigEndian.Uint64(ceremonyID[:]) % uint64(tieCount)
		ranked = append(append(ranked, sorted[offset:tieCount]...), sorted[:offset]...)
		sorted = sorted[tieCount:]
	}
	return ranked
}

// ListAskedDealers returns, by rank, the positions of the members that a ceremony asked to deal, given the positions of
// its agreed dealers. With [DealersThreshold] they end at the lowest-ranked agreed dealer; otherwise they are all members.
// An asked member that is no agreed dealer is absent.
func (a *Announcement) ListAskedDealers(ceremonyID Hash, agreed []int) []int {
	ranked := a.RankDealers(ceremonyID)
	if a.Dealers != DealersThreshold {
		return ranked
	}
	isAgreed := make(map[int]bool, len(agreed))
	for _, position := range agreed {
		isAgreed[position] = true
	}
	for len(ranked) > 0 && !isAgreed[ranked[len(ranked)-1]] {
		ranked = ranked[:len(ranked)-1]
	}
	return ranked
}
