package beaconsim

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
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

// newProxiedWorld returns four members of which two run. Only a non-member connects them, which dials the last inboundCount.
func newProxiedWorld(inboundCount int) (w *world, proxy *node, members []*node) {
	w = newWorld(1, map[string]int{}, 5)
	proxy, members = w.nodes[0], w.nodes[1:]
	for index, n := range members[:2] {
		if index < 2-inboundCount {
			w.addLink(n, proxy, true)
		} else {
			w.addLink(proxy, n, true)
		}
	}
	w.blockConnections(members, func(_, _ int) bool { return true })
	applyToEach(members[2:], (*node).crash, nil)
	return w, proxy, members
}

func TestMemberWithOnlyAnInboundLinkSigns(t *testing.T) {
	for inboundCount := range 2 {
		w, _, members := newProxiedWorld(inboundCount)
		epoch := w.startEpoch(members, time.Second)
		require.NoError(t, w.run(time.Minute))
		w.requireDelay(t, epoch, 30, w.listHonestRunningNodes(), deliveryTimeout)
		require.NoError(t, w.waitForAllRounds(deliveryTimeout))
	}
}

func TestMembersKeepTheirProvenTimeWithOnlyInboundLinks(t *testing.T) {
	w, _, members := newProxiedWorld(2)
	w.blockConnections(members, func(_, _ int) bool { return false })
	epoch := w.startEpoch(members, time.Second)
	require.NoError(t, w.run(30*time.Second))
	w.blockConnections(members, func(_, _ int) bool { return true })
	w.requireDelay(t, epoch, 60, w.listHonestRunningNodes(), deliveryTimeout)
}

func TestMembersThatHaveOnlyEverHadInboundLinksSign(t *testing.T) {
	w, _, members := newProxiedWorld(2)
	w.startEpoch(members, time.Second)
	require.NoError(t, w.err)
	err := w.run(time.Minute)
	if len(w.produced) > 0 {
		require.NoError(t, err)
	} else {
		err = fmt.Errorf("no round exists at %v, expected at least one", w.Elapsed())
	}
	require.KnownBug(t, "rounds-4", err)
}

// The member's clock jumps ahead, and one malicious peer dials it and agrees: the proxy or the other signer.
func TestOnePeerObtainsNoEarlySignatureOverAnInboundLink(t *testing.T) {
	earlyProxies := strategy{"early proxies", func(n *node, epoch *chainEpoch, _ uint64) (messages []beacon.Message) {
		position, dueRound := epoch.announcement.Position(n.id), epoch.countDueRounds(n.clock.Now())
		for round := dueRound - 8; round <= dueRound; round++ {
			key := epoch.getKey(round)
			messages = append(messages, beacon.Message{Key: key, Kind: beacon.KindRequest, Unconnected: big.NewInt(math.MaxInt64)})
			if slices.Contains(epoch.members, n) {
				messages = append(messages, beacon.Message{Key: key, Kind: beacon.KindProxiedPartial, Signer: position, Partial: epoch.computePartial(key.Round, position)})
			}
		}
		return messages
	}}
	for _, hadMesh := range []bool{false, true} {
		for _, isProxyAhead := range []bool{false, true} {
			w, proxy, members := newProxiedWorld(1)
			w.blockConnections(members, func(_, _ int) bool { return !hadMesh })
			epoch := w.startEpoch(members, time.Second)
			require.NoError(t, w.run(time.Minute))
			w.blockConnections(members, func(_, _ int) bool { return true })
			accomplice := members[0]
			if isProxyAhead {
				accomplice = proxy
			}
			w.addLink(accomplice, members[1], false)
			w.corruptNode(accomplice, earlyProxies, time.Second)
			require.NoError(t, w.run(time.Second))
			accomplice.stepClock(time.Hour)
			members[1].stepClock(time.Hour)
			for range 120 {
				require.NoError(t, w.run(time.Second))
				if round := members[1].highestSignedRound; round > epoch.countDueRounds(w.Now().Add(2*maxClockError)) {
					t.Fatalf("round %d is signed at %v, before it is due", round, w.Elapsed())
				}
			}
		}
	}
}
