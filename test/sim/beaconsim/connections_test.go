package beaconsim

import (
	"context"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// reconcileInterval bounds the time to open a connection or to notice its end.
	reconcileInterval = 700 * time.Millisecond
	// frameOverhead is the frame header, the TLS record, and the IPv4 and TCP headers of the segment and its acknowledgement.
	frameOverhead = 4 + 22 + 2*52
	topicOverhead = 6
)

// connection is a gossip link from ends[0] to ends[1], or their mesh connection.
type connection struct {
	ends           [2]*node
	linkID         gossip.LinkID
	isMesh, isTree bool
	// sockets are nil while the connection is closed.
	sockets  [2]*socket
	openedAt time.Time
	isBroken bool
	// isBlocked keeps the connection closed, like a firewall.
	isBlocked bool
	// requestedUntil keeps a mesh connection open between nodes that do not expect each other.
	requestedUntil time.Duration
}

// socket is one end of an open connection.
type socket struct {
	connection *connection
	process    *process
	route      beacon.Route
	remote     *socket
	// inbound holds the frames that wait for the sender's budget.
	inbound [][]byte
}

func (w *world) addLink(from, to *node, isTree bool) {
	w.links = append(w.links, &connection{ends: [2]*node{from, to}, linkID: gossip.LinkID(len(w.links)), isTree: isTree})
}

func (w *world) getMeshConnection(a, b int) *connection {
	pair := [2]int{min(a, b), max(a, b)}
	if w.meshByPair[pair] == nil {
		w.meshByPair[pair] = &connection{ends: [2]*node{w.nodes[a], w.nodes[b]}, isMesh: true}
		w.mesh = append(w.mesh, w.meshByPair[pair])
	}
	return w.meshByPair[pair]
}

func (w *world) reconcileConnections() {
	for _, n := range w.nodes {
		if n.process != nil {
			n.process.applyPlan()
		}
	}
	for _, c := range slices.Concat(w.links, w.mesh) {
		a, b := c.ends[0], c.ends[1]
		isNeeded := a.process != nil && b.process != nil && a.side == b.side && !c.isBlocked && c.isNeeded()
		if c.isOpen() && (!isNeeded || c.isBroken || c.sockets[0].process != a.process || c.sockets[1].process != b.process) {
			c.close()
		}
		if isNeeded && !c.isOpen() {
			c.open()
		}
	}
}

func (c *connection) isOpen() bool { return c.sockets[0] != nil }

func (c *connection) isNeeded() bool {
	if c.isMesh {
		return c.isExpected() || c.ends[0].world.Elapsed() < c.requestedUntil
	}
	return c.ends[0].process.isAdmitted(c.ends[1]) && c.ends[1].process.isAdmitted(c.ends[0])
}

// isAdmitted reports whether peer may have a gossip link.
func (p *process) isAdmitted(peer *node) bool {
	return !peer.hasDeparted || slices.Contains(p.sources, peer.id) || slices.ContainsFunc(p.plan.Epochs, func(planned handover.PlannedEpoch) bool {
		return planned.HasMesh && slices.Contains(peer.world.findEpoch(planned.Number).members, peer)
	})
}

func (c *connection) isExpected() bool {
	return c.ends[0].process.meshPeers[c.ends[1].index] && c.ends[1].process.meshPeers[c.ends[0].index]
}

func (c *connection) open() {
	c.openedAt = c.ends[0].world.Now()
	for side, n := range c.ends {
		p, peer := n.process, c.ends[1-side].id
		c.sockets[side] = &socket{connection: c, process: p, route: beacon.Route{Peer: peer, IsMesh: c.isMesh, LinkID: c.linkID}}
		p.sockets[c.sockets[side].route] = c.sockets[side]
		if !c.isMesh {
			p.links = append(p.links, beacon.Link{ID: c.linkID, Peer: peer, IsOutbound: side == 0, IsTree: c.isTree})
		}
	}
	c.sockets[0].remote, c.sockets[1].remote, c.isBroken = c.sockets[1], c.sockets[0], false
	if c.isMesh && !c.isExpected() {
		c.ends[0].world.counters["short-lived connection"]++
	}
	for _, s := range c.sockets {
		if c.isMesh {
			s.process.service.PeerConnected(s.route.Peer)
		} else {
			s.process.service.HandleLinkOpened(s.process.links[len(s.process.links)-1])
		}
	}
}

func (c *connection) close() {
	for _, s := range c.sockets {
		p := s.process
		delete(p.sockets, s.route)
		if c.isMesh {
			p.service.PeerDisconnected(s.route.Peer)
		} else {
			p.links = slices.DeleteFunc(p.links, func(link beacon.Link) bool { return link.ID == c.linkID })
		}
	}
	c.sockets = [2]*socket{}
}

func (s *socket) isOpen() bool {
	return s.process.node.process == s.process && s.process.sockets[s.route] == s
}

func (s *socket) countFrame(payload []byte) {
	n := s.process.node
	n.useCPU(frameTime)
	n.usage.frameCount++
	if n.usage.wireBytes += len(payload) + frameOverhead; !s.route.IsMesh {
		n.usage.wireBytes += topicOverhead
	}
}

func (s *socket) writeFrame(payload []byte) {
	s.countFrame(payload)
	sender := s.process.node
	sender.world.network.SendOrdered(sender.index, s.remote.process.node.index, func(isDelivered bool) {
		if !s.remote.isOpen() {
			return
		}
		if s.connection.isBroken = s.connection.isBroken || !isDelivered; s.connection.isBroken {
			return
		}
		if s.remote.inbound = append(s.remote.inbound, payload); len(s.remote.inbound) == 1 {
			s.remote.readFrames()
		}
	})
}

// readFrames passes on the inbound frames as fast as the sender's budget allows, like the transport.
func (s *socket) readFrames() {
	p := s.process
	for len(s.inbound) > 0 && s.isOpen() {
		if delay := p.budgets.GetDelay(s.route.Peer); delay > 0 {
			p.node.world.countThrottling(s.remote.process.node, p.node)
			p.clock.AfterFunc(delay, s.readFrames)
			return
		}
		payload := s.inbound[0]
		s.inbound = s.inbound[1:]
		s.countFrame(payload)
		p.Charge(s.route.Peer, budget.EstimateFrameCost(len(payload)))
		if s.route.IsMesh {
			p.node.world.reportError(p.node, p.service.HandleFrame(context.Background(), s.route.Peer, decodeFrame(s.route, payload)))
		} else {
			p.service.HandleGossipPayload(s.route, payload)
			s.sendMaliciousReplies(payload)
		}
	}
}

func (s *socket) sendMaliciousReplies(payload []byte) {
	answerRequest := s.process.node.answerRequest
	if answerRequest == nil {
		return
	}
	if request, err := beacon.DecodeMessage(decodeFrame(s.route, payload)); err == nil && request.Kind == beacon.KindRequest {
		for _, reply := range answerRequest(request) {
			s.writeFrame(beaconservice.EncodeMessage(reply, false))
		}
	}
}

func (w *world) countThrottling(sender, receiver *node) {
	if sender.isMalicious {
		w.counters["malicious sender throttled"]++
	} else if !receiver.isMalicious {
		w.counters["honest sender throttled"]++
	}
}

func decodeFrame(route beacon.Route, payload []byte) *wire.BeaconFrame {
	var err error
	frame := &wire.BeaconFrame{}
	if route.IsMesh {
		var outer wire.MeshFrame
		err = wire.Unmarshal(payload, &outer)
		frame = outer.GetBeacon()
	} else {
		err = wire.Unmarshal(payload, frame)
	}
	if err != nil {
		panic(err)
	}
	return frame
}

func (p *process) Send(route beacon.Route, payload []byte) {
	if s := p.sockets[route]; s != nil && !p.node.isMalicious {
		message, err := beacon.DecodeMessage(decodeFrame(route, payload))
		p.node.world.reportError(p.node, err)
		p.node.world.checkSentMessage(p.node, route, message)
		p.Charge(route.Peer, budget.EstimateFrameCost(len(payload)))
		s.writeFrame(payload)
	}
}

func (p *process) ListLinks() []beacon.Link { return p.links }

func (p *process) SetSources(peers []chain.ValidatorID) { p.sources = peers }

// RedialPeers has nothing to do, because the model dials without a backoff.
func (*process) RedialPeers([]chain.ValidatorID) {}

func (p *process) LeaseConnections(peers []chain.ValidatorID, duration time.Duration) {
	w := p.node.world
	for _, peer := range peers {
		w.getMeshConnection(p.node.index, w.findNode(peer).index).requestedUntil = w.Elapsed() + duration
	}
}

func (p *process) GetClockOffset(peer chain.ValidatorID) (time.Duration, bool) {
	return p.node.world.findNode(peer).clock.Skew() - p.node.clock.Skew(), true
}

func (p *process) GetRoundTrip(peer chain.ValidatorID) time.Duration {
	w := p.node.world
	// The last term differs by link, like a measurement.
	other := w.findNode(peer).index
	return 2*w.getRegionDelay(p.node.index, other) + time.Duration(800+(p.node.index+1)*(other+1)%401)*time.Microsecond
}

func (p *process) Charge(peer chain.ValidatorID, cost time.Duration) { p.budgets.Charge(peer, cost) }

// IsBacklogged is true at random, so that requests are lost without the end of a connection.
func (p *process) IsBacklogged(chain.ValidatorID) bool {
	w := p.node.world
	isBacklogged := w.DrawBool(w.backlogRate)
	if isBacklogged {
		w.networkFaultAt = w.Now()
	}
	return isBacklogged
}
