package ceremonysim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// runForEachStage passes test the proposer order of a stage. It uses version 1, whose first views follow that order.
func runForEachStage(t *testing.T, test func(s *simulation, stage ceremony.Stage, proposers []int) error) {
	sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
		spec := committeeSpec{protocolVersion: chain.ProtocolVersion, memberCount: 7, timeout: fullTimeout}
		s, stage := newTimedSimulation(seed, spec, defaultTiming, counters), stages[seed%2]
		s.timing.dealingWindow, s.timing.complaintWindow = time.Second, time.Second
		err := test(s, stage, ceremony.ProposerOrder(s.ceremonyID, stage, s.memberCount))
		return cmp.Or(s.violation, err)
	})
}

// Every member precommits in view 0, but no precommit arrives, so a member that then loses its disk cannot recover
// its own. It stays correct for the checks, so a prevote for the other value of view 1 violates its lock.
func TestEmptyDiskRegainsLockFromPrevoteQuorum(t *testing.T) {
	runForEachStage(t, func(s *simulation, stage ceremony.Stage, proposers []int) error {
		target := s.getNode(proposers[len(proposers)-1])
		s.dropRules = append(s.dropRules, func(recipient int, message *ceremony.Message) bool {
			// With the omitted item, the target would refuse the value of view 1 as wasteful even without a lock.
			isOmitted := message.Kind == getItemKind(stage) && message.Author == proposers[1]
			return (message.Kind == ceremony.KindPrecommit && message.Stage == stage && message.View == 0) ||
				(isOmitted && recipient == target.member && s.ledger.highestView == 1)
		})
		s.isDropUnnoticed = true
		s.getNode(proposers[1]).makeMalicious(strategy{censoringProposer.name, func(a attack) {
			a.rewriteKind(ceremony.KindProposal, func(_ int, proposal *ceremony.Message) *ceremony.Message {
				if a.isForged(proposal) {
					return proposal
				}
				return a.forgeProposal(proposal, slices.Delete(slices.Collect(slices.Chunk(proposal.Body, hashSize)), a.member-1, a.member))
			})
			a.observeKind(ceremony.KindProposal, func(proposal *ceremony.Message) {
				if proposal.Stage == stage && proposal.View == 1 {
					s.After(0, func() { target.rollBackDisk(nil, 0) })
				}
			})
		}})
		s.requireSuccess()
		return s.counters.RequireCoverage(1, pathCatchUp, strategyPathPrefix+censoringProposer.name)
	})
}

// One member alone sees the prevote quorum of view 0, and no sync repairs that. An item arrives after view 0, so
// a proposer without the quorum would build another value.
func TestNextProposerLearnsLockWithoutSync(t *testing.T) {
	runForEachStage(t, func(s *simulation, stage ceremony.Stage, proposers []int) error {
		for _, n := range s.nodes {
			n.makeMalicious(withheldFetchReplies)
		}
		// The author of the late item is ready at once, and must not time out before the others are.
		s.timing.dealingWindow = 500 * time.Millisecond
		s.getNode(proposers[3]).delayItem(stage)
		var values []chain.Hash
		hasViewEnded := false
		s.sendHooks = append(s.sendHooks, func(_ *node, message *ceremony.Message) {
			hasViewEnded = hasViewEnded || (message.Kind == ceremony.KindViewChange && message.Stage == stage)
			if message.Kind == ceremony.KindProposal && message.Stage == stage {
				values = append(values, message.Subject)
			}
		})
		s.dropRules = append(s.dropRules, func(recipient int, message *ceremony.Message) bool {
			// With the precommits, the forwarded quorum could decide view 0.
			isPrecommit := message.Kind == ceremony.KindPrecommit && message.Author != proposers[2]
			return message.Stage == stage && (isPrecommit || (message.Kind == ceremony.KindPrevote && !hasViewEnded && recipient != proposers[2]))
		})
		if !s.runUntil(ceremonyStart.Add(time.Minute), func() bool { return len(values) == 2 }) || values[0] != values[1] {
			return fmt.Errorf("the first proposals of stage %d are %v, expected the locked value twice", stage, values)
		}
		return nil
	})
}
