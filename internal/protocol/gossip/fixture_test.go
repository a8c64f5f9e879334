package gossip

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

var testTime = timing.Instant{Wall: time.Unix(1_900_000_000, 0)}

// newLinkedMachine returns the machine of validator 0 with link 1 from validator 1.
func newLinkedMachine(t testing.TB, stored ...*addresstable.Entry) *Machine {
	machine, err := NewMachine(testTime, MachineConfig{
		Key: transporttest.DeriveKey(0), Rules: gossiptest.Rules, Advertise: Advertisement{Addresses: []string{transporttest.DeriveAddress(0)}},
		Registry: addresstable.NewRegistry(gossiptest.IDs), Stored: stored, Random: rand.New(rand.NewPCG(1, 1)), Verify: gossiptest.Rules.Verify,
		History: standby.History{Origin: standby.OriginFirst, Periods: []standby.Period{{}}}, GetActivity: func() standby.Activity { return standby.Activity{} },
	})
	require.NoError(t, err)
	machine.FinishStep()
	machine.HandleCommitted()
	openInboundLink(t, machine, 1, 1)
	return machine
}

// buildLargeRegistry adds count validators to gossiptest.IDs, and returns their unsigned records.
func buildLargeRegistry(count int) (registry addresstable.Registry, entries []*addresstable.Entry) {
	ids := slices.Clone(gossiptest.IDs)
	for index := range count {
		id := chain.ValidatorID{byte(index), byte(index >> 8)}
		ids = append(ids, id)
		entries = append(entries, addresstable.NewEntry(addresstable.Record{Validator: id, Version: 1}))
	}
	return addresstable.NewRegistry(ids), entries
}

func openInboundLink(t testing.TB, machine *Machine, id LinkID, validator int) Output {
	require.NoError(t, machine.HandleLinkOpened(LinkInfo{ID: id, Peer: gossiptest.IDs[validator], RemoteIP: transporttest.DeriveIP(validator)}, nil))
	return machine.FinishStep()
}

func deliverMessage(t testing.TB, machine *Machine, id LinkID, message *Message) Output {
	require.NoError(t, machine.HandleMessage(id, message))
	return machine.FinishStep()
}
