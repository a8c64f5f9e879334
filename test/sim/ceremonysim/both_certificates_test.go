package ceremonysim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// f members receive no precommit or confirmation until they have aborted, and a malicious member confirms and aborts.
// Random scenarios reach that in about one run of 1,000.
func TestSuccessReplacesFailureAfterDoubleSignature(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 8}, func(seed uint64, counters sim.Counters) error {
		s := newTimedSimulation(seed, committeeSpec{memberCount: selectSmallSize(seed), timeout: mediumTimeout}, defaultTiming, counters)
		members := s.drawMembers(s.faultLimit + 1)
		s.getNode(members[0]).makeMalicious(abortAfterConfirmation)
		s.isDropUnnoticed = true
		s.dropRules = append(s.dropRules, func(recipient int, message *ceremony.Message) bool {
			return slices.Contains(members[1:], recipient) && (message.Kind == ceremony.KindPrecommit || message.Kind == ceremony.KindConfirmation)
		})
		s.runPastDeadline(2 * time.Minute)
		if state := s.getNode(members[1]).getReport().Status.State; state != api.StateFailed {
			s.reportViolation("member %d is %s, expected failed", members[1], state)
		}
		s.dropRules = nil
		s.requireLateShares(nil)
		s.checkTranscripts()
		return cmp.Or(s.violation, counters.RequireCoverage(1, pathBothCertificates, evidencePathPrefix+"conflicting_signatures"))
	})
}
