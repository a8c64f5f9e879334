package committee_test

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
)

func drawCommittee(t *rapid.T) *committee.Committee {
	var weights []committee.Weight
	for _, weight := range rapid.SliceOfN(rapid.IntRange(1, 9), 4, 40).Draw(t, "weights") {
		weights = append(weights, committee.Weight(weight))
	}
	return committee.New(weights, committee.Weight(rapid.IntRange(2, 4).Draw(t, "threshold")))
}

func TestEqualWeightsGiveTheAnnouncementsLimits(t *testing.T) {
	for size := 4; size <= 1000; size++ {
		announcement := &chain.Announcement{Members: make([]chain.Validator, size), Threshold: size / 2}
		c := committee.FromAnnouncement(announcement)
		if int(c.GetFaultLimit()) != announcement.FaultLimit() || int(c.GetQuorum()) != announcement.Quorum() || int(c.GetThreshold()) != size/2 {
			t.Fatalf("%d members have f=%d, q=%d and t=%d, unlike their announcement", size, c.GetFaultLimit(), c.GetQuorum(), c.GetThreshold())
		}
	}
	if majority := committee.NewEqual(150, 52).GetMajority(); majority != 76 {
		t.Errorf("the majority of 150 is %d, expected 76", majority)
	}
}

func TestSharesAreConsecutiveAndHaveOneHolder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := drawCommittee(t)
		next := committee.ShareIndex(1)
		for member := 1; member <= c.CountMembers(); member++ {
			first, last := c.GetShares(member)
			if first != next || committee.Weight(last-first+1) != c.GetWeight(member) {
				t.Fatalf("member %d of weight %d has shares %d to %d, expected them from %d", member, c.GetWeight(member), first, last, next)
			}
			for ; next <= last; next++ {
				if holder, found := c.FindHolder(next); !found || holder != member {
					t.Fatalf("share %d has holder %d, expected %d", next, holder, member)
				}
			}
		}
		for _, share := range []committee.ShareIndex{-1, 0, next} {
			if holder, found := c.FindHolder(share); found {
				t.Fatalf("share %d has holder %d, expected none", share, holder)
			}
		}
	})
}

func TestSetMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := drawCommittee(t)
		set, expected := c.NewSet(), map[int]bool{}
		for _, member := range rapid.SliceOf(rapid.IntRange(1, c.CountMembers())).Draw(t, "members") {
			wasPresent := expected[member]
			if rapid.IntRange(0, 3).Draw(t, "operation") > 0 {
				expected[member] = true
				if set.Add(member) == wasPresent {
					t.Fatalf("Add(%d) returned %t", member, wasPresent)
				}
			} else if delete(expected, member); set.Remove(member) != wasPresent {
				t.Fatalf("Remove(%d) returned %t", member, !wasPresent)
			}
		}
		var weight committee.Weight
		for member := range expected {
			weight += c.GetWeight(member)
		}
		total := c.GetTotalWeight()
		for _, actual := range []*committee.Set{set, c.DecodeSet(append(set.Encode(), 0xff))} {
			if members := slices.Collect(actual.All()); !slices.Equal(members, slices.Sorted(maps.Keys(expected))) || actual.CountMembers() != len(expected) {
				t.Fatalf("the set has %d members %v, expected %v", actual.CountMembers(), members, expected)
			}
			limits := []bool{actual.ExceedsFaultLimit(), actual.HasMajority(), actual.HasQuorum(), actual.CanSign()}
			if actual.GetWeight() != weight || !slices.Equal(limits, []bool{3*weight >= total, 2*weight > total, 3*weight > 2*total, weight >= c.GetThreshold()}) {
				t.Fatalf("a set of weight %d of %d reports weight %d and limits %v", weight, total, actual.GetWeight(), limits)
			}
		}
	})
}

// A sample of weight w must count like w samples of weight 1.
func TestOrderStatisticsMatchRepeatedSamples(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var samples []committee.Sample[int]
		var ascending []int
		for _, value := range rapid.SliceOfN(rapid.IntRange(-5, 5), 1, 12).Draw(t, "values") {
			weight := rapid.IntRange(1, 5).Draw(t, "weight")
			samples = append(samples, committee.Sample[int]{Value: value, Weight: committee.Weight(weight)})
			ascending = append(ascending, slices.Repeat([]int{value}, weight)...)
		}
		slices.Sort(ascending)
		for weight := 1; weight <= len(ascending); weight++ {
			if value, _ := committee.FindHighestReached(samples, committee.Weight(weight)); value != ascending[len(ascending)-weight] {
				t.Fatalf("weight %d reaches %d in %v", weight, value, ascending)
			}
		}
		if value, found := committee.FindHighestReached(samples, committee.Weight(len(ascending)+1)); found {
			t.Fatalf("more than the total weight reaches %d, expected no value", value)
		}
		if median, _ := committee.FindLowerMedian(samples); median != ascending[(len(ascending)-1)/2] {
			t.Fatalf("the lower median of %v is %d", ascending, median)
		}
	})
}
