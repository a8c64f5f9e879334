package gossipservice

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// AttachEarliestRecord returns the encoded wire.MeshFrame for peer, with peer's earliest record if it holds an inventory.
// Every sync includes one, so a directory cannot count this node towards its quorum without having seen the record.
// It does not modify payload.
func (r *Runtime) AttachEarliestRecord(peer chain.ValidatorID, payload []byte) []byte {
	if !wire.IsInventoryFrame(payload) {
		return payload
	}
	r.mutex.Lock()
	entry := r.machine.GetEarliestRecord(peer)
	r.mutex.Unlock()
	if entry == nil {
		return payload
	}
	// Concatenated protobuf messages merge. Valid addresses are ASCII, so Marshal cannot fail.
	return slices.Concat(payload, wire.Marshal(&wire.MeshFrame{EarliestRecord: gossip.EncodeRecords([]*addresstable.Entry{entry})[0]}))
}

// HandleEarliestRecord takes the record that peer has attached to an inventory. [Runtime.GetTenure] reflects it on return.
// It verifies only a record that could change the tenure, and the error describes an invalid one.
func (r *Runtime) HandleEarliestRecord(peer chain.ValidatorID, record *wire.GossipRecord) error {
	if !r.tenure.Load().Latest.IsEarlierVersion(record.GetVersion()) {
		return nil
	}
	entries, err := gossip.DecodeRecords([]*wire.GossipRecord{record})
	if err != nil {
		return err
	}
	output := r.Apply(func(machine *gossip.Machine) { err = machine.HandleEarliestRecord(entries[0]) })
	r.network.Charge(peer, output.Cost)
	return err
}
