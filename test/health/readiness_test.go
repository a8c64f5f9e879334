//go:build e2e

package health_test

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
)

// runBehindProxies starts each node behind a proxy at its advertised address, which forwards a new connection only while
// the node's /readyz replies 200.
func runBehindProxies(t *testing.T, options localnet.Options, test func(*network)) {
	prepareTest(t)
	options.StartsStopped = true
	runNetwork(t, options, func(n *network) {
		for _, node := range n.Nodes {
			n.Launcher.SetOverrides(node, launcher.Overrides{ListenAddress: node.SpareAddress})
			n.startProxy(node.PeerAddress, node.SpareAddress, func() bool { return n.newClient(node).CheckReady(t.Context()) == nil })
		}
		_, err := n.StartNodes(t.Context(), n.Nodes)
		require.NoError(t, err)
		test(n)
	})
}

// startProxy forwards each connection to address for which isAllowed holds, until the test ends.
func (n *network) startProxy(address, target string, isAllowed func() bool) {
	listener, err := net.Listen("tcp", address)
	require.NoError(n.t, err)
	var tasks sync.WaitGroup
	n.t.Cleanup(func() {
		listener.Close()
		tasks.Wait()
	})
	tasks.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			tasks.Go(func() {
				defer client.Close()
				if isAllowed() {
					forwardConnection(client, target)
				}
			})
		}
	})
}

func forwardConnection(client net.Conn, target string) {
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(server, client) // An error ends the connection like its end does.
		server.Close()
	}()
	_, _ = io.Copy(client, server)
}

func TestCeremonySurvivesRestartOfAllMembersBehindReadinessProxies(t *testing.T) {
	runBehindProxies(t, localnet.Options{NodeCount: 4}, func(n *network) {
		// Two members are no quorum, so the ceremony is running when all restart.
		announcement := newAnnouncement(1, n.Nodes, 0, time.Hour)
		n.announceEpoch(announcement, n.Nodes[:2]...)
		n.waitForView(n.Nodes[0], 1, "two dealings", func(view api.Epoch) bool { return view.CountMembers().Dealt == 2 })
		n.Launcher.Kill(n.Nodes[:2]...)
		n.announceEpoch(announcement, n.Nodes[2:]...)
		n.Launcher.Kill(n.Nodes...)
		n.startNodes(n.Nodes...)
		for _, node := range n.Nodes {
			n.waitForState(node, 1, api.StateSucceeded)
		}
	})
}

func TestStandbyAndEmptyDiskRecoverBehindReadinessProxies(t *testing.T) {
	runBehindProxies(t, localnet.Options{NodeCount: 4}, func(n *network) {
		isReady := func() bool { return n.newClient(n.subject).CheckReady(t.Context()) == nil }
		spare := n.startSpare()
		waitUntil(t, "the subject is unready", func() bool { return !isReady() })
		n.Launcher.Kill(spare, n.subject)
		n.startNodes(n.subject)
		waitUntil(t, "the subject has left standby", isReady)

		announcement := newAnnouncement(1, n.Nodes, 0, time.Hour)
		n.announceEpoch(announcement, n.Nodes...)
		n.waitForState(n.subject, 1, api.StateSucceeded)
		n.restartWithEmptyDisk(n.subject)
		n.announceEpoch(announcement, n.subject)
		n.waitForState(n.subject, 1, api.StateSucceeded)
	})
}
