package tuvara

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
)

func (n *Node) selectAdvertiseAddresses() (err error) {
	addresses, origin := n.config.AdvertiseAddresses, "is invalid"
	if len(addresses) == 0 {
		if bound, err := netip.ParseAddrPort(n.ListenAddress()); err != nil || bound.Addr().IsUnspecified() {
			return fmt.Errorf("Config.AdvertiseAddresses (--advertise) is required, because the listen address %q does not name one IP", n.config.ListenAddress)
		}
		addresses, origin = []string{n.ListenAddress()}, "is required, because the listen address cannot be published"
	}
	if n.config.AdvertiseAddresses, err = addresstable.NormalizeAddresses(addresses, n.config.Network.AllowPrivateAddresses); err != nil {
		return fmt.Errorf("Config.AdvertiseAddresses (--advertise) %s: %w", origin, err)
	}
	return nil
}

func (n *Node) openGossip() (err error) {
	n.gossip, err = gossipservice.NewService(gossipservice.Config{
		Key:                   n.key.Identity(),
		ChainID:               n.config.Network.ChainID,
		AllowPrivateAddresses: n.config.Network.AllowPrivateAddresses,
		Seeds:                 n.config.Network.Seeds,
		Advertise:             n.config.AdvertiseAddresses,
		Validators:            n.registry.Admitted(),
		Transport:             n.transport,
		Store:                 n.store,
		Certificates:          n.epochs,
		OnAddressChange:       func(record addresstable.Record) { n.mesh.NotifyAddressChange(record.Validator) },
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

// GetAddresses returns the durable address records, the node's own included.
func (n *Node) GetAddresses() []api.AddressRecord {
	records := n.gossip.Records()
	converted := make([]api.AddressRecord, len(records))
	for index, record := range records {
		converted[index] = convertRecord(record)
	}
	return converted
}

// GetAddress returns one validator's durable address record, or [api.ErrNotFound].
func (n *Node) GetAddress(id chain.ValidatorID) (api.AddressRecord, error) {
	record, found := n.gossip.Record(id)
	if !found {
		return api.AddressRecord{}, api.Errorf(api.ErrNotFound, "validator %s has no address record on this node", id)
	}
	return convertRecord(record), nil
}

// PutAddresses publishes the node's addresses until its next start, and returns the durable record.
// It is [api.ErrConflict] in standby.
func (n *Node) PutAddresses(ctx context.Context, addresses []string) (api.AddressRecord, error) {
	record, err := callService(ctx, n, func(ctx context.Context) (addresstable.Record, error) { return n.gossip.Publish(ctx, addresses) })
	switch {
	case errors.Is(err, gossip.ErrInvalidAddress):
		err = api.Errorf(api.ErrInvalid, "%w", err)
	case errors.Is(err, gossip.ErrStandby):
		err = api.Errorf(api.ErrConflict, "%w", err)
	}
	return convertRecord(record), err
}

func convertRecord(record addresstable.Record) api.AddressRecord {
	return api.AddressRecord{ID: record.Validator, Version: record.Version, Addresses: slices.Clone(record.Addresses)}
}

func (n *Node) handleAddressRecord(record addresstable.Record) {
	n.events.Publish(api.Event{Kind: api.EventAddress, Record: new(convertRecord(record))})
}

func (n *Node) handleStandbyChange(standby bool) {
	n.epochs.SetStandby(standby)
	n.beacon.NotifyEpochChange()
	n.events.Publish(api.Event{Kind: api.EventStandby, Standby: &standby})
}
