package tuvara

import (
	"context"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/operator/monitor"
	"github.com/tuvara-chain/tuvara/internal/operator/profiles"
	"github.com/tuvara-chain/tuvara/internal/service/supervisor"
)

// Subscribe returns a channel of the later state changes of the given kinds, by default all except [api.EventAddress]
// and [api.EventRound].
// The channel closes when ctx ends, when the node stops, or when 4096 events are undelivered: the caller then
// subscribes again and reads the current state. A node has at most 128 subscribers, which must not modify the events.
func (n *Node) Subscribe(ctx context.Context, kinds ...api.EventKind) (<-chan api.Event, error) {
	return n.events.Subscribe(ctx, kinds)
}

// CheckReady returns nil if peers' connections should reach this process, and [api.ErrUnavailable] with the reason if
// not. A failed epoch, an unreachable peer or catching up does not make a node unready.
func (n *Node) CheckReady() error { return n.monitor.CheckReady() }

// GetStatus returns the node's status.
func (n *Node) GetStatus() api.Status { return n.monitor.GetStatus() }

// GetHealth returns the conditions that hold now. A healthy node has none.
func (n *Node) GetHealth() api.Health { return n.monitor.GetHealth() }

// RunChecks diagnoses the node's readiness, key file, disk space, clock, reachability and CPU capacity, and adds one
// check per other health condition. It asks a few peers to probe the advertised addresses, which can take several seconds.
func (n *Node) RunChecks(ctx context.Context) ([]api.Check, error) {
	return supervisor.Call(ctx, n.supervisor, n.monitor.RunChecks)
}

// ListProfiles returns the names that [Node.GetProfile] accepts.
func (n *Node) ListProfiles() []string { return profiles.ListNames() }

// GetProfile returns one of Go's profiles of the whole process. It does not cover the burn's child processes.
// An unknown name is [api.ErrNotFound], and a recording during another one of its kind is [api.ErrConflict].
func (n *Node) GetProfile(ctx context.Context, request api.ProfileRequest) ([]byte, error) {
	return profiles.GetProfile(ctx, request)
}

func (n *Node) openMonitor() error {
	n.supervisor.AddServices(n.monitor.Run)
	return n.monitor.Open(monitor.Config{
		Self: n.key.Validator(), Network: n.config.Network, Version: Version(), KeyFile: n.config.KeyFile, DataDirectory: n.config.DataDirectory,
		ConfiguredAddresses: n.advertisement.Addresses, NoInbound: n.config.NoInbound, Clock: n.clock, Logger: n.config.Logger,
		Store: n.store, Pacer: n.pacer, Transport: n.transport, Registry: n.registry, Gossip: n.gossip, Mesh: n.mesh,
		Epochs: n.epochs, Beacon: n.beacon, Attestations: n.attestations, Members: n.members,
		Supervisor: n.supervisor, CountExpectedPeers: func() int { return int(n.expectedMeshPeerCount.Load()) },
	})
}
