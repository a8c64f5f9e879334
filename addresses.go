package tuvara

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
)

// autoAddress is the value of Config.AdvertiseAddresses, optionally with a port, that follows the IP that peers observe.
const autoAddress = "auto"

// selectAdvertiseAddresses rejects invalid addresses before the data directory is opened.
func (n *Node) selectAdvertiseAddresses() (err error) {
	n.advertisement, err = parseAdvertisement(n.config.AdvertiseAddresses, netip.MustParseAddrPort(n.ListenAddress()), n.config.Network.AllowPrivateAddresses)
	if n.config.Proxy != "" && (len(n.config.AdvertiseAddresses) == 0 || n.advertisement.AutoPort != 0) {
		err = errors.New("must be a HOST:PORT with Config.Proxy (--proxy, or ALL_PROXY), because the default and auto would publish the node's own IP: " +
			"pass the sentry's address, or --proxy none")
	}
	if err != nil {
		return fmt.Errorf("Config.AdvertiseAddresses (--advertise) %w", err)
	}
	return nil
}

// parseAdvertisement returns an error that continues a sentence about the setting.
func parseAdvertisement(configured []string, listenAddress netip.AddrPort, allowPrivate bool) (gossip.Advertisement, error) {
	const suggestion = `pass "auto" to publish the IP that peers observe, or HOST:PORT`
	if len(configured) == 0 {
		if listenAddress.Addr().IsUnspecified() {
			return gossip.Advertisement{}, fmt.Errorf("is required, because the listen address does not name one IP: %s", suggestion)
		}
		addresses, err := addresstable.NormalizeAddresses([]string{listenAddress.String()}, allowPrivate)
		if err != nil {
			err = fmt.Errorf("is required, because the listen address cannot be published (%w): %s", err, suggestion)
		}
		return gossip.Advertisement{Addresses: addresses}, err
	}
	for _, address := range configured {
		host, portText, hasPort := strings.Cut(strings.TrimSpace(address), ":")
		port, err := strconv.ParseUint(portText, 10, 16)
		switch {
		case !strings.EqualFold(host, autoAddress):
		case len(configured) > 1:
			return gossip.Advertisement{}, fmt.Errorf("is invalid: %q cannot be combined with other addresses", address)
		case !hasPort:
			return gossip.Advertisement{AutoPort: listenAddress.Port()}, nil
		case err != nil || port == 0:
			return gossip.Advertisement{}, fmt.Errorf("is invalid: %q has port %q, expected 1 to 65535", address, portText)
		default:
			return gossip.Advertisement{AutoPort: uint16(port)}, nil
		}
	}
	addresses, err := addresstable.NormalizeAddresses(configured, allowPrivate)
	if err != nil {
		err = fmt.Errorf("is invalid: %w", err)
	}
	return gossip.Advertisement{Addresses: addresses}, err
}

func (n *Node) openGossip() error {
	isTakeoverConfirmed, err := n.hasTakeoverFile()
	if err != nil {
		return err
	}
	n.gossip, err = gossipservice.NewService(gossipservice.Config{
		Key:                   n.key.Identity(),
		ChainID:               n.config.Network.ChainID,
		AllowPrivateAddresses: n.config.Network.AllowPrivateAddresses,
		Seeds:                 n.config.Network.Seeds,
		Advertise:             n.advertisement,
		Validators:            n.registry.Admitted(),
		ListFormerMembers:     n.registry.ListFormerMembers,
		Transport:             n.transport,
		Store:                 n.store,
		Clock:                 n.clock,
		Logger:                n.config.Logger,
		GetActivity:           n.getActivity,
		IsTakeoverConfirmed:   isTakeoverConfirmed,
		Hooks: gossipservice.Hooks{
			Certificates:    &guardedCertificates{Certificates: n.epochs},
			OnAddressChange: func(entry *addresstable.Entry) { n.mesh.NotifyAddressChange(entry.Validator) },
			OnRecord:        n.handleAddressRecord,
			OnStandby:       n.handleStandbyChange,
			OnTenure:        n.epochs.NotifyTenure,
			IsBusy:          func() bool { return n.pacer.Stats().RunningCount > 0 },
			IsMember:        func() bool { return n.expectedMeshPeerCount.Load() > 0 },
		},
	})
	if err != nil {
		return err
	}
	if n.gossip.Standby() {
		n.epochs.SetStandby(true) // before Run, so before any ceremony or beacon signs
	}
	n.gossip.RegisterTopic(gossip.TopicBeacon, beaconNetwork{n.transport, n})
	n.gossip.RegisterTopic(gossip.TopicAttestation, n.attestations)
	n.services = append(n.services, n.gossip.Run, n.watchRequestFiles)
	if isTakeoverConfirmed {
		return n.removeTakeoverFile()
	}
	return nil
}

// GetAddresses returns the durable address records, the node's own included.
func (n *Node) GetAddresses() []api.AddressRecord {
	entries := n.gossip.ListRecords()
	converted := make([]api.AddressRecord, len(entries))
	for index, entry := range entries {
		converted[index] = convertRecord(entry.Record)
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
	case errors.Is(err, addresstable.ErrInvalidAddress):
		err = api.Errorf(api.ErrInvalid, "%w", err)
	case errors.Is(err, standby.ErrStandby), errors.Is(err, standby.ErrContested):
		err = api.Errorf(api.ErrConflict, "%w", err)
	}
	return convertRecord(record), err
}

func convertRecord(record addresstable.Record) api.AddressRecord {
	return api.AddressRecord{ID: record.Validator, Version: record.Version, Addresses: slices.Clone(record.Addresses)}
}

func (n *Node) handleAddressRecord(entry *addresstable.Entry) {
	record := convertRecord(entry.Record)
	n.events.Publish(api.Event{Kind: api.EventAddress, Record: &record})
}

func (n *Node) handleStandbyChange(isStandby bool) {
	n.epochs.SetStandby(isStandby)
	n.beacon.NotifyEpochChange()
	n.events.Publish(api.Event{Kind: api.EventStandby, Standby: &isStandby})
}
