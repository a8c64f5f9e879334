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
	openInboundLink(t, machine, 2, 2)
	openInboundLink(t, machine, 3, 3)
	var requested []LinkID
	for _, id := range []LinkID{1, 2, 3} {
		output := deliverMessage(t, machine, id, &Message{Stamps: []addresstable.Stamp{gossiptest.SignRecord(9, 1).Stamp()}})
		requested = append(requested, listRequestedLinks(output)...)
	}
	machine.BeginStep(testTime.Add(fetchTimeout))
	retried := listRequestedLinks(machine.FinishStep())
	if !slices.Equal(requested, []LinkID{1}) || !slices.Equal(retried, []LinkID{2, 3}) {
		t.Errorf("requested on links %v and retried on %v, expected [1] and [2 3]", requested, retried)
	}
}

func TestEvictionAddsAuxiliaryLinkWithoutDisplacingRandomLinks(t *testing.T) {
	machine := newLinkedMachine(t, gossiptest.MakeList(len(gossiptest.IDs)-1, func(index uint64) *addresstable.Entry { return gossiptest.SignRecord(int(index)+1, 1) })...)
	now, lastID := testTime, LinkID(1)
	acceptDials := func() {
		for deadline := now.Monotonic + 3*meanTickInterval; now.Monotonic < deadline; now = now.Add(time.Second) {
			machine.BeginStep(now)
			machine.FinishStep()
			for _, peer := range gossiptest.IDs {
				if _, isPending := machine.dialer.pending[peer]; isPending {
					lastID++
					require.NoError(t, machine.HandleLinkOpened(LinkInfo{ID: lastID, Peer: peer, IsOutbound: true}, nil))
				}
			}
			for id := range lastID {
				deliverMessage(t, machine, id+1, &Message{Pong: true})
			}
		}
	}
	acceptDials()
	evicted := machine.links.listOutboundLinks(purposeRandom)[0]
	kept := machine.links.listOutboundLinks(purposeRandom)[1:]
	deliverMessage(t, machine, evicted.ID, &Message{IsClosing: true})
	acceptDials()
	if links := machine.links.listOutboundLinks(purposeRedial); len(links) != 1 || links[0].Peer == evicted.Peer {
		t.Errorf("auxiliary links are %v, expected one to a peer other than the evicting one", links)
	}
	if links := machine.links.listOutboundLinks(purposeRandom); len(links) != randomLinkCount || !slices.Equal(links[:len(kept)], kept) {
		t.Errorf("random links are %v, expected %v and a new one", links, kept)
	}
}

func TestCatchUpKeepsOneWindowOfRequestsOnEachLink(t *testing.T) {
	held, requested := map[uint64]bool{}, map[*link][]uint64{}
	f := fetcher{
		clock: &stepClock{}, isLacking: func(stamp addresstable.Stamp) bool { return !held[stamp.Key] },
		request: func(l *link, key uint64) { requested[l] = append(requested[l], key) },
	}
	stamps := gossiptest.MakeList(10*fetchWindowSize, func(key uint64) addresstable.Stamp { return addresstable.Stamp{Key: key, Version: 1} })
	links := []*link{{}, {}}
	for _, l := range links {
		f.handleOffers(l, stamps, len(stamps))
	}
	for turn := range 10 {
		l := links[turn%2]
		if len(requested[l]) != fetchWindowSize {
			t.Fatalf("turn %d has %d requests, expected %d", turn, len(requested[l]), fetchWindowSize)
		}
		for _, key := range requested[l] {
			held[key] = true
		}
		delete(requested, l)
		f.handleOffers(l, nil, len(stamps))
	}
	if len(held) != len(stamps) || len(requested) > 0 {
		t.Errorf("fetched %d of %d items, and %d links have further requests", len(held), len(stamps), len(requested))
	}
}

func TestPeersThatReopenLinksCannotTakeAnotherLinksTurn(t *testing.T) {
	links := &linkSet{clock: &stepClock{}, onRemoved: func(*link) {}}
	honest, waitCount := links.addLink(LinkInfo{}), 0
	for range 10 * MaxLinkCount {
		links.clock.now += time.Second
		next := links.takeNextLink(rotationSync, func(*link) bool { return true })
		waitCount++
		if next == honest {
			waitCount = 0
		} else if waitCount >= MaxLinkCount {
			t.Fatalf("the honest link has waited for %d turns", waitCount)
		}
		// Closing links after the turn of the last one makes an index modulo the link count skip the first ones.
		if len(links.open) == MaxLinkCount && next == links.open[MaxLinkCount-1] {
			links.removeLink(next)
			continue
		}
		for len(links.open) < MaxLinkCount {
			links.addLink(LinkInfo{})
		}
	}
}

func TestNodeDialsFewLinksOnlyWhileItFillsALargeTable(t *testing.T) {
	for _, becomesFull := range []bool{false, true} {
		registry, entries := buildLargeRegistry(2 * fetchWindowSize)
		machine := newLinkedMachine(t)
		machine.records.verify = func(*addresstable.Entry) error { return nil }
		machine.SetRegistry(registry)
		deliverMessage(t, machine, 1, &Message{Fetched: entries[:minTableGrowth]})
		if count := machine.dialer.countRecentDials(purposeRandom) + machine.dialer.countRecentDials(purposeParent); count != fillingLinkCount {
			t.Errorf("%d dials are pending while the table grows, expected %d", count, fillingLinkCount)
		}
		if becomesFull {
			deliverMessage(t, machine, 1, &Message{Fetched: entries})
		} else {
			machine.BeginStep(testTime.Add(tableGrowthTimeout))
			machine.FinishStep()
		}
		if count := machine.dialer.countRecentDials(purposeRandom); count != randomLinkCount {
			t.Errorf("%d random dials are pending after the growth (full table: %t), expected %d", count, becomesFull, randomLinkCount)
		}
	}
}
