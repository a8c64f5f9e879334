package ceremonysim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// requireNoOmission runs a committee of 31 with each protocol version.
func requireNoOmission(t *testing.T, prepare func(*simulation)) {
	for _, version := range listProtocolVersions() {
		t.Run(fmt.Sprint("version_", version), func(t *testing.T) {
			s := newTimedSimulation(0, committeeSpec{protocolVersion: version, memberCount: 31, timeout: fullTimeout}, defaultTiming, sim.Counters{})
			prepare(s)
			result := s.measureRun()
			require.NoError(t, result.violation)
			if result.omittedDealerCount > 0 || result.omittedComplaintCount > 0 {
				t.Errorf("%d healthy dealers are absent and %d cheating dealers are qualified, expected none",
					result.omittedDealerCount, result.omittedComplaintCount)
			}
		})
	}
}

// The only malicious member deals invalid shares to f members, and omits their complaints from its own value.
func TestProvenDealerCannotKeepItselfQualified(t *testing.T) {
	requireNoOmission(t, func(s *simulation) {
		order := ceremony.ProposerOrder(s.ceremonyID, ceremony.StageReports, s.memberCount)
		cheat := strategy{badShareForMany.name, func(a attack) { a.corruptShares(order[1 : 1+s.faultLimit]) }}
		s.getNode(order[0]).makeMalicious(cheat, censoringProposer, eagerVotes)
	})
}

// The only malicious member proposes the first q dealings without waiting for f members with slower disks.
func TestEarlyProposalOmitsNoHealthyDealer(t *testing.T) {
	requireNoOmission(t, func(s *simulation) {
		for _, n := range s.listLastProposers(s.faultLimit) {
			n.commitLatency = 200 * time.Millisecond
		}
		s.getNode(s.listFirstProposers(ceremony.StageDealings)[0]).makeMalicious(earlyProposer)
	})
}
