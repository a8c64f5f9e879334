package gossip

import (
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
)

func TestFormerMemberPublishesNothingAndLosesItsLinkWithRetention(t *testing.T) {
	machine, members := newLinkedMachine(t), addresstable.NewRegistry(gossiptest.IDs[2:3])
	machine.former.listMembers = func() addresstable.Registry { return members }
	machine.SetRegistry(addresstable.NewRegistry(gossiptest.IDs[:2]))
	if closed := slices.Concat(openInboundLink(t, machine, 2, 2).ClosedLinks, openInboundLink(t, machine, 3, 3).ClosedLinks); !slices.Equal(closed, []LinkID{3}) {
		t.Errorf("closed links are %v, expected only that of the stranger", closed)
	}
	if output := deliverMessage(t, machine, 2, &Message{Pushed: []*addresstable.Entry{gossiptest.SignRecord(2, 1)}}); len(output.Received) > 0 {
		t.Error("the former member's record was accepted")
	}
	members = nil
	machine.runTick()
	if closed := machine.FinishStep().ClosedLinks; !slices.Equal(closed, []LinkID{2}) {
		t.Errorf("closed links are %v, expected that of the former member", closed)
	}
}
