package ceremony

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// relayCount is the number of peers that forward the messages of the members to which this one has no link. They are
// drawn in secret and by weight, so all are faulty for about one light member in 6,000, which then depends on its syncs.
const relayCount = 8

// relayTable bridges missing links. If f members withhold their votes, a quorum needs the vote of every other member, so
// one missing link would delay each step until a sync.
type relayTable struct {
	peers  *peerTable
	outbox *outbox

	// subscriptions holds the other members' requests.
	subscriptions []subscription
	// queued holds the messages that the current frame has added to the transcript.
	queued []*Message
	// requests holds this member's last request to each peer.
	requests map[int]memberBitmap
	// update collects the changes of the mesh during one hop.
	update timing.Deadline
}

type subscription struct {
	member  int
	authors memberBitmap
}

func newRelayTable(peers *peerTable, outbox *outbox) *relayTable {
	return &relayTable{peers: peers, outbox: outbox, requests: map[int]memberBitmap{}}
}

// resetPeer runs when a member's connection closes or carries its first frame. The member may have restarted.
func (t *relayTable) resetPeer(member int) {
	delete(t.requests, member)
	t.update.ArmBy(t.peers.clock.Monotonic + t.peers.getHopTime())
}

// sendRequests tells the relays which members this one is not connected to, if that is due.
func (t *relayTable) sendRequests() {
	if !t.update.IsDue(t.peers.clock.Monotonic) {
		return
	}
	t.update.Stop()
	var unconnected memberBitmap
	for _, member := range t.peers.order {
		if member != t.peers.self && !t.peers.isConnected(member) {
			unconnected.add(member)
		}
	}
	relays := t.peers.listRelays()
	for _, member := range t.peers.order {
		var authors memberBitmap
		if slices.Contains(relays, member) {
			authors = unconnected
		}
		if !bytes.Equal(authors, t.requests[member]) {
			t.requests[member] = authors
			payload := &wire.CeremonyFrame_RelayRequest{RelayRequest: &wire.RelayRequest{Authors: authors}}
			t.outbox.send(Envelope{Recipients: []int{member}, Frame: &wire.CeremonyFrame{Payload: payload}, IsImmediate: true})
		}
	}
}

func (t *relayTable) handleRequest(sender int, request *wire.RelayRequest) error {
	authors := request.GetAuthors()
	if limit := (t.peers.memberCount + 7) / 8; len(authors) > limit {
		return fmt.Errorf("relay request has %d bytes of authors, expected at most %d", len(authors), limit)
	}
	t.subscriptions = slices.DeleteFunc(t.subscriptions, func(old subscription) bool { return old.member == sender })
	if len(authors) > 0 {
		t.subscriptions = append(t.subscriptions, subscription{sender, bytes.Clone(authors)})
	}
	return nil
}

func (t *relayTable) queueMessage(message *Message) {
	if len(t.subscriptions) > 0 {
		t.queued = append(t.queued, message)
	}
}

// forwardMessages sends the queued messages, which came from sender. Each is queued once, when it is admitted. A subscriber
// without a link to sender also gets other authors' entries and proofs: sender may be their only holder, and require them.
func (t *relayTable) forwardMessages(sender int) {
	messages := t.queued
	t.queued = nil
	for _, subscriber := range t.subscriptions {
		var selected []*Message
		for _, message := range messages {
			isEntryOrProof := message.Kind == KindDealing || message.Kind == KindReport || message.Kind == KindComplaint
			if subscriber.authors.contains(message.Author) || (isEntryOrProof && subscriber.authors.contains(sender)) {
				selected = append(selected, message)
			}
		}
		if len(selected) > 0 && subscriber.member != sender && t.peers.isConnected(subscriber.member) && !t.peers.isBacklogged(subscriber.member) {
			t.outbox.sendMessages([]int{subscriber.member}, selected)
		}
	}
}
