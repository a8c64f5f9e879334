package tuvara

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/addrbook"
	"github.com/tuvara-chain/tuvara/internal/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/epochs"
	"github.com/tuvara-chain/tuvara/internal/gossip"
	"github.com/tuvara-chain/tuvara/internal/keyfile"
	"github.com/tuvara-chain/tuvara/internal/mesh"
	"github.com/tuvara-chain/tuvara/internal/pacer"
	"github.com/tuvara-chain/tuvara/internal/registry"
	"github.com/tuvara-chain/tuvara/internal/store"
	"github.com/tuvara-chain/tuvara/internal/transport"
)

// Open validates config, binds the node's sockets, locks its data directory and loads its state.
// The node sends and accepts nothing before [Node.Run]. The caller must call [Node.Close].
func Open(config Config) (*Node, error) {
	config, err := config.normalize()
	if err != nil {
		return nil, err
	}
	n := &Node{config: config, summaries: summaryCache{byEpoch: map[uint64]api.EpochSummary{}}}
	n.lifetime, n.stop = context.WithCancelCause(context.Background())
	steps := []func() error{
		// These steps can reject config, and write nothing.
		n.loadKey, n.openPacer, n.openTransport, n.selectAdvertiseAddresses, n.bindHTTP,
		// These steps use the data directory.
		n.openStore, n.openRegistry, n.openEpochs, n.openBeacon, n.openGossip, n.openMesh, n.addHTTPServices,
	}
	for _, step := range steps {
		if err := step(); err != nil {
			_ = n.Close()
			return nil, err
		}
	}
	n.admitStoredMembers()
	return n, nil
}

func (n *Node) loadKey() (err error) {
	n.key, err = keyfile.Load(n.config.KeyFile)
	return err
}

func (n *Node) openPacer() (err error) {
	n.pacer, err = pacer.New(pacer.Config{Burn: n.config.Burn, Workers: n.config.Workers, CPULimit: n.config.CPULimit, Logger: n.config.Logger})
	if err == nil {
		n.releases = append(n.releases, n.pacer.Close)
	}
	return err
}

func (n *Node) openTransport() (err error) {
	n.transport, err = transport.Listen(transport.Config{
		Key:                   n.key.Identity(),
		ChainID:               n.config.Network.ChainID,
		ListenAddress:         n.config.ListenAddress,
		AllowPrivateAddresses: n.config.Network.AllowPrivateAddresses,
		Admit:                 func(id chain.ValidatorID) bool { return n.registry.IsAdmitted(id) },
		Logger:                n.config.Logger,
	})
	if err != nil {
		return fmt.Errorf("Config.ListenAddress (--listen) %q: %w", n.config.ListenAddress, err)
	}
	n.releases = append(n.releases, n.transport.Close)
	n.services = append(n.services, n.transport.Run)
	return nil
}

func (n *Node) selectAdvertiseAddresses() (err error) {
	addresses, origin := n.config.AdvertiseAddresses, "is invalid"
	if len(addresses) == 0 {
		if bound, err := netip.ParseAddrPort(n.ListenAddress()); err != nil || bound.Addr().IsUnspecified() {
			return fmt.Errorf("Config.AdvertiseAddresses (--advertise) is required, because the listen address %q does not name one IP", n.config.ListenAddress)
		}
		addresses, origin = []string{n.ListenAddress()}, "is required, because the listen address cannot be published"
	}
	if n.config.AdvertiseAddresses, err = addrbook.NormalizeAddresses(addresses, n.config.Network.AllowPrivateAddresses); err != nil {
		return fmt.Errorf("Config.AdvertiseAddresses (--advertise) %s: %w", origin, err)
	}
	return nil
}

func (n *Node) openStore() (err error) {
	n.store, err = store.Open(n.config.DataDirectory, n.ID(), n.config.Network.ChainID)
	if err == nil {
		n.releases = append(n.releases, n.store.Close)
	}
	return err
}

func (n *Node) openRegistry() (err error) {
	n.registry, err = registry.Open(registry.Config{
		Store:      n.store,
		Genesis:    n.config.Network.Validators,
		OnAdmitted: func(admitted []chain.ValidatorID) { n.gossip.SetValidators(admitted) },
		OnHeight:   n.handleRegistryChange,
	})
	return err
}

func (n *Node) openEpochs() (err error) {
	n.epochs, err = epochs.Open(epochs.Config{
		Key:          n.key,
		Network:      n.config.Network,
		Store:        n.store,
		Pacer:        n.pacer,
		RetainEpochs: n.config.RetainEpochs,
		Logger:       n.config.Logger,
		Send:         n.sendMeshFrame,
		OnMembers:    n.handleMemberChange,
		OnChange:     n.handleEpochChange,
	})
	if err == nil {
		n.services = append(n.services, n.epochs.Run)
	}
	return err
}

func (n *Node) openBeacon() error {
	n.beacon = beaconservice.New(beaconservice.Config{
		Self:         n.ID(),
		Network:      n.config.Network,
		Epochs:       n.epochs,
		Store:        n.store,
		RetainEpochs: n.config.RetainEpochs,
		Send:         n.sendMeshFrame,
		Logger:       n.config.Logger,
	})
	n.services = append(n.services, n.beacon.Run)
	return nil
}

func (n *Node) openGossip() (err error) {
	n.gossip, err = gossip.NewService(gossip.Config{
		Key:                   n.key.Identity(),
		ChainID:               n.config.Network.ChainID,
		AllowPrivateAddresses: n.config.Network.AllowPrivateAddresses,
		Seeds:                 n.config.Network.Seeds,
		Advertise:             n.config.AdvertiseAddresses,
		Validators:            n.registry.Admitted(),
		Transport:             n.transport,
		Store:                 n.store,
		Certificates:          n.epochs,
		OnAddressChange:       func(record addrbook.Record) { n.mesh.NotifyAddressChange(record.Validator) },
		OnRecord:              n.handleAddressRecord,
		OnStandby:             n.handleStandbyChange,
		Busy:                  func() bool { return n.pacer.Stats().RunningCount > 0 },
		Logger:                n.config.Logger,
	})
	if err == nil {
		n.services = append(n.services, n.gossip.Run)
	}
	return err
}

func (n *Node) openMesh() error {
	n.mesh = mesh.NewService(mesh.Config{
		Self:      n.ID(),
		Transport: n.transport,
		Addresses: n.gossip.DialAddresses,
		Handler:   meshRouter{epochs: n.epochs, beacon: n.beacon},
		Logger:    n.config.Logger,
	})
	n.services = append(n.services, n.mesh.Run)
	return nil
}

// admitStoredMembers admits members that have left the registry before the first connection is accepted.
func (n *Node) admitStoredMembers() {
	active, announcements := n.epochs.Current()
	var members []chain.ValidatorID
	for _, announcement := range append([]*chain.Announcement{active}, announcements...) {
		if announcement == nil {
			continue
		}
		for _, member := range announcement.Members {
			members = append(members, member.ID)
		}
	}
	n.registry.SetMembers(members)
}
