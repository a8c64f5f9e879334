//go:build e2e

package health_test

import (
	"strings"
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

// expectNamedMembers checks the subject's only condition, whose message must end with prefix and the IDs of members.
func (n *network) expectNamedMembers(code api.ConditionCode, prefix string, members []manifest.Node) {
	n.t.Helper()
	n.expectConditions(code)
	var names []string
	for _, member := range members {
		names = append(names, member.Validator.ID.Short())
	}
	message := n.getStatus(n.subject).Conditions[0].Message
	if expected := prefix + strings.Join(names, " "); !strings.HasSuffix(message, expected) {
		n.t.Errorf("the message is %q, expected the end %q", message, expected)
	}
}

// withholdReleases leaves all members connected, and releases a round on two of the three that it needs.
func withholdReleases(n *network) {
	announcement := newAnnouncement(1, n.Nodes, 0, time.Hour)
	announcement.BeaconPeriod = chain.ChainPaced
	n.announceEpoch(announcement, n.Nodes...)
	n.waitForState(n.subject, 1, api.StateSucceeded)
	n.releaseRound(1, 1, n.others[3], n.subject)
	n.expectNamedMembers(api.ConditionBeaconStalled, "which their chain nodes may not have released: ", n.others[:3])
	n.releaseRound(1, 1, n.others...)
}

// loseSigners leaves exactly the threshold: one member is connected without its share, and another is down.
func loseSigners(n *network) {
	n.restartNode(n.others[0], slowBurn...)
	n.startBeacon(n.Nodes, n.Nodes)
	n.Launcher.Kill(n.others[1])
	n.expectNamedMembers(api.ConditionThresholdAtRisk, "hold 3; unreachable or without a share: ", n.others[:2])
	n.restartNode(n.others[0])
	n.startNodes(n.others[1])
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
