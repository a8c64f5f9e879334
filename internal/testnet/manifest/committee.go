package manifest

import (
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// ValidateCommitteeSize checks that eligibleCount nodes can form a committee of size members.
func ValidateCommitteeSize(size, eligibleCount int) error {
	return validateCommitteeSize(size, eligibleCount, chain.MaxCommitteeSize)
}

func validateCommitteeSize(size, eligibleCount, maxSize int) error {
	if size < chain.MinCommitteeSize || size > maxSize {
		return fmt.Errorf("--committee is %d, expected %d to %d", size, chain.MinCommitteeSize, maxSize)
	}
	if size > eligibleCount {
		return fmt.Errorf("--committee is %d, but only %d validators are eligible", size, eligibleCount)
	}
	return nil
}

// SelectCommittee returns the committee after rotationCount rotations. Each rotation replaces the third
// that has served longest, or as many members as there are eligible non-members.
func (m *Manifest) SelectCommittee(size int, rotationCount uint) ([]Node, error) {
	eligible := slices.DeleteFunc(slices.Clone(m.Nodes), func(node Node) bool { return !node.CommitteeEligible })
	if err := validateCommitteeSize(size, len(eligible), chain.MaxWeightedCommitteeSize); err != nil {
		return nil, err
	}
	replacedCount := min(size/3, len(eligible)-size)
	offset := int(rotationCount%uint(len(eligible))) * replacedCount
	members := make([]Node, size)
	for index := range members {
		members[index] = eligible[(offset+index)%len(eligible)]
	}
	return members, nil
}

// Subtract returns the nodes whose ID is not in excluded, in order.
func Subtract(nodes, excluded []Node) []Node {
	excludedIDs := make(map[chain.ValidatorID]bool, len(excluded))
	for _, node := range excluded {
		excludedIDs[node.ID()] = true
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return excludedIDs[node.ID()] })
}
