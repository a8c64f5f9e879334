package attestationservice

import (
	"context"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/attestation"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// malformedPayloadCost is charged where an error cannot close the connection.
const malformedPayloadCost = 10 * time.Millisecond

// Network is the mesh, gossip's attestation topic and the peers' budgets. No method calls the Service, and only HoldPeers may block.
type Network interface {
	// Send queues a wire.MeshFrame on a mesh route, or a wire.AttestationFrame on a gossip route.
	Send(route attestation.Route, payload []byte)
	ListLinks() []beacon.Link
	LeaseConnections(peers []chain.ValidatorID, duration time.Duration)
	// HoldPeers replaces the peers that stay in the mesh whatever the plan says.
	HoldPeers(peers []chain.ValidatorID)
	Charge(peer chain.ValidatorID, cost time.Duration)
	IsBacklogged(peer chain.ValidatorID) bool
}

// PeerConnected reports a new mesh connection.
func (s *Service) PeerConnected(peer chain.ValidatorID) {
	s.handleConnected(attestation.Route{Peer: peer, IsMesh: true})
}

// PeerDisconnected reports the end of the mesh connection to peer.
func (s *Service) PeerDisconnected(peer chain.ValidatorID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.HandleMeshDisconnected(peer)
}

// HandleFrame processes a mesh frame. An error means that the frame is malformed.
func (s *Service) HandleFrame(_ context.Context, peer chain.ValidatorID, frame *wire.AttestationFrame) error {
	return s.receiveFrame(attestation.Route{Peer: peer, IsMesh: true}, frame)
}

// HandleLinkOpened implements [gossipservice.TopicHandler].
func (s *Service) HandleLinkOpened(link gossipservice.Link) {
	s.handleConnected(attestation.Route{Peer: link.Peer, LinkID: link.ID})
}

// HandleLinkClosed implements [gossipservice.TopicHandler].
func (*Service) HandleLinkClosed(gossipservice.Link) {}

// HandlePayload implements [gossipservice.TopicHandler].
func (s *Service) HandlePayload(link gossipservice.Link, payload []byte) {
	var frame wire.AttestationFrame
	if wire.Unmarshal(payload, &frame) != nil || s.receiveFrame(attestation.Route{Peer: link.Peer, LinkID: link.ID}, &frame) != nil {
		s.config.Network.Charge(link.Peer, malformedPayloadCost)
	}
}

func (s *Service) handleConnected(route attestation.Route) {
	s.handleEvent(func(now timing.Instant) attestation.Output { return s.machine.HandleConnected(now, route) })
}

func (s *Service) receiveFrame(from attestation.Route, encoded *wire.AttestationFrame) error {
	frame, err := attestation.DecodeFrame(encoded)
	if err == nil {
		s.handleEvent(func(now timing.Instant) attestation.Output { return s.machine.HandleFrame(now, from, frame) })
	}
	return err
}

// sendFrame skips a backlogged peer, so that attestations never fill the queue in which rounds and votes wait. A retry or a
// comparison replaces the frame.
func (s *Service) sendFrame(routes []attestation.Route, frame attestation.Frame) {
	encoded := frame.Encode()
	payloads := map[bool][]byte{
		false: wire.Marshal(encoded),
		true: wire.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Beacon{
			Beacon: &wire.BeaconFrame{Payload: &wire.BeaconFrame_Attestation{Attestation: encoded}},
		}}),
	}
	for _, route := range routes {
		if !s.config.Network.IsBacklogged(route.Peer) {
			s.config.Network.Send(route, payloads[route.IsMesh])
		}
	}
}

// sendStoredReply omits the attestations that are not synced yet.
func (s *Service) sendStoredReply(reply attestation.StoredReply) {
	frame := attestation.Frame{IsSweepReply: reply.IsSweepReply}
	for _, key := range reply.Keys {
		record, _, err := s.readRecord(key)
		if err != nil {
			s.config.Logger.Error("cannot read a handover or message for a peer", "epoch", key.Epoch, "error", err)
			return
		}
		if record.IsSigned() {
			frame.Attestations = append(frame.Attestations, record)
		}
	}
	s.sendFrame([]attestation.Route{reply.Route}, frame)
}
