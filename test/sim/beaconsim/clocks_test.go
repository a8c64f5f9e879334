package beaconsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/timing"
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
	require.NoError(t, runRelayedBeacon(true))
}

func TestInboundLinksDoNotShortenTheWaitForClocks(t *testing.T) {
	w := newWorld(1, map[string]int{}, 9)
	relays, members := w.nodes[:5], w.nodes[5:]
	for _, relay := range relays {
		for _, member := range members {
			w.addLink(relay, member, true)
		}
	}
	w.blockConnections(members, func(_, _ int) bool { return true })
	w.startEpoch(members, time.Second)
	require.NoError(t, w.run(timing.RedialTime-w.Elapsed()))
	if count := sumCounters(members).Signed; count > 0 {
		t.Fatalf("%d partial signatures exist at %v, expected 0", count, w.Elapsed())
	}
	require.NoError(t, w.run(timing.RedialTime))
	if len(w.produced) == 0 {
		t.Fatalf("no round exists at %v, expected at least one", w.Elapsed())
	}
}
