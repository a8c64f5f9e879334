package ceremony

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// relayCount is the number of peers that forward the messages of the members to which this one has no link. They are
// drawn in secret and by weight, so all are faulty for about one light member in 6,000, which then depends on its syncs.
const relayCount = 8

const (
	// sparseRelayCount applies without links to a majority. Each relay then sends most of the transcript, and the few members
	// that accept connections are the relays of all others.
	sparseRelayCount = 4
	// forwardInterval is the least time between two frames to a subscriber. A frame costs more than the vote in it.
	forwardInterval = 10 * time.Millisecond
	// maxUpdateDelay bounds how long new connections can postpone the requests.
	maxUpdateDelay = failureTimeout
)

// relayTable bridges missing links. If f members withhold their votes, a quorum needs the vote of every other member, so
// one missing link would delay each step until a sync.
type relayTable struct {
	peers  *peerTable
	outbox *outbox

	// subscriptions holds the other members' requests.
	subscriptions []subscription
	// queued holds the messages that the current frame has added to the transcript.
	queued []*Message
	// forwarding is armed while a subscriber has pending messages. It expires no earlier than nextForwardAt.
	forwarding    timing.Deadline
	nextForwardAt time.Duration

	// requests holds this member's last request to each peer.
	requests map[int]memberBitmap
	// The requests are updated at meshQuietAt, one hop after the last new connection, and at the latest when update expires.
	update      timing.Deadline
	meshQuietAt time.Duration
}

type subscription struct {
	member  int
	authors memberBitmap
	pending []*Message
}

func newRelayTable(peers *peerTable, outbox *outbox) *relayTable {
	return &relayTable{peers: peers, outbox: outbox, requests: map[int]memberBitmap{}}
}

// resetPeer runs when a member's connection opens, carries its first frame or closes. The member may have restarted. A lost
// link needs a relay within a hop, but while the mesh is forming, the missing links are about to open.
func (t *relayTable) resetPeer(member int) {
	delete(t.requests, member)
	now := t.peers.clock.Monotonic
	t.meshQuietAt = now + t.peers.getHopTime()
	t.update.ArmBy(max(t.meshQuietAt, now+maxUpdateDelay))
	if !t.peers.isConnected(member) {
		t.update.ArmBy(t.meshQuietAt)
	}
}

func (t *relayTable) addDeadlines(wake *timing.Deadline) {
	wake.ArmByNext(t.peers.clock.Monotonic, t.getUpdateTime(), t.forwarding.GetTime())
}

func (t *relayTable) getUpdateTime() time.Duration {
	return min(t.update.GetTime(), t.meshQuietAt)
}

// sendRequests tells the relays which members this one is not connected to, if that is due.
func (t *relayTable) sendRequests() {
	if !t.update.IsArmed() || t.peers.clock.Monotonic < t.getUpdateTime() {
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
	if t.peers.committee.DecodeSet(unconnected).HasMajority() {
		relays = relays[:min(len(relays), sparseRelayCount)]
	}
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
	updated := subscription{member: sender, authors: bytes.Clone(authors)}
	if index := slices.IndexFunc(t.subscriptions, func(old subscription) bool { return old.member == sender }); index >= 0 {
		updated.pending = t.subscriptions[index].pending
		t.subscriptions = slices.Delete(t.subscriptions, index, index+1)
	}
	if len(authors) > 0 {
		t.subscriptions = append(t.subscriptions, updated)
	}
	return nil
}

func (t *relayTable) queueMessages(messages []*Message) {
	if len(t.subscriptions) > 0 {
		t.queued = append(t.queued, messages...)
	}
}

// assignMessages gives the subscribers the queued messages, which came from sender. Each is queued once, when it is admitted.
// A subscriber without a link to sender also gets other authors' entries and proofs: sender may be their only holder, and require them.
func (t *relayTable) assignMessages(sender int) {
	for _, message := range t.queued {
		isEntryOrProof := message.Kind == KindDealing || message.Kind == KindReport || message.Kind == KindComplaint
		for index := range t.subscriptions {
			subscriber := &t.subscriptions[index]
			isRequested := subscriber.authors.contains(message.Author) || (isEntryOrProof && subscriber.authors.contains(sender))
			if isRequested && subscriber.member != sender {
				subscriber.pending = append(subscriber.pending, message)
				t.forwarding.ArmBy(t.nextForwardAt)
			}
		}
	}
	t.queued = nil
}

// forwardMessages sends the pending messages, if that is due.
func (t *relayTable) forwardMessages() {
	if !t.forwarding.IsDue(t.peers.clock.Monotonic) {
		return
	}
	t.forwarding.Stop()
	t.nextForwardAt = t.peers.clock.Monotonic + forwardInterval
	for index := range t.subscriptions {
		subscriber := &t.subscriptions[index]
		if len(subscriber.pending) > 0 && t.peers.isConnected(subscriber.member) && !t.peers.isBacklogged(subscriber.member) {
			t.outbox.forwardMessages([]int{subscriber.member}, t.peers.self, subscriber.pending)
		}
		subscriber.pending = nil
	}
}
