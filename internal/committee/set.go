package committee

import (
	"iter"
	"slices"
)

// Set holds members of one committee, and knows their weight in constant time.
type Set struct {
	committee *Committee
	// bitmap has bit i%8 of byte i/8 set for member i+1.
	bitmap []byte
	count  int
	weight Weight
}

// NewSet returns the set of members.
func (c *Committee) NewSet(members ...int) *Set {
	set := &Set{committee: c, bitmap: make([]byte, (c.CountMembers()+7)/8)}
	for _, member := range members {
		set.Add(member)
	}
	return set
}

// SelectMembers returns the set of the members that satisfy a condition.
func (c *Committee) SelectMembers(condition func(member int) bool) *Set {
	set := c.NewSet()
	for member := 1; member <= c.CountMembers(); member++ {
		if condition(member) {
			set.Add(member)
		}
	}
	return set
}

// DecodeSet reverses [Set.Encode]. It takes missing bytes as zero, and ignores bits that stand for no member.
func (c *Committee) DecodeSet(bitmap []byte) *Set {
	return c.SelectMembers(func(member int) bool { return hasBit(bitmap, member-1) })
}

func hasBit(bitmap []byte, index int) bool {
	return index >= 0 && index/8 < len(bitmap) && bitmap[index/8]&(1<<(index%8)) != 0
}

// Encode returns a bitmap in which bit i%8 of byte i/8 stands for member i+1.
func (s *Set) Encode() []byte { return slices.Clone(s.bitmap) }

// Contains is false for a number that is no member's position.
func (s *Set) Contains(member int) bool { return hasBit(s.bitmap, member-1) }

// Add inserts a member of the committee, and reports whether it was absent.
func (s *Set) Add(member int) bool {
	if s.Contains(member) {
		return false
	}
	s.weight += s.committee.GetWeight(member)
	s.count++
	s.bitmap[(member-1)/8] |= 1 << ((member - 1) % 8)
	return true
}

// Remove deletes a member, and reports whether it was present.
func (s *Set) Remove(member int) bool {
	if !s.Contains(member) {
		return false
	}
	s.weight -= s.committee.GetWeight(member)
	s.count--
	s.bitmap[(member-1)/8] &^= 1 << ((member - 1) % 8)
	return true
}

// All yields the members in ascending order.
func (s *Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for member := 1; member <= s.committee.CountMembers(); member++ {
			if s.Contains(member) && !yield(member) {
				return
			}
		}
	}
}

// CountMembers returns the size of the set. It suits costs and displays, but no decision.
func (s *Set) CountMembers() int { return s.count }

// GetWeight returns the sum of the members' weights.
func (s *Set) GetWeight() Weight { return s.weight }

// ExceedsFaultLimit reports whether the set must contain an honest member.
func (s *Set) ExceedsFaultLimit() bool { return s.weight > s.committee.GetFaultLimit() }

// HasMajority reports whether the set weighs more than all other members.
func (s *Set) HasMajority() bool { return s.weight >= s.committee.GetMajority() }

// HasQuorum reports whether the set weighs at least q.
func (s *Set) HasQuorum() bool { return s.weight >= s.committee.GetQuorum() }

// CanSign reports whether the set holds at least t shares.
func (s *Set) CanSign() bool { return s.weight >= s.committee.GetThreshold() }
