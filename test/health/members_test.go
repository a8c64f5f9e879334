//go:build e2e

package health_test

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
)

// slowBurn takes 10 minutes per dealing, and almost no CPU time.
var slowBurn = []string{"--burn", "6s", "--cpu-limit", "0.01"}

func (n *network) waitForProblems(expected ...api.MemberProblem) {
	n.t.Helper()
	n.waitForView(n.subject, 1, fmt.Sprintf("the problems %q", expected), func(view api.Epoch) bool { return hasProblems(view, expected) })
}

// hasProblems reports whether the first members have the expected problems, and the others none.
func hasProblems(view api.Epoch, expected []api.MemberProblem) bool {
	padded := make([]api.MemberProblem, len(view.Members))
	copy(padded, expected)
	return slices.EqualFunc(view.Members, padded, func(member api.MemberProgress, problem api.MemberProblem) bool { return member.Problem == problem })
}

func announceToFaultyMembers(n *network) {
	expected := []api.MemberProblem{
		api.ProblemUnreachable, api.ProblemAnnouncementMissing, api.ProblemAnnouncementMismatch, api.ProblemEncryptionKeyMismatch, api.ProblemCPUInsufficient,
	}
	announcement := newAnnouncement(1, n.Nodes, 20*time.Minute, time.Hour)
	other, err := tuvara.GenerateKey(filepath.Join(n.Directory, "other.key"))
	require.NoError(n.t, err)
	announcement.Members[3].EncryptionKey = other.EncryptionKey
	n.Launcher.Kill(n.Nodes[0])
	n.restartNode(n.Nodes[4], slowBurn...)
	n.announceEpoch(newAnnouncement(1, n.Nodes, 21*time.Minute, time.Hour), n.Nodes[2])
	n.announceEpoch(announcement, n.Nodes[3:]...)
	n.waitForProblems(expected...)
	// The member without the announcement closes each connection after 20 s.
	stableUntil := time.Now().Add(45 * time.Second)
	n.waitForView(n.subject, 1, "stable problems", func(view api.Epoch) bool {
		if !hasProblems(view, expected) {
			n.t.Fatalf("the members changed to %+v", view.Members)
		}
		return time.Now().After(stableUntil)
	})
	if status := n.getStatus(n.subject); status.OnTime {
		n.t.Errorf("on_time is true after 45 s: %s", status.Summary)
	}
	n.expectConditions(api.ConditionQuorumAtRisk)

	// Three problems leave a quorum.
	n.announceEpoch(announcement, n.Nodes[1])
	n.restartNode(n.Nodes[4])
	n.waitForProblems(expected[0], "", expected[2], expected[3])
	n.waitForCodes(n.subject)
	n.cancelEpoch(1, n.Nodes[1:]...)
	n.startNodes(n.Nodes...)
}

// moveMemberDuringCeremony leaves a quorum of members connected, but not of voters.
func moveMemberDuringCeremony(n *network) {
	stopped, moved := n.Nodes[0], n.Nodes[1]
	n.Launcher.Kill(stopped, moved)
	announcement := newAnnouncement(1, n.Nodes, 0, time.Hour)
	n.announceEpoch(announcement, n.Nodes[2:]...)
	n.restartWithEmptyDisk(moved)
	n.announceEpoch(announcement, moved)
	n.waitForProblems(api.ProblemUnreachable, api.ProblemNotVoting)
	n.expectConditions(api.ConditionQuorumAtRisk)
	n.startNodes(stopped)
	n.announceEpoch(announcement, stopped)
	n.waitForState(moved, 1, api.StateSucceeded)
}

func silenceMembersDuringBurn(n *network, silence, repair func(...manifest.Node)) {
	for _, node := range n.Nodes {
		n.restartNode(node, slowBurn...)
	}
	n.announceEpoch(newAnnouncement(1, n.Nodes, 0, 5*time.Hour), n.Nodes...)
	// Idle connections suspend their heartbeats after 30 s.
	n.waitForView(n.subject, 1, "verified for 40 s", func(view api.Epoch) bool {
		return view.Phase == api.PhaseVerifying && time.Since(view.Timeline[len(view.Timeline)-1].At) > 40*time.Second
	})
	silence(n.Nodes[:4]...)
	n.expectConditions(api.ConditionQuorumUnreachable)
	n.waitForProblems(slices.Repeat([]api.MemberProblem{api.ProblemUnreachable}, 4)...)
	repair(n.Nodes[:4]...)
}

func cutOffMembersDuringBurn(n *network) {
	silenceMembersDuringBurn(n, func(nodes ...manifest.Node) {
		var rules []string
		for _, node := range nodes {
			address := netip.MustParseAddrPort(node.APIAddress)
			rules = append(rules, fmt.Sprintf("ip daddr %s tcp dport != %d drop", address.Addr(), address.Port()))
		}
		require.NoError(n.t, namespace.Root.SetInputRules(n.t.Context(), rules...))
	}, func(...manifest.Node) { require.NoError(n.t, namespace.Root.SetInputRules(n.t.Context())) })
}

func pauseSigners(n *network) {
	n.startBeacon(n.Nodes, n.Nodes)
	n.Launcher.Pause(n.Nodes[:3]...)
	n.expectConditions(api.ConditionBeaconStalled)
	expected := "a round needs 3 of its 5 members, and this node reaches 2, itself included; unreachable: " + n.Nodes[0].Validator.ID.Short()
	waitUntil(n.t, "the summary says: "+expected, func() bool { return strings.Contains(n.getStatus(n.subject).Summary, expected) })
	n.Launcher.Resume(n.Nodes[:3]...)
}

// stopMembersAfterDealing stops one member, and leaves another too slow for its report.
func stopMembersAfterDealing(n *network) {
	n.restartNode(n.Nodes[0], slowBurn...)
	n.restartNode(n.Nodes[1], slowBurn...)
	n.announceEpoch(newAnnouncement(1, n.Nodes, 0, 25*time.Second), n.Nodes...)
	n.waitForView(n.subject, 1, "three reports", func(view api.Epoch) bool { return view.CountMembers().Reported == 3 })
	n.Launcher.Kill(n.Nodes[0])
	expectExplanation := func() {
		n.t.Helper()
		view, expected := n.waitForState(n.subject, 1, api.StateFailed), []chain.ValidatorID{n.Nodes[0].Validator.ID, n.Nodes[1].Validator.ID}
		if !slices.Equal(view.Missing, expected) || !strings.Contains(view.Reason, "reports of 3 of 5 members, and 4 are required; missing: "+expected[0].Short()) {
			n.t.Errorf("missing is %s with reason %q, expected %s", view.Missing, view.Reason, expected)
		}
	}
	expectExplanation()
	n.expectConditions(api.ConditionEpochWithoutKey)
	n.startNodes(n.Nodes...)
	n.cancelEpoch(1, n.Nodes...)
	expectExplanation()
	n.restartNode(n.subject)
	expectExplanation()
}

// loseDiskBeforeEpochStart leaves only a non-member running, which has the certificate and no transcript.
func loseDiskBeforeEpochStart(n *network) {
	announcement := newAnnouncement(1, n.Nodes[1:], 0, time.Hour)
	n.announceEpoch(announcement, n.Nodes...)
	n.waitForState(n.Nodes[0], 1, api.StateCertified)
	n.Launcher.Kill(n.others[1:]...)
	n.restartWithEmptyDisk(n.subject)
	n.announceEpoch(announcement, n.subject)
	n.expectConditions(api.ConditionShareMissing)
	n.startNodes(n.Nodes...)
}

func restartAmongMembersWithoutAnnouncement(n *network) {
	announcement := newAnnouncement(1, n.Nodes, 0, time.Hour)
	n.announceEpoch(announcement, n.subject)
	n.restartNode(n.subject)
	// Until the mesh has dialed enough members, quorum_unreachable hides both conditions.
	n.waitForProblems(slices.Repeat([]api.MemberProblem{api.ProblemAnnouncementMissing}, len(n.others))...)
	n.expectConditions(api.ConditionQuorumAtRisk, api.ConditionCatchingUp)
	require.NoError(n.t, n.newClient(n.subject).CheckReady(n.t.Context()))
	n.announceEpoch(announcement, n.others...)
}

// stopMembersByWeight has seven members of weight 16: a quorum is 11, and the threshold 6. The subject is the last one.
func stopMembersByWeight(n *network) {
	heavy, light := n.Nodes[:2], n.Nodes[2:6]
	newWeightedAnnouncement := func(epoch uint64, leadTime time.Duration) *chain.Announcement {
		announcement := newAnnouncement(epoch, n.Nodes, leadTime, 15*time.Second)
		announcement.ProtocolVersion = chain.ProtocolVersion3
		announcement.Weights = []int{5, 5, 1, 1, 1, 1, 2}
		return announcement
	}
	n.Launcher.Kill(light...)
	first := newWeightedAnnouncement(1, 0)
	n.announceEpoch(first, heavy[0], heavy[1], n.subject)
	n.waitForRound(n.subject, 1)
	n.waitForCodes(n.subject)

	n.startNodes(light...)
	n.announceEpoch(first, light...)
	for _, node := range light {
		n.waitForState(node, 1, api.StateSucceeded)
	}
	n.Launcher.Kill(heavy...)
	n.expectNamedMembers(api.ConditionThresholdAtRisk, "hold 6; unreachable or without a share: ", heavy)
	n.announceEpoch(newWeightedAnnouncement(2, time.Hour), n.Nodes[2:]...)
	expected := "reaches 6 of the 16 shares of epoch 2, itself included; the ceremony needs 11"
	waitUntil(n.t, "a condition says: "+expected, func() bool {
		return slices.ContainsFunc(n.getStatus(n.subject).Conditions, func(c api.Condition) bool { return strings.Contains(c.Message, expected) })
	})
	n.cancelEpoch(2, n.Nodes[2:]...)
	n.startNodes(heavy...)
}
