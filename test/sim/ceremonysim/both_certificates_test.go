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

// f members receive no precommit or confirmation until they have aborted, and malicious members confirm and abort. The
// first ten seeds have one double signer fewer than both certificates need.
func TestBothCertificatesNeedEnoughDoubleSigners(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 20}, func(seed uint64, counters sim.Counters) error {
		s := newTimedSimulation(seed, committeeSpec{memberCount: selectSmallSize(seed), timeout: mediumTimeout}, defaultTiming, counters)
		doubleSignerCount, expected, paths := s.memberCount/2-s.faultLimit, api.StateTimedOut, []string{evidencePathPrefix + "conflicting_signatures"}
		if seed%20 >= 10 {
			doubleSignerCount, expected, paths = doubleSignerCount+1, api.StateFailed, append(paths, pathBothCertificates)
		}
		members := s.drawMembers(s.faultLimit + doubleSignerCount)
		victims := members[:s.faultLimit]
		for _, member := range members[s.faultLimit:] {
			s.getNode(member).makeMalicious(abortAfterConfirmation)
		}
		s.isDropUnnoticed = true
		s.dropRules = append(s.dropRules, func(recipient int, message *ceremony.Message) bool {
			return slices.Contains(victims, recipient) && (message.Kind == ceremony.KindPrecommit || message.Kind == ceremony.KindConfirmation)
		})
		s.runPastDeadline(2 * time.Minute)
		if state := s.getNode(victims[0]).getReport().Status.State; state != expected || !s.hasSigned(victims[0], ceremony.KindAbort) {
			s.reportViolation("member %d is %s beside %d double signers, expected %s after its abort", victims[0], state, doubleSignerCount, expected)
		}
		s.dropRules = nil
		s.requireLateShares(nil)
		s.checkTranscripts()
		return cmp.Or(s.violation, counters.RequireCoverage(1, paths...))
	})
}
