package main

import (
	"encoding/json"
	"net"
	"os"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func TestViewsSayWhatTheNodeWaitsFor(t *testing.T) {
	defer api.NewClient("", "").HTTPClient.CloseIdleConnections()
	network := nodetest.NewNetwork(t, 4)
	network.File.DealingWindow = time.Hour
	node := network.StartNode(t, 0)
	t.Setenv("TUVARA_API", node.APIAddress())
	expectCommand(t, 0, "PENDING: this node has no gossip peer", "status")
	expectCommand(t, 0, "OK: no epoch is announced", "ceremony")
	expectCommand(t, 1, "--seed", "doctor")
	require.NoError(t, node.PutValidators(chain.Registry{Height: 1, Validators: network.File.Validators[1:]}))
	expectCommand(t, 0, "ATTENTION: validator "+node.ID().String()+" is not in the registry", "status")
	require.NoError(t, node.PutValidators(chain.Registry{Height: 2, Validators: network.File.Validators}))

	announcement, missing := network.NewAnnouncement(1, 4, time.Hour), network.File.Validators[3].ID.Short()
	nodetest.AnnounceEpoch(t, announcement, node, network.StartNode(t, 1), network.StartNode(t, 2))
	nodetest.WaitUntil(t, "three members are connected and have dealt", func() bool {
		view, _ := node.GetEpoch(1)
		return view.CountMembers() == api.MemberCounts{Connected: 3, Dealt: 3} && !view.IsQuorumAtRisk()
	})
	expectCommand(t, 0, "OK: epoch 1 is in phase dealing", "status")
	expectCommand(t, 0, "not connected to "+missing+"\n", "peers")
	nodetest.WaitUntil(t, "no finish is projected while only others can advance the ceremony", func() bool {
		view, _ := node.GetEpoch(1)
		return view.ProjectedFinish.IsZero()
	})
	expectCommand(t, 0, "Waiting for  "+missing+"\n", "ceremony")
	expectCommand(t, 0, "unreachable: "+missing+"\n", "ceremony")

	nodetest.AnnounceEpoch(t, announcement, network.StartNode(t, 3))
	view := node.WaitForState(t, 1, api.StateSucceeded)
	expectCommand(t, 0, "OK: epoch 1 has its key", "status")
	expectCommand(t, 0, view.GroupKey.String(), "ceremony", "--epoch", "1")
	expectCommand(t, 0, "ATTENTION: epoch 0", "ceremony", "--epoch", "0")

	require.NoError(t, os.Chmod(network.Configs[0].KeyFile, 0o644))
	expectCommand(t, 1, "chmod 600", "doctor")
	expectCommand(t, 1, "PASS  reachability", "doctor")
	for _, test := range []struct {
		command, expected string
		code              int
	}{
		{"status", `"record_count"`, 0}, {"peers", `"kind": "mesh"`, 0}, {"ceremony", `"state": "succeeded"`, 0}, {"doctor", `"result": "fail"`, 1},
	} {
		if output := expectCommand(t, test.code, test.expected, test.command, "--json"); !json.Valid([]byte(output)) {
			t.Errorf("%s --json printed %q", test.command, output)
		}
	}
}

func TestViewsTimeOutOnASilentServer(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	for _, command := range []string{"status", "peers", "ceremony", "doctor"} {
		expectCommand(t, 1, `no reply from --api "`+address, command, "--api", address, "--timeout", "10ms")
	}
	expectCommand(t, 1, "--timeout is 0s", "status", "--api", address, "--timeout", "0s")
}
