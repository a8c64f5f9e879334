//go:build e2e

package ceremonysim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// The malicious members ask for every later view and vote for no value of the others. So each quorum needs the one member with a slow disk,
// but no view change does.
func TestSlowDiskOfOneNeededVoterCostsFewViews(t *testing.T) {
	for _, version := range listProtocolVersions() {
		for _, commitLatency := range []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second, 5 * time.Second} {
			t.Run(fmt.Sprintf("version_%d/%v", version, commitLatency), func(t *testing.T) {
				t.Parallel()
				s := newTimedSimulation(0, committeeSpec{protocolVersion: version, memberCount: *sizeFlag, timeout: fullTimeout}, defaultTiming, sim.Counters{})
				for _, n := range s.nodes[:s.faultLimit] {
					n.makeMalicious(withheldVotes, viewInflation, uselessFirstPrevotes)
				}
				s.nodes[s.faultLimit].commitLatency = commitLatency
				result := s.measureRun()
				t.Logf("excess %v, view %d", result.excess, result.highestView)
				require.NoError(t, result.violation)
				if limit := 10*time.Second + 30*commitLatency; result.highestView > 12 || result.excess > limit {
					t.Errorf("expected a decision by view 12, and an excess of at most %v", limit)
				}
			})
		}
	}
}
