package main

import (
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func TestVerifyExitCodes(t *testing.T) {
	network := nodetest.StartNetwork(t, 4)
	runCeremony := func(announcement *chain.Announcement, nodes []*nodetest.Node, expected api.State) *chain.Certificate {
		nodetest.AnnounceEpoch(t, announcement, nodes...)
		nodes[0].WaitForState(t, announcement.Epoch, expected)
		certificate, err := nodes[0].Client.GetCertificate(t.Context(), announcement.Epoch)
		require.NoError(t, err)
		return certificate
	}
	first := network.NewAnnouncement(1, 4, time.Hour)
	success := runCeremony(first, network.Nodes, api.StateSucceeded)
	second := network.NewAnnouncement(2, 4, time.Second)
	failure := runCeremony(second, network.Nodes[:2], api.StateFailed)

	networkPath, firstPath, successPath := createJSONFile(t, network.File), createJSONFile(t, first), createJSONFile(t, success)
	for _, test := range []struct {
		code                                         int
		expected, network, announcement, certificate string
	}{
		{0, success.GroupKey.String(), networkPath, firstPath, successPath},
		{3, "valid failure certificate", networkPath, createJSONFile(t, second), createJSONFile(t, failure)},
		{1, "ceremony_id", networkPath, firstPath, createJSONFile(t, failure, `"epoch":2`, `"epoch":1`)},
		{1, "other-chain", createJSONFile(t, network.File, "tuvara-test", "other-chain"), firstPath, successPath},
		{1, "does not verify", networkPath, firstPath, createJSONFile(t, success, success.GroupKey.String(), success.Commitments[1].String())},
		{1, "epoch is missing", networkPath, createJSONFile(t, first, `"epoch":1,`, ""), successPath},
		{1, "exceeds the limit", networkPath, firstPath, createFile(t, strings.Repeat(" ", 2*chain.MaxEpochBytes))},
		{1, "no such file", networkPath, firstPath, successPath + ".missing"},
	} {
		expectCommand(t, test.code, test.expected, "verify", "--network", test.network, "--announcement", test.announcement, test.certificate)
	}
}
