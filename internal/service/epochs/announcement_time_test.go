package epochs

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestOnlyPeersClocksShowThatSuccessorWasStoredOnTime(t *testing.T) {
	for name, test := range map[string]struct {
		offsets       []time.Duration
		mayEndEarlier bool
	}{
		"no peers":         {nil, true},
		"own clock behind": {[]time.Duration{time.Hour, time.Hour, time.Hour}, true},
		"f peers agree":    {[]time.Duration{0}, true},
		"half agree":       {[]time.Duration{0, 0, time.Hour, time.Hour}, true},
		"most agree":       {[]time.Duration{0, 0, time.Hour}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithNetwork(t, func(t *testing.T, network *testNetwork) {
				node, source := network.nodes[testMemberCount], network.nodes[0]
				network.runEpoch(1, network.nodes)
				node.peerOffsets.Store(new([]time.Duration))
				announcement := network.newAnnouncement(3)
				for _, recipient := range network.nodes {
					requireValue(recipient.Announce(announcement))
				}
				network.restartNode(node)
				node.hasInboundPeer.Store(true)
				node.peerOffsets.Store(&test.offsets)
				advanceClock(2 * time.Minute)
				require.NoError(t, node.PutCertificate(t.Context(), requireValue(source.GetCertificate(3))))
				for range 2 {
					if planned, _ := node.GetSnapshot().ComputePlan(time.Now()).FindEpoch(1); planned.MayEndEarlier != test.mayEndEarlier {
						t.Errorf("MayEndEarlier is %t, expected %t", planned.MayEndEarlier, test.mayEndEarlier)
					}
					network.restartNode(node)
				}
			})
		})
	}
}
