package tuvara_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func TestNonMemberOmitsDealerListsThatItCannotKnow(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 5)
	members, nonMember := network.Nodes[:4], network.Nodes[4]
	expectLists := func(node *nodetest.Node, epoch uint64, areKnown bool) {
		t.Helper()
		var fields map[string]json.RawMessage
		reply := sendRequest(t, node, node.APIAddress(), fmt.Sprint("GET /v1/epochs/", epoch), "")
		require.NoError(t, json.Unmarshal([]byte(reply.body), &fields))
		for _, name := range []string{"qualified", "absent", "disqualified"} {
			if list, isPresent := fields[name]; isPresent != areKnown || string(list) == "null" {
				t.Errorf("epoch %d in state %s has %s %q; a list is expected: %t", epoch, fields["state"], name, list, areKnown)
			}
		}
	}
	for _, announcement := range []*chain.Announcement{
		network.NewAnnouncement(1, len(members), time.Hour), network.NewVersion2Announcement(2, len(members), time.Hour, chain.ChainPaced),
	} {
		epoch := announcement.Epoch
		nodetest.AnnounceEpoch(t, announcement, nonMember)
		expectLists(nonMember, epoch, false)
		nodetest.AnnounceEpoch(t, announcement, members...)
		members[0].WaitForState(t, epoch, api.StateSucceeded)
		expectLists(members[0], epoch, true)
		nonMember.WaitForState(t, epoch, api.StateCertified)
		expectLists(nonMember, epoch, announcement.ProtocolVersion == chain.ProtocolVersion2)
	}
}

func TestMemberWithoutDealingsOmitsDealerLists(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 4)
	announcement := network.NewAnnouncement(1, 4, time.Minute)
	network.SetWallClock(announcement.CeremonyDeadline)
	node := network.StartNode(t, 0)
	nodetest.AnnounceEpoch(t, announcement, node)
	if view := node.WaitForState(t, 1, api.StateTimedOut); view.Absent != nil || view.Qualified != nil {
		t.Errorf("absent is %#v and qualified %#v, expected nil", view.Absent, view.Qualified)
	}
}
