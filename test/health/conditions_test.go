//go:build e2e

package health_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
)

// Each scenario causes a fault, checks the subject's conditions and repairs the fault.
func TestConditionAppearsAndClears(t *testing.T) {
	prepareTest(t)
	for name, scenario := range map[string]struct {
		run                         func(*network)
		needsNamespaces, stepsClock bool
		extraNodeCount              int
	}{
		"stalled-beacon":        {run: stallBeacon},
		"failed-epoch":          {run: failEpoch},
		"no-quorum":             {run: stopMembersBeforeCeremony},
		"chain-node-down":       {run: withholdAnnouncement},
		"other-ceremony":        {run: shiftAnnouncement},
		"chain-id":              {run: func(n *network) { editNetworkFile(n, func(file *chain.Network) { file.ChainID = "other" }) }},
		"beacon-period":         {run: func(n *network) { editNetworkFile(n, func(file *chain.Network) { file.BeaconPeriod *= 2 }) }},
		"registry":              {run: registerWrongEntries},
		"closed-port":           {run: advertiseClosedPort},
		"one-closed-port":       {run: advertiseOneClosedPort},
		"few-descriptors":       {run: limitDescriptors},
		"deleted-database":      {run: deleteDatabase},
		"failover":              {run: startSecondInstance},
		"no-peers":              {run: stopAllPeers},
		"slow-cpu":              {run: raiseBurn},
		"late-share":            {run: delayShare},
		"hung-sync":             {run: delaySyncs, needsNamespaces: true},
		"hung-announcement":     {run: delayAnnouncementSync, needsNamespaces: true},
		"hung-round-sync":       {run: delayRoundSync, needsNamespaces: true},
		"small-disk":            {run: shrinkDisk, needsNamespaces: true},
		"large-packet-loss":     {run: announceOverLossyPath, needsNamespaces: true},
		"stalled-links":         {run: joinOverLossyPath, needsNamespaces: true, extraNodeCount: 20},
		"firewall":              {run: blockInboundPort, needsNamespaces: true, extraNodeCount: 10},
		"stateful-firewall":     {run: blockNewConnections, needsNamespaces: true},
		"paused-members":        {run: pauseMembersBeforeCeremony},
		"member-problems":       {run: announceToFaultyMembers, extraNodeCount: 5},
		"paused-during-burn":    {run: func(n *network) { silenceMembersDuringBurn(n, n.Launcher.Pause, n.Launcher.Resume) }, extraNodeCount: 5},
		"cut-off-during-burn":   {run: cutOffMembersDuringBurn, needsNamespaces: true, extraNodeCount: 5},
		"non-voter":             {run: moveMemberDuringCeremony},
		"paused-signers":        {run: pauseSigners},
		"stopped-after-dealing": {run: stopMembersAfterDealing},
		"lost-disk":             {run: loseDiskBeforeEpochStart},
		"catching-up":           {run: restartAmongMembersWithoutAnnouncement},
		"released-round":        {run: stallReleasedRounds},
		"missing-releases":      {run: withholdReleases},
		"heavy-members":         {run: stopMembersByWeight, extraNodeCount: 2},
		"few-signers":           {run: loseSigners},
		"past-rounds":           {run: stopOutgoingCommittee, extraNodeCount: 3},
		"auto-closed-port":      {run: advertiseClosedAutomaticPort, needsNamespaces: true},
		"clock":                 {run: stepClock, stepsClock: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := localnet.Options{NodeCount: 5 + scenario.extraNodeCount}
			if scenario.stepsClock {
				options.Binary = localnet.BuildBinaryWithClockOffset(t)
			}
			runScenario := func() {
				runNetwork(t, options, func(n *network) {
					scenario.run(n)
					repairedAt := time.Now()
					for _, node := range n.Nodes {
						n.waitForCodes(node)
					}
					t.Logf("cleared after %s", time.Since(repairedAt).Round(time.Second))
				})
			}
			if scenario.needsNamespaces {
				localnet.RunInNamespaces(t, runScenario)
			} else {
				runScenario()
			}
		})
	}
}

func stallBeacon(n *network) {
	n.startBeacon(n.others, n.Nodes)
	n.Launcher.Kill(n.others[1:]...)
	n.expectConditions(api.ConditionBeaconStalled)
	n.waitForCodes(n.others[0], api.ConditionBeaconStalled)
	if _, err := n.newClient(n.subject).GetBeaconHealth(n.t.Context(), 1); !errors.Is(err, api.ErrUnavailable) {
		n.t.Errorf("drand's health route returned %v, expected status 503", err)
	}
	n.startNodes(n.others...)
}

func failEpoch(n *network) {
	running := n.Nodes[2:]
	n.Launcher.Kill(n.Nodes[:2]...)
	announcement := newAnnouncement(1, n.Nodes, 0, 3*time.Second)
	n.announceEpoch(announcement, running...)
	n.expectConditions(api.ConditionEpochWithoutKey)
	n.cancelEpoch(1, running...)
	n.startNodes(n.Nodes...)
}

func stopMembersBeforeCeremony(n *network) {
	n.announceEpoch(newAnnouncement(1, n.Nodes, 2*time.Hour, time.Hour), n.Nodes...)
	n.Launcher.Kill(n.Nodes[:2]...)
	require.Poller{Interval: 250 * time.Millisecond, Timeout: 10 * time.Second}.WaitUntil(n.t, "quorum_unreachable is pending", func() bool {
		pending := n.getStatus(n.subject).PendingConditions
		return len(pending) == 1 && pending[0].Code == api.ConditionQuorumUnreachable
	})
	n.expectConditions(api.ConditionQuorumUnreachable)
	n.startNodes(n.Nodes...)
}

func pauseMembersBeforeCeremony(n *network) {
	n.announceEpoch(newAnnouncement(1, n.Nodes, 2*time.Hour, time.Hour), n.Nodes...)
	// A dialer also counts a connection that its peer still holds unread.
	for _, node := range n.Nodes {
		waitUntil(n.t, node.Name+" has a complete mesh", func() bool {
			status, _ := n.newClient(node).GetStatus(n.t.Context())
			view, err := n.newClient(node).GetEpoch(n.t.Context(), 1)
			hasProblem := slices.ContainsFunc(view.Members, func(member api.MemberProgress) bool { return member.Problem != "" })
			return status.MeshPeerCount == len(n.others) && err == nil && !hasProblem
		})
	}
	n.Launcher.Pause(n.Nodes[:2]...)
	n.expectConditions(api.ConditionQuorumUnreachable)
	n.Launcher.Resume(n.Nodes[:2]...)
}

func withholdAnnouncement(n *network) {
	announcement := newAnnouncement(1, n.Nodes, time.Hour, time.Hour)
	n.announceEpoch(announcement, n.others...)
	n.announceEpoch(newAnnouncement(2, n.others, 2*time.Hour, time.Hour), n.subject)
	n.expectConditions(api.ConditionAnnouncementMissing)
	n.expectNoConditionLogged(n.others)
	n.announceEpoch(announcement, n.subject)
}

func shiftAnnouncement(n *network) {
	announcement := newAnnouncement(1, n.Nodes, time.Hour, time.Hour)
	n.announceEpoch(announcement, n.others...)
	n.announceEpoch(newAnnouncement(1, n.Nodes, time.Hour+time.Second, time.Hour), n.subject)
	n.expectConditions(api.ConditionAnnouncementMismatch)
	n.expectNoConditionLogged(n.others)
	n.restartWithEmptyDisk(n.subject)
	n.announceEpoch(announcement, n.subject)
}

func editNetworkFile(n *network, edit func(*chain.Network)) {
	file, err := chain.LoadNetwork(n.files.NetworkPath())
	require.NoError(n.t, err)
	edit(file)
	path := filepath.Join(n.Directory, "edited-network.json")
	require.NoError(n.t, manifest.WriteJSON(path, file))
	n.restartNode(n.subject, "--network", path, "--data", filepath.Join(n.Directory, "edited-data"))
	n.expectConditions(api.ConditionNetworkMismatch)
	n.expectNoConditionLogged(n.others)
	n.restartNode(n.subject)
}

func registerWrongEntries(n *network) {
	client, ctx := n.newClient(n.subject), n.t.Context()
	announcement := newAnnouncement(1, n.Nodes[1:], time.Hour, time.Hour)
	announcement.Members[3].EncryptionKey = n.Nodes[0].Validator.EncryptionKey
	require.NoError(n.t, client.PutValidators(ctx, chain.Registry{Height: 1, Validators: announcement.Members}))
	n.expectConditions(api.ConditionEncryptionKeyMismatch)
	require.NoError(n.t, client.PutValidators(ctx, chain.Registry{Height: 2, Validators: listValidators(n.others)}))
	n.expectConditions(api.ConditionNotRegistered)
	require.NoError(n.t, client.ForceValidators(ctx, chain.Registry{Height: 1, Validators: listValidators(n.Nodes)}))
	n.announceEpoch(announcement, n.subject)
	n.waitForCodes(n.subject, api.ConditionEncryptionKeyMismatch)
	require.NoError(n.t, client.CancelEpoch(ctx, 1))
}

func advertiseClosedPort(n *network) {
	_, err := n.newClient(n.subject).PutAddresses(n.t.Context(), []string{n.subject.SpareAddress})
	require.NoError(n.t, err)
	n.expectConditions(api.ConditionAddressUnreachable)
	_, err = n.newClient(n.subject).PutAddresses(n.t.Context(), []string{n.subject.PeerAddress})
	require.NoError(n.t, err)
}

func advertiseOneClosedPort(n *network) {
	_, err := n.newClient(n.subject).PutAddresses(n.t.Context(), []string{n.subject.PeerAddress, n.subject.SpareAddress})
	require.NoError(n.t, err)
	n.expectConditions(api.ConditionAddressPartlyUnreachable)
	if summary := n.getStatus(n.subject).Summary; !strings.Contains(summary, n.subject.SpareAddress) || strings.Contains(summary, n.subject.PeerAddress) {
		n.t.Errorf("the summary is %q, expected it to name only %s", summary, n.subject.SpareAddress)
	}
	_, err = n.newClient(n.subject).PutAddresses(n.t.Context(), []string{n.subject.PeerAddress})
	require.NoError(n.t, err)
}

func limitDescriptors(n *network) {
	n.Launcher.Kill(n.subject)
	n.Launcher.SetOverrides(n.subject, launcher.Overrides{CommandPrefix: []string{"prlimit", "--nofile=100"}})
	n.startNodes(n.subject)
	n.announceEpoch(newAnnouncement(1, n.Nodes, time.Hour, time.Hour), n.Nodes...)
	n.expectConditions(api.ConditionHostTooSmall)
	n.restartNode(n.subject)
}

// advertiseClosedAutomaticPort needs a namespace, because peers also probe the addresses of the machine's interfaces.
func advertiseClosedAutomaticPort(n *network) {
	address := netip.MustParseAddrPort(n.subject.PeerAddress)
	closed := netip.AddrPortFrom(address.Addr(), address.Port()+10)
	n.Launcher.SetOverrides(n.subject, launcher.Overrides{AdvertiseAddress: fmt.Sprintf("auto:%d", closed.Port())})
	n.restartWithEmptyDisk(n.subject)
	n.expectConditions(api.ConditionAddressUnreachable)
	if summary := n.getStatus(n.subject).Summary; !strings.Contains(summary, closed.String()) {
		n.t.Errorf("the summary is %q, expected it to name %s", summary, closed)
	}
	n.restartNode(n.subject)
}

// dropLargePackets exempts the API port, because Prometheus scrapes the same IP.
func dropLargePackets(n *network) {
	address := netip.MustParseAddrPort(n.subject.APIAddress)
	require.NoError(n.t, namespace.Root.SetInputRules(n.t.Context(),
		fmt.Sprintf("ip daddr %s tcp dport != %d meta length > 1450 drop", address.Addr(), address.Port()),
		fmt.Sprintf("ip saddr %s tcp sport != %d meta length > 1450 drop", address.Addr(), address.Port())))
}

func expectUnreachableThenRemoveRules(n *network) {
	n.expectConditions(api.ConditionAddressUnreachable)
	n.expectNoConditionLogged(n.others)
	require.NoError(n.t, namespace.Root.SetInputRules(n.t.Context()))
}

func announceOverLossyPath(n *network) {
	dropLargePackets(n)
	n.announceEpoch(newAnnouncement(1, n.Nodes, time.Hour, time.Hour), n.Nodes...)
	expectUnreachableThenRemoveRules(n)
}

// joinOverLossyPath has enough records that every gossip link stalls in its first sync.
func joinOverLossyPath(n *network) {
	n.Launcher.Kill(n.subject)
	dropLargePackets(n)
	n.restartNode(n.subject, "--data", filepath.Join(n.Directory, "empty"))
	expectUnreachableThenRemoveRules(n)
}

// blockInboundPort starts after a successful probe, so that only a trigger can cause the next one.
func blockInboundPort(n *network) {
	n.startBeacon(n.Nodes, n.Nodes)
	address := netip.MustParseAddrPort(n.subject.PeerAddress)
	require.NoError(n.t, namespace.Root.SetInputRules(n.t.Context(), fmt.Sprintf("ip daddr %s tcp dport %d drop", address.Addr(), address.Port())))
	expectUnreachableThenRemoveRules(n)
}

// blockNewConnections keeps the established links, so no connection times out.
func blockNewConnections(n *network) {
	_, err := n.newClient(n.subject).RunChecks(n.t.Context()) // The first probe succeeds.
	require.NoError(n.t, err)
	address := netip.MustParseAddrPort(n.subject.PeerAddress)
	require.NoError(n.t, namespace.Root.SetInputRules(n.t.Context(),
		fmt.Sprintf("ip daddr %s tcp dport %d tcp flags syn drop", address.Addr(), address.Port())))
	expectUnreachableThenRemoveRules(n)
}

// deleteDatabase uses a node without peers, because the first commit to a deleted file stops the node.
func deleteDatabase(n *network) {
	n.Launcher.Kill(n.others...)
	require.NoError(n.t, os.Remove(filepath.Join(n.Launcher.DataPath(n.subject), store.FileName)))
	n.expectConditions(api.ConditionDatabaseMissing, api.ConditionNoGossipPeers)
	expectUnready(n)
	n.restartNode(n.subject)
	n.startNodes(n.others...)
}

func expectUnready(n *network) {
	if err := n.newClient(n.subject).CheckReady(n.t.Context()); !errors.Is(err, api.ErrUnavailable) {
		n.t.Errorf("/readyz returned %v, expected status 503", err)
	}
}

func startSecondInstance(n *network) {
	announcement := n.startBeacon(n.Nodes, n.Nodes)
	spare := n.startSpare()
	n.waitForCodes(spare)
	n.announceEpoch(announcement, spare)
	n.expectConditions(api.ConditionStandby)
	expectUnready(n)
	n.expectNoConditionLogged([]manifest.Node{spare})
	standby, active := n.getStatus(n.subject), n.getStatus(spare)
	if !slices.Equal(standby.Addresses, []string{n.subject.PeerAddress}) || !strings.HasSuffix(standby.Summary, spare.PeerAddress) {
		n.t.Errorf("the process in standby has addresses %q and summary %q, expected its own address and then the spare's", standby.Addresses, standby.Summary)
	}
	if expected := netip.MustParseAddrPort(n.subject.PeerAddress).Addr().String(); active.SecondProcessIP != expected {
		n.t.Errorf("second_process_ip of the active process is %q, expected %q", active.SecondProcessIP, expected)
	}
	n.Launcher.Kill(spare)
	waitUntil(n.t, "the subject has left standby", func() bool { return !n.getStatus(n.subject).Standby })
}

func stopAllPeers(n *network) {
	n.Launcher.Kill(n.others...)
	n.expectConditions(api.ConditionNoGossipPeers)
	n.startNodes(n.others...)
}

func raiseBurn(n *network) {
	n.restartNode(n.subject, "--burn", "1m", "--cpu-limit", "0.01")
	n.Launcher.Kill(n.Nodes[0])
	announcement := newAnnouncement(1, n.Nodes, 0, 10*time.Minute)
	n.announceEpoch(announcement, n.Nodes[1:]...)
	n.expectConditions(api.ConditionQuorumAtRisk, api.ConditionCPUInsufficient, api.ConditionCeremonyLate)
	n.restartNode(n.subject)
	n.startNodes(n.Nodes[0])
	n.announceEpoch(announcement, n.Nodes[0])
}

// delayShare also checks the dashboard, because its subject has every series: a condition, a beacon and two epochs.
func delayShare(n *network) {
	n.restartNode(n.subject, "--burn", "1s", "--cpu-limit", "0.01")
	n.startBeacon(n.Nodes, n.Nodes)
	n.announceEpoch(newAnnouncement(2, n.Nodes, time.Hour, time.Hour), n.Nodes...)
	n.expectConditions(api.ConditionShareMissing)
	n.prometheus.checkQueries(n.t, n.subject)
	n.restartNode(n.subject)
}

// startSyncDelay attaches strace, for which the user namespace gives the capability. filterArguments can select the files.
func startSyncDelay(n *network, filterArguments ...string) (stop func()) {
	tracer := exec.CommandContext(n.t.Context(), "strace", append(filterArguments, "-qq", "-f", "-o", os.DevNull, "-e", "trace=fdatasync",
		"-e", "inject=fdatasync:delay_enter=400s", "-p", strconv.Itoa(n.Launcher.GetProcessID(n.subject)))...)
	tracer.Stderr = n.t.Output()
	require.NoError(n.t, tracer.Start())
	return func() {
		require.NoError(n.t, tracer.Process.Kill())
		_ = tracer.Wait() // Reports the signal.
	}
}

// delayAnnouncementSync hangs the commit of an epoch that the peers report.
func delayAnnouncementSync(n *network) {
	stop := startSyncDelay(n)
	var epoch uint64
	waitUntil(n.t, "a commit hangs", func() bool {
		ctx, cancel := context.WithTimeout(n.t.Context(), 3*time.Second)
		defer cancel()
		epoch++
		announcement := newAnnouncement(epoch, n.others, time.Hour, time.Hour)
		_, err := n.newClient(n.subject).AnnounceEpoch(ctx, announcement)
		n.announceEpoch(announcement, n.others...)
		return err != nil
	})
	n.expectConditions(api.ConditionDiskStalled)
	stop()
}

func delaySyncs(n *network) {
	n.startBeacon(n.Nodes, n.Nodes)
	stop := startSyncDelay(n)
	registry := chain.Registry{Validators: listValidators(n.Nodes)}
	waitUntil(n.t, "a commit hangs", func() bool {
		ctx, cancel := context.WithTimeout(n.t.Context(), 3*time.Second)
		defer cancel()
		registry.Height++
		return n.newClient(n.subject).PutValidators(ctx, registry) != nil
	})
	announcement, announced := newAnnouncement(2, n.Nodes, 0, time.Hour), make(chan error, 1)
	n.announceEpoch(announcement, n.others...)
	go func() {
		_, err := n.newClient(n.subject).AnnounceEpoch(n.t.Context(), announcement)
		announced <- err
	}()
	n.expectConditions(api.ConditionDiskStalled)
	expectUnready(n)
	stop()
	require.NoError(n.t, <-announced)
}

// delayRoundSync hangs only the round file. The subject must still report its health, and finish a ceremony.
func delayRoundSync(n *network) {
	n.startBeacon(n.Nodes, n.Nodes)
	n.waitForRound(n.subject, 1)
	stop := startSyncDelay(n, "--trace-path", filepath.Join(n.Launcher.DataPath(n.subject), store.RoundDirectoryName, "1.rounds"))
	n.expectConditions(api.ConditionDiskStalled)
	n.announceEpoch(newAnnouncement(2, n.Nodes, 0, time.Hour), n.Nodes...)
	n.waitForState(n.subject, 2, api.StateSucceeded)
	n.expectConditions(api.ConditionDiskStalled)
	stop()
}

func shrinkDisk(n *network) {
	directory := n.t.TempDir()
	require.NoError(n.t, namespace.MountSmallDisk(directory, 100<<20))
	n.restartNode(n.subject, "--data", directory)
	n.expectConditions(api.ConditionDiskSpaceLow)
	n.restartNode(n.subject)
	require.NoError(n.t, namespace.UnmountSmallDisk(directory))
}

func stepClock(n *network) {
	require.NoError(n.t, n.Launcher.SetClockOffset(n.subject, time.Minute))
	n.expectConditions(api.ConditionClockSkew)
	n.expectNoConditionLogged(n.others)
	require.NoError(n.t, n.Launcher.SetClockOffset(n.subject, 0))
}
