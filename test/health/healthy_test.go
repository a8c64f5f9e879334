//go:build e2e

package health_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
)

// runIsolated gives the network a file system of its own, because other tests can stall a shared disk for longer than a short
// ceremony's timeout.
func runIsolated(t *testing.T, options localnet.Options, test func(*network)) {
	prepareTest(t)
	localnet.RunInNamespaces(t, func() {
		localnet.BuildBinary(t)
		// Every later t.TempDir is in the same parent directory.
		directory := filepath.Dir(t.TempDir())
		require.NoError(t, namespace.MountSmallDisk(directory, 4<<30))
		t.Cleanup(func() { require.NoError(t, namespace.UnmountSmallDisk(directory)) })
		runNetwork(t, options, func(n *network) {
			defer n.logCommitTimesOnFailure()
			test(n)
		})
	})
}

func (n *network) logCommitTimesOnFailure() {
	if !n.t.Failed() {
		return
	}
	for _, query := range []string{
		"rate(tuvara_store_commit_seconds_total[1h]) / rate(tuvara_store_commits_total[1h])", "max_over_time(tuvara_store_running_commit_seconds[1h])",
	} {
		series, err := n.prometheus.querySeries(query)
		n.t.Logf("%s is %s with error %v", query, series, err)
	}
}

// The chain changes to protocol version 2, and then to chain-paced epochs.
// In each epoch two members are offline, one node restarts on another IP during the ceremony, and one publishes a record.
func TestHealthyNetworkRaisesNothing(t *testing.T) {
	const epochCount, committeeSize, epochLength = 20, 10, 6 * time.Second
	const version1Count, clockPacedCount, roundsPerEpoch = 6, 10, 5
	runIsolated(t, localnet.Options{NodeCount: 16, Burn: 2 * time.Millisecond}, func(n *network) {
		nodes := slices.Clone(n.Nodes)
		// The first nodes never restart, so that nothing resets their delays.
		stable := nodes[:4]
		for _, node := range stable {
			n.startProxy(node.SpareAddress, node.PeerAddress, func() bool { return true })
		}
		var announcements []*chain.Announcement
		ticker := time.NewTicker(epochLength)
		defer ticker.Stop()
		for index := range epochCount {
			members, err := n.files.SelectCommittee(committeeSize, uint(index))
			require.NoError(t, err)
			offline := manifest.Subtract(members, stable)[:2]
			n.Launcher.Kill(offline...)
			running := manifest.Subtract(nodes, offline)
			n.startNodes(running...)
			announcements = append(announcements, newAnnouncement(uint64(index+1), members, 0, epochLength))
			switch {
			case index < version1Count:
				announcements[index].ProtocolVersion = 1
				announcements[index].BeaconPeriod = 0
			case index >= clockPacedCount:
				announcements[index].BeaconPeriod = chain.ChainPaced
			}
			for _, announcement := range announcements {
				n.announceEpoch(announcement, running...)
				if announcement.IsChainPaced() && announcement != announcements[index] {
					n.releaseRound(announcement.Epoch, roundsPerEpoch, running...)
				}
			}
			if moved := &nodes[len(stable)+index%(len(nodes)-len(stable))]; n.Launcher.IsRunning(*moved) {
				moved.PeerAddress, moved.SpareAddress = moved.SpareAddress, moved.PeerAddress
				n.restartNode(*moved)
			}
			publisher := stable[index%3]
			_, err = n.newClient(publisher).PutAddresses(t.Context(), []string{publisher.PeerAddress, publisher.SpareAddress}[:1+index%2])
			require.NoError(t, err)
			waitUntil(t, "the epoch has a key", func() bool {
				view, _ := n.newClient(stable[0]).GetEpoch(t.Context(), uint64(index+1))
				return view.GroupKey != chain.Point{}
			})
			if announcements[index].IsChainPaced() {
				n.releaseRound(announcements[index].Epoch, roundsPerEpoch, running...)
			}
			// The other tests keep the machine busy, so idle priority is slow.
			checks, err := n.newClient(stable[3]).RunChecks(t.Context())
			if err != nil || !slices.ContainsFunc(checks, func(check api.Check) bool { return check.Name == "cpu" && check.Result == api.CheckPassed }) {
				t.Errorf("checks are %+v with error %v, expected cpu to pass", checks, err)
			}
			<-ticker.C
		}
		n.waitForRound(stable[0], epochCount)
		for _, announcement := range announcements {
			_, err := n.newClient(stable[0]).GetBeaconRound(t.Context(), announcement.Epoch, 1)
			require.NoError(t, err)
		}
		n.expectNoConditionLogged(nodes)
		for _, node := range nodes {
			waitUntil(t, node.Name+" is ready", func() bool { return !n.Launcher.IsRunning(node) || n.newClient(node).CheckReady(t.Context()) == nil })
		}
		if series, err := n.prometheus.querySeries(`count_over_time(ALERTS{alertstate="firing"}[1h])`); err != nil || len(series) > 0 {
			t.Errorf("alerts %s fired, error %v; expected none", series, err)
		}
	})
}

func TestMemberThatMissedItsWholeEpochIsReady(t *testing.T) {
	prepareTest(t)
	runNetwork(t, localnet.Options{NodeCount: 5}, func(n *network) {
		n.Launcher.Kill(n.subject)
		missed := n.startBeacon(n.Nodes, n.others)
		successor := newAnnouncement(2, n.others, 0, 15*time.Second)
		n.announceEpoch(successor, n.others...)
		n.waitForRound(n.others[0], 2)
		n.startNodes(n.subject)
		n.announceEpoch(missed, n.subject)
		n.announceEpoch(successor, n.subject)
		n.waitForRound(n.subject, 2)
		require.NoError(t, n.newClient(n.subject).CheckReady(t.Context()))
		n.expectNoConditionLogged(n.Nodes)
	})
}
