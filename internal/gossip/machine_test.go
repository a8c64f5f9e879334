package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/addrbook"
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
	machine.HandleLinkOpened(testTime, 2, testIDs[2], false)
	machine.HandleLinkOpened(testTime, 3, testIDs[3], false)
	var requested []LinkID
	for _, id := range []LinkID{1, 2, 3} {
		output, err := machine.HandleMessage(testTime, id, &Message{Stamps: []addrbook.Stamp{signTestRecord(9, 1).Stamp()}})
		require.NoError(t, err)
		requested = append(requested, listRequestedLinks(output)...)
	}
	retried := listRequestedLinks(machine.HandleTimer(testTime.Add(fetchTimeout)))
	if !slices.Equal(requested, []LinkID{1}) || !slices.Equal(retried, []LinkID{2, 3}) {
		t.Errorf("requested on links %v and retried on %v, expected [1] and [2 3]", requested, retried)
	}
}

func TestEvictionAddsAuxiliaryLinkWithoutDisplacingRandomLinks(t *testing.T) {
	machine := newLinkedMachine(t, makeList(len(testIDs)-1, func(index uint64) *addrbook.Entry { return signTestRecord(int(index)+1, 1) })...)
	now, lastID := testTime, LinkID(1)
	acceptDials := func() {
		for deadline := now.Add(3 * meanSyncInterval); now.Before(deadline); now = now.Add(time.Second) {
			machine.HandleTimer(now)
			for _, peer := range testIDs {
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
