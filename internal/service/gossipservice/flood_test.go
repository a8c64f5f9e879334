package gossipservice

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

const flooderIndex = 9

// newFlooder returns a function that connects to validator 0, sends messages, and reads until the connection closes
// or a second has passed. That function reports whether validator 0 closed the connection.
func newFlooder(t *testing.T, network *transporttest.Network) func(messages ...*gossip.Message) bool {
	flooder, err := transport.Listen(network.NewConfig(flooderIndex, transporttest.DeriveIP(flooderIndex)))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, flooder.Close()) })
	return func(messages ...*gossip.Message) bool {
		conn, err := flooder.Dial(t.Context(), transport.KindGossip, gossiptest.IDs[0], []string{transporttest.DeriveAddress(0)})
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
		network := &transporttest.Network{Latency: 20 * time.Millisecond}
		var verifiedCount atomic.Int64
		startNode(t, network, 0, 0, t.TempDir(), func(config *Config) {
			config.verify = func(*addresstable.Entry) error { verifiedCount.Add(1); return nil } // saves signing the flood
		})
		sendFlood, record, start := newFlooder(t, network), gossiptest.SignRecord(flooderIndex, 1).Record, time.Now()
		for range 6 {
			sendFlood(&gossip.Message{Pushed: gossiptest.MakeList(peerCostBurst/2, func(uint64) *addresstable.Entry {
				record.Version++
				return addresstable.NewEntry(record)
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
		send, valid := newFlooder(t, network), gossiptest.SignRecord(1, 1)
		forged := valid.Record
		forged.Version++
		if send(&gossip.Message{Pushed: []*addresstable.Entry{valid}}) || !send(&gossip.Message{Pushed: []*addresstable.Entry{addresstable.NewEntry(forged)}}) {
			t.Error("expected that only the forged record closes the connection")
		}
		if record, _ := nodes[0].Record(valid.Validator); record.Version != valid.Version {
			t.Errorf("version is %d, expected %d", record.Version, valid.Version)
		}
	})
}
