package beaconsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestClockThatIsAheadCausesFewRequests(t *testing.T) {
	const seconds, maxRequestsPerSecond = 60, 150
	w, members := newLinkedWorld(14, 14)
	w.startEpoch(members, time.Second)
	require.NoError(t, w.run(5*time.Second))
	members[0].stepClock(50 * time.Second)
	require.NoError(t, w.run(seconds*time.Second))
	if rate := sumCounters(members[:1]).Requests / seconds; rate > maxRequestsPerSecond {
		t.Errorf("the node sent %d requests per second, expected at most %d", rate, maxRequestsPerSecond)
	}
}

func TestMemberWithOnlyAnInboundLinkSigns(t *testing.T) {
	runRelayedBeacon := func(isInbound bool) error {
		w := newWorld(1, map[string]int{}, 5)
		relay, members := w.nodes[0], w.nodes[1:]
		w.addLink(members[0], relay, true)
		if isInbound {
			w.addLink(relay, members[1], true)
		} else {
			w.addLink(members[1], relay, true)
		}
		w.blockConnections(members, func(_, _ int) bool { return true })
		applyToEach(members[2:], (*node).crash, nil)
		w.startEpoch(members, time.Second)
		require.NoError(t, w.err)
		err := w.run(time.Minute)
		if len(w.produced) == 0 {
			return fmt.Errorf("no round exists at %v, expected at least one", w.Elapsed())
		}
		require.NoError(t, err)
		return nil
	}
	require.NoError(t, runRelayedBeacon(false))
	require.KnownBug(t, "rounds-4", runRelayedBeacon(true))
}
