//go:build e2e

package health_test

import (
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

func (n *network) releaseRound(epoch, round uint64, nodes ...manifest.Node) {
	n.t.Helper()
	for _, node := range nodes {
		_, err := n.newClient(node).ReleaseRound(n.t.Context(), epoch, round)
		require.NoError(n.t, err)
	}
}

// stallReleasedRounds stalls a chain-paced epoch before and after its start, and halts its chain in between.
func stallReleasedRounds(n *network) {
	announcement := newAnnouncement(1, n.others, 0, time.Hour)
	announcement.BeaconPeriod = chain.ChainPaced
	n.announceEpoch(announcement, n.Nodes...)
	n.waitForState(n.subject, 1, api.StateCertified)
	releasedAt := time.Now()
	n.releaseRound(1, 1, n.subject)
	n.waitForCodes(n.subject, api.ConditionBeaconStalled)
	if elapsed := time.Since(releasedAt); elapsed < 15*time.Second {
		n.t.Errorf("beacon_stalled appeared after %s, expected at least 15s", elapsed)
	}

	n.releaseRound(1, 1, n.others...)
	n.waitForRound(n.subject, 1)
	haltedAt := time.Now()
	waitUntil(n.t, "the chain has been halted for 20 s", func() bool {
		if status := n.getStatus(n.subject); !status.OnTime || len(status.PendingConditions) > 0 || *status.LatestRound != (api.RoundSummary{Round: 1}) {
			n.t.Fatalf("status is %+v, expected no condition and round 1 without a time", status)
		}
		return time.Since(haltedAt) > 20*time.Second
	})
	n.expectNoConditionLogged(n.others)

	n.Launcher.Kill(n.others[1:]...)
	n.releaseRound(1, 2, n.others[0], n.subject)
	n.expectConditions(api.ConditionBeaconStalled)
	n.waitForCodes(n.others[0], api.ConditionBeaconStalled)
	n.startNodes(n.others...)
	n.releaseRound(1, 2, n.others...)
}

func stopOutgoingCommittee(n *network) {
	outgoing, incoming := n.Nodes[:4], n.Nodes[4:]
	n.startBeacon(outgoing, n.Nodes)
	n.announceEpoch(newAnnouncement(2, incoming, 0, 10*time.Second), n.Nodes...)
	n.Launcher.Kill(outgoing...)
	n.waitForRound(n.subject, 2)
	n.expectConditions(api.ConditionRoundsMissing)
	n.startNodes(outgoing...)
}
