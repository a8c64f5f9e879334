package beaconservice

import (
	"context"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// malformedPayloadCost is charged where an error cannot close the connection.
const malformedPayloadCost = 10 * time.Millisecond

// Network is the mesh, gossip's beacon topic and the peers' budgets. No method blocks or calls the Service.
type Network interface {
	// Send queues a wire.MeshFrame on a mesh route, or a wire.BeaconFrame on a gossip route.
	Send(route beacon.Route, payload []byte)
	ListLinks() []beacon.Link
	LeaseConnections(peers []chain.ValidatorID, duration time.Duration)
	RedialPeers(peers []chain.ValidatorID)
	// SetSources replaces the identities that are admitted because they may hold rounds that this node lacks.
	SetSources(peers []chain.ValidatorID)
	GetClockOffset(peer chain.ValidatorID) (time.Duration, bool)
	GetRoundTrip(peer chain.ValidatorID) time.Duration
	Charge(peer chain.ValidatorID, cost time.Duration)
	IsBacklogged(peer chain.ValidatorID) bool
}

// PeerConnected reports a new mesh connection.
func (s *Service) PeerConnected(peer chain.ValidatorID) {
	route := beacon.Route{Peer: peer, IsMesh: true}
	s.handleEvent(func(now timing.Instant) beacon.Output { return s.machine.HandleConnected(now, route) })
}

// PeerDisconnected reports the end of the mesh connection to peer.
func (s *Service) PeerDisconnected(peer chain.ValidatorID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.HandleMeshDisconnected(peer)
}

// HandleFrame processes a mesh frame. An error means that the frame is malformed.
func (s *Service) HandleFrame(_ context.Context, peer chain.ValidatorID, frame *wire.BeaconFrame) error {
	return s.receiveFrame(beacon.Route{Peer: peer, IsMesh: true}, frame)
}

// HandleLinkOpened reports a new gossip link.
func (s *Service) HandleLinkOpened(link beacon.Link) {
	s.handleEvent(func(now timing.Instant) beacon.Output { return s.machine.HandleConnected(now, link.GetRoute()) })
}

func (s *Service) receiveFrame(from beacon.Route, frame *wire.BeaconFrame) error {
	message, err := beacon.DecodeMessage(frame)
	expectsReply := message.Kind == beacon.KindRequest || message.Kind == beacon.KindHighestRound
	if err != nil || (expectsReply && s.config.Network.IsBacklogged(from.Peer)) {
		return err
	}
	s.handleEvent(func(now timing.Instant) beacon.Output { return s.machine.HandleMessage(now, from, message) })
	return nil
}

// HandleGossipPayload processes a payload of gossip's beacon topic.
func (s *Service) HandleGossipPayload(from beacon.Route, payload []byte) {
	var frame wire.BeaconFrame
	err := wire.Unmarshal(payload, &frame)
	if err == nil {
		err = s.receiveFrame(from, &frame)
	}
	if err != nil {
		s.config.Network.Charge(from.Peer, malformedPayloadCost)
	}
}

// EncodeMessage returns the payload of message on a mesh route or on a gossip route.
func EncodeMessage(message beacon.Message, isMesh bool) []byte {
	frame := message.EncodeFrame()
	if isMesh {
		return wire.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Beacon{Beacon: frame}})
	}
	return wire.Marshal(frame)
}

func (s *Service) sendEnvelope(envelope beacon.Envelope) {
	payloads := map[bool][]byte{}
	for _, route := range envelope.Routes {
		if payloads[route.IsMesh] == nil {
			payloads[route.IsMesh] = EncodeMessage(envelope.Message, route.IsMesh)
		}
		s.config.Network.Send(route, payloads[route.IsMesh])
	}
}

func (s *Service) sendStoredReply(reply beacon.Envelope) {
	signature, found, err := s.readSignature(reply.Message.Key, s.config.ReplyGuard)
	if err != nil {
		s.config.Logger.Error("cannot read a beacon round", "epoch", reply.Message.Epoch, "round", reply.Message.Round, "error", err)
	}
	if found {
		reply.Message.Signature = signature
		s.sendEnvelope(reply)
	}
}

func (s *Service) publishSources() {
	s.sourcesMutex.Lock()
	defer s.sourcesMutex.Unlock()
	s.mutex.Lock()
	sources := s.machine.ListSources()
	s.mutex.Unlock()
	s.config.Network.SetSources(sources)
}
