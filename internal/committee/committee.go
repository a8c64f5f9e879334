// Package committee counts an epoch's members by weight. Every quorum, fault limit, threshold and median of the
// protocols comes from here, so that no other package compares a number of members with a limit.
//
// A member is named by its position in the announcement, from 1. It holds as many consecutive shares as it has weight.
// In protocol versions 1 and 2 every weight is 1, so a member's position is also its share index.
package committee

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// Weight is a number of shares, which is also their holders' part in every quorum.
type Weight int

// ShareIndex is the point, from 1, at which a share evaluates the epoch's polynomial.
type ShareIndex int

// Committee is immutable.
type Committee struct {
	// lastShares[m] is the last share of member m, and lastShares[0] is 0.
	lastShares []ShareIndex
	threshold  Weight
}

// New returns the committee in which member m has weights[m-1], which must be positive.
func New(weights []Weight, threshold Weight) *Committee {
	lastShares := make([]ShareIndex, 1+len(weights))
	for index, weight := range weights {
		lastShares[index+1] = lastShares[index] + ShareIndex(weight)
	}
	return &Committee{lastShares: lastShares, threshold: threshold}
}

// NewEqual returns a committee in which every member has the weight 1.
func NewEqual(memberCount int, threshold Weight) *Committee {
	return New(slices.Repeat([]Weight{1}, memberCount), threshold)
}

// FromAnnouncement returns the committee of a normalized announcement.
func FromAnnouncement(announcement *chain.Announcement) *Committee {
	weights := make([]Weight, len(announcement.Members))
	for index := range weights {
		weights[index] = Weight(announcement.Weight(index + 1))
	}
	return New(weights, Weight(announcement.Threshold))
}

// CountMembers returns the number of members, which is the highest position.
func (c *Committee) CountMembers() int { return len(c.lastShares) - 1 }

// IsMember reports whether member is a position in the committee.
func (c *Committee) IsMember(member int) bool { return member >= 1 && member <= c.CountMembers() }

// GetWeight returns the weight of a member.
func (c *Committee) GetWeight(member int) Weight {
	return Weight(c.lastShares[member] - c.lastShares[member-1])
}

// GetShares returns the first and the last share of a member.
func (c *Committee) GetShares(member int) (first, last ShareIndex) {
	return c.lastShares[member-1] + 1, c.lastShares[member]
}

// FindHolder returns the member that holds a share, if the committee has that share.
func (c *Committee) FindHolder(share ShareIndex) (member int, found bool) {
	member, _ = slices.BinarySearch(c.lastShares, share)
	return member, c.IsMember(member)
}

// GetTotalWeight returns W.
func (c *Committee) GetTotalWeight() Weight { return Weight(c.lastShares[c.CountMembers()]) }

// GetFaultLimit returns f, the weight that may be faulty.
func (c *Committee) GetFaultLimit() Weight { return (c.GetTotalWeight() - 1) / 3 }

// GetQuorum returns q. Any two sets of that weight share more than f.
func (c *Committee) GetQuorum() Weight { return c.GetTotalWeight() - c.GetFaultLimit() }

// GetMajority returns the least weight above half of W.
func (c *Committee) GetMajority() Weight { return c.GetTotalWeight()/2 + 1 }

// GetThreshold returns t, the number of shares that a signature needs.
func (c *Committee) GetThreshold() Weight { return c.threshold }
