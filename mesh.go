package tuvara

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
	"github.com/tuvara-chain/tuvara/internal/operator/views"
	"github.com/tuvara-chain/tuvara/internal/service/meshservice"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// maxResumeTime bounds how long a slow disk keeps a starting node from its peers, and so from signing rounds.
const maxResumeTime = 5 * time.Second

// deferUntilResumed keeps a service from running before the stored ceremonies do. The other members wait for the dealing of
// a connected member, and a committee's handshakes would take the CPU from the load that precedes it.
func (n *Node) deferUntilResumed(run func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		select {
		case <-n.epochs.GetResumed():
		case <-time.After(maxResumeTime):
		case <-ctx.Done():
		}
		return run(ctx)
	}
}

func (n *Node) openTransport() (err error) {
	var proxy *transport.Proxy
	if n.config.Proxy != "" {
		if proxy, err = transport.ParseProxy(n.config.Proxy); err != nil {
			return fmt.Errorf("Config.Proxy (--proxy, or ALL_PROXY) %w; --proxy none dials directly", err)
		}
		n.config.Logger.Info("dialing peers through a proxy", "proxy", proxy.String())
	}
	n.transport, err = transport.Listen(transport.Config{
		Key:                   n.key.Identity(),
		ChainID:               n.config.Network.ChainID,
		ListenAddress:         n.config.ListenAddress,
		AllowPrivateAddresses: n.config.Network.AllowPrivateAddresses,
		Proxy:                 proxy,
		Admit:                 func(id chain.ValidatorID) bool { return n.registry.MayConnect(id) },
		IsBusy:                func() bool { return n.pacer.Stats().RunningCount > 0 },
		OnOwnProbe:            n.monitor.RecordSecondProcess,
		Clock:                 n.clock,
		Logger:                n.config.Logger,
	})
	if err != nil {
		return fmt.Errorf("Config.ListenAddress (--listen) %q: %w", n.config.ListenAddress, err)
	}
	n.supervisor.AddClosers(n.transport.Close)
	n.supervisor.AddServices(n.deferUntilResumed(n.transport.Run))
	return nil
}

func (n *Node) openMesh() error {
	n.members = health.NewMemberMonitor(func(peer chain.ValidatorID, payload []byte) { n.mesh.Send(peer, transport.PriorityDeferrable, payload) })
	ceremonyEvents := meshservice.NewEventQueue()
	n.mesh = meshservice.NewService(meshservice.Config{
		Self:          n.ID(),
		Transport:     n.transport,
		Addresses:     n.gossip.DialAddresses,
		HasGossipLink: func() bool { return len(n.gossip.ListLinks()) > 0 },
		Handler: meshservice.Router{
			Ceremonies: n.epochs, QueueEvent: ceremonyEvents.AddEvent, Beacon: n.beacon, Attestations: n.attestations, Members: n.members,
			Charge: n.transport.Charge, RecordFrame: n.members.RecordFrame, HandleEarliestRecord: n.gossip.HandleEarliestRecord,
		},
		EncodeHoldNotice: n.members.EncodeHeldReport,
		Clock:            n.clock,
		Logger:           n.config.Logger,
	})
	n.connections.Mesh = n.mesh
	n.supervisor.AddServices(n.deferUntilResumed(n.mesh.Run), ceremonyEvents.Run)
	return nil
}

// GetPeers returns the open connections, sorted by kind and then by ID.
func (n *Node) GetPeers() []api.Peer {
	return views.ConvertPeers(slices.Concat(n.gossip.Peers(), n.mesh.Peers()))
}
