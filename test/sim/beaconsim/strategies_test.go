package beaconsim

import (
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
)

// maxUnreadFrames models TCP's flow control for a malicious sender.
const maxUnreadFrames = 256

// A strategy returns what a malicious node sends to one peer. current is the epoch's current round, or 0.
type strategy struct {
	name            string
	composeMessages func(n *node, epoch *chainEpoch, current uint64) []beacon.Message
}

var (
	silence = strategy{"silent", func(*node, *chainEpoch, uint64) []beacon.Message { return nil }}

	invalidPartials = strategy{"invalid partials", func(n *node, epoch *chainEpoch, current uint64) []beacon.Message {
		// Only the last share's signature is invalid.
		partial := epoch.computePartial(current+1, max(1, epoch.announcement.Position(n.id)))
		partial[len(partial)-1] ^= 1
		return []beacon.Message{{Key: epoch.getKey(current + 1), Kind: beacon.KindPartial, Partial: partial}}
	}}

	invalidRounds = strategy{"invalid rounds", func(n *node, epoch *chainEpoch, current uint64) []beacon.Message {
		return []beacon.Message{
			{Key: epoch.getKey(current + 1), Kind: beacon.KindRound},
			{Key: epoch.getKey(n.world.Rand.Uint64N(current + 9)), Kind: beacon.KindRound},
		}
	}}

	// validToSome signs early, and sends its partial signatures and the rounds that it holds to random peers only.
	validToSome = strategy{"valid to some", func(n *node, epoch *chainEpoch, current uint64) (messages []beacon.Message) {
		key := epoch.getKey(max(current+n.world.Rand.Uint64N(4), 2) - 1)
		if position := epoch.announcement.Position(n.id); position != 0 {
			messages = append(messages, beacon.Message{Key: key, Kind: beacon.KindPartial, Partial: epoch.computePartial(key.Round, position)})
		}
		if n.process.held[key] {
			messages = append(messages, beacon.Message{Key: key, Kind: beacon.KindRound, Signature: computeSignature(key, 0)})
		}
		return slices.Repeat(messages, n.world.Rand.IntN(3))
	}}

	// earlyRequests asks for rounds that no honest member may sign: future ones, and those of ended or cancelled epochs.
	earlyRequests = strategy{"early requests", func(n *node, epoch *chainEpoch, current uint64) (messages []beacon.Message) {
		for _, round := range []uint64{n.world.Rand.Uint64N(current + 1), current + 1, current + 2, n.world.Rand.Uint64()} {
			messages = append(messages, beacon.Message{Key: epoch.getKey(round), Kind: beacon.KindRequest})
		}
		return messages
	}}

	// proxyAbuse asks urgently for all partial signatures of past and future rounds, and claims a high round. Rarely it
	// proxies an invalid partial signature in another member's name, after which the receiver ignores it.
	proxyAbuse = strategy{"proxy abuse", func(n *node, epoch *chainEpoch, current uint64) []beacon.Message {
		random := n.world.Rand
		messages := []beacon.Message{{Key: epoch.getKey(random.Uint64()), Kind: beacon.KindHighestRound}}
		for _, round := range []uint64{random.Uint64N(current + 1), current, current + 1} {
			messages = append(messages, beacon.Message{
				Key: epoch.getKey(round), Kind: beacon.KindRequest, IsUrgent: true, Unconnected: big.NewInt(math.MaxInt64),
			})
		}
		if random.IntN(4) == 0 {
			messages = append(messages, beacon.Message{
				Key: epoch.getKey(current), Kind: beacon.KindProxiedPartial, Signer: 1 + random.IntN(len(epoch.members)+1),
				Partial: make([]byte, epoch.getShareSize()),
			})
		}
		return messages
	}}

	// futurePartials sends valid partial signatures of more future rounds than a collector keeps.
	futurePartials = strategy{"future partials", func(n *node, epoch *chainEpoch, current uint64) (messages []beacon.Message) {
		position := epoch.announcement.Position(n.id)
		for offset := uint64(1); offset <= 70 && position != 0 && current%8 == 0; offset++ {
			key := epoch.getKey(current + offset)
			messages = append(messages, beacon.Message{Key: key, Kind: beacon.KindPartial, Partial: epoch.computePartial(key.Round, position)})
		}
		return messages
	}}

	strategies           = []strategy{silence, invalidPartials, invalidRounds, validToSome, earlyRequests}
	chainPacedStrategies = slices.Concat(strategies, []strategy{proxyAbuse, futurePartials})
)

// corruptNode makes n follow s on all its connections once per interval, each time in a random epoch.
func (w *world) corruptNode(n *node, s strategy, interval time.Duration) {
	n.isMalicious = true
	w.logEvent("strategy "+s.name, []*node{n})
	w.counters["strategy "+s.name]++
	w.repeatEvery(interval, func() {
		if n.process == nil || len(w.epochs) == 0 {
			return
		}
		epoch := w.epochs[w.Rand.IntN(len(w.epochs))]
		var routes []beacon.Route
		for _, link := range n.process.links {
			routes = append(routes, link.GetRoute())
		}
		for _, member := range epoch.members {
			routes = append(routes, beacon.Route{Peer: member.id, IsMesh: true})
		}
		for _, route := range routes {
			if socket := n.process.sockets[route]; socket != nil && len(socket.remote.inbound) < maxUnreadFrames {
				for _, message := range s.composeMessages(n, epoch, epoch.countDueRounds(w.Now())) {
					socket.writeFrame(beaconservice.EncodeMessage(message, route.IsMesh))
				}
			}
		}
	})
}
