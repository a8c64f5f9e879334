package tuvara

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/addrbook"
	"github.com/tuvara-chain/tuvara/internal/gossip"
	"github.com/tuvara-chain/tuvara/internal/transport"
)

// PutValidators replaces the registry durably. It is idempotent, and the order of validators is not significant.
// A lower height, other content at the same height, or a network with a schedule is [api.ErrConflict].
func (n *Node) PutValidators(registry chain.Registry) error {
	if n.config.Network.Schedule != nil {
		return api.Errorf(api.ErrConflict, "the network file has a schedule, which fixes the registry")
	}
	if n.lifetime.Err() != nil {
		return errStopped
	}
	err := n.registry.Replace(registry)
	if err != nil && !errors.Is(err, api.ErrInvalid) && !errors.Is(err, api.ErrConflict) {
		n.stop(err)
	}
	return err
}

// GetValidators returns the registry, sorted by ID.
func (n *Node) GetValidators() chain.Registry {
	registry := n.registry.Current()
	registry.Validators = slices.Clone(registry.Validators)
	return registry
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
	record, err := callService(ctx, n, func(ctx context.Context) (addrbook.Record, error) { return n.gossip.Publish(ctx, addresses) })
	switch {
	case errors.Is(err, gossip.ErrInvalidAddress):
		err = api.Errorf(api.ErrInvalid, "%w", err)
	case errors.Is(err, gossip.ErrStandby):
		err = api.Errorf(api.ErrConflict, "%w", err)
	}
	return convertRecord(record), err
}

// GetPeers returns the open connections, sorted by kind and then by ID.
func (n *Node) GetPeers() []api.Peer {
	peers := []api.Peer{}
	for _, connection := range slices.Concat(n.gossip.Peers(), n.mesh.Peers()) {
		peers = append(peers, convertConnection(connection))
	}
	slices.SortFunc(peers, func(a, b api.Peer) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), a.ID.Compare(b.ID)) })
	return peers
}

func convertRecord(record addrbook.Record) api.AddressRecord {
	return api.AddressRecord{ID: record.Validator, Version: record.Version, Addresses: slices.Clone(record.Addresses)}
}

func convertConnection(connection transport.ConnInfo) api.Peer {
	peer := api.Peer{
		ID:              connection.Peer,
		Kind:            api.PeerKindGossip,
		Direction:       api.DirectionInbound,
		Address:         connection.Address,
		ConnectedAt:     connection.ConnectedAt.UTC(),
		RTTMilliseconds: float64(connection.RTT) / float64(time.Millisecond),
	}
	if connection.Kind == transport.KindMesh {
		peer.Kind = api.PeerKindMesh
	}
	if connection.Outbound {
		peer.Direction = api.DirectionOutbound
	}
	return peer
}
