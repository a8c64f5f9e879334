package ceremony

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
)

// dealerRanking orders the members for "dealers": "threshold". A value of the first stage is the highest-ranked
// dealings that reach the weight t. With all dealers every member has the same rank, so none is ever cut off.
type dealerRanking struct {
	committee   *committee.Committee
	isThreshold bool
	// order holds the members by rank, and is nil with all dealers.
	order []int
	// weightsAbove holds, by position, the weight of all members of a higher rank. It also serves as the rank: lower is higher.
	weightsAbove []committee.Weight
	// primaryCount is the number of dealings in a ceremony without faults.
	primaryCount int
}

func newDealerRanking(announcement *chain.Announcement, ceremonyID chain.Hash, members *committee.Committee) *dealerRanking {
	r := &dealerRanking{
		committee: members, isThreshold: announcement.Dealers == chain.DealersThreshold,
		weightsAbove: make([]committee.Weight, members.CountMembers()+1),
	}
	if r.isThreshold {
		r.order = announcement.RankDealers(ceremonyID)
	}
	var weight committee.Weight
	for _, member := range r.order {
		r.weightsAbove[member] = weight
		weight += members.GetWeight(member)
	}
	r.primaryCount = members.SelectMembers(r.isPrimary).CountMembers()
	return r
}

// getRequiredWeight returns the least weight of a value's dealers.
func (r *dealerRanking) getRequiredWeight() committee.Weight {
	if r.isThreshold {
		return r.committee.GetThreshold()
	}
	return r.committee.GetQuorum()
}

// isPrimary selects the members that deal whatever the others do. No other dealing can displace theirs from a value.
func (r *dealerRanking) isPrimary(member int) bool {
	return r.weightsAbove[member] < r.committee.GetThreshold()
}

// isCandidate selects the members that deal when primary dealers are missing. The honest ones among them weigh at least t.
func (r *dealerRanking) isCandidate(member int) bool {
	return r.weightsAbove[member] < r.committee.GetThreshold()+r.committee.GetFaultLimit()
}

// isAsked reports whether member ranks at least as high as lastDealer. Every member does if lastDealer is 0.
func (r *dealerRanking) isAsked(member, lastDealer int) bool {
	return lastDealer == 0 || r.weightsAbove[member] <= r.weightsAbove[lastDealer]
}

// findLastDealer returns the member with which the selected members reach the weight t, in the order of their ranks.
// It is 0 if they do not, and with all dealers.
func (r *dealerRanking) findLastDealer(isSelected func(member int) bool) int {
	missingWeight := r.committee.GetThreshold()
	for _, member := range r.order {
		if !isSelected(member) {
			continue
		}
		missingWeight -= r.committee.GetWeight(member)
		if missingWeight <= 0 {
			return member
		}
	}
	return 0
}

// findLastAuthor is findLastDealer for the authors of dealings, which ascend.
func (r *dealerRanking) findLastAuthor(dealings []*Message) int {
	return r.findLastDealer(func(member int) bool {
		_, isFound := slices.BinarySearchFunc(dealings, member, compareAuthor)
		return isFound
	})
}

// selectAsked returns the dealings whose authors rank at least as high as lastDealer.
func (r *dealerRanking) selectAsked(dealings []*Message, lastDealer int) []*Message {
	if lastDealer == 0 {
		return dealings
	}
	return slices.DeleteFunc(slices.Clone(dealings), func(dealing *Message) bool { return !r.isAsked(dealing.Author, lastDealer) })
}

// removeSurplus returns the highest-ranked dealings that reach the weight t, or with all dealers every dealing.
func (r *dealerRanking) removeSurplus(dealings []*Message) []*Message {
	return r.selectAsked(dealings, r.findLastAuthor(dealings))
}

// listAbsent returns the ascending positions of the members that were asked to deal, but are no dealers. If the dealers weigh
// less than t, all candidates were asked.
func (r *dealerRanking) listAbsent(isDealer func(member int) bool) []int {
	lastDealer := r.findLastDealer(isDealer)
	return slices.Collect(r.committee.SelectMembers(func(member int) bool {
		return !isDealer(member) && r.isAsked(member, lastDealer) && (lastDealer != 0 || r.isCandidate(member))
	}).All())
}
