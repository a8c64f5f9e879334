package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestFloodLeavesBoundedState(t *testing.T) {
	machine := newLinkedMachine(t)
	machine.verify = func(*addresstable.Entry) error { return nil } // saves signing the flood
	// The disk never completes a commit, and every 10 ms each validator signs a record and announces a higher one.
	for step := range uint64(3000) {
		now, id, message := testTime.Add(time.Duration(step)*10*time.Millisecond), LinkID(2+step), &Message{}
		for _, validator := range gossiptest.IDs[1:] {
			message.Pushed = append(message.Pushed, addresstable.NewEntry(addresstable.Record{Validator: validator, Version: 1 + step}))
			message.Stamps = append(message.Stamps, addresstable.Stamp{Key: addresstable.Key(validator), Version: addresstable.MaxVersion}, addresstable.Stamp{Key: step, Version: 1})
		}
		machine.HandleLinkOpened(now, id, gossiptest.IDs[1+int(step)%(len(gossiptest.IDs)-1)], false)
		_, err := machine.HandleMessage(now, id, message)
		require.NoError(t, err)
		lengths := []int{
			len(machine.links), len(machine.dialing.pending), len(machine.commits.staged), len(machine.records.limits),
			len(machine.records.waiting), len(machine.records.fetcher.queue), len(machine.spreading.pushQueue) / changeBurst,
		}
		for _, pending := range machine.records.fetcher.queue {
			lengths = append(lengths, len(pending.alternatives))
		}
		if slices.Max(lengths) > len(gossiptest.IDs) || len(machine.spreading.log) > maxChangeLogLength {
			t.Fatalf("step %d: queue lengths are %v, limit %d; the log has %d changes", step, lengths, len(gossiptest.IDs), len(machine.spreading.log))
		}
	}
}
