package views

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// ConvertPeers returns the connections sorted by kind and then by ID.
func ConvertPeers(connections []transport.ConnInfo) []api.Peer {
	peers := []api.Peer{}
	for _, connection := range connections {
		peers = append(peers, convertConnection(connection))
	}
	slices.SortFunc(peers, func(a, b api.Peer) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), a.ID.Compare(b.ID)) })
	return peers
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
	if connection.Kind != transport.KindGossip {
		peer.Kind = api.PeerKindMesh
	}
	if connection.Outbound {
		peer.Direction = api.DirectionOutbound
	}
	return peer
}

// ConvertRecord omits the signature.
func ConvertRecord(record addresstable.Record) api.AddressRecord {
	return api.AddressRecord{ID: record.Validator, Version: record.Version, Addresses: slices.Clone(record.Addresses)}
}

// ConvertRecords is ConvertRecord for each entry.
func ConvertRecords(entries []*addresstable.Entry) []api.AddressRecord {
	converted := make([]api.AddressRecord, len(entries))
	for index, entry := range entries {
		converted[index] = ConvertRecord(entry.Record)
	}
	return converted
}
