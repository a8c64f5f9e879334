package chainstate_test

import (
	"flag"
	"math/big"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
)

var searchDepth = flag.Int("search.depth", 3, "steps in each branch of TestAttackerChoosesNoMemberAndNoKnownValue")

// searchParameters keep each step to a few blocks.
var searchParameters = chainstate.Parameters{
	ProtocolVersion: chain.ProtocolVersion2,
	CommitteeSize:   4, RotationBlockCount: 3, LeadTime: time.Minute, CeremonyTimeout: 4 * time.Minute, HaltThreshold: 2 * time.Minute,
	ValueTimeout: 2 * time.Minute,
}

// The attacker proposes every block. It has operators 0, 1 and 7, and at most a third of the stake. Each step reports
// whether it applies.
var searchSteps = map[string]func(*checkedChain) bool{
	"round": func(c *checkedChain) bool {
		c.commitCheckedBlock(time.Second, c.IncludeOldestRound)
		return true
	},
	"all-rounds": func(c *checkedChain) bool {
		c.commitCheckedBlock(time.Second, c.IncludeRounds)
		return true
	},
	"own-votes": func(c *checkedChain) bool {
		for _, index := range []int{0, 0, 1, 7} {
			c.commitCheckedBlock(2*time.Minute, c.NewVote(index, chainstate.ValueTimeout))
		}
		return true
	},
	"honest-votes": func(c *checkedChain) bool {
		for index := 2; index < 6; index++ {
			c.commitCheckedBlock(2*time.Minute, c.newHonestVote(index))
		}
		return true
	},
	"move-stake": func(c *checkedChain) bool {
		c.commitCheckedBlock(time.Second, func() error {
			c.Stakes["operator-0"], c.Stakes["operator-1"] = big.NewInt(1), big.NewInt(99)
			return c.Join(7, 150)
		}, func() error { return c.Leave("operator-1") }, func() error {
			return c.ReplaceKey("operator-0", chaintest.SignRegistration(c.T, 100, "operator-0"))
		})
		return true
	},
	"adopt": func(c *checkedChain) bool { return c.decideAfter(c.IncludeSuccess, time.Second) },
	"fail": func(c *checkedChain) bool {
		return c.decideAfter(c.IncludeFailure, 2*time.Minute, 2*time.Minute, 2*time.Minute)
	},
	"halted": func(c *checkedChain) bool { return c.decideAfter(c.IncludeFailure, time.Hour) },
}

func (c *checkedChain) decideAfter(includeCertificate func() error, intervals ...time.Duration) bool {
	if c.ReadStatus().FindUndecidedEpoch() == nil {
		return false
	}
	for _, interval := range intervals[1:] {
		c.commitCheckedBlock(interval)
	}
	c.commitCheckedBlock(intervals[0], includeCertificate)
	return true
}

type searchCounts struct{ branches, replacements, reassignments int }

func (s *searchCounts) searchBranches(c *checkedChain, depth int) {
	for name, applyStep := range searchSteps {
		fork := c.fork(name)
		if !applyStep(fork) {
			continue
		}
		s.branches++
		s.replacements += fork.replacementCount - c.replacementCount
		s.reassignments += min(1, fork.reassignedCount-c.reassignedCount)
		if depth > 1 {
			s.searchBranches(fork, depth-1)
		}
	}
}

// The search tries every sequence of steps, from each stage of a handover. checkedChain states what must hold: the
// attacker can only move on to the next committee of a fixed sequence, and only exchange a value for a secret one, both
// after an honest validator has lacked a round.
func TestAttackerChoosesNoMemberAndNoKnownValue(t *testing.T) { searchAttacks(t, searchParameters) }

// The same search with the weighted draw of version 3.
func TestAttackerChoosesNoSeatAndNoKnownValue(t *testing.T) {
	parameters := searchParameters
	parameters.ProtocolVersion, parameters.CommitteeSize = chain.ProtocolVersion3, 13
	searchAttacks(t, parameters)
}

func searchAttacks(t *testing.T, parameters chainstate.Parameters) {
	for stageCount, stage := range []string{"serving", "selecting", "announced", "two keys"} {
		t.Run(stage, func(t *testing.T) {
			t.Parallel()
			c := newCheckedChain(chaintest.NewChain(t, 7, parameters))
			for _, transaction := range []func() error{c.IncludeSuccess, c.IncludeRounds, c.IncludeRounds, c.IncludeSuccess}[:stageCount+1] {
				c.commitCheckedBlock(time.Second, transaction)
			}
			var counts searchCounts
			counts.searchBranches(c, *searchDepth)
			t.Logf("%+v", counts)
			if counts.replacements == 0 || counts.reassignments == 0 {
				t.Errorf("the search has %+v, expected some of each", counts)
			}
		})
	}
}
