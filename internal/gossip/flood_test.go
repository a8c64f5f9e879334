package gossip

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/internal/addrbook"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/transport"
	"github.com/tuvara-chain/tuvara/internal/transport/transporttest"
)

const flooderIndex = 9

// newFlooder returns a function that connects to validator 0, sends messages, and reads until the connection closes
// or a second has passed. That function reports whether validator 0 closed the connection.
func newFlooder(t *testing.T, network *transporttest.Network) func(messages ...*Message) bool {
	flooder, err := transport.Listen(network.NewConfig(flooderIndex, transporttest.DeriveIP(flooderIndex)))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, flooder.Close()) })
	return func(messages ...*Message) bool {
		conn, err := flooder.Dial(t.Context(), transport.KindGossip, testIDs[0], []string{transporttest.DeriveAddress(0)})
		require.NoError(t, err)
		for _, message := range messages {
			new(Service).sendMessage(conn, message)
		}
		timeout := time.AfterFunc(time.Second, conn.Close)
		for err == nil {
			_, err = conn.Receive()
		}
		return timeout.Stop()
	}
}

func TestFloodStaysWithinPeerBudgetAcrossConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startNetwork(t, 1)
		var verifiedCount atomic.Int64
		nodes[0].mutex.Lock()
		nodes[0].machine.verify = func(*addrbook.Entry) error { verifiedCount.Add(1); return nil } // saves signing the flood
		nodes[0].mutex.Unlock()
		sendFlood, record, start := newFlooder(t, network), signTestRecord(flooderIndex, 1).Record, time.Now()
		for range 6 {
			sendFlood(&Message{Pushed: makeList(peerCostBurst/2, func(uint64) *addrbook.Entry {
				record.Version++
				return addrbook.NewEntry(record)
			})})
		}
		count, limit := verifiedCount.Load(), peerCostBurst+int64(peerCostPerSecond*time.Since(start).Seconds())
		if count < peerCostBurst/2 || count > limit {
			t.Errorf("%d of %d records were verified, expected %d to %d", count, record.Version-1, peerCostBurst/2, limit)
		}
	})
}

func TestForgedRecordClosesTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startNetwork(t, 1)
		send, valid := newFlooder(t, network), signTestRecord(1, 1)
		forged := valid.Record
		forged.Version++
		if send(&Message{Pushed: []*addrbook.Entry{valid}}) || !send(&Message{Pushed: []*addrbook.Entry{addrbook.NewEntry(forged)}}) {
			t.Error("expected that only the forged record closes the connection")
		}
		if record, _ := nodes[0].Record(valid.Validator); record.Version != valid.Version {
			t.Errorf("version is %d, expected %d", record.Version, valid.Version)
		}
	})
}

func TestFloodLeavesBoundedState(t *testing.T) {
	machine := newLinkedMachine(t)
	machine.verify = func(*addrbook.Entry) error { return nil } // saves signing the flood
	// The disk never completes a commit, and every 10 ms each validator signs a record and announces a higher one.
	for step := range uint64(3000) {
		now, id, message := testTime.Add(time.Duration(step)*10*time.Millisecond), LinkID(2+step), &Message{}
		for _, validator := range testIDs[1:] {
			message.Pushed = append(message.Pushed, addrbook.NewEntry(addrbook.Record{Validator: validator, Version: 1 + step}))
			message.Stamps = append(message.Stamps, addrbook.Stamp{Key: addrbook.Key(validator), Version: addrbook.MaxVersion}, addrbook.Stamp{Key: step, Version: 1})
		}
		machine.HandleLinkOpened(now, id, testIDs[1+int(step)%(len(testIDs)-1)], false)
		_, err := machine.HandleMessage(now, id, message)
		require.NoError(t, err)
		lengths := []int{
			len(machine.links), len(machine.dialing.pending), len(machine.commits.staged), len(machine.records.limits),
			len(machine.records.waiting), len(machine.records.fetcher.queue), len(machine.spreading.pushQueue) / changeBurst,
		}
		for _, pending := range machine.records.fetcher.queue {
			lengths = append(lengths, len(pending.alternatives))
		}
		if slices.Max(lengths) > len(testIDs) || len(machine.spreading.log) > maxChangeLogLength {
			t.Fatalf("step %d: queue lengths are %v, limit %d; the log has %d changes", step, lengths, len(testIDs), len(machine.spreading.log))
		}
	}
}
