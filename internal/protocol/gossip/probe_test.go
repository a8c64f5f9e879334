package gossip

import (
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// A probe cycle without any reply does not count towards a takeover, which then misses its 30 s.
func TestUnansweredChallengeIsReportedUnlessItsLinkWasEvicted(t *testing.T) {
	const requesterLink, otherLink LinkID = 2, 3
	for name, test := range map[string]struct {
		endLink      func(*Machine)
		expectsReply bool
	}{
		"open":   {func(*Machine) {}, true},
		"failed": {func(m *Machine) { m.HandleLinkClosed(otherLink) }, true},
		"evicted": {func(m *Machine) {
			deliverMessage(t, m, otherLink, &Message{IsClosing: true})
			m.HandleLinkClosed(otherLink)
		}, false},
	} {
		machine := newLinkedMachine(t)
		for _, id := range []LinkID{requesterLink, otherLink} {
			require.NoError(t, machine.HandleLinkOpened(LinkInfo{ID: id, Peer: gossiptest.IDs[2], Nonce: standby.Nonce{byte(id)}}, &Message{}))
			machine.FinishStep()
		}
		deliverMessage(t, machine, requesterLink, &Message{ProbeRequest: standby.Request{Challenge: 7, AllowsForwarding: true}})
		test.endLink(machine)
		machine.FinishStep()
		machine.BeginStep(testTime.Add(forwardTimeout))
		hasReply := slices.ContainsFunc(machine.FinishStep().Messages, func(sent Envelope) bool {
			return sent.Link == requesterLink && sent.Message.Proof != nil && sent.Message.Proof.Challenge == 7
		})
		if hasReply != test.expectsReply {
			t.Errorf("with the other process's link %s, the requester has a reply: %t, expected %t", name, hasReply, test.expectsReply)
		}
	}
}
