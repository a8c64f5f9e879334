// Package routing connects the services that use both the mesh and a gossip topic: the beacon and the attestations.
package routing

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/service/meshservice"
	"github.com/tuvara-chain/tuvara/internal/service/registry"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// Connections holds the services that own a node's connections. They depend on their users, so the node sets Gossip and Mesh
// later than it creates a [Network], and before any service runs.
type Connections struct {
	*transport.Transport
	Registry *registry.Registry
	Gossip   *gossipservice.Service
	Mesh     *meshservice.Service
}

// Network implements beaconservice.Network and attestationservice.Network on one gossip topic.
type Network struct {
	*Connections
	Topic gossip.Topic
}

// Send queues payload on a mesh connection or a gossip link.
func (n Network) Send(route beacon.Route, payload []byte) {
	if route.IsMesh {
		n.Mesh.Send(route.Peer, transport.PriorityControl, payload)
	} else {
		n.Gossip.SendTopic(route.LinkID, n.Topic, payload)
	}
}

// ListLinks returns the open gossip links.
func (n Network) ListLinks() (links []beacon.Link) {
	for _, link := range n.Gossip.ListLinks() {
		links = append(links, convertLink(link))
	}
	return links
}

func convertLink(link gossipservice.Link) beacon.Link {
	return beacon.Link{ID: link.ID, Peer: link.Peer, IsOutbound: link.IsOutbound, IsTree: link.IsTree}
}

// SetSources admits peers that may hold missing rounds.
func (n Network) SetSources(peers []chain.ValidatorID) { n.Registry.SetRoundSources(peers) }

// LeaseConnections is [meshservice.Service.LeaseConnections].
func (n Network) LeaseConnections(peers []chain.ValidatorID, duration time.Duration) {
	n.Mesh.LeaseConnections(peers, duration)
}

// RedialPeers is [meshservice.Service.RedialPeers].
func (n Network) RedialPeers(peers []chain.ValidatorID) { n.Mesh.RedialPeers(peers) }

// HoldPeers is [meshservice.Service.HoldPeers].
func (n Network) HoldPeers(peers []chain.ValidatorID) { n.Mesh.HoldPeers(peers) }

// BeaconTopic passes the events of its gossip topic to the beacon.
type BeaconTopic struct{ Beacon *beaconservice.Service }

// HandleLinkOpened reports a new link.
func (t BeaconTopic) HandleLinkOpened(link gossipservice.Link) {
	t.Beacon.HandleLinkOpened(convertLink(link))
}

// HandleLinkClosed does nothing, because the beacon lists the links when it needs them.
func (BeaconTopic) HandleLinkClosed(gossipservice.Link) {}

// HandlePayload delivers a wire.BeaconFrame.
func (t BeaconTopic) HandlePayload(link gossipservice.Link, payload []byte) {
	t.Beacon.HandleGossipPayload(beacon.Route{Peer: link.Peer, LinkID: link.ID}, payload)
}
