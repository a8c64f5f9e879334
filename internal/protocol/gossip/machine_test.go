package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func listRequestedLinks(output Output) (links []LinkID) {
	for _, envelope := range output.Messages {
		if len(envelope.Message.Requests) > 0 {
			links = append(links, envelope.Link)
		}
	}
	return links
}

func TestWithheldRecordIsRequestedFromOtherAnnouncers(t *testing.T) {
	machine := newLinkedMachine(t)
	machine.HandleLinkOpened(testTime, 2, gossiptest.IDs[2], false)
	machine.HandleLinkOpened(testTime, 3, gossiptest.IDs[3], false)
	var requested []LinkID
	for _, id := range []LinkID{1, 2, 3} {
		output, err := machine.HandleMessage(testTime, id, &Message{Stamps: []addresstable.Stamp{gossiptest.SignRecord(9, 1).Stamp()}})
		require.NoError(t, err)
		requested = append(requested, listRequestedLinks(output)...)
	}
	retried := listRequestedLinks(machine.HandleTimer(testTime.Add(fetchTimeout)))
	if !slices.Equal(requested, []LinkID{1}) || !slices.Equal(retried, []LinkID{2, 3}) {
		t.Errorf("requested on links %v and retried on %v, expected [1] and [2 3]", requested, retried)
	}
}

func TestEvictionAddsAuxiliaryLinkWithoutDisplacingRandomLinks(t *testing.T) {
	machine := newLinkedMachine(t, gossiptest.MakeList(len(gossiptest.IDs)-1, func(index uint64) *addresstable.Entry { return gossiptest.SignRecord(int(index)+1, 1) })...)
	now, lastID := testTime, LinkID(1)
	acceptDials := func() {
		for deadline := now.Add(3 * meanSyncInterval); now.Before(deadline); now = now.Add(time.Second) {
			machine.HandleTimer(now)
			for _, peer := range gossiptest.IDs {
				if _, isPending := machine.dialing.pending[peer]; isPending {
					lastID++
					machine.HandleLinkOpened(now, lastID, peer, true)
				}
			}
			for id := range lastID {
				_, err := machine.HandleMessage(now, id+1, &Message{Pong: true})
				require.NoError(t, err)
			}
		}
	}
	acceptDials()
	evicted := machine.listOutboundLinks(purposeRandom)[0]
	kept := machine.listOutboundLinks(purposeRandom)[1:]
	_, err := machine.HandleMessage(now, evicted.id, &Message{Goodbye: true})
	require.NoError(t, err)
	acceptDials()
	if links := machine.listOutboundLinks(purposeRedial); len(links) != 1 || links[0].peer == evicted.peer {
		t.Errorf("auxiliary links are %v, expected one to a peer other than the evicting one", links)
	}
	if links := machine.listOutboundLinks(purposeRandom); len(links) != randomLinkCount || !slices.Equal(links[:len(kept)], kept) {
		t.Errorf("random links are %v, expected %v and a new one", links, kept)
	}
}
